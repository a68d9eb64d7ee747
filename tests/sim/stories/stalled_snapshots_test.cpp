// Tests snapshots that cannot go on, for want of their reader or of a stream.

#include "core/edge/sessions/settings.h"
#include "core/flow/messages.h"
#include "tests/sim/stories/keyed_story.h"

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

}  // namespace
}  // namespace weir::sim
