// Tests conflation across processes, failovers and time limits.

#include "core/edge/sessions/settings.h"
#include "tests/sim/stories/keyed_story.h"

namespace weir::sim {
namespace {

using testing::ElementsAre;

class Conflating : public Keyed {
 protected:
  /// Returns a process that has had a key's first value and its last, and has gone without confirming the last.
  Subscriber& leave_a_value_unconfirmed() {
    Publisher& feed = keyed();
    Subscriber& first = screen(5s);
    acknowledged(first.subscribe(1, everything()));
    until_received(first, feed.publish({"oak"}));
    pass(1s);
    first.app().set_confirming(false);
    until_received(first, cluster->history().events[publish_bulk(feed, "oak", 1000).back()]);
    first.drop();
    return first;
  }
};

TEST_F(Conflating, TheNextProcessGetsNoValueThatTheLastWasSpared) {
  begin();
  Subscriber& first = leave_a_value_unconfirmed();
  Subscriber& second = successor(first);
  pass(15s);
  EXPECT_THAT(second.received(), ElementsAre(first.received().back()));
}

TEST_F(Conflating, NorDoesOneThatClosesWhileItCatchesUp) {
  begin();
  Subscriber& first = leave_a_value_unconfirmed();
  Subscriber& second = successor(first);
  ASSERT_TRUE(world.run_until([&] { return cluster->report().totals["events_replayed"] > 100; }, 5s, 1ms));
  second.close();
  EXPECT_EQ(ending_of(second), Code::closed);
  EXPECT_THAT(second.received(), testing::IsEmpty());
  Subscriber& third = successor(second);
  pass(15s);
  EXPECT_THAT(third.received(), ElementsAre(first.received().back()));
}

/// The stream has forgotten the values by the time that the session has got to where it asked for them.
TEST_F(Conflating, ASnapshotThatStartsAgainDoesNotUndoALongCatchUp) {
  plan.settings[setting::catch_up_buffer_bytes] = 64 << 10;
  begin();
  Publisher& feed = keyed();
  Subscriber& first = screen(5s);
  acknowledged(first.subscribe(1, everything()));
  first.drop();
  publish_bulk(feed, "oak", 3000);
  edge().host().distance = 20ms;
  Subscriber& second = successor(first);
  const Change& change = second.send({{}, ChangeOp::modify, 1, everything(), false, {true, true}});
  for (int step = 0; step < 15'000 && change.answered == kNotYet; ++step, pass(3ms)) {
    feed.publish({.topic = "oak", .payload_bytes = 1000});
    second.app().set_confirming(step % 250 == 0);
  }
  second.app().set_confirming(true);
  EXPECT_NE(change.answered, kNotYet);
  EXPECT_GT(cluster->report().totals["snapshot_restarted"], 0u);
  EXPECT_LT(cluster->report().totals["events_replayed"], 3 * cluster->history().events.size());
}

TEST_F(Conflating, TheIntervalOutlastsAFailover) {
  begin();
  Publisher& feed = keyed();
  Subscriber& subscriber = screen(20s);
  acknowledged(subscriber.subscribe(1, everything()));
  until_received(subscriber, feed.publish({"oak"}));
  const Publication& second = acknowledged(feed.publish({"oak"}));
  kill_for_good(edge());
  pass(15s);
  EXPECT_EQ(subscriber.received().size(), 1u);
  until_received(subscriber, second);
}

/// The first process leaves more unconfirmed than the second's queue can hold.
TEST_F(Conflating, AQueueThatOverflowsLetsNoOlderValueThrough) {
  plan.settings[setting::client_backlog_bytes] = 64 << 10;
  begin();
  Publisher& feed = keyed();
  Subscriber& first = screen(200ms);
  acknowledged(first.subscribe(1, everything()));
  first.app().set_confirming(false);
  for (int tick = 0; tick < 400; ++tick) {
    feed.publish({"oak"});
    feed.publish({.topic = fmt::format("k{}", tick), .payload_bytes = 1000});
    pass(10ms);
  }
  until_received(first, feed.publish({"oak"}));
  first.drop();
  Subscriber& second = successor(first);
  pass(5s);
  EXPECT_TRUE(std::ranges::includes(first.received(), second.received()));
  EXPECT_EQ(second.received().size(), 401u);
}

TEST_F(Conflating, ACloseAfterAQueueHasOverflowedLeavesNoRepeats) {
  plan.settings[setting::client_backlog_bytes] = 64 << 10;
  begin();
  Subscriber& first = screen(200ms);
  acknowledged(first.subscribe(1, everything()));
  first.close();
  EXPECT_EQ(ending_of(first), Code::closed);
  Publisher& feed = publisher();
  std::vector<std::uint64_t> serials(3000);
  for (std::uint64_t& serial : serials) serial = feed.publish({.topic = "oak", .payload_bytes = 1000}).serial;
  until([&] { return feed.unanswered() == 0; });
  Subscriber& second = successor(first);
  ASSERT_TRUE(world.run_until([&] { return !second.received().empty(); }, 5s, 100us));
  second.close();
  EXPECT_EQ(ending_of(second), Code::closed);
  std::vector<std::uint64_t> received = second.received();
  ASSERT_LT(received.size(), serials.size());
  Subscriber& third = successor(second);
  until_received(third, cluster->history().events[serials.back()]);
  std::ranges::copy(third.received(), std::back_inserter(received));
  EXPECT_EQ(received, serials);
}

TEST_F(Conflating, ACloseDoesNotWaitForAWholeBacklogOfDifferentKeys) {
  plan.settings[setting::client_backlog_bytes] = 64 << 10;
  begin();
  Subscriber& first = screen(200ms);
  acknowledged(first.subscribe(1, everything()));
  first.close();
  EXPECT_EQ(ending_of(first), Code::closed);
  const std::size_t owed = publish_keys(keyed(), 3000, 1000).size();
  Subscriber& second = successor(first);
  ASSERT_TRUE(world.run_until([&] { return !second.received().empty(); }, 5s, 100us));
  ASSERT_LT(second.received().size(), owed / 4);
  second.close();
  EXPECT_EQ(ending_of(second), Code::closed);
  EXPECT_LT(second.received().size(), owed / 2);
  Subscriber& third = successor(second);
  pass(20s);
  EXPECT_EQ(second.received().size() + third.received().size(), owed);
}

TEST_F(Conflating, ACloseAfterAnOverflowDoesNotWaitForTheReplayOfAFewKeys) {
  plan.settings[setting::client_backlog_bytes] = 64 << 10;
  begin();
  Subscriber& first = screen(200ms);
  acknowledged(first.subscribe(1, everything()));
  pass(5s);
  first.close();
  EXPECT_EQ(ending_of(first), Code::closed);
  pass(5s);
  publish_bulk(publisher(), "red", 60);  // Just over one full queue.
  const std::size_t updates = publish_bulk(keyed(), "oak", 4000).size();
  Subscriber& earlier = successor(first);  // It may have had later values than the next will have queued.
  earlier.app().set_confirming(false);
  pass(5s);
  earlier.drop();
  const std::uint64_t before = cluster->report().totals["events_replayed"];
  const auto replayed = [&] { return cluster->report().totals["events_replayed"] - before; };
  Subscriber& last = successor(earlier);
  ASSERT_TRUE(world.run_until([&] { return replayed() > updates / 8; }, 5s, 100us));
  ASSERT_THAT(last.received(), testing::Not(testing::IsEmpty()));
  last.close();
  EXPECT_EQ(ending_of(last), Code::closed);
  EXPECT_LT(replayed(), updates);
  successor(last);
  pass(20s);
}

TEST_F(Conflating, ASessionWhoseQueueKeepsOverflowingHasItsOffsetsStored) {
  plan.settings[setting::client_backlog_bytes] = 1 << 20;
  begin();
  Publisher& feed = publisher();
  Subscriber& first = screen(5s);
  acknowledged(first.subscribe(1, everything()));
  for (int tick = 0; tick < 6000; ++tick) {
    feed.publish({.topic = "oak", .payload_bytes = 1000});
    pass(1ms);
  }
  first.drop();
  const std::uint64_t replayed = cluster->report().totals["events_replayed"];
  Subscriber& second = successor(first);
  until_received(second, feed.publish({"oak"}));
  EXPECT_LT(cluster->report().totals["events_replayed"] - replayed, 3000u);
}

TEST_F(Conflating, ALookAheadInAStreamThatIsOutOfReachHoldsUpNoOther) {
  plan.settings[setting::client_backlog_bytes] = 64 << 10;
  begin();
  Subscriber& first = screen(200ms);
  acknowledged(first.subscribe(1, everything()));
  first.app().set_confirming(false);
  const std::uint64_t last = publish_keys(keyed(), 400, 10'000).back();
  pass(2s);
  first.drop();
  bool is_looking_ahead = false;
  cluster->on_notice = [&](Machine&, std::string_view what) { is_looking_ahead |= what == "conflation_looks_ahead"; };
  Subscriber& second = successor(first);
  ASSERT_TRUE(world.run_until([&] { return is_looking_ahead; }, 5s, 100us));
  cluster->on_notice = nullptr;
  for (const char* name : {"a1", "a2", "a3", "a4"}) broker(name).crash();
  until_received(second, acknowledged(publisher("near", "b2").publish({"red"})));
  for (const char* name : {"a1", "a2", "a3", "a4"}) broker(name).start();
  until_received(second, cluster->history().events[last]);
  EXPECT_EQ(second.received().size(), 401u);
}

TEST_F(Conflating, WhatWasPublishedDuringAnAbsenceIsReplayedOnce) {
  plan.settings[setting::client_backlog_bytes] = 64 << 10;
  begin();
  Subscriber& first = screen(200ms);
  acknowledged(first.subscribe(1, everything()));
  pass(5s);
  first.drop();
  pass(5s);
  const std::vector<std::uint64_t> serials = publish_keys(keyed(), 1000, 1000);
  cluster->on_notice = [](Machine&, std::string_view what) { EXPECT_NE(what, "conflation_looks_ahead"); };
  Subscriber& second = successor(first);
  until([&] { return second.received() == serials; });
}

}  // namespace
}  // namespace weir::sim
