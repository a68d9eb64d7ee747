#include "core/log/replication/source_lock.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

TEST(SourceLock, IsFreeAtFirstAndThenHeldForLongerEachTimeUpToALimit) {
  SourceLock lock;
  Instant now{1h};
  EXPECT_FALSE(lock.is_held(now));
  for (const int seconds : {1, 2, 4, 8, 16, 32, 64, 128, 128}) {
    lock.on_source_changed(now, 1s);
    now += seconds * 1s;
    EXPECT_TRUE(lock.is_held(now - 1ms));
    EXPECT_FALSE(lock.is_held(now));
  }
}

}  // namespace
}  // namespace weir
