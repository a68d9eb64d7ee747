#include "matching/filter/nearest.h"

#include <gtest/gtest.h>

#include "matching/filter/filter.h"

namespace weir {
namespace {

Term term_of(Bytes selector) { return Filter::parse(selector)->terms().at(0); }

TEST(Nearest, PrefersTheRightValueWithTheClosestRangeAndSaysWhatIsUnmet) {
  Event event;
  event.set("room", "lab").set("celsius", 21.5);
  Nearest nearest(event.view());
  EXPECT_FALSE(nearest.accepts());
  EXPECT_TRUE(nearest.consider(term_of("room = 'hall'")));
  EXPECT_TRUE(nearest.consider(term_of("room = 'lab' AND celsius >= 90")));
  EXPECT_TRUE(nearest.consider(term_of("room = 'lab' AND celsius >= 25")));
  EXPECT_FALSE(nearest.consider(term_of("room = 'lab' AND celsius <= 0")));
  EXPECT_FALSE(nearest.accepts());
  EXPECT_EQ(to_text(nearest.unmet()), "celsius >= 25");

  EXPECT_TRUE(nearest.consider(term_of("celsius < 30")));
  EXPECT_TRUE(nearest.accepts());
}

}  // namespace
}  // namespace weir
