#include "base/backoff.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

TEST(Backoff, DoublesUpToItsLimit) {
  Backoff<2> backoff;
  for (const Duration expected : {10ms, 20ms, 40ms, 40ms}) {
    EXPECT_EQ(backoff.wait(10ms), expected);
    backoff.lengthen();
  }
}

TEST(Backoff, StartsAfreshOnlyAfterALongCalm) {
  Backoff<2> backoff;
  backoff.on_relapse(39ms, 10ms);
  EXPECT_EQ(backoff.wait(10ms), 20ms);
  backoff.on_relapse(40ms, 10ms);
  EXPECT_EQ(backoff.wait(10ms), 10ms);
}

}  // namespace
}  // namespace weir
