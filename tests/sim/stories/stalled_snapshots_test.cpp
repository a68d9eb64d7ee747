// Tests snapshots that cannot go on, for want of their reader or of a stream, and those that are asked for late.

#include "core/edge/sessions/settings.h"
#include "core/flow/messages.h"
#include "tests/sim/stories/keyed_story.h"
#include "tests/support/known_issue.h"

namespace weir::sim {
namespace {

TEST_F(Keyed, AClientThatStopsReadingItsSnapshotReachesItsTimeLimit) {
  plan.settings[setting::session_limit] = 5s;
  begin();
  Publisher& feed = keyed();
  publish_keys(feed, 1500, 4000);
  Subscriber& subscriber = screen();
  subscriber.life().may_end_with = Code::session_expired;
  watch(subscriber, everything());
  until([&] { return cluster->report().totals["snapshot_rows"] > 0; });
  subscriber.app().pause_reading(true);
  for (int second = 0; second < 30; ++second, pass(1s)) acknowledged(feed.publish({"oak"}));
  ASSERT_LT(cluster->report().totals["snapshot_rows"], 1500u);
  subscriber.app().pause_reading(false);
  EXPECT_EQ(ending_of(subscriber), Code::session_expired);
}

/// Nothing but the snapshot uses the link from the edge to the stream's primary.
TEST_F(Keyed, ASnapshotThatOutlastsAnIdleLinkIsNotStartedAgain) {
  begin();
  publish_keys(keyed(), 3000, 4000);
  Subscriber& subscriber = screen();
  const Change& change = watch(subscriber, everything());
  until([&] { return cluster->report().totals["snapshot_rows"] > 0; });
  subscriber.app().pause_reading(true);
  pass(30s);
  ASSERT_LT(cluster->report().totals["snapshot_rows"], 3000u);
  subscriber.app().pause_reading(false);
  acknowledged(change);
  EXPECT_EQ(cluster->report().totals["snapshot_rows"], 3000u);
}

TEST_F(Keyed, ASnapshotWhoseStreamIsOutOfReachHoldsNoEventsBack) {
  begin();
  Publisher& feed = publisher("feed", "b5");
  Subscriber& subscriber = screen();
  acknowledged(subscriber.subscribe(2, everything()));
  bool has_asked = false;
  cluster->network().tamper = [&](std::string& frame) { has_asked |= frame[0] == raw(flow::ReadValues::kType); };
  const Change& change = watch(subscriber, everything());
  EXPECT_TRUE(world.run_until([&] { return has_asked; }, 5s, 1us));
  cluster->network().tamper = nullptr;
  for (const char* name : {"a1", "a2", "a3", "a4"}) isolate(broker(name));
  until_received(subscriber, acknowledged(feed.publish({"oak"})));
  EXPECT_EQ(change.answered, kNotYet);
  release_all();
  acknowledged(change);
}

/// The edge has no link to the stream's primary when the change opens.
TEST_F(Keyed, ASnapshotIsAskedForThoughItsClientHasNoRoom) {
  begin();
  Publisher& feed = keyed();
  Subscriber& subscriber = screen();
  acknowledged(subscriber.subscribe(2, everything()));
  pass(20s);
  subscriber.app().pause_reading(true);
  publish_keys(feed, 1000, 4000);
  const Change& change = watch(subscriber, topic_is("k1"));
  for (int second = 0; second < 4; ++second, pass(1s)) publish_bulk(feed, "k1", 100);
  subscriber.app().pause_reading(false);
  acknowledged(change);
  EXPECT_EQ(cluster->report().totals["snapshot_restarted"], 0u);
}

/// A session gets its events only as fast as they are published, and about five seconds late.
class LateSnapshots : public Keyed {
 protected:
  static constexpr Duration kBetweenEvents = 5ms, kTimeOfAByte = kBetweenEvents / 1000;

  LateSnapshots() { plan.settings[setting::client_backlog_bytes] = 128 << 10; }

  void subscribe() {
    begin();
    feed = &keyed();
    subscriber = &screen();
    acknowledged(subscriber->subscribe(1, everything()));
  }
  void publish_one() { feed->publish({.topic = fmt::format("k{}", ++published % 20), .payload_bytes = 1000}); }
  /// Makes the backlog, and sends that many changes behind it. Returns whether all are answered while the feed goes on.
  bool changes_are_answered(int changes) {
    for (int event = 0; event < 1000; ++event) publish_one();
    for (int change = 0; change < changes; ++change)
      subscriber->send({{}, ChangeOp::modify, 1, topic_is(fmt::format("k{}", change % 20)), false, {true, true}});
    for (Duration waited{}; waited < 40s && subscriber->unanswered() > 0; waited += kBetweenEvents) {
      publish_one();
      pass(kBetweenEvents);
    }
    return subscriber->unanswered() == 0;
  }
  std::uint64_t count(const std::string& name) { return cluster->report().totals[name]; }

  Publisher* feed = nullptr;
  Subscriber* subscriber = nullptr;
  int published = 0;
};

TEST_F(LateSnapshots, DoNotStartAgainWithTheUsualHistory) {
  plan.settings[setting::value_history_bytes] = Settings()[setting::value_history_bytes];
  subscribe();
  subscriber->app().set_reading_time(kTimeOfAByte);
  EXPECT_TRUE(changes_are_answered(100));
  EXPECT_GT(count("change_applied_in_catch_up"), 0u);
  EXPECT_EQ(count("snapshot_restarted"), 0u);
  EXPECT_EQ(subscriber->record().snapshots.size(), 100u);
}

TEST_F(LateSnapshots, OfASessionThatStaysBehindStartAgainOnlyOnce) {
  subscribe();
  subscriber->app().set_reading_time(kTimeOfAByte);
  EXPECT_TRUE(changes_are_answered(100));
  EXPECT_GT(count("change_applied_in_catch_up"), 0u);
  EXPECT_EQ(count("snapshot_restarted"), 1u);
  EXPECT_EQ(subscriber->record().snapshots.size(), 100u);
}

TEST_F(LateSnapshots, AtAnEdgeThatStaysLateStartAgainOnlyOnce) {
  plan.network.window_bytes = 1 << 20;
  subscribe();
  edge().process().set_writing_time(kTimeOfAByte);
  EXPECT_TRUE(changes_are_answered(100));
  EXPECT_EQ(count("snapshot_restarted"), 1u);
  EXPECT_EQ(subscriber->record().snapshots.size(), 100u);
}

TEST_F(LateSnapshots, DoNotStartAgainUntilTheStreamHasLongHadNone) {
  subscribe();
  subscriber->app().set_reading_time(kTimeOfAByte);
  for (const auto& [pause, restarts] : {std::pair(0min, 1u), {9min, 1u}, {11min, 2u}}) {
    pass(pause);
    acknowledged(subscriber->modify(1, everything()));
    EXPECT_TRUE(changes_are_answered(1));
    EXPECT_EQ(count("snapshot_restarted"), restarts);
  }
}

TEST_F(LateSnapshots, StillStartAgainIfTheStreamHasNoMemoryForWhatWasReplaced) {
  plan.settings[setting::memory_limit] = 16 << 20;
  subscribe();
  subscriber->app().set_reading_time(kTimeOfAByte);
  for (int event = 0; event < 2000; ++event) publish_one();
  EXPECTED_TO_FAIL(EXPECT_TRUE(changes_are_answered(1)), "changes_are_answered");
  EXPECT_GT(count("snapshot_restarted"), 1u);
  until([&] { return subscriber->unanswered() == 0; });
}

}  // namespace
}  // namespace weir::sim
