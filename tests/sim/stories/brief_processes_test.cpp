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

}  // namespace
}  // namespace weir::sim
