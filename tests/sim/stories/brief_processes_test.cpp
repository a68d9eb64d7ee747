// A session whose processes each take a few events must still have its offsets moved on.

#include <gmock/gmock.h>

#include "tests/sim/stories/secure_cluster.h"

namespace weir::sim {
namespace {

TEST(BriefProcesses, AreSentCheckpointsBetweenEventsThatWereSavedFarApart) {
  SecureCluster secure;
  secure.add_tenant("acme");
  RawChannel feed = secure.open("acme", secure.connect("acme"), wire::Role::publisher, "feed");
  RawChannel first = secure.open("acme", secure.connect("acme"), wire::Role::subscriber, "desk");
  first.subscribe("n = 1");
  secure.until([&] { return first.is_answered(); }, "the filter to be in force");
  first.connection->send(wire::Close{.channel = first.number, .graceful = true, .bookmark = "other:1\n"});
  Event event;
  event.set("n", 1);
  for (int second = 0; second < 4; ++second) {
    secure.world().run_for(1s);
    feed.publish({event});
  }
  secure.world().run_for(1s);

  const RawChannel next =
      secure.open("acme", secure.connect("acme"), {.role = wire::Role::subscriber, .name = "desk", .instance = 2});
  secure.world().run_for(2s);
  std::string order;
  for (const std::string& frame : next.connection->frames()) {
    if (frame.front() == raw(wire::ClientType::deliveries)) order += "event ";
    if (frame.front() == raw(wire::ClientType::checkpoint)) order += "checkpoint ";
  }
  EXPECT_EQ(order, "event checkpoint event checkpoint event checkpoint event checkpoint ");
}

TEST(BriefProcesses, ThatConflateAreSentCheckpointsBeyondWhatTheirBookmarkCovers) {
  SecureCluster secure;
  secure.add_tenant("acme");
  const auto open = [&](std::uint64_t instance, std::uint32_t conflate_ms) {
    wire::Open request{.role = wire::Role::subscriber, .name = "desk", .instance = instance};
    request.conflate_ms = conflate_ms;
    request.wants_sources = true;
    RawConnection& connection = secure.connect("acme");
    connection.withhold_confirmations();
    const RawChannel channel = secure.open("acme", connection, request);
    channel.connection->withhold_confirmations();
    return channel;
  };
  RawChannel feed = secure.open("acme", secure.connect("acme"), wire::Role::publisher, "feed");
  RawChannel first = open(1, 10);
  first.subscribe("n = 1");
  secure.until([&] { return first.is_answered(); }, "the filter to be in force");
  Event event;
  event.set("n", 1);
  for (int second = 0; second < 4; ++second) {
    feed.publish({event});
    secure.world().run_for(1s);
  }
  const wire::Opened name = feed.connection->received<wire::Opened>().back();
  const std::string bookmark = fmt::format("{}:{}\n", name.id_name, name.id_base + 3);
  first.connection->send(wire::Close{.channel = first.number, .graceful = true, .bookmark = bookmark});
  secure.world().run_for(1s);

  const RawChannel second = open(2, 10);
  secure.world().run_for(1s);
  for (const std::string& frame : second.connection->frames()) {
    if (frame.front() == raw(wire::ClientType::deliveries)) break;
    wire::dispatch<wire::Checkpoint>(frame,
                                     [&](const auto& sent) { second.connection->send(wire::Confirm{sent.number}); });
  }
  secure.world().run_for(1s);
  const RawChannel third = open(3, 0);
  secure.world().run_for(1s);
  const auto is_delivery = [](Bytes frame) { return frame.front() == raw(wire::ClientType::deliveries); };
  EXPECT_EQ(std::ranges::count_if(third.connection->frames(), is_delivery), 1);
}

TEST(BriefProcesses, ThatConflateAreSentNothingThatALongBookmarkCovers) {
  SecureCluster secure;
  secure.add_tenant("acme");
  RawChannel feed = secure.open("acme", secure.connect("acme"), wire::Role::publisher, "feed");
  RawChannel first = secure.open("acme", secure.connect("acme"), wire::Role::subscriber, "desk");
  first.subscribe("age <> ''");
  secure.until([&] { return first.is_answered(); }, "the filter to be in force");
  const wire::Opened name = feed.connection->received<wire::Opened>().back();
  std::string bookmark = fmt::format("{}:{}\n", name.id_name, name.id_base + 1);
  for (int number = 0; number < 40'000; ++number) bookmark += fmt::format("publisher-{:06}:1\n", number);
  first.connection->send(wire::Close{.channel = first.number, .graceful = true, .bookmark = bookmark});
  secure.world().run_for(1s);
  for (const std::string_view age : {"handled", "newest"}) {
    Event event;
    event.set("age", age);
    feed.publish({event});
  }
  secure.world().run_for(1s);

  const wire::Open conflating{
      .role = wire::Role::subscriber, .name = "desk", .instance = 2, .wants_sources = true, .conflate_ms = 10};
  const RawChannel next = secure.open("acme", secure.connect("acme"), conflating);
  secure.world().run_for(2s);
  std::string sent;
  for (const std::string& frame : next.connection->frames()) sent += frame;
  EXPECT_NE(sent.find("newest"), std::string::npos);
  EXPECT_EQ(sent.find("handled"), std::string::npos);
}

/// Otherwise processes that each stop early might never reach the stream that comes last.
TEST(BriefProcesses, AreSentTheOldestEventsOfAllStreamsFirst) {
  SecureCluster secure({}, /*streams=*/3);
  secure.add_tenant("acme");
  std::vector<RawChannel> feeds;
  for (const char* name : {"one", "two", "three"})
    feeds.push_back(secure.open("acme", secure.connect("acme"), wire::Role::publisher, name));
  RawChannel first = secure.open("acme", secure.connect("acme"), wire::Role::subscriber, "desk");
  first.subscribe("age <> ''");
  secure.until([&] { return first.is_answered(); }, "the filter to be in force");
  first.connection->send(wire::Close{.channel = first.number, .graceful = true, .bookmark = "other:1\n"});
  for (const std::string_view age : {"oldest", "newest"}) {
    secure.world().run_for(5s);
    Event event;
    event.set("age", age);
    for (RawChannel& feed : feeds) feed.publish({event});
  }
  secure.world().run_for(1s);

  const RawChannel next =
      secure.open("acme", secure.connect("acme"), {.role = wire::Role::subscriber, .name = "desk", .instance = 2});
  secure.world().run_for(2s);
  std::string sent;
  for (const std::string& frame : next.connection->frames()) sent += frame;
  ASSERT_THAT(sent, testing::AllOf(testing::HasSubstr("oldest"), testing::HasSubstr("newest")));
  EXPECT_LT(sent.rfind("oldest"), sent.find("newest"));
}

}  // namespace
}  // namespace weir::sim
