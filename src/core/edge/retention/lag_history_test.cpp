#include "core/edge/retention/lag_history.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

TEST(ALagHistory, KeepsADayInAFewHundredSamplesAndNeverOverstatesALag) {
  constexpr Offset kSeconds = 24 * 3600;
  LagHistory history;
  for (Offset second = 1; second <= kSeconds; ++second) history.add(1s, offset_vector_at({second, 7}));
  EXPECT_LT(history.samples(), 400);
  EXPECT_EQ(history.lag_of({kSeconds, 7}), 0s);
  for (Offset cursor = 0; cursor < kSeconds; cursor += 97) {
    const Duration truth = 1s * Duration::rep(kSeconds - cursor - 1);
    EXPECT_LE(history.lag_of({cursor, 7}), truth);
    EXPECT_GE(history.lag_of({cursor, 7}), truth * 15 / 16);
  }
}

}  // namespace
}  // namespace weir
