#include <set>

#include "tests/support/client_fixture.h"

namespace weir::client {
namespace {

/// The session belongs at "far", which never answers a direct call unless a test says so. "a" keeps naming it.
class Detouring : public CoreFixture {
 protected:
  explicit Detouring(bool is_inside_a = false)
      : CoreFixture({.servers = {"a"},
                     .forwarders = {"b", "c"},
                     .on_unreachable = [this](Bytes address,
                                              Bytes reason) { complaint = fmt::format("{}: {}", address, reason); },
                     .is_inside_first_server = is_inside_a}) {}

  /// Plays every broker but "far". Each names "far" to an Open, and the test is left to answer a Forward.
  void redirect_for(Duration time) {
    for (const Instant end = stage.now + time; stage.now < end; stage.pass(10ms)) {
      for (std::uint64_t id = 1; id <= stage.dialled.size(); ++id) answer(ConnectionId{id});
    }
  }

  template <class Message>
  void say(ConnectionId id, const Message& message) {
    Buffer frame;
    wire::write(frame, message);
    stage.turn([&] { stage.core.on_frame(id, frame.view().substr(wire::kLengthBytes)); });
  }

  /// Leaves the session open through the first broker that was asked to forward.
  ConnectionId open_on_a_detour() {
    session();
    redirect_for(1300ms);
    const ConnectionId detour = forwards.at(0);
    say(detour, welcome("far"));
    EXPECT_EQ(sent_on(detour), "open");
    say(detour, wire::Opened{1, kLog});
    return detour;
  }

  /// The type of the last frame that has not been looked at, if it is one that these tests care about.
  std::string sent_on(ConnectionId id) {
    std::string last;
    Bytes frames = stage.dialled[id].sent.view();
    for (Bytes frame; wire::split_frame(frames, frame, -1) == wire::Split::frame;) {
      wire::dispatch<wire::Forward>(frame,
                                    [&](const auto& forward) { last = "forward " + std::string(forward.address); });
      wire::dispatch<wire::Open>(frame, [&](const auto& open) {
        last = "open";
        last_channel_ = open.channel;
      });
    }
    stage.dialled[id].sent.clear();
    return last;
  }

  void beat_for(Duration time, ConnectionId detour, bool is_direct_path_alive) {
    for (; time > 0s; time -= 100ms) {
      stage.pass(100ms);
      say(detour, wire::Heartbeat{});
      if (is_direct_path_alive) stage.say("far", wire::Heartbeat{});
    }
  }

  std::vector<ConnectionId> forwards;
  std::string complaint;

 private:
  void answer(ConnectionId id) {
    const Stage::Dialled& call = stage.dialled[id];
    if (call.closed || call.address == "far" || std::ranges::count(forwards, id)) return;
    const std::string sent = sent_on(id);
    if (sent == "forward far") return forwards.push_back(id);
    say(id, welcome(call.address));
    if (sent == "open") say(id, wire::Redirect{last_channel_, kLog, "far"});
  }

  wire::Channel last_channel_ = 0;
};

TEST_F(Detouring, WaitsASecondAndThenAsksOneBrokerAfterAnother) {
  session();
  redirect_for(990ms);
  EXPECT_EQ(forwards.size(), 0u);
  redirect_for(4s);
  std::set<std::string> asked;
  for (const ConnectionId id : forwards) asked.insert(stage.dialled[id].address);
  EXPECT_EQ(asked, (std::set<std::string>{"a", "b", "c"}));
  EXPECT_EQ(forwards.size(), 3u);
}

TEST_F(Detouring, WaitsLongerForABrokerThatHasAcceptedTheConnection) {
  stage.round_trip_to_all = 1ms;
  session();
  redirect_for(3900ms);
  EXPECT_EQ(forwards.size(), 0u);
  redirect_for(1s);
  EXPECT_GT(forwards.size(), 0u);
}

TEST_F(Detouring, ReplacesTheDirectCall) {
  open_on_a_detour();
  EXPECT_FALSE(stage.connected("far"));
}

TEST_F(Detouring, IsCalledOffIfTheDirectCallIsAnsweredFirst) {
  session();
  redirect_for(1300ms);
  stage.say("far", welcome("far"));
  EXPECT_TRUE(stage.dialled[forwards.at(0)].closed);
}

TEST_F(Detouring, ARefusalToForwardEndsNothing) {
  session();
  redirect_for(1300ms);
  say(forwards.at(0), wire::Ended{0, Code::protocol_error, "what is that?"});
  EXPECT_EQ(told(), Lines{});
}

TEST_F(Detouring, GivesWayToADirectPathOnlyOnceThatHasLasted) {
  const ConnectionId detour = open_on_a_detour();
  beat_for(3200ms, detour, false);
  stage.say("far", welcome("far"));
  beat_for(2s, detour, true);
  beat_for(1200ms, detour, false);  // It breaks again.
  EXPECT_FALSE(stage.dialled[detour].closed);

  while (!stage.connected("far")) beat_for(100ms, detour, false);
  stage.say("far", welcome("far"));
  beat_for(3100ms, detour, true);
  EXPECT_TRUE(stage.dialled[detour].closed);
  EXPECT_EQ(stage.heard("far"), Lines{"open 1 s resuming"});
}

TEST_F(Detouring, TellsTheApplicationIfNoPathWorks) {
  session();
  redirect_for(5900ms);
  say(forwards.at(0), wire::Ended{0, Code::unavailable, "no room"});
  EXPECT_EQ(complaint, "");
  redirect_for(1s);
  EXPECT_EQ(complaint, "far: through a: no room");
}

TEST_F(Detouring, TellsTheApplicationAgainAndAgainIfNoBrokerAnswersAtAll) {
  session();
  pass(5900ms, {});
  EXPECT_EQ(complaint, "");
  for (int round = 0; round < 30; ++round) {
    pass(2s, {});
    ASSERT_EQ(std::exchange(complaint, ""), "a: no broker answers");
  }
}

TEST_F(Detouring, IsNotTriedForABrokerThatAnswersWithARefusal) {
  session();
  for (int round = 0; round < 40; ++round) {
    redirect_for(250ms);
    if (stage.connected("far")) stage.say("far", wire::Ended{0, Code::unavailable, "the tenant is unloaded"});
  }
  EXPECT_EQ(forwards.size(), 0u);
  EXPECT_EQ(complaint, "");
}

class InsideABroker : public Detouring {
 protected:
  InsideABroker() : Detouring(/*is_inside_a=*/true) {}
};

TEST_F(InsideABroker, ADetourTakesOnlyOneCallToAnotherBroker) {
  EXPECT_EQ(stage.dialled[open_on_a_detour()].address, "b");
  EXPECT_EQ(stage.dials("a"), 1u);
  EXPECT_EQ(stage.dials("b") + stage.dials("c"), 1u);
}

TEST_F(InsideABroker, OthersAreAskedInTheEndInCaseItIsOutOfDate) {
  session();
  redirect_for(10s);
  EXPECT_GT(stage.dials("b") + stage.dials("c"), forwards.size());
}

TEST_F(InsideABroker, OthersAreAskedIfItDoesNotKnow) {
  session();
  stage.turn();
  stage.say("a", welcome("a"), wire::Redirect{1, kLog});
  pass(3s, {"a"});
  EXPECT_GT(stage.dials("b") + stage.dials("c"), 0u);
}

}  // namespace
}  // namespace weir::client
