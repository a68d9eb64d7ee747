#include "matching/filter/long_check.h"

#include <gtest/gtest.h>

#include "tests/support/random_selectors.h"

namespace weir {
namespace {

/// Puts the check down after every search. Returns in how many slices it finished.
int run_in_slices(const Filter& filter, const Event& event, bool is_remainder_enough) {
  LongCheck::Progress progress;
  int slices = 0;
  for (; !progress.accepts; ++slices) LongCheck(filter, event.view(), is_remainder_enough).advance(progress, 0);
  EXPECT_EQ(progress.accepts,
            is_remainder_enough ? filter.remainder_accepts(event.view()) : filter.accepts(event.view()));
  return slices;
}

TEST(LongCheck, AgreesWithAnUninterruptedCheck) {
  RandomSelectors random(3);
  int interrupted = 0;
  for (int round = 0; round < 5000 && !HasFailure(); ++round) {
    const std::string selector = random.selector(random.below(5)).text;
    SCOPED_TRACE(selector);
    const Filter filter = *Filter::parse(selector);
    for (int n = 0; n < 10; ++n) interrupted += run_in_slices(filter, random.event(), n % 2) > 1;
  }
  EXPECT_GT(interrupted, 100);
}

TEST(LongCheck, StopsBetweenTheSearchesOfItsTermsToo) {
  const Filter filter = *Filter::parse("(a LIKE '%x%' AND b LIKE '%y%') OR (c LIKE '%z%' AND d LIKE '%w%')");
  for (int bits = 0; bits < 16; ++bits) {
    Event event;
    for (int n = 0; n < 4; ++n) event.set(std::string(1, 'a' + n), bits >> n & 1 ? "xyzw" : "none");
    EXPECT_GT(run_in_slices(filter, event, /*is_remainder_enough=*/false), 1);
  }
}

}  // namespace
}  // namespace weir
