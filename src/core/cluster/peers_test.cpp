#include "core/cluster/peers.h"

#include <gmock/gmock.h>

#include "core/cluster/settings.h"

namespace weir {
namespace {

using testing::ElementsAre;

/// One of three brokers, on a network that only notes what is dialled and written.
struct OneBroker : Network {
  explicit OneBroker(std::uint32_t id) {
    context.clock.now = Instant{1h};
    context.cluster.self = BrokerId{id};
    context.cluster.membership.shape = {.sites = 1, .streams = 1};
    for (const char* address : {"zero", "one", "two"})
      context.cluster.membership.members.emplace_back().peer_address = address;
    context.cluster.layout = Layout(context.cluster.membership, 40);
  }

  ConnectionId dial(std::string_view address) override {
    dialled.emplace_back(address);
    last_dialled = ConnectionId{++connections};
    return last_dialled;
  }
  Buffer& output(ConnectionId connection) override { return written[connection]; }
  std::size_t backlog(ConnectionId) const override { return 0; }
  void pause_input(ConnectionId, bool) override {}
  void close(ConnectionId) override {}

  /// Accepts the last connection that `caller` has dialled, and reads its greeting.
  void accept_from(OneBroker& caller) {
    const std::string greeting(caller.written[caller.last_dialled].view().substr(wire::kLengthBytes));
    const ConnectionId connection{++connections};
    peers.on_accepted(connection);
    peers.on_frame(connection, greeting);
  }

  std::uint64_t connections = 0;
  ConnectionId last_dialled{};
  std::vector<std::string> dialled;
  std::map<ConnectionId, Buffer> written;
  Context context;
  Peers peers{context, *this};
};

/// Broker 0 cannot reach broker 2, and has just asked broker 1 to be its proxy.
class ProxiedLink : public testing::Test {
 protected:
  static constexpr BrokerId kTarget{2};

  void SetUp() override {
    caller.peers.reach_by_any_path(kTarget);
    caller.peers.on_closed(caller.last_dialled);
    caller.context.clock.now += caller.context.settings[setting::heartbeat_timeout];
    caller.peers.reach_by_any_path(kTarget);
    ASSERT_EQ(caller.dialled.back(), "one");
    middle.accept_from(caller);
  }

  OneBroker caller{0}, middle{1};
};

TEST_F(ProxiedLink, IsNotProxiedTwiceByABrokerThatNowHasTheTargetsAddress) {
  middle.accept_from(middle);
  EXPECT_THAT(middle.dialled, ElementsAre("two"));
}

/// Gives broker 0 a call from a broker 2 that speaks those versions.
void call_speaking(OneBroker& broker, wire::VersionRange versions) {
  Buffer frame;
  wire::write(frame, link_messages::Greeting{"weir-peer", versions.oldest, versions.newest, BrokerId{2}, BrokerId{0}});
  const ConnectionId connection{++broker.connections};
  broker.peers.on_accepted(connection);
  broker.peers.on_frame(connection, frame.view().substr(wire::kLengthBytes));
  EXPECT_FALSE(broker.written[connection].empty()) << "The caller needs our versions, whether or not it is refused.";
}

TEST(PeerVersions, ACallerWithNoneInCommonIsReportedUntilItHasOne) {
  const wire::ProtocolVersion newest = wire::kPeerVersions.newest;
  OneBroker broker{0};
  call_speaking(broker, {newest + 1, newest + 2});
  EXPECT_EQ(broker.peers.links().linked_peers(), 0u);
  EXPECT_THAT(broker.peers.handshakes().incompatible_peers(), ElementsAre(testing::HasSubstr("cannot work together")));
  call_speaking(broker, {newest, newest + 2});
  EXPECT_EQ(broker.peers.version_of(broker.peers.reach(BrokerId{2})), newest);
  EXPECT_THAT(broker.peers.handshakes().incompatible_peers(), ElementsAre());
}

/// Broker 0 asks about a process of broker 2, which it has just learned of.
class ProofThatAProcessIsGone : public testing::Test {
 protected:
  static constexpr Incarnation kCaller{BrokerId{2}, 0}, kAnother{BrokerId{2}, 7};

  template <class Message>
  void hear(const Message& message) {
    Buffer frame;
    wire::write(frame, message);
    broker.context.clock.now += 100ms;
    broker.peers.on_frame(ConnectionId{broker.connections}, frame.view().substr(wire::kLengthBytes));
  }
  void hear_heartbeat_sent_at(Instant time) {
    hear(link_messages::Heartbeat{.stamps = {.sent_us = 1, .echo_us = std::uint64_t(time.time_since_epoch() / 1us)}});
  }
  bool is_gone(Incarnation incarnation) { return broker.peers.is_gone(incarnation, learned_at); }

  OneBroker broker{0};
  const Instant learned_at = broker.context.clock.now;
};

TEST_F(ProofThatAProcessIsGone, IsNeitherSilenceNorARefusedCall) {
  EXPECT_FALSE(is_gone(kAnother));
  broker.peers.on_closed(broker.last_dialled);
  broker.context.clock.now += 1h;
  EXPECT_FALSE(is_gone(kAnother));
}

TEST_F(ProofThatAProcessIsGone, IsAnotherProcessThatHasRunSince) {
  call_speaking(broker, wire::kPeerVersions);
  EXPECT_FALSE(is_gone(kAnother)) << "the link may be to its predecessor";
  hear_heartbeat_sent_at(learned_at - 1ms);
  EXPECT_FALSE(is_gone(kAnother)) << "the predecessor's heartbeat may have come late";
  hear_heartbeat_sent_at(learned_at + 1ms);
  EXPECT_TRUE(is_gone(kAnother));
  EXPECT_FALSE(is_gone(kCaller));
}

TEST_F(ProofThatAProcessIsGone, IsItsOwnWordThatItIsStopping) {
  call_speaking(broker, wire::kPeerVersions);
  hear(link_messages::Stopping{});
  EXPECT_TRUE(is_gone(kCaller));
  EXPECT_FALSE(is_gone(kAnother));
}

/// A busy broker 0, which has just sent broker 2 a packet. Takeovers stand for any message, since they have numbers.
class HeldFrames : public testing::Test {
 protected:
  void SetUp() override {
    call_speaking(broker, wire::kPeerVersions);
    clock.factor = {waits::usual_linger, /*idle_work=*/0};
    packet_after(0s);
  }

  void send(std::uint64_t number) { broker.peers.send(link(), link_messages::Takeover{LogId{9}, number}); }
  void send_soon(std::uint64_t number) { broker.peers.send_soon(link(), link_messages::Takeover{LogId{9}, number}); }
  Link link() { return broker.peers.reach(BrokerId{2}); }

  /// Takes a turn so much later, and returns the numbers that have been written since the last call.
  std::vector<std::uint64_t> packet_after(Duration time) {
    clock.begin_turn(clock.now + time, /*slowdown_now=*/1);
    broker.peers.send_held();
    const Buffer packet = std::move(broker.written[link().connection]);
    std::vector<std::uint64_t> numbers;
    for (Bytes frames = packet.view(), frame; wire::split_frame(frames, frame, frames.size()) == wire::Split::frame;)
      wire::dispatch<link_messages::Takeover>(frame, [&](const auto& row) { numbers.push_back(row.revision); });
    return numbers;
  }

  OneBroker broker{0};
  TurnClock& clock = broker.context.clock;
};

TEST_F(HeldFrames, ShareTheNextPacketAndKeepTheirOrder) {
  send_soon(1);
  EXPECT_THAT(packet_after(waits::turn), ElementsAre());
  broker.peers.gossip().takeovers().note(LogId{3}, 2);
  send_soon(3);
  send(4);
  send_soon(5);
  EXPECT_THAT(packet_after(0s), ElementsAre(1, 2, 3, 4, 5));
}

TEST_F(HeldFrames, AskForATurnAndLeaveByThemselvesInIt) {
  send_soon(1);
  EXPECT_THAT(packet_after(waits::turn), ElementsAre());
  EXPECT_THAT(packet_after(clock.next_turn - clock.now), ElementsAre(1));
  EXPECT_EQ(clock.next_turn, kNever);
}

TEST_F(HeldFrames, LeaveAtOnceOnAQuietLinkOrFromAnIdleBroker) {
  packet_after(waits::shared_packet);
  send_soon(1);
  EXPECT_THAT(packet_after(0s), ElementsAre(1));
  clock.factor = {waits::usual_linger, /*idle_work=*/1000};
  send_soon(2);
  EXPECT_THAT(packet_after(0s), ElementsAre(2));
}

TEST_F(HeldFrames, AreNotSentOnTheNextLink) {
  packet_after(1min);  // A link that fails young is followed by a longer handshake.
  send(0);
  packet_after(0s);
  send_soon(1);
  broker.peers.on_closed(link().connection);
  call_speaking(broker, wire::kPeerVersions);
  send(2);
  EXPECT_THAT(packet_after(waits::shared_packet), ElementsAre(2));
}

TEST_F(HeldFrames, LeaveAtOnceForAMomentAfterAPeerIsLost) {
  packet_after(1min);
  broker.peers.on_closed(link().connection);
  call_speaking(broker, wire::kPeerVersions);
  send_soon(1);
  EXPECT_THAT(packet_after(0s), ElementsAre(1));

  packet_after(waits::hurry);
  send(2);
  packet_after(0s);
  send_soon(3);
  EXPECT_THAT(packet_after(0s), ElementsAre());
}

/// Broker 0, which is linked to broker 2.
class TakeoversOnALink : public testing::Test {
 protected:
  static constexpr LogId kGroup{3}, kOtherGroup{4};

  void SetUp() override { call_speaking(broker, wire::kPeerVersions); }

  /// The revisions that have been written since the last call, or go ahead of the next frame.
  std::vector<std::uint64_t> told() {
    Buffer& output = broker.peers.output(broker.peers.reach(BrokerId{2}));
    std::vector<std::uint64_t> revisions;
    Bytes frames = output.view();
    for (Bytes frame; wire::split_frame(frames, frame, frames.size()) == wire::Split::frame;)
      wire::dispatch<link_messages::Takeover>(frame, [&](const auto& row) { revisions.push_back(row.revision); });
    output.clear();
    return revisions;
  }
  void hear(const link_messages::Takeover& takeover) {
    Buffer frame;
    wire::write(frame, takeover);
    broker.peers.on_frame(ConnectionId{broker.connections}, frame.view().substr(wire::kLengthBytes));
  }

  OneBroker broker{0};
  Takeovers& takeovers = broker.peers.gossip().takeovers();
};

TEST_F(TakeoversOnALink, AreSentOnceAndAgainOnTheNextLink) {
  takeovers.note(kGroup, 10);
  EXPECT_THAT(told(), ElementsAre(10));
  takeovers.note(kOtherGroup, 12);
  EXPECT_THAT(told(), ElementsAre(12));
  EXPECT_THAT(told(), ElementsAre());
  broker.context.clock.now += 1h;  // Or the next link would have to prove itself with padding.
  broker.peers.on_closed(ConnectionId{broker.connections});
  call_speaking(broker, wire::kPeerVersions);
  EXPECT_THAT(told(), ElementsAre(10, 12));
}

TEST_F(TakeoversOnALink, AreReportedAtOnceUnlessALaterOneIsKnown) {
  std::vector<std::uint64_t> reported;
  Takeovers::Generation seen = 0;
  for (const std::uint64_t revision : {10, 9, 10, 11}) {
    hear({kGroup, revision});
    takeovers.read_since(seen, [&](LogId, std::uint64_t known) { reported.push_back(known); });
  }
  EXPECT_THAT(reported, ElementsAre(10, 11));
}

TEST_F(TakeoversOnALink, OfAStreamEndTheLink) {
  hear({LogId{0}, 10});
  EXPECT_EQ(takeovers.generation(), 0u);
  EXPECT_EQ(broker.peers.links().linked_peers(), 0u);
}

/// The caller's heartbeats are queued behind what it sends, which on a long path can be many seconds of one summary.
TEST(IdleLink, IsNotClosedBeforeThePeerHasSaidThatItIsNotWanted) {
  OneBroker broker{0};
  call_speaking(broker, wire::kPeerVersions);
  const auto hear_for_ten_seconds = [&](const auto& message) {
    Buffer frame;
    wire::write(frame, message);
    broker.context.clock.housekeeping = true;
    for (int step = 0; step < 100 && broker.peers.links().linked_peers() > 0; ++step) {
      broker.context.clock.now += 100ms;
      broker.peers.on_frame(ConnectionId{broker.connections}, frame.view().substr(wire::kLengthBytes));
      broker.peers.work();
    }
  };
  hear_for_ten_seconds(link_messages::NewKnownWrite{});
  EXPECT_EQ(broker.peers.links().linked_peers(), 1u);
  hear_for_ten_seconds(link_messages::Heartbeat{.wanted = false});
  EXPECT_EQ(broker.peers.links().linked_peers(), 0u);
}

/// Links broker 0 to a broker 2 of another site, and returns how many padded heartbeats it sends there in nine seconds.
std::size_t paddings_between_sites(bool has_neighbour, bool peer_is_alone) {
  OneBroker broker{0}, neighbour{1};
  broker.context.cluster.membership.members[2].site = 1;
  call_speaking(broker, wire::kPeerVersions);
  neighbour.peers.reach(BrokerId{0});
  if (has_neighbour) broker.accept_from(neighbour);
  Buffer frame;
  wire::write(frame, link_messages::Heartbeat{.wanted = true, .is_alone_in_site = peer_is_alone});
  broker.context.clock.housekeeping = true;
  for (int step = 0; step < 30; ++step) {
    broker.context.clock.now += 300ms;
    for (std::uint64_t connection = 1; connection <= broker.connections; ++connection)
      broker.peers.on_frame(ConnectionId{connection}, frame.view().substr(wire::kLengthBytes));
    broker.peers.work();
  }
  return broker.written[ConnectionId{1}].size() / 9000;
}

TEST(LinkBetweenSites, IsPaddedOnlyIfAnEndHasNoLinkInItsOwnSite) {
  EXPECT_EQ(paddings_between_sites(/*has_neighbour=*/true, /*peer_is_alone=*/false), 0u);
  EXPECT_EQ(paddings_between_sites(/*has_neighbour=*/false, /*peer_is_alone=*/false), 2u);
  EXPECT_EQ(paddings_between_sites(/*has_neighbour=*/true, /*peer_is_alone=*/true), 2u);
}

/// Broker 2 links to broker 0, and then tells it of a rival. Returns whether broker 0 gives way.
bool gives_way_to(ProcessStart rival, bool has_used_etcd, bool was_accepted = true, Duration later = {}) {
  OneBroker broker{0};
  bool is_displaced = false;
  broker.peers.identities().on_displaced = [&](BrokerId) { is_displaced = true; };
  broker.peers.identities().raise_start(10);
  if (has_used_etcd) broker.peers.identities().settle_start();
  call_speaking(broker, wire::kPeerVersions);
  const auto receive = [&](const auto& message) {
    Buffer frame;
    wire::write(frame, message);
    broker.peers.on_frame(ConnectionId{broker.connections}, frame.view().substr(wire::kLengthBytes));
  };
  if (was_accepted) receive(link_messages::Heartbeat{});
  broker.context.clock.now += later;
  if (later > Duration{}) broker.peers.identities().raise_start(20);  // etcd answers just as it wakes.
  link_messages::Greeting refusal;
  refusal.rivals_start = rival;
  receive(refusal);
  return is_displaced;
}

TEST(RivalProcess, DisplacesOneThatHasJustStartedOnlyIfItPersists) {
  EXPECT_TRUE(gives_way_to({10, 2}, /*has_used_etcd=*/true));
  EXPECT_FALSE(gives_way_to({9, 2}, /*has_used_etcd=*/true));
  EXPECT_FALSE(gives_way_to({10, 2}, /*has_used_etcd=*/false));
  EXPECT_TRUE(gives_way_to({10, 8}, /*has_used_etcd=*/false));
}

TEST(RivalProcess, DisplacesOneThatHasBeenKnownForAWhileThoughItHasNotUsedEtcdYet) {
  EXPECT_TRUE(gives_way_to({11, 1}, /*has_used_etcd=*/false, /*was_accepted=*/true, /*later=*/5s));
  EXPECT_FALSE(gives_way_to({21, 1}, /*has_used_etcd=*/false, /*was_accepted=*/false, /*later=*/5s));
}

TEST(RivalProcess, WinsNoTieAtAPeerThatHasCalledButHasNeverAcceptedThisProcess) {
  EXPECT_FALSE(gives_way_to({10, 1}, /*has_used_etcd=*/true, /*was_accepted=*/false));
  EXPECT_FALSE(gives_way_to({10, 8}, /*has_used_etcd=*/false, /*was_accepted=*/false));
  EXPECT_TRUE(gives_way_to({11, 1}, /*has_used_etcd=*/true, /*was_accepted=*/false));
}

TEST_F(ProxiedLink, NeverMakesItsPeerCountAsUp) {
  OneBroker target{2};
  target.accept_from(middle);
  const Bytes answer = target.written.begin()->second.view().substr(wire::kLengthBytes);
  caller.peers.on_frame(caller.last_dialled, answer);
  ASSERT_TRUE(caller.peers.reach_by_any_path(kTarget));
  EXPECT_FALSE(caller.peers.reach(kTarget));
  EXPECT_TRUE(caller.peers.detector().is_down(kTarget));
  EXPECT_TRUE(caller.peers.detector().is_silent(kTarget));
}

}  // namespace
}  // namespace weir
