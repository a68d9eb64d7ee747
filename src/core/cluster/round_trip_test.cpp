#include "core/cluster/round_trip.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

/// Two ends whose clocks are hours apart.
class Measuring : public testing::Test {
 protected:
  void exchange(Duration each_way, Duration held) {
    const RoundTrip::Stamps there = ours.stamps_to_send(now);
    now += each_way;
    theirs.on_received(there, now + 5h);
    now += held;
    const RoundTrip::Stamps back = theirs.stamps_to_send(now + 5h);
    now += each_way;
    ours.on_received(back, now);
  }

  Instant now{1h};
  RoundTrip ours{1s}, theirs{1s};
};

TEST_F(Measuring, LeavesOutTheTimeForWhichThePeerHeldTheStamp) {
  exchange(20ms, 300ms);
  EXPECT_EQ(ours.least(), 40ms);
  EXPECT_EQ(theirs.least(), 1s) << "nothing of theirs has been echoed yet";
  exchange(20ms, 0ms);
  EXPECT_EQ(theirs.least(), 40ms);
}

TEST_F(Measuring, IsNotRaisedByAQueueOnTheWay) {
  exchange(1ms, 0ms);
  exchange(400ms, 0ms);
  EXPECT_EQ(ours.least(), 2ms);
}

TEST_F(Measuring, FollowsAPathThatHasBecomeLongerOnlyOnceItHasStayedSo) {
  exchange(1ms, 0ms);
  for (int count = 0; count < 16; ++count) exchange(250ms, 0ms);
  EXPECT_EQ(ours.recent(), 2ms);
  for (int count = 0; count < 15; ++count) exchange(250ms, 0ms);
  EXPECT_EQ(ours.recent(), 500ms);
  EXPECT_EQ(ours.least(), 2ms);
  exchange(1ms, 0ms);
  EXPECT_EQ(ours.recent(), 2ms);
}

TEST_F(Measuring, TakesAnEchoFromTheFutureAsNoTimeAtAll) {
  ours.on_received({.sent_us = 1, .echo_us = ~std::uint64_t{0}}, now);
  EXPECT_EQ(ours.least(), 0s);
}

}  // namespace
}  // namespace weir
