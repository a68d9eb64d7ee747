// Tests that a table of last values which was accepted fits its holders' disks and memory.

#include "core/cluster/settings.h"
#include "core/log/settings.h"
#include "tests/sim/stories/keyed_story.h"

namespace weir::sim {
namespace {

constexpr std::size_t kValueBytes = 10'000;

class LargeTable : public Keyed {
 protected:
  LargeTable() {
    plan.settings[setting::segment_bytes] = 256 << 10;
    plan.settings[setting::chunk_bytes] = 64 << 10;
    plan.settings[setting::disk_reserve_bytes] = 4 << 20;
  }

  /// Publishes new keys until one is refused, and returns how many were not.
  std::size_t fill(Publisher& feed, Code refusal = Code::quota_exceeded) {
    for (std::size_t key = 0;; ++key) {
      const Publication& event =
          answered(feed.publish({.topic = fmt::format("k{}", key), .payload_bytes = kValueBytes}));
      if (event.code == Code::ok) continue;
      cluster->history().events[event.serial].deserves = refusal;
      return key;
    }
  }
  std::uint64_t snapshot_bytes() { return cluster->report().find(kStream, "primary")->snapshot_bytes; }
};

TEST_F(LargeTable, ItsSnapshotStaysNearItsSizeInABurstOfUpdates) {
  constexpr int kKeys = 300;
  plan.disk_bytes = 40 << 20;
  begin();
  cluster->history().disk_was_full = true;
  Publisher& feed = keyed();
  publish_keys(feed, kKeys, kValueBytes);
  std::uint64_t largest = 0;
  for (int update = 0; update < 10'000; ++update) {
    feed.publish({.topic = fmt::format("k{}", update % 3), .level = 1, .payload_bytes = kValueBytes});
    if (update % 4 == 0) pass(1ms);
    if (update % 200 == 0) largest = std::max(largest, snapshot_bytes());
    if (feed.unanswered() > 200) until([&] { return feed.unanswered() == 0; });
  }
  EXPECT_THAT(largest, testing::AllOf(testing::Gt(kKeys * kValueBytes), testing::Lt(kKeys * kValueBytes * 3 / 2)));
  pass(20s);
  acknowledged(feed.publish({"k1"}));
}

TEST_F(LargeTable, HasAThirdCopySoThatItsFailoverNeedsNoSnapshot) {
  plan.settings[setting::third_copy_bytes] = 100 << 10;
  begin();
  Publisher& feed = keyed();
  publish_keys(feed, 100, kValueBytes);
  until([&] { return cluster->report().totals["third_copy_installed"] == 1; }, "the third copy");
  acknowledged(feed.publish({.topic = "k1", .level = 1}));
  kill_for_good(primary());
  acknowledged(feed.publish({.topic = "k2", .level = 1}));
  ASSERT_EQ(holder(kStream, "backup").name(), replacement().name());
  const std::string report = cluster->ask(replacement(), R"({"op":"report"})");
  EXPECT_EQ(report.find("stream-0 at epoch"), report.rfind("stream-0 at epoch")) << "only that copy was installed";

  // The values that are read now are those of the third copy.
  until_replicated();
  kill_for_good(backup());
  EXPECT_EQ(snapshot_of(everything()).size(), 100);
}

TEST_F(LargeTable, ItStopsGrowingWhileItsDisksCanStillRewriteIt) {
  plan.disk_bytes = 20 << 20;
  begin();
  Publisher& feed = keyed();
  EXPECT_GT(fill(feed, Code::disk_full) * kValueBytes, 3u << 20);
  for (int round = 0; round < 30; ++round) {
    pass(5s);
    publish_keys(feed, 100, kValueBytes);
  }
}

TEST_F(LargeTable, ItMayTakeHalfOfTheRetentionBytes) {
  plan.settings[setting::retention_bytes] = 16 << 20;
  begin();
  Publisher& feed = keyed();
  EXPECT_GT(fill(feed) * kValueBytes, 7u << 20);
  for (int round = 0; round < 15; ++round) {
    pass(5s);
    publish_keys(feed, 100, kValueBytes);
  }
}

TEST_F(LargeTable, AKnownKeyMayGrowALittleThoughAnotherProgramHasTakenPartOfTheDisk) {
  plan.disk_bytes = 60 << 20;
  begin();
  Publisher& feed = keyed();
  fill(feed, Code::disk_full);
  pass(20s);
  backup().drive().set_capacity(48 << 20);
  pass(3s);
  acknowledged(feed.publish({.topic = "k0", .payload_bytes = kValueBytes + 10}));
}

TEST_F(LargeTable, TheStreamsThatABrokerMayHoldShareAQuarterOfItsMemory) {
  constexpr std::uint64_t kMemory = 16 << 20;
  plan.settings[setting::memory_limit] = kMemory;
  plan.brokers_in_site = {3};
  plan.shape = {.sites = 1, .streams = 6, .lanes = 2, .groups_per_broker = 1};
  begin();
  std::size_t keys = 0;
  for (int name = 0; name < 12; ++name)
    keys += fill(app_near("a1").publisher(fmt::format("feed{}", name), {}, Sequencing::none, {.key = "topic"}));
  EXPECT_THAT(keys * kValueBytes, testing::AllOf(testing::Gt(kMemory / 8), testing::Le(kMemory / 4)));
}

TEST_F(LargeTable, NoSessionIsShedForIt) {
  constexpr std::uint64_t kMemory = 16 << 20;
  plan.settings[setting::memory_limit] = kMemory;
  begin();
  Subscriber& desk = subscriber("desk", backup().name());
  acknowledged(desk.subscribe(1, topic_is("news")));
  ASSERT_EQ(desk.broker(), backup().name());
  backup().memory_in_use = kMemory * 4 / 5 + fill(keyed()) * kValueBytes;
  ASSERT_GT(backup().memory_in_use, kMemory);
  pass(2s);
  until_received(desk, publisher("news").publish({"news"}));
  backup().memory_in_use = 0;
}

}  // namespace
}  // namespace weir::sim
