// Relaying follows the load: streams spread over more relays, and pack together again. So does the precision of
// summaries.

#include "core/flow/settings.h"
#include "core/transit/relay/settings.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

class FollowingTheLoad : public Story {
 protected:
  std::uint64_t count(const std::string& name) { return cluster->report().totals[name]; }

  /// Publishes a hundred kilobytes a second.
  void publish_for(Duration time, Publisher& pub, const std::string& topic) {
    for (Duration passed{}; passed < time; passed += 10ms) {
      pub.publish({.topic = topic, .payload_bytes = 1000});
      pass(10ms);
    }
  }
};

TEST_F(FollowingTheLoad, AHeavyStreamGetsItsOwnRelayHoldsStillAndGoesBack) {
  plan.settings[setting::relay_work] = 20us;
  plan.settings[setting::failback_delay] = 500ms;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  keep_busy(pub, sub);

  publish_for(3s, pub, "red");
  EXPECT_EQ(count("stream_spread"), 5) << "every edge of the site follows";
  const std::uint64_t moves = count("relay_changed"), crossed = count("bytes_between_sites");
  publish_for(5s, pub, "red");
  EXPECT_EQ(count("relay_changed"), moves);
  EXPECT_LT(count("bytes_between_sites") - crossed, 900'000) << "the stream still crosses only once";

  busy = false;
  pass(5s);
  EXPECT_EQ(count("stream_packed"), 5);
  EXPECT_GT(count("relay_changed"), moves);
  until_received(sub, acknowledged(pub.publish({"red"})));
  EXPECT_EQ(count("gap_repaired"), 0) << "a move is make-before-break";
}

TEST_F(FollowingTheLoad, AnEdgeFloodsOnlyWhileItWantsMostOfTheFeed) {
  plan.settings[setting::flood_sample_events] = 50;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  publish_for(3s, pub, "red");
  EXPECT_EQ(count("flooding_began"), 2) << "the edge and its relay";

  publish_for(12s, pub, "blue");
  EXPECT_EQ(count("flooding_ended"), 2);
  const std::uint64_t pulled = count("events_pulled");
  publish_for(1s, pub, "blue");
  EXPECT_EQ(count("events_pulled"), pulled);
  until_received(sub, acknowledged(pub.publish({"red"})));
}

}  // namespace
}  // namespace weir::sim
