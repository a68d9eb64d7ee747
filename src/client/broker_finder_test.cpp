#include "tests/support/client_fixture.h"

namespace weir::client {
namespace {

using Finding = CoreFixture;

TEST_F(Finding, ChannelsShareTheFirstServerThatCanBeReached) {
  session("s");
  publisher();
  stage.turn();
  stage.hang_up("a");
  EXPECT_EQ(stage.heard("b"), (Lines{"open 1 s", "open 2 p"}));
  EXPECT_EQ(stage.dialled.size(), 2u);
}

TEST_F(Finding, ANewNameIsNotTakenElsewhereJustBecauseTheFirstServerIsSlow) {
  session();
  stage.pass(450ms);
  EXPECT_FALSE(stage.connected("b"));
  stage.pass(100ms);
  EXPECT_EQ(stage.heard("b"), Lines{"open 1 s"});
}

TEST_F(Finding, FollowsARedirectAtOnceAndLaterClosesTheUnusedConnection) {
  session();
  stage.turn();
  stage.say("a", welcome("a"), wire::Redirect{1, kLog, "c"});
  EXPECT_EQ(stage.heard("c"), Lines{"open 1 s"});
  stage.say("c", welcome("c"), wire::Opened{1, kLog});
  pass(2s, {"a", "c"});
  EXPECT_FALSE(stage.connected("a"));
  EXPECT_TRUE(stage.connected("c"));
}

TEST_F(Finding, FallsBackOnNeighboursThatItWasToldOf) {
  session();
  stage.turn();
  stage.say("a", welcome("a", {"n"}), wire::Opened{1, kLog});
  stage.hang_up("a");
  stage.hang_up("b");
  EXPECT_EQ(stage.heard("n"), Lines{"open 1 s resuming"});
}

TEST_F(Finding, GivesUpOnASilentBrokerAtTheTimeItNamed) {
  session();
  open_at_a();
  stage.pass(690ms);
  EXPECT_TRUE(stage.connected("a"));
  stage.pass(20ms);
  EXPECT_FALSE(stage.connected("a"));
  EXPECT_EQ(stage.heard("b"), Lines{"open 1 s resuming"});
}

TEST_F(Finding, DoesNotBlameTheBrokerForItsOwnPause) {
  session();
  open_at_a();
  stage.now += 1min;
  stage.pass(300ms);
  EXPECT_TRUE(stage.connected("a"));
}

TEST_F(Finding, DoesNotBlameTheBrokerWhileNotReading) {
  session().change(ChangeOp::subscribe, 1, "x > 1");
  open_at_a();
  stage.core.pause_reading(true);
  stage.pass(1min);
  EXPECT_TRUE(stage.dialled.begin()->second.paused);
  EXPECT_EQ(stage.dialled.size(), 1u);
  stage.core.pause_reading(false);
  stage.pass(600ms);
  EXPECT_TRUE(stage.connected("a"));
  EXPECT_FALSE(stage.dialled.begin()->second.paused);
}

TEST_F(Finding, KeepsAskingWhileRedirectedToADeadBroker) {
  session();
  open_at_a();
  stage.hang_up("a");
  stage.say("b", welcome("b"));
  for (wire::Channel channel = 1; channel <= 5; ++channel) {
    ASSERT_EQ(stage.heard("b"), Lines{fmt::format("open {} s resuming", channel)});
    stage.say("b", wire::Redirect{channel, kLog, "a"});
    stage.hang_up("a");
    stage.pass(14ms);
    ASSERT_EQ(stage.heard("b"), Lines{});
    stage.pass(11ms);
  }
}

TEST_F(Finding, KeepsAskingOthersWhileRedirectedToASilentBroker) {
  session();
  open_at_a();
  stage.pass(700ms);
  stage.say("b", welcome("b"), wire::Redirect{1, kLog, "a"});
  stage.heard("b");
  stage.pass(100ms);
  EXPECT_EQ(stage.heard("b"), Lines{"open 2 s resuming"});
  stage.say("b", wire::Redirect{2, kLog, "a"});
  stage.pass(25ms);
  EXPECT_EQ(stage.heard("b"), Lines{"open 3 s resuming"});
  stage.say("b", wire::Opened{3, kLog});
  EXPECT_EQ(stage.heard("a"), (Lines{"open 1 s resuming", "close 1"}));
}

TEST_F(Finding, BacksOffWhenRedirectsGoInCircles) {
  session();
  stage.turn();
  stage.say("a", welcome("a"), wire::Redirect{1, kLog, "b"});
  stage.say("b", welcome("b"), wire::Redirect{1, kLog, "a"});
  stage.say("a", wire::Redirect{2, kLog, "b"});
  stage.heard("a");
  stage.say("b", wire::Redirect{2, kLog, "a"});
  EXPECT_EQ(stage.heard("a"), Lines{});
  stage.pass(25ms);
  EXPECT_EQ(stage.heard("a"), Lines{"open 3 s"});
}

TEST_F(Finding, BacksOffAndTriesOthersWhenNobodyKnows) {
  session();
  std::map<Bytes, std::size_t> greeted;
  std::map<Bytes, int> asked_late;
  for (const Instant start = stage.now; stage.now < start + 10s; stage.pass(1ms)) {
    for (const Bytes broker : {"a", "b"}) {
      const Lines lines = stage.heard(broker);
      if (lines.empty()) continue;
      if (std::exchange(greeted[broker], stage.dials(broker)) < stage.dials(broker)) stage.say(broker, welcome(broker));
      stage.say(broker, wire::Redirect{wire::Channel(std::stoul(lines[0].substr(5))), kLog});
      asked_late[broker] += stage.now > start + 5s;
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
    const std::size_t before = stage.dialled.size();
    for (; time > 0s; time -= 1ms) {
      stage.pass(1ms);
      for (const Bytes broker : {"a", "b"})
        if (stage.connected(broker)) stage.hang_up(broker);
    }
    return stage.dialled.size() - before;
  };
  EXPECT_NEAR(refuse_all_for(1s), 15, 6);
  refuse_all_for(9s);
  EXPECT_NEAR(refuse_all_for(10s), 11, 3);
}

TEST_F(Finding, ChecksOnASlowOpenWithoutDisturbingIt) {
  session();
  stage.turn();
  stage.say("a", welcome("a"));
  stage.heard("a");
  pass(2s, {"a"});
  EXPECT_EQ(stage.heard("b"), Lines{"open 1 s"});
  stage.say("b", welcome("b"), wire::Redirect{1, kLog, "a"});
  pass(1s, {"a", "b"});
  EXPECT_EQ(stage.heard("a"), Lines{});
  EXPECT_EQ(stage.heard("b"), Lines{});
  stage.say("a", wire::Opened{1, kLog});
  deliver("a", "p", 1, {{1, {1}}});
  EXPECT_EQ(told(), Lines{"s gets p:1 for 1"});
}

TEST_F(Finding, LeavesABrokerThatWasReplacedWithoutKnowingIt) {
  auto& feed = publisher();
  open_at_a();
  feed.publish(event.bytes());
  stage.heard("a");
  pass(2s, {"a"});
  stage.say("b", welcome("b"), wire::Opened{1, kLog});
  EXPECT_EQ(stage.heard("a"), Lines{"close 1"});
  EXPECT_EQ(stage.heard("b"), (Lines{"open 1 p resuming", "publish 1 #1-1 resent"}));
}

TEST_F(Finding, AsksNobodyElseWhileAnswersKeepComing) {
  auto& feed = publisher();
  open_at_a();
  feed.publish(event.bytes());
  for (std::uint64_t number = 1; number < 20; ++number) {
    feed.publish(event.bytes());
    pass(500ms, {"a"});
    stage.say("a", wire::Answered{1, number});
  }
  EXPECT_EQ(stage.dialled.size(), 1u);
}

TEST_F(Finding, AConnectionEndedForGoodTakesItsChannelsWithIt) {
  session();
  stage.turn();
  stage.say("a", wire::Ended{0, Code::unauthenticated});
  EXPECT_EQ(told(), Lines{"ended unauthenticated with 0 unanswered"});
}

TEST(Dialling, WaitsForABrokerThatIsOverloadedOrFarAndThenDialsAgain) {
  Stage stage({.servers = {"a"}});
  stage.core.open_session({.name = "s"});
  stage.pass(7900ms);
  EXPECT_EQ(stage.dials("a"), 1u);
  EXPECT_TRUE(stage.connected("a"));
  stage.pass(1500ms);
  EXPECT_EQ(stage.dials("a"), 2u);
}

TEST_F(Finding, OpensAtAFarBrokerThoughItHasAskedAnotherMeanwhile) {
  session();
  stage.pass(3s);
  stage.say("a", welcome("a"), wire::Opened{1, kLog});
  EXPECT_EQ(stage.heard("b"), (Lines{"open 1 s", "close 1"}));
  deliver("a", "p", 1, {{1, {1}}});
  EXPECT_EQ(told(), Lines{"s gets p:1 for 1"});
}

TEST_F(Finding, AllowsAFarBrokerTwoRoundTripsOfSilence) {
  stage.round_trip_to_all = 1s;
  session();
  open_at_a();
  stage.pass(2300ms);
  EXPECT_TRUE(stage.connected("a"));
  stage.pass(100ms);
  EXPECT_FALSE(stage.connected("a"));
}

class Asking : public CoreFixture {
 protected:
  void ask() {
    stage.core.ask("{}", 2s,
                   [&](Result<std::string> reply) { replies.push_back(reply ? *reply : reply.error().message); });
    stage.turn();
  }
  Lines replies;
};

TEST_F(Asking, GoesOnToTheNextGivenServer) {
  ask();
  stage.hang_up("a");
  EXPECT_EQ(stage.heard("b"), Lines{"ask 1 {}"});
  stage.say("b", welcome("b"), wire::Reply{1, "yes"});
  EXPECT_EQ(replies, Lines{"yes"});
}

TEST_F(Asking, NeverLetsANeighbourAnswerInstead) {
  ask();
  stage.say("a", welcome("a", {"n"}));
  stage.hang_up("a");
  stage.hang_up("b");
  EXPECT_EQ(replies, Lines{"b: cannot connect"});
}

TEST_F(Asking, AsksOnlyTheFirstOfSeveralSlowServersToAnswer) {
  ask();
  stage.pass(1s);
  EXPECT_TRUE(stage.connected("b"));
  stage.say("a", welcome("a"));
  stage.say("b", welcome("b"));
  EXPECT_EQ(stage.heard("a"), Lines{"ask 1 {}"});
  EXPECT_EQ(stage.heard("b"), Lines{});
}

TEST_F(Asking, DoesNotCountTheTimeOnTheWayToAFarServer) {
  stage.round_trip_to_all = 1s;
  ask();
  stage.pass(3s);
  stage.say("a", welcome("a"));
  pass(3950ms, {"a"});
  EXPECT_EQ(replies, Lines{});
  pass(50ms, {"a"});
  EXPECT_EQ(replies, Lines{"no reply in time"});
}

TEST_F(Asking, TimesOut) {
  ask();
  stage.say("a", welcome("a"));
  pass(1950ms, {"a"});
  EXPECT_EQ(replies, Lines{});
  pass(50ms, {"a"});
  EXPECT_EQ(replies, Lines{"no reply in time"});
}

}  // namespace
}  // namespace weir::client
