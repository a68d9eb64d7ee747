// Tests how much of a burst a broker with little memory buffers for its readers.

#include <gtest/gtest.h>

#include "core/cluster/settings.h"
#include "tests/sim/stories/secure_cluster.h"
#include "tests/support/known_issue.h"

namespace weir::sim {
namespace {

using wire::Role;

class ABurstToManySessions : public testing::Test {
 protected:
  /// Twenty sessions read nothing meanwhile. Each is owed far less than one connection may have unread, and all
  /// together more than the memory limit.
  void publish_two_megabytes(std::int64_t events) {
    secure.add_tenant("acme");
    for (int n = 0; n < 20; ++n) {
      desks.push_back(secure.open("acme", secure.connect("acme"), Role::subscriber, std::to_string(n)));
      desks.back().subscribe("n >= 0");
    }
    RawChannel pub = secure.open("acme", secure.connect("acme"), Role::publisher, "feed");
    secure.world().run_for(2s);
    secure.cluster().on_notice = [this](Machine&, std::string_view what) { ++notices[std::string(what)]; };
    for (const RawChannel& desk : desks) desk.connection->pause();
    const std::string text(2'000'000 / events, 'a');
    for (std::int64_t n = 0; n < events; ++n) pub.publish({Event().set("n", n).set("s", "a").set_payload(text)});
    secure.until([&] { return pub.is_answered(); }, "the events to be acknowledged");
    secure.world().run_for(1s);
  }

  void read_everything() {
    for (const RawChannel& desk : desks) desk.connection->resume();
    const auto has_all = [](const RawChannel& desk) {
      std::size_t bytes = 0;
      for (const std::string& frame : desk.connection->frames()) bytes += frame.size();
      return bytes > 2'000'000;
    };
    secure.until([&] { return std::ranges::all_of(desks, has_all); }, "every reader to catch up on its connection");
  }

  std::map<std::string, int> notices;
  SecureCluster secure{Settings().with(setting::memory_limit, 32 << 20)};
  std::vector<RawChannel> desks;
};

TEST_F(ABurstToManySessions, IsBufferedOnlyWithinTheMemoryLimit) {
  publish_two_megabytes(200);
  EXPECT_GE(notices["session_fell_behind"] + notices["output_overflowed"], 20);
  read_everything();
}

TEST_F(ABurstToManySessions, StaysWithinItsBuffersEvenIfTheEventsAreLarge) {
  publish_two_megabytes(2);
  EXPECT_EQ(notices["client_refused"], 0);
  read_everything();
  EXPECT_EQ(notices["client_refused"], 0);
}

TEST_F(ABurstToManySessions, OfLargeEventsReachesOneReaderWhileTheOthersStall) {
  publish_two_megabytes(2);
  desks.erase(desks.begin(), desks.end() - 1);
  read_everything();
}

TEST_F(ABurstToManySessions, OfLargeEventsStillMakesAReaderWaitForThoseThatStall) {
  publish_two_megabytes(2);
  desks.back().connection->resume();
  secure.world().run_for(2s);
  std::size_t bytes = 0;
  for (const std::string& frame : desks.back().connection->frames()) bytes += frame.size();
  EXPECTED_TO_FAIL(EXPECT_GT(bytes, 2'000'000u), "actual: [0-9]{1,4} vs");
}

TEST_F(ABurstToManySessions, OfLargeEventsStillDisconnectsReadersThatStall) {
  publish_two_megabytes(2);
  secure.world().run_for(30s);
  EXPECTED_TO_FAIL(EXPECT_EQ(notices["client_refused"], 0), "Which is: [1-9]");
}

}  // namespace
}  // namespace weir::sim
