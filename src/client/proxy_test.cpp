#include <set>

#include "tests/support/client_fixture.h"

namespace weir::client {
namespace {

/// The session belongs at "far", which never answers a direct connection unless a test says so. "a" keeps redirecting
/// to it.
class Proxying : public CoreFixture {
 protected:
  explicit Proxying(bool is_inside_a = false)
      : CoreFixture({.servers = {"a"},
                     .forwarders = {"b", "c"},
                     .on_unreachable = [this](Bytes address,
                                              Bytes reason) { unreachable = fmt::format("{}: {}", address, reason); },
                     .is_inside_first_server = is_inside_a}) {}

  /// Plays every broker but "far". Each redirects an Open to "far", and leaves a Forward for the test to answer.
  void redirect_for(Duration time) {
    for (const Instant end = harness.now + time; harness.now < end; harness.pass(10ms)) {
      for (std::uint64_t id = 1; id <= harness.dialled.size(); ++id) answer(ConnectionId{id});
    }
  }

  template <class Message>
  void say(ConnectionId id, const Message& message) {
    Buffer frame;
    wire::write(frame, message);
    harness.turn([&] { harness.core.on_frame(id, frame.view().substr(wire::kLengthBytes)); });
  }

  /// Leaves the session open through the first broker that was asked to forward.
  ConnectionId open_through_a_proxy() {
    session();
    redirect_for(1300ms);
    const ConnectionId proxied = forwards.at(0);
    say(proxied, welcome("far"));
    EXPECT_EQ(sent_on(proxied), "open");
    say(proxied, wire::Opened{1, kLog});
    return proxied;
  }

  /// The type of the last frame that has not been looked at, if it is one that these tests care about.
  std::string sent_on(ConnectionId id) {
    std::string last;
    Bytes frames = harness.dialled[id].sent.view();
    for (Bytes frame; wire::split_frame(frames, frame, -1) == wire::Split::frame;) {
      wire::dispatch<wire::Forward>(frame,
                                    [&](const auto& forward) { last = "forward " + std::string(forward.address); });
      wire::dispatch<wire::Open>(frame, [&](const auto& open) {
        last = "open";
        last_channel_ = open.channel;
      });
    }
    harness.dialled[id].sent.clear();
    return last;
  }

  void send_heartbeats_for(Duration time, ConnectionId proxied, bool is_direct_path_alive) {
    for (; time > 0s; time -= 100ms) {
      harness.pass(100ms);
      say(proxied, wire::Heartbeat{});
      if (is_direct_path_alive) harness.say("far", wire::Heartbeat{});
    }
  }

  std::vector<ConnectionId> forwards;
  std::string unreachable;

 private:
  void answer(ConnectionId id) {
    const Harness::Dialled& dialled = harness.dialled[id];
    if (dialled.closed || dialled.address == "far" || std::ranges::count(forwards, id)) return;
    const std::string sent = sent_on(id);
    if (sent == "forward far") return forwards.push_back(id);
    say(id, welcome(dialled.address));
    if (sent == "open") say(id, wire::Redirect{last_channel_, kLog, "far"});
  }

  wire::Channel last_channel_ = 0;
};

TEST_F(Proxying, WaitsASecondAndThenAsksOneBrokerAfterAnother) {
  session();
  redirect_for(990ms);
  EXPECT_EQ(forwards.size(), 0u);
  redirect_for(4s);
  std::set<std::string> asked;
  for (const ConnectionId id : forwards) asked.insert(harness.dialled[id].address);
  EXPECT_EQ(asked, (std::set<std::string>{"a", "b", "c"}));
  EXPECT_EQ(forwards.size(), 3u);
}

TEST_F(Proxying, WaitsLongerForABrokerThatHasAcceptedTheConnection) {
  harness.round_trip_to_all = 1ms;
  session();
  redirect_for(3900ms);
  EXPECT_EQ(forwards.size(), 0u);
  redirect_for(1s);
  EXPECT_GT(forwards.size(), 0u);
}

TEST_F(Proxying, ReplacesTheDirectConnection) {
  open_through_a_proxy();
  EXPECT_FALSE(harness.connected("far"));
}

TEST_F(Proxying, IsCancelledIfTheDirectConnectionIsAnsweredFirst) {
  session();
  redirect_for(1300ms);
  harness.say("far", welcome("far"));
  EXPECT_TRUE(harness.dialled[forwards.at(0)].closed);
}

TEST_F(Proxying, ARefusalToForwardEndsNothing) {
  session();
  redirect_for(1300ms);
  say(forwards.at(0), wire::Ended{0, Code::protocol_error, "what is that?"});
  EXPECT_EQ(told(), Lines{});
}

TEST_F(Proxying, GivesWayToADirectPathOnlyOnceThatHasLasted) {
  const ConnectionId proxied = open_through_a_proxy();
  send_heartbeats_for(3200ms, proxied, false);
  harness.say("far", welcome("far"));
  send_heartbeats_for(2s, proxied, true);
  send_heartbeats_for(1200ms, proxied, false);  // It breaks again.
  EXPECT_FALSE(harness.dialled[proxied].closed);

  while (!harness.connected("far")) send_heartbeats_for(100ms, proxied, false);
  harness.say("far", welcome("far"));
  send_heartbeats_for(3100ms, proxied, true);
  EXPECT_TRUE(harness.dialled[proxied].closed);
  EXPECT_EQ(harness.heard("far"), Lines{"open 1 s resuming"});
}

TEST_F(Proxying, TellsTheApplicationIfNoPathWorks) {
  session();
  redirect_for(5900ms);
  say(forwards.at(0), wire::Ended{0, Code::unavailable, "no room"});
  EXPECT_EQ(unreachable, "");
  redirect_for(1s);
  EXPECT_EQ(unreachable, "far: through a: no room");
}

TEST_F(Proxying, TellsTheApplicationAgainAndAgainIfNoBrokerAnswersAtAll) {
  session();
  pass(5900ms, {});
  EXPECT_EQ(unreachable, "");
  for (int round = 0; round < 30; ++round) {
    pass(2s, {});
    ASSERT_EQ(std::exchange(unreachable, ""), "a: no broker answers");
  }
}

TEST_F(Proxying, IsNotTriedForABrokerThatAnswersWithARefusal) {
  session();
  for (int round = 0; round < 40; ++round) {
    redirect_for(250ms);
    if (harness.connected("far")) harness.say("far", wire::Ended{0, Code::unavailable, "the tenant is unloaded"});
  }
  EXPECT_EQ(forwards.size(), 0u);
  EXPECT_EQ(unreachable, "");
}

class InsideABroker : public Proxying {
 protected:
  InsideABroker() : Proxying(/*is_inside_a=*/true) {}
};

TEST_F(InsideABroker, ProxyingTakesOnlyOneConnectionToAnotherBroker) {
  EXPECT_EQ(harness.dialled[open_through_a_proxy()].address, "b");
  EXPECT_EQ(harness.dials("a"), 1u);
  EXPECT_EQ(harness.dials("b") + harness.dials("c"), 1u);
}

TEST_F(InsideABroker, OthersAreAskedInTheEndInCaseItIsOutOfDate) {
  session();
  redirect_for(10s);
  EXPECT_GT(harness.dials("b") + harness.dials("c"), forwards.size());
}

TEST_F(InsideABroker, OthersAreAskedIfItDoesNotKnow) {
  session();
  harness.turn();
  harness.say("a", welcome("a"), wire::Redirect{1, kLog});
  pass(3s, {"a"});
  EXPECT_GT(harness.dials("b") + harness.dials("c"), 0u);
}

}  // namespace
}  // namespace weir::client
