// Lanes times blocks: what each relay holds and carries, how a site grows, and who may flood.

#include <boost/json.hpp>

#include "core/cluster/settings.h"
#include "core/edge/warm_index/settings.h"
#include "core/flow/settings.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

class Relaying : public Story {
 protected:
  std::uint64_t count(const std::string& name) { return cluster->report().totals[name]; }

  /// The summary entries that the broker holds as a relay.
  std::uint64_t entries_at(Machine& machine) {
    std::uint64_t entries = 0;
    const boost::json::value report = boost::json::parse(cluster->ask(machine, R"({"op":"report"})"));
    for (const boost::json::value& link : report.at("links").as_array())
      if (link.at("role") == "relay") entries += link.at("entries").to_number<std::uint64_t>();
    return entries;
  }

  /// A session that wants red, and so many topics of its own in all.
  Subscriber& subscriber_at(const std::string& broker, int filters) {
    Subscriber& sub = subscriber("desk-" + broker, broker);
    for (int id = 1; id < filters; ++id) sub.subscribe(1000 + id, topic_is(fmt::format("{}-{}", broker, id)));
    acknowledged(sub.subscribe(0, topic_is("red")));
    return sub;
  }

  /// Publishes a hundred kilobytes a second.
  void publish_for(Duration time, Publisher& pub, const std::string& topic) {
    for (Duration passed{}; passed < time; passed += 10ms) {
      pub.publish({.topic = topic, .payload_bytes = 1000});
      pass(10ms);
    }
  }
};

TEST_F(Relaying, ARelayHoldsOnlyItsBlocksEntriesAndAnEventCrossesToTheSiteOnce) {
  constexpr int kEdges = 24, kFilters = 20, kBlocks = 4;
  plan.brokers_in_site = {4, kEdges};
  begin();
  Publisher& pub = publisher();
  std::vector<Subscriber*> subs;
  for (int edge = 1; edge <= kEdges; ++edge) subs.push_back(&subscriber_at(fmt::format("b{}", edge), kFilters));
  pass(1s);
  // The first relays of the lanes hold the blocks' summaries too, and their own sessions have gone to other blocks.
  for (int edge = 5; edge <= kEdges; ++edge)
    EXPECT_LE(entries_at(broker(fmt::format("b{}", edge))), (kEdges / kBlocks + 2) * kFilters) << edge;

  const std::uint64_t crossed = count("bytes_between_sites");
  publish_for(2s, pub, "red");
  EXPECT_LT(count("bytes_between_sites") - crossed, 2 * 200'000);

  for (const char* relay : {"b3", "b7"}) {  // The lane's first relay, and then one of a block.
    kill_for_good(broker(relay));
    const Publication& event = acknowledged(pub.publish({"red"}));
    for (Subscriber* sub : subs) until_received(*sub, event);
    until_replicated();
  }
}

TEST_F(Relaying, ASiteGrowsBlocksAndLanesWithoutAGap) {
  plan.brokers_in_site = {4, 11};
  plan.shape.lanes = 1;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber_at("b6", 300);
  keep_busy(pub, sub);
  EXPECT_EQ(count("relays"), 2) << "one in each site";

  cluster->join(1);
  for (const Duration end = world.now() + 10s; world.now() < end; pass(20ms)) {
    const Duration began = world.now();
    until_received(sub, pub.publish({"red"}));
    ASSERT_LT(world.now() - began, 100ms);
  }
  EXPECT_EQ(count("relays"), 1 + 2 + 2 * 4 / 2) << "the second site has two lanes, and two blocks";
  EXPECT_EQ(count("gap_repaired"), 0) << "a move is make-before-break";
}

TEST_F(Relaying, ARelayTakesFloodingBackWhileItHasNoBytesToSpare) {
  plan.settings[setting::flood_sample_events] = 20;
  plan.settings[setting::flood_bytes] = 300'000;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber_at("b5", 1);
  const auto publish_slowly_for = [&](Duration time) {
    for (Duration passed{}; passed < time; passed += 20ms, pass(20ms)) pub.publish({"red"});
  };
  publish_slowly_for(3s);
  EXPECT_EQ(count("flooding_began"), 2) << "the edge and its relay";

  publish_for(6s, pub, "red");
  EXPECT_EQ(count("flooding_ended"), 1) << "its five edges could take 500 kB a second";
  publish_slowly_for(15s);
  EXPECT_EQ(count("flooding_began"), 3);
  until_received(sub, acknowledged(pub.publish({"red"})));
}

class TakingOver : public Relaying, public testing::WithParamInterface<bool> {};

TEST_P(TakingOver, MakesNoEdgeFloodAndAsksForEveryEventOnlyIfTheRelayCouldBearIt) {
  const bool is_bearable = GetParam();
  plan.brokers_in_site = {4, 6};  // Four edges may always flood.
  plan.settings[setting::warm_backup_bytes] = 100 << 10;
  plan.settings[setting::flood_sample_events] = 5;
  plan.settings[setting::heartbeat] = 10ms;  // Samples are then shorter than the loading of the filters.
  plan.settings[setting::flood_bytes] = is_bearable ? 1 << 20 : 100'000;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber_at("b5", 2000);
  keep_busy(pub, sub);
  for (int burst = 0; burst < 500; ++burst, pass(10ms))
    for (int event = 0; event < 10; ++event) pub.publish({.topic = "blue", .payload_bytes = 100});
  ASSERT_EQ(count("flooding_began"), 0);

  kill_for_good(edge());
  const std::uint64_t pulled = count("events_pulled");
  for (int burst = 0; burst < 300; ++burst, pass(10ms))
    for (int event = 0; event < 10; ++event) pub.publish({.topic = "blue", .payload_bytes = 100});
  until_received(sub, pub.publish({"red"}));
  EXPECT_EQ(count("backup_was_warm"), 1);
  EXPECT_EQ(count("flooding_began"), 0);
  const std::uint64_t wanted = 3s / 20ms + 5;
  EXPECT_EQ(count("events_pulled") - pulled > wanted, is_bearable) << count("events_pulled") - pulled;
}

INSTANTIATE_TEST_SUITE_P(Relaying, TakingOver, testing::Bool());

TEST_F(Relaying, AnEdgeFloodsOnlyWhileItWantsMostOfTheFeed) {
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
