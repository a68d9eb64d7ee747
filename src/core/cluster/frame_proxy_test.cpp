#include "core/cluster/frame_proxy.h"

#include <gmock/gmock.h>

#include <set>

#include "core/cluster/link_messages.h"
#include "core/cluster/settings.h"
#include "protocol/client/connection.h"

namespace weir {
namespace {

using testing::ElementsAre;

constexpr ConnectionId kCaller{1}, kOnward{2};

class FrameProxyTest : public testing::Test, protected Network {
 protected:
  FrameProxyTest() {
    settings[setting::link_backlog_bytes] = 400;
    proxy.open(kCaller, "far:1", "hi");
  }

  ConnectionId dial(std::string_view) override { return kOnward; }
  ConnectionId dial_for_client(std::string_view) override { return kOnward; }
  std::size_t partial_bytes(ConnectionId connection) const override { return connection == kOnward ? arrived : 0; }
  Buffer& output(ConnectionId connection) override { return unsent[connection]; }
  std::size_t backlog(ConnectionId connection) const override { return unsent.at(connection).size(); }
  void pause_input(ConnectionId connection, bool is_paused) override { paused[connection] = is_paused; }
  void close(ConnectionId connection) override { closed.insert(connection); }

  /// Lets that much more of a frame arrive from the far end, and returns what the caller is sent meanwhile.
  std::string sent_while_arriving(FrameProxy& which, std::size_t bytes) {
    unsent[kCaller].clear();
    arrived += bytes;
    clock.now += settings[setting::heartbeat];
    which.work();
    return std::string(unsent[kCaller].view());
  }
  static std::string framed(const auto& message) {
    Buffer frame;
    wire::write(frame, message);
    return std::string(frame.view());
  }

  std::size_t arrived = 0;
  std::map<ConnectionId, Buffer> unsent;
  std::map<ConnectionId, bool> paused;
  std::set<ConnectionId> closed;
  Settings settings;
  TurnClock clock;
  FrameProxy proxy{settings, clock, *this};
};

TEST_F(FrameProxyTest, CopiesFramesBothWays) {
  proxy.on_frame(kOnward, "yes");
  EXPECT_EQ(unsent[kOnward].view(), Bytes("\2\0\0\0hi", 6));
  EXPECT_EQ(unsent[kCaller].view(), Bytes("\3\0\0\0yes", 7));
}

TEST_F(FrameProxyTest, StopsReadingOneSideUntilTheOtherHasDrained) {
  proxy.on_frame(kCaller, std::string(200, 'x'));
  proxy.work();
  EXPECT_TRUE(paused[kCaller]);
  EXPECT_FALSE(paused[kOnward]);
  unsent[kOnward].clear();
  proxy.work();
  EXPECT_FALSE(paused[kCaller]);
}

TEST_F(FrameProxyTest, ShowsAPeerSignsOfLifeOnlyWhileALargeFrameIsArriving) {
  EXPECT_EQ(sent_while_arriving(proxy, 9000), "");
  for (int beat = 0; beat < 1000; ++beat)
    ASSERT_EQ(sent_while_arriving(proxy, 9000), framed(link_messages::NewKnownWrite{}));
  EXPECT_EQ(sent_while_arriving(proxy, 0), "");
  EXPECT_THAT(closed, ElementsAre());
}

TEST_F(FrameProxyTest, ShowsAClientSignsOfLifeThatDoNotInterruptASplitFrame) {
  FrameProxy for_clients{settings, clock, *this, FrameProxy::Callers::clients};
  for_clients.open(kCaller, "far:1", "hi");
  EXPECT_EQ(sent_while_arriving(for_clients, 50'000), framed(wire::Heartbeat{}));
  for_clients.on_frame(kOnward, framed(wire::Part{.bytes_to_follow = 9, .bytes = "x"}).substr(wire::kLengthBytes));
  EXPECT_EQ(sent_while_arriving(for_clients, 50'000), framed(wire::Part{.bytes_to_follow = 1}));
}

TEST_F(FrameProxyTest, ClosesBothSidesWhenOneCloses) {
  proxy.on_closed(kOnward);
  EXPECT_THAT(closed, ElementsAre(kCaller, kOnward));
  EXPECT_EQ(proxy.connections(), 0u);
}

TEST_F(FrameProxyTest, ClosesBothSidesWhenNeitherHasSpokenForLong) {
  clock.now += 10s;
  proxy.on_frame(kOnward, "still here");
  clock.now += 10s;
  proxy.work();
  EXPECT_THAT(closed, ElementsAre());
  clock.now += 10s;
  proxy.work();
  EXPECT_THAT(closed, ElementsAre(kCaller, kOnward));
}

TEST(ProxyCandidates, AreNearEachEndInTurnAndThenAnyThatHasNotRetired) {
  ClusterView cluster;
  cluster.self = BrokerId{0};
  cluster.membership.shape = {.sites = 2, .streams = 2};
  for (const std::uint32_t site : {0, 0, 0, 1, 1, 1}) cluster.membership.members.push_back({.site = site});
  cluster.membership.members[1].draining = true;
  cluster.membership.members[5].retired = true;
  cluster.layout = Layout(cluster.membership, 40);
  EXPECT_THAT(proxy_candidates(cluster, BrokerId{3}), ElementsAre(BrokerId{2}, BrokerId{4}, BrokerId{1}));
}

}  // namespace
}  // namespace weir
