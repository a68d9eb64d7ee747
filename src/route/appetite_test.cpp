#include "route/appetite.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

const Instant kStart = Instant{} + 1s;

TEST(Appetite, IsTrustedOnlyAfterAWholeSampleAndOnlyForAMoment) {
  Appetite appetite;
  appetite.observe(500, 500, kStart);
  EXPECT_FALSE(appetite.takes_nearly_all(kStart));
  appetite.observe(500, 400, kStart);
  EXPECT_TRUE(appetite.takes_nearly_all(kStart + 100ms));
  EXPECT_FALSE(appetite.takes_nearly_all(kStart + 1s));
}

TEST(Appetite, DoesNotWaverAtTheBar) {
  Appetite appetite;
  const auto takes_nearly_all_after = [&](int taken) {
    return appetite.observe(1000, taken, kStart), appetite.takes_nearly_all(kStart);
  };
  EXPECT_FALSE(takes_nearly_all_after(790));
  EXPECT_TRUE(takes_nearly_all_after(810));
  EXPECT_TRUE(takes_nearly_all_after(790));
  EXPECT_FALSE(takes_nearly_all_after(600));
}

}  // namespace
}  // namespace weir
