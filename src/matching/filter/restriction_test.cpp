#include "matching/filter/restriction.h"

#include <gtest/gtest.h>

#include "matching/filter/long_check.h"
#include "tests/support/random_selectors.h"

namespace weir {
namespace {

TEST(Restriction, AConfinedFilterAcceptsWhatBothDo) {
  RandomSelectors random(5);
  std::vector<Event> events;
  for (int i = 0; i < 100; ++i) events.push_back(random.event());
  std::size_t accepted = 0, kept_out = 0;
  for (int round = 0; round < 3000; ++round) {
    const std::string outer = random.selector(random.below(3)).text, inner = random.selector(random.below(3)).text;
    SCOPED_TRACE(inner + " within " + outer);
    const Filter confined = *Restriction::parse(outer)->confine(inner);
    const Filter referring = *Restriction::parse(outer)->confine_by_reference(inner, SelectorOrigin::stored);
    const Filter outer_filter = *Filter::parse(outer), inner_filter = *Filter::parse(inner);
    for (const Event& event : events) {
      const bool allowed = outer_filter.accepts(event.view()), wanted = inner_filter.accepts(event.view());
      ASSERT_EQ(confined.accepts(event.view()), allowed && wanted);
      ASSERT_EQ(referring.accepts(event.view()), allowed && wanted);
      LongCheck::Progress progress;
      while (!progress.accepts) LongCheck(referring, event.view(), /*is_remainder_enough=*/false).advance(progress, 0);
      ASSERT_EQ(progress.accepts, allowed && wanted);
      accepted += allowed && wanted;
      kept_out += wanted && !allowed;
    }
  }
  EXPECT_GT(accepted, 1000u);
  EXPECT_GT(kept_out, 1000u);
}

TEST(Restriction, NoSelectorBreaksOut) {
  EXPECT_EQ(Restriction::parse("room = 'lab'")->confine("TRUE) OR (TRUE").error().code, Code::invalid_filter);
}

}  // namespace
}  // namespace weir
