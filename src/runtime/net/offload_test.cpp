#include "runtime/net/offload.h"

#include <gtest/gtest.h>

namespace weir::net {
namespace {

class OffloadTest : public testing::Test {
 protected:
  /// Whether threads are wanted after so many milliseconds, in each of which the I/O took `busy`.
  bool after(int milliseconds, Duration busy) {
    while (--milliseconds > 0) offload.is_worthwhile(now += 1ms, busy);
    return offload.is_worthwhile(now += 1ms, busy);
  }

  Offload offload{{.least_share = 0.15}};
  Instant now = Instant() + 1h;
};

TEST_F(OffloadTest, LightWorkAndOneSlowCallStayWithTheLoop) {
  EXPECT_FALSE(after(5000, 100us));
  EXPECT_FALSE(after(1, 500us));
}

TEST_F(OffloadTest, WorkLeavesEarlyInABurstAndReturnsOnlyAfterACalmTime) {
  after(5000, 100us);
  EXPECT_TRUE(after(10, 300us));
  EXPECT_TRUE(after(5000, 130us));
  EXPECT_TRUE(after(90, 10us));
  EXPECT_FALSE(after(20, 10us));
}

}  // namespace
}  // namespace weir::net
