#include <gmock/gmock.h>

#include "protocol/client/answers.h"
#include "tests/support/client_fixture.h"

namespace weir::client {
namespace {

using testing::Contains;
using testing::Not;

/// A session on channel 1 and a publisher on channel 2 share a connection. The first delivery begins a hold.
class Holding : public CoreFixture {
 protected:
  Holding() {
    open_at_a(2);
    feed.publish(event.bytes());
    harness.heard("a");
    after_event = [this] {
      if (overflow) harness.core.hold_deliveries_during(overflow);
    };
  }

  void deliver_in_one_frame(std::uint64_t first, std::uint64_t last) {
    Buffer frame;
    const std::size_t start = wire::begin_frame(frame, wire::ClientType::deliveries);
    for (std::uint64_t number = first; number <= last; ++number) {
      wire::DeltaEncoder::write_alone(frame, {"q", number, event.bytes()});
      encode(frame, Recipient{1, {7}});
      frame.append_varint(0);
    }
    wire::end_frame(frame, start, wire::ClientType::deliveries);
    harness.feed("a", frame.view());
  }

  std::shared_ptr<void> overflow = std::make_shared<bool>();
  SessionChannel& desk = session();
  PublisherChannel& feed = publisher();
};

TEST_F(Holding, StopsWithinAFrameAndGoesOnWithNoGapOrRepeat) {
  deliver_in_one_frame(1, 3);
  EXPECT_EQ(told(), Lines{"s gets q:1 for 7"});
  overflow = std::make_shared<bool>();
  EXPECT_EQ(told(), Lines{"s gets q:2 for 7"});
  overflow.reset();
  EXPECT_EQ(told(), Lines{"s gets q:3 for 7"});
}

TEST_F(Holding, APublishersAnswersOvertakeButASessionsFramesKeepTheirOrder) {
  desk.change(ChangeOp::subscribe, 8, "x > 1");
  harness.heard("a");
  deliver_in_one_frame(1, 2);
  harness.say("a", wire::Checkpoint{1}, wire::Answered{1, 1}, wire::Answered{2, 1});
  deliver_in_one_frame(3, 3);
  EXPECT_EQ(told(), (Lines{"s gets q:1 for 7", "0 ok 1"}));
  EXPECT_THAT(harness.heard("a"), Not(Contains("confirm 1")));
  overflow.reset();
  EXPECT_EQ(told(), (Lines{"s gets q:2 for 7", "8 ok", "s gets q:3 for 7"}));
  EXPECT_THAT(harness.heard("a"), Contains("confirm 1"));
}

TEST_F(Holding, SavesHowFarTheSessionHasGot) {
  deliver_in_one_frame(1, 3);
  pass(300ms, {"a"});
  EXPECT_EQ(harness.heard("a"), Lines{"save 1 #1 q:1\n"});
}

TEST_F(Holding, AsksTheBrokerToStopUntilAllIsDelivered) {
  event.set_payload(std::string(100'000, 'x'));
  for (std::uint64_t number = 1; number <= 15; ++number) deliver_in_one_frame(number, number);
  EXPECT_THAT(harness.heard("a"), Contains("full").Times(1));
  overflow.reset();
  EXPECT_EQ(told().size(), 15u);
  EXPECT_THAT(harness.heard("a"), Contains("has room").Times(1));
}

TEST_F(Holding, LeavesABrokerThatDoesNotStop) {
  event.set_payload(std::string(1'000'000, 'x'));
  for (std::uint64_t number = 1; number <= 200 && harness.connected("a"); ++number)
    deliver_in_one_frame(number, number);
  EXPECT_FALSE(harness.connected("a"));
}

TEST_F(Holding, WhatALostConnectionHadBroughtComesFromTheNextBroker) {
  deliver_in_one_frame(1, 2);
  harness.say("a", wire::Checkpoint{1});
  harness.hang_up("a");
  harness.say("b", welcome("b"), wire::Opened{1, kLog}, wire::Opened{2, kLog});
  for (const std::uint64_t number : {1, 2}) deliver("b", "q", number, {{1, {7}}});
  EXPECT_EQ(told(), Lines{"s gets q:1 for 7"});
  overflow.reset();
  EXPECT_EQ(told(), Lines{"s gets q:2 for 7"});
  EXPECT_THAT(harness.heard("b"), Not(Contains("confirm 1")));
}

TEST_F(Holding, AnotherSessionFindsItsBrokerMeanwhile) {
  deliver_in_one_frame(1, 2);
  harness.core.open_session({.name = "t"});
  EXPECT_THAT(harness.heard("a"), Contains("open 3 t"));
  harness.say("a", wire::Redirect{3, kLog, "b"});
  EXPECT_THAT(harness.heard("b"), Contains("open 1 t"));
}

TEST_F(Holding, AnOpenSessionIsSentAwayOnlyAfterItsDeliveries) {
  deliver_in_one_frame(1, 2);
  harness.say("a", wire::Redirect{1, kLog, "b"});
  EXPECT_FALSE(harness.connected("b"));
  overflow.reset();
  EXPECT_THAT(told(), Contains("s gets q:2 for 7"));
  EXPECT_TRUE(harness.connected("b"));
}

TEST_F(Holding, ASessionIsDeletedWithoutWaitingForRoom) {
  deliver_in_one_frame(1, 2);
  desk.erase();
  harness.turn();
  harness.say("a", wire::Ended{3, Code::session_deleted});
  EXPECT_EQ(desk.ending().code, Code::closed);
}

}  // namespace
}  // namespace weir::client
