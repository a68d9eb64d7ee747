#include "tests/support/client_fixture.h"

#include "protocol/client/answers.h"

namespace weir::client {
namespace {

using Finding = CoreFixture;

TEST_F(Finding, ChannelsShareTheFirstServerThatCanBeReached) {
  session("s");
  publisher();
  harness.turn();
  harness.hang_up("a");
  EXPECT_EQ(harness.heard("b"), (Lines{"open 1 s", "open 2 p"}));
  EXPECT_EQ(harness.dialled.size(), 2u);
}

TEST_F(Finding, ANewNameIsNotTakenElsewhereJustBecauseTheFirstServerIsSlow) {
  session();
  harness.pass(450ms);
  EXPECT_FALSE(harness.connected("b"));
  harness.pass(100ms);
  EXPECT_EQ(harness.heard("b"), Lines{"open 1 s"});
}

TEST_F(Finding, FollowsARedirectAtOnceAndLaterClosesTheUnusedConnection) {
  session();
  harness.turn();
  harness.say("a", welcome("a"), wire::Redirect{1, kLog, "c"});
  EXPECT_EQ(harness.heard("c"), Lines{"open 1 s"});
  harness.say("c", welcome("c"), wire::Opened{1, kLog});
  pass(2s, {"a", "c"});
  EXPECT_FALSE(harness.connected("a"));
  EXPECT_TRUE(harness.connected("c"));
}

TEST_F(Finding, DoesNotDisplaceItsOwnChannelThroughAnotherAddressOfTheSameBroker) {
  SessionChannel& desk = session();
  open_at_a();
  harness.say("a", wire::Redirect{1, kLog, "alias"});
  harness.say("alias", welcome("a"), wire::Opened{1, kLog});
  desk.change(ChangeOp::subscribe, 7, "x > 1");
  pass(2100ms, {"a", "alias"});
  ASSERT_EQ(harness.heard("b"), Lines{"open 1 s resuming"});
  harness.say("b", welcome("b"), wire::Redirect{1, kLog, "a"});
  pass(10s, {"alias", "b"});
  EXPECT_EQ(harness.dials("a"), 1u);
}

/// Found by the simulator.
TEST_F(Finding, AChannelThatHasJustBeenReleasedTakesNoName) {
  SessionChannel& desk = session();
  harness.turn();
  harness.say("a", welcome("a"));
  ASSERT_EQ(harness.heard("a"), Lines{"open 1 s"});
  harness.core.release(desk);
  harness.say("a", wire::Redirect{1, kLog, {}, /*claim=*/0x1234'5678'9abc});
  EXPECT_EQ(harness.heard("a"), Lines{});
}

TEST_F(Finding, FallsBackOnNeighboursThatItWasToldOf) {
  session();
  harness.turn();
  harness.say("a", welcome("a", {"n"}), wire::Opened{1, kLog});
  harness.hang_up("a");
  harness.hang_up("b");
  EXPECT_EQ(harness.heard("n"), Lines{"open 1 s resuming"});
}

TEST_F(Finding, GivesUpOnASilentBrokerAtTheTimeItNamed) {
  session();
  open_at_a();
  harness.pass(690ms);
  EXPECT_TRUE(harness.connected("a"));
  harness.pass(20ms);
  EXPECT_FALSE(harness.connected("a"));
  EXPECT_EQ(harness.heard("b"), Lines{"open 1 s resuming"});
}

TEST_F(Finding, WaitsTwiceAsLongEachTimeThatABrokerWasOnlySlowAndForgetsThatLater) {
  session();
  open_at_a();
  const auto silence_borne = [&] {
    const Instant since = harness.now;
    while (harness.connected("a")) harness.pass(10ms);
    const Duration borne = harness.now - since;
    harness.say("b", welcome("b"), wire::Redirect{1, kLog, "a"});
    harness.say("a", welcome("a"), wire::Opened{1, kLog});
    harness.hang_up("b");
    return borne / 1ms;
  };
  for (const int ms : {700, 1400, 2800, 5600, 5600}) EXPECT_NEAR(silence_borne(), ms, 20);
  for (const Instant calm_until = harness.now + 2min; harness.now < calm_until;) {
    harness.pass(300ms);
    harness.say("a", wire::Heartbeat{});
  }
  for (const int ms : {700, 1400}) EXPECT_NEAR(silence_borne(), ms, 20);
}

TEST_F(Finding, APublisherGrowsNoMorePatientSinceAStandbyCouldTakeItsName) {
  publisher();
  open_at_a();
  for (int silences = 0; silences < 4; ++silences) {
    const Instant since = harness.now;
    while (!harness.connected("b")) harness.pass(10ms);
    EXPECT_NEAR((harness.now - since) / 1ms, 700, 20);
    harness.say("b", welcome("b"), wire::Redirect{1, kLog, "a"});
    harness.say("a", welcome("a"), wire::Opened{1, kLog});
    harness.hang_up("b");
  }
}

TEST_F(Finding, DoesNotBlameTheBrokerForItsOwnPause) {
  session();
  open_at_a();
  harness.now += 1min;
  harness.pass(300ms);
  EXPECT_TRUE(harness.connected("a"));
}

TEST_F(Finding, GrowsNoMorePatientWithASilentBrokerBecauseReadingWasPaused) {
  session();
  open_at_a();
  harness.pass(600ms);
  for (const bool paused : {true, false}) {
    harness.core.pause_reading(paused);
    harness.turn();
  }
  harness.pass(690ms);
  EXPECT_TRUE(harness.connected("a"));
  harness.pass(20ms);
  EXPECT_FALSE(harness.connected("a"));
}

TEST_F(Finding, DoesNotBlameTheBrokerWhileNotReading) {
  session().change(ChangeOp::subscribe, 1, "x > 1");
  open_at_a();
  harness.core.pause_reading(true);
  harness.pass(1min);
  EXPECT_TRUE(harness.dialled.begin()->second.paused);
  EXPECT_EQ(harness.dialled.size(), 1u);
  harness.core.pause_reading(false);
  harness.pass(600ms);
  EXPECT_TRUE(harness.connected("a"));
  EXPECT_FALSE(harness.dialled.begin()->second.paused);
}

TEST_F(Finding, KeepsAskingWhileRedirectedToADeadBroker) {
  session();
  open_at_a();
  harness.hang_up("a");
  harness.say("b", welcome("b"));
  for (wire::Channel channel = 1; channel <= 5; ++channel) {
    ASSERT_EQ(harness.heard("b"), Lines{fmt::format("open {} s resuming", channel)});
    harness.say("b", wire::Redirect{channel, kLog, "a"});
    harness.hang_up("a");
    harness.pass(14ms);
    ASSERT_EQ(harness.heard("b"), Lines{});
    harness.pass(11ms);
  }
}

TEST_F(Finding, KeepsAskingOthersWhileRedirectedToASilentBroker) {
  session();
  open_at_a();
  harness.pass(700ms);
  harness.say("b", welcome("b"), wire::Redirect{1, kLog, "a"});
  harness.heard("b");
  harness.pass(100ms);
  EXPECT_EQ(harness.heard("b"), Lines{"open 2 s resuming"});
  harness.say("b", wire::Redirect{2, kLog, "a"});
  harness.pass(25ms);
  EXPECT_EQ(harness.heard("b"), Lines{"open 3 s resuming"});
  harness.say("b", wire::Opened{3, kLog});
  EXPECT_EQ(harness.heard("a"), (Lines{"open 1 s resuming", "close 1"}));
}

TEST_F(Finding, BacksOffWhenRedirectsGoInCircles) {
  session();
  harness.turn();
  harness.say("a", welcome("a"), wire::Redirect{1, kLog, "b"});
  harness.say("b", welcome("b"), wire::Redirect{1, kLog, "a"});
  harness.say("a", wire::Redirect{2, kLog, "b"});
  harness.heard("a");
  harness.say("b", wire::Redirect{2, kLog, "a"});
  EXPECT_EQ(harness.heard("a"), Lines{});
  harness.pass(25ms);
  EXPECT_EQ(harness.heard("a"), Lines{"open 3 s"});
}

TEST_F(Finding, BacksOffAndTriesOthersWhenNobodyKnows) {
  session();
  std::map<Bytes, std::size_t> greeted;
  std::map<Bytes, int> asked_late;
  for (const Instant start = harness.now; harness.now < start + 10s; harness.pass(1ms)) {
    for (const Bytes broker : {"a", "b"}) {
      const Lines lines = harness.heard(broker);
      if (lines.empty()) continue;
      if (std::exchange(greeted[broker], harness.dials(broker)) < harness.dials(broker))
        harness.say(broker, welcome(broker));
      harness.say(broker, wire::Redirect{wire::Channel(std::stoul(lines[0].substr(5))), kLog});
      asked_late[broker] += harness.now > start + 5s;
    }
  }
  EXPECT_GT(asked_late["a"], 0);
  EXPECT_GT(asked_late["b"], 0);
  EXPECT_NEAR(asked_late["a"] + asked_late["b"], 5s / 250ms, 3);
}

TEST_F(Finding, ChannelsRetryTogetherAndEverMoreSlowlyWhileNoBrokerCanBeReached) {
  for (int count = 0; count < 50; ++count) session(std::to_string(count));
  open_at_a(50);
  const auto refuse_all_for = [&](Duration time) {
    const std::size_t before = harness.dialled.size();
    for (; time > 0s; time -= 1ms) {
      harness.pass(1ms);
      for (const Bytes broker : {"a", "b"})
        if (harness.connected(broker)) harness.hang_up(broker);
    }
    return harness.dialled.size() - before;
  };
  EXPECT_NEAR(refuse_all_for(1s), 15, 6);
  refuse_all_for(9s);
  EXPECT_NEAR(refuse_all_for(10s), 11, 3);
}

/// A session that has lost the first of nine brokers, whose hosts all accept connections at once.
class AmongBusyBrokers : public CoreFixture {
 protected:
  AmongBusyBrokers() : CoreFixture({.servers = {"a", "b", "c", "d", "e", "f", "g", "h", "i"}}) {
    harness.round_trip_to_all = 100us;
    session();
    open_at_a();
    harness.hang_up("a");
  }

  /// Each broker takes so long over its Welcome, and then answers every Open by saying that it knows of no primary.
  void play(Duration welcome_delay, Duration time) {
    for (const Instant end = harness.now + time; harness.now < end; harness.pass(10ms)) {
      for (const auto& [id, connection] : harness.dialled) {
        const Instant welcome_at = dialled_at.try_emplace(id, harness.now).first->second + welcome_delay;
        if (connection.closed || harness.now < welcome_at) continue;
        harness.say(connection.address, welcome(connection.address));
        for (const std::string& line : harness.heard(connection.address))
          if (line.starts_with("open"))
            harness.say(connection.address, wire::Redirect{wire::Channel(std::stoul(line.substr(5))), kLog});
      }
    }
  }
  std::size_t dials() const { return harness.dialled.size() - 1; }

  std::map<ConnectionId, Instant> dialled_at;
};

TEST_F(AmongBusyBrokers, DialsFewWhileTheirWelcomesAreSlow) {
  play(/*welcome_delay=*/1s, 8s);
  EXPECT_EQ(dials(), 2u);
}

TEST_F(AmongBusyBrokers, GoesOnToOthersOnceTheyArePromptAgain) {
  play(/*welcome_delay=*/1s, 8s);
  play(/*welcome_delay=*/0s, 8s);
  EXPECT_GE(dials(), 7u);
}

TEST_F(AmongBusyBrokers, DialsAnotherAtOnceIfTheLastThatItHadIsLost) {
  play(/*welcome_delay=*/1s, 4s);
  for (const auto& [id, connection] : harness.dialled)
    if (!connection.closed) harness.hang_up(connection.address);
  harness.pass(1s);
  EXPECT_GT(dials(), 2u);
}

TEST_F(AmongBusyBrokers, BearsALongerSilenceFromOneWhoseWelcomeWasSlow) {
  harness.pass(1s);
  harness.say("b", welcome("b"), wire::Opened{1, kLog});
  harness.pass(2500ms);
  EXPECT_TRUE(harness.connected("b"));
  harness.pass(500ms);
  EXPECT_FALSE(harness.connected("b"));
}

TEST_F(AmongBusyBrokers, BearsALongerSilenceForAWhileFromOneThatItHasNearlyGivenUp) {
  harness.say("b", welcome("b"), wire::Opened{1, kLog});
  for (const Duration silence : {600ms, 1200ms, 2400ms}) {
    harness.pass(silence);
    ASSERT_TRUE(harness.connected("b"));
    harness.say("b", wire::Heartbeat{});
  }
  pass(11s, {"b"});
  harness.pass(710ms);
  EXPECT_FALSE(harness.connected("b"));
}

TEST_F(AmongBusyBrokers, ComesStraightBackToItsOwnBrokerAfterAnOutageOfAll) {
  const auto refuse_all = [this] {
    for (const auto& [id, connection] : harness.dialled)
      if (!connection.closed) harness.hang_up(connection.address);
  };
  for (const Instant end = harness.now + 3s; harness.now < end; refuse_all()) harness.pass(10ms);
  const std::size_t before = dials();
  harness.pass(1500ms);
  EXPECT_EQ(dials(), before + 1);
  EXPECT_EQ(harness.heard("a"), Lines{"open 1 s resuming"});
}

TEST_F(AmongBusyBrokers, DoesNotWaitForOneThatIsFrozen) {
  harness.pass(150ms);
  EXPECT_EQ(dials(), 2u);
}

TEST_F(Finding, ChecksOnASlowOpenWithoutDisturbingIt) {
  session();
  harness.turn();
  harness.say("a", welcome("a"));
  harness.heard("a");
  pass(2s, {"a"});
  EXPECT_EQ(harness.heard("b"), Lines{"open 1 s"});
  harness.say("b", welcome("b"), wire::Redirect{1, kLog, "a"});
  pass(1s, {"a", "b"});
  EXPECT_EQ(harness.heard("a"), Lines{});
  EXPECT_EQ(harness.heard("b"), Lines{});
  harness.say("a", wire::Opened{1, kLog});
  deliver("a", "p", 1, {{1, {1}}});
  EXPECT_EQ(told(), Lines{"s gets p:1 for 1"});
}

TEST_F(Finding, LeavesABrokerThatWasReplacedWithoutKnowingIt) {
  auto& feed = publisher();
  open_at_a();
  feed.publish(event.bytes());
  harness.heard("a");
  pass(2s, {"a"});
  harness.say("b", welcome("b"), wire::Opened{1, kLog});
  EXPECT_EQ(harness.heard("a"), Lines{"close 1"});
  EXPECT_EQ(harness.heard("b"), (Lines{"open 1 p resuming", "publish 1 #1-1"}));
}

TEST_F(Finding, AsksNoOtherBrokerWhileItsOwnIsSlowButInTouch) {
  session().change(ChangeOp::subscribe, 1, "x > 1");
  open_at_a();
  const auto wait_three_seconds = [&](bool is_in_touch) {
    for (int second = 0; second < 3; ++second) {
      harness.say("a", wire::Heartbeat{.channel = 1, .waiting_for = "time", .is_in_touch = is_in_touch});
      pass(1s, {"a"});
    }
  };
  for (int times = 0; times < 5; ++times) wait_three_seconds(/*is_in_touch=*/true);
  EXPECT_EQ(harness.dialled.size(), 1u);
  wait_three_seconds(/*is_in_touch=*/false);
  EXPECT_TRUE(harness.connected("b"));
}

TEST_F(Finding, KeepsAnOpenChannelThoughAnotherBrokerRefusesTheConnection) {
  auto& feed = publisher();
  open_at_a();
  feed.publish(event.bytes());
  pass(2100ms, {"a"});
  ASSERT_TRUE(harness.connected("b"));
  harness.say("b", wire::Ended{0, Code::quota_exceeded});
  harness.say("a", wire::Answered{1, 1});
  EXPECT_FALSE(feed.ended());
  EXPECT_EQ(feed.unanswered(), 0u);
}

TEST_F(Finding, WaitsForRoomInItsQuotaAndKeepsNoIdleConnectionMeanwhile) {
  SessionChannel& desk = session();
  open_at_a();
  harness.hang_up("a");
  harness.say("b", welcome("b"), wire::Redirect{1, kLog, "a"});
  harness.say("a", wire::Ended{0, Code::quota_exceeded});
  EXPECT_FALSE(desk.ended());
  EXPECT_FALSE(harness.connected("b"));
}

TEST_F(Finding, AStandbyWaitsForRoomInItsQuotaToo) {
  auto& standby = publisher({.name = "p", .is_standby = true});
  harness.turn();
  harness.say("a", welcome("a"), wire::StandingBy{1});
  harness.hang_up("a");
  harness.pass(1s);
  harness.say("b", wire::Ended{0, Code::quota_exceeded});
  EXPECT_FALSE(standby.ended());
}

TEST_F(Finding, AsksNobodyElseWhileAnswersKeepComing) {
  auto& feed = publisher();
  open_at_a();
  feed.publish(event.bytes());
  for (std::uint64_t number = 1; number < 20; ++number) {
    feed.publish(event.bytes());
    pass(500ms, {"a"});
    harness.say("a", wire::Answered{1, number});
  }
  EXPECT_EQ(harness.dialled.size(), 1u);
}

TEST_F(Finding, AConnectionEndedForGoodTakesItsChannelsWithIt) {
  session();
  harness.turn();
  harness.say("a", wire::Ended{0, Code::unauthenticated});
  EXPECT_EQ(told(), Lines{"ended unauthenticated with 0 unanswered"});
}

TEST(Dialling, WaitsForABrokerThatIsOverloadedOrFarAndThenDialsAgain) {
  Harness harness({.servers = {"a"}});
  harness.core.open_session({.name = "s"});
  harness.pass(7900ms);
  EXPECT_EQ(harness.dials("a"), 1u);
  EXPECT_TRUE(harness.connected("a"));
  harness.pass(1500ms);
  EXPECT_EQ(harness.dials("a"), 2u);
}

TEST_F(Finding, OpensAtAFarBrokerThoughItHasAskedAnotherMeanwhile) {
  session();
  harness.pass(3s);
  harness.say("a", welcome("a"), wire::Opened{1, kLog});
  EXPECT_EQ(harness.heard("b"), (Lines{"open 1 s", "close 1"}));
  deliver("a", "p", 1, {{1, {1}}});
  EXPECT_EQ(told(), Lines{"s gets p:1 for 1"});
}

TEST_F(Finding, AllowsAFarBrokerTwoRoundTripsOfSilence) {
  harness.round_trip_to_all = 1s;
  session();
  open_at_a();
  harness.pass(2300ms);
  EXPECT_TRUE(harness.connected("a"));
  harness.pass(100ms);
  EXPECT_FALSE(harness.connected("a"));
}

class Asking : public CoreFixture {
 protected:
  void ask() {
    harness.core.ask("{}", 2s,
                     [&](Result<std::string> reply) { replies.push_back(reply ? *reply : reply.error().message); });
    harness.turn();
  }
  Lines replies;
};

TEST_F(Asking, GoesOnToTheNextGivenServer) {
  ask();
  harness.hang_up("a");
  EXPECT_EQ(harness.heard("b"), Lines{"ask 1 {}"});
  harness.say("b", welcome("b"), wire::Reply{1, "yes"});
  EXPECT_EQ(replies, Lines{"yes"});
}

TEST_F(Asking, NeverLetsANeighbourAnswerInstead) {
  ask();
  harness.say("a", welcome("a", {"n"}));
  harness.hang_up("a");
  harness.hang_up("b");
  EXPECT_EQ(replies, Lines{"b: cannot connect"});
}

TEST_F(Asking, FailsWithABrokersOwnReasonThoughALaterServerIsDown) {
  ask();
  harness.say("a", wire::Ended{0, Code::unavailable, "too few witnesses answer"});
  harness.hang_up("b");
  EXPECT_EQ(replies, Lines{"a: too few witnesses answer"});
}

TEST_F(Asking, AsksOnlyTheFirstOfSeveralSlowServersToAnswer) {
  ask();
  harness.pass(1s);
  EXPECT_TRUE(harness.connected("b"));
  harness.say("a", welcome("a"));
  harness.say("b", welcome("b"));
  EXPECT_EQ(harness.heard("a"), Lines{"ask 1 {}"});
  EXPECT_EQ(harness.heard("b"), Lines{});
}

TEST_F(Asking, DoesNotCountTheTimeOnTheWayToAFarServer) {
  harness.round_trip_to_all = 1s;
  ask();
  harness.pass(3s);
  harness.say("a", welcome("a"));
  pass(3950ms, {"a"});
  EXPECT_EQ(replies, Lines{});
  pass(50ms, {"a"});
  EXPECT_EQ(replies, Lines{"no reply in time"});
}

TEST_F(Asking, TimesOut) {
  ask();
  harness.say("a", welcome("a"));
  pass(1950ms, {"a"});
  EXPECT_EQ(replies, Lines{});
  pass(50ms, {"a"});
  EXPECT_EQ(replies, Lines{"no reply in time"});
}

}  // namespace
}  // namespace weir::client
