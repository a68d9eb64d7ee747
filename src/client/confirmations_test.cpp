#include "tests/support/client_fixture.h"

namespace weir::client {
namespace {

/// Its application takes a checkpoint at each delivery, and confirms only what a test says.
class ConfirmingEachEvent : public CoreFixture {
 protected:
  ConfirmingEachEvent()
      : CoreFixture({.servers = {"a", "b"}, .on_checkpoint = [this](Checkpoint given) { of_broker = given; }}) {
    after_event = [this] { of_events.push_back(harness.core.checkpoint()); };
  }

  void deliver_all(Bytes publisher, std::uint64_t first, std::uint64_t last) {
    for (std::uint64_t number = first; number <= last; ++number) deliver("a", publisher, number, {{1, {7}}});
  }
  void open_with(Bytes bookmark) {
    harness.turn();
    harness.say("a", welcome("a"), wire::Opened{.channel = 1, .log = kLog, .bookmark = bookmark});
    harness.heard("a");
  }
  /// So many that their lines take that many thirds of a bookmark.
  void hear_publishers(char letter, std::size_t thirds) {
    for (std::size_t count = 0; count < thirds * wire::kMaxBookmarkBytes / 3 / 200; ++count)
      deliver_all(std::string(200, letter) + std::to_string(count), 1, 1);
  }
  void fail_over() {
    harness.hang_up("a");
    harness.say("b", welcome("b"), wire::Opened{.channel = 1, .log = kLog});
  }
  void confirm_checkpoint(Bytes broker, std::uint64_t number = 1) {
    harness.say(broker, wire::Checkpoint{number});
    harness.core.confirm(of_broker);
    harness.heard(broker);
  }
  Code stop(SessionChannel& desk, Bytes broker = "a") {
    harness.core.confirm(of_events.back());
    harness.core.stop(desk);
    harness.heard(broker);
    harness.say(broker, wire::Ended{1, Code::closed});
    return desk.ending().code;
  }

  Checkpoint of_broker{};
  std::vector<Checkpoint> of_events;
};

TEST_F(ConfirmingEachEvent, AStoppedSessionEndsOnceItsExactPositionIsStored) {
  auto& desk = session();
  open_with("");
  deliver_all("p", 1, 2);
  harness.say("a", wire::Checkpoint{1});
  deliver_all("q", 1, 3);
  told();
  harness.core.confirm(of_events[3]);
  harness.core.stop(desk);
  harness.core.confirm(of_events[4]);
  EXPECT_EQ(harness.heard("a"), (Lines{"confirm 1", "close gracefully 1"}));
  EXPECT_EQ(harness.bookmark, "p:2\nq:2\n");
  deliver_all("q", 4, 4);
  EXPECT_EQ(told(), Lines{});

  harness.hang_up("a");
  harness.say("b", welcome("b"), wire::Opened{.channel = 1, .log = kLog});
  EXPECT_EQ(harness.heard("b"), (Lines{"open 1 s resuming", "close gracefully 1"}));
  EXPECT_EQ(harness.bookmark, "p:2\nq:2\n");
  harness.say("b", wire::Ended{1, Code::closed});
  EXPECT_EQ(told(), Lines{"ended closed with 0 unanswered"});
}

TEST_F(ConfirmingEachEvent, TheNextProcessGetsExactlyTheRestAndPassesEarlierMarksOn) {
  auto& desk = session();
  open_with("p:2\nq:2\n");
  deliver_all("q", 1, 4);
  EXPECT_EQ(told(), (Lines{"s gets q:3 for 7", "s gets q:4 for 7"}));
  harness.core.confirm(of_events[0]);
  harness.core.stop(desk);
  harness.heard("a");
  EXPECT_EQ(harness.bookmark, "p:2\nq:3\n");
}

TEST_F(ConfirmingEachEvent, StoppingFailsIfThePositionDoesNotFitABookmark) {
  auto& desk = session();
  open_with("");
  hear_publishers('p', 2);
  hear_publishers('q', 2);
  EXPECT_EQ(stop(desk), Code::quota_exceeded);
}

TEST_F(ConfirmingEachEvent, ABookmarkMayLeaveOutWhatAConfirmedCheckpointCovers) {
  auto& desk = session();
  open_with("");
  hear_publishers('p', 8);
  harness.say("a", wire::Checkpoint{1});
  hear_publishers('q', 2);
  EXPECT_EQ(stop(desk), Code::closed);

  // The next process knows which lines those are.
  Bookmark next = Bookmark::decode(harness.bookmark);
  next.add("r", 1);
  next.add(std::string(200, 'r'), 1);
  EXPECT_TRUE(next.encode_with({}).is_whole);
  for (int count = 0; count < 3000; ++count) next.add(std::string(200, 'r') + std::to_string(count), 1);
  EXPECT_FALSE(next.encode_with({}).is_whole);
}

/// The stream of that publisher may be out of reach, so that no checkpoint gets past its events.
TEST_F(ConfirmingEachEvent, WhereEarlierProcessesStoppedOutlastsAnyNumberOfOtherPublishers) {
  auto& desk = session();
  open_with("far:5\n");
  hear_publishers('p', 8);
  harness.say("a", wire::Checkpoint{1});
  hear_publishers('q', 1);
  EXPECT_EQ(stop(desk), Code::closed);

  Bookmark next = Bookmark::decode(harness.bookmark);
  EXPECT_TRUE(next.covers("far", 5));
  next.settle_through(Checkpoint{1});
  for (int count = 0; count < 12'000; ++count) next.add(std::string(200, 'r') + std::to_string(count), 1);
  EXPECT_TRUE(Bookmark::decode(next.encode_with({}).text).covers("far", 5));
}

TEST_F(ConfirmingEachEvent, StoppingDoesNotRelyOnACheckpointThatAFailoverMayHaveLost) {
  auto& desk = session();
  open_with("");
  hear_publishers('p', 4);
  confirm_checkpoint("a");
  fail_over();
  confirm_checkpoint("b");
  EXPECT_EQ(stop(desk, "b"), Code::quota_exceeded);
}

TEST_F(ConfirmingEachEvent, StoppingDoesNotRelyOnACheckpointThatHasNoOffsetsForItsSession) {
  auto& desk = session();
  open_with("");
  hear_publishers('p', 4);
  harness.say("a", wire::Checkpoint{.number = 1, .is_partial = true}, wire::Checkpoint{.number = 2, .left_out = {1}});
  harness.core.confirm(of_broker);
  harness.heard("a");
  EXPECT_EQ(stop(desk), Code::quota_exceeded);
}

TEST_F(ConfirmingEachEvent, StoppingReliesOnOneThatHasThemThoughTheNextHasNone) {
  auto& desk = session();
  open_with("");
  hear_publishers('p', 4);
  harness.say("a", wire::Checkpoint{.number = 1, .left_out = {2}}, wire::Checkpoint{.number = 2, .is_partial = true});
  harness.core.confirm(of_broker);
  harness.heard("a");
  EXPECT_EQ(stop(desk), Code::closed);
}

TEST_F(ConfirmingEachEvent, StoppingDoesNotRelyOnOneThatIsLostWhileItStops) {
  auto& desk = session();
  open_with("");
  hear_publishers('p', 4);
  confirm_checkpoint("a");
  harness.core.stop(desk);
  harness.heard("a");
  fail_over();
  EXPECT_EQ(stop(desk, "b"), Code::quota_exceeded);
}

TEST_F(ConfirmingEachEvent, ACheckpointAfterCatchingUpSettlesWhatCameBeforeAFailover) {
  auto& desk = session();
  open_with("");
  hear_publishers('p', 8);
  fail_over();
  harness.say("b", wire::CaughtUp{1});
  confirm_checkpoint("b");
  EXPECT_EQ(stop(desk, "b"), Code::closed);
}

TEST_F(ConfirmingEachEvent, ABookmarkThatHasGrownIsSavedSoThatAFailoverUnsettlesLittle) {
  auto& desk = session();
  open_with("");
  hear_publishers('p', 4);
  confirm_checkpoint("a");
  for (int step = 0; step < 100; ++step) {
    harness.pass(50ms);
    harness.say("a", wire::Heartbeat{});
    harness.heard("a");
  }
  harness.say("a", wire::BookmarkSaved{1, 1});
  fail_over();
  EXPECT_EQ(stop(desk, "b"), Code::closed);
}

TEST_F(ConfirmingEachEvent, AnEarlierProcessesMarkIsSettledOnlyOnceItsReplayIsConfirmed) {
  auto& desk = session();
  open_with("far:5\nnear:5\n");
  deliver_all("far", 1, 4);
  deliver_all("near", 1, 5);
  hear_publishers('p', 4);
  confirm_checkpoint("a");
  EXPECT_EQ(stop(desk), Code::closed);
  EXPECT_TRUE(Bookmark::decode(harness.bookmark).covers("far", 5));
  EXPECT_FALSE(Bookmark::decode(harness.bookmark).covers("near", 5));
}

TEST_F(ConfirmingEachEvent, AnotherSessionDoesNotConfirmWhatAStoppedOneDrops) {
  auto& desk = session();
  session("other");
  open_with("");
  harness.say("a", wire::Opened{2, kLog});
  deliver_all("p", 1, 1);
  harness.core.confirm(of_events[0]);
  harness.core.stop(desk);
  deliver("a", "p", 2, {{1, {7}}, {2, {7}}});
  harness.say("a", wire::Checkpoint{1});
  harness.core.confirm(of_broker);
  EXPECT_EQ(harness.heard("a"), Lines{"close gracefully 1"});
  harness.say("a", wire::Ended{1, Code::closed});
  EXPECT_EQ(harness.heard("a"), Lines{"confirm 1"});
}

TEST_F(ConfirmingEachEvent, ALeaveIsConfirmedApartFromItsEvent) {
  Lines left;
  auto& desk = harness.core.open_session({.name = "s", .on_left = [&](const Delivery& delivery) {
                                            left.push_back(fmt::format("{}:{}", delivery.publisher, delivery.number));
                                            after_event();
                                          }});
  open_with("p:1\nq:1\nq left:1\n");
  for (const Bytes publisher : {"p", "q"}) {
    deliver_all(publisher, 1, 1);
    harness.say("a", wire::Left{1, publisher, 1, event.bytes(), {8}});
  }
  EXPECT_EQ(left, Lines{"p:1"});
  harness.core.confirm(of_events.at(0));
  harness.core.stop(desk);
  harness.heard("a");
  EXPECT_EQ(harness.bookmark, "p:1\nq:1\nq left:1\np left:1\n");
}

TEST_F(ConfirmingEachEvent, ProgressIsSavedOnlyIfTheBrokersCheckpointIsSlowToBeReached) {
  session();
  open_with("");
  deliver_all("p", 1, 4);
  harness.say("a", wire::Checkpoint{1});
  harness.core.confirm(of_events[1]);
  pass(1s, {"a"});
  EXPECT_EQ(harness.heard("a"), Lines{"save 1 #1 p:2\n"});
  harness.say("a", wire::BookmarkSaved{1, 1});
  harness.core.confirm(of_events[2]);
  pass(50ms, {"a"});
  harness.core.confirm(of_broker);
  pass(1s, {"a"});
  EXPECT_EQ(harness.heard("a"), Lines{"confirm 1"});
}

TEST_F(ConfirmingEachEvent, TheLatestBookmarkStandsForThoseBeforeItAcrossAFailover) {
  auto& desk = session();
  open_with("");
  std::vector<Code> outcomes;
  for (const char* bookmark : {"p:1\n", "p:2\n", "p:3\n"}) {
    desk.save_bookmark(bookmark, [&](const Error& outcome) { outcomes.push_back(outcome.code); });
    harness.turn();
  }
  EXPECT_EQ(harness.heard("a"), Lines{"save 1 #1 p:1\n"});
  harness.hang_up("a");
  harness.say("b", welcome("b"), wire::Opened{1, kLog});
  EXPECT_EQ(harness.heard("b"), (Lines{"open 1 s resuming", "save 1 #3 p:3\n"}));
  EXPECT_TRUE(outcomes.empty());
  harness.say("b", wire::BookmarkSaved{1, 3});
  EXPECT_EQ(outcomes, std::vector(3, Code::ok));
}

TEST_F(ConfirmingEachEvent, ABookmarkIsNotHeldBackLikeAChange) {
  auto& desk = session();
  open_with("");
  for (std::uint64_t number = 1; number <= 3; ++number) {
    desk.save_bookmark("p:1\n", [](const Error&) {});
    harness.turn();
    ASSERT_EQ(harness.heard("a"), Lines{"save 1 #" + std::to_string(number) + " p:1\n"});
    harness.say("a", wire::BookmarkSaved{1, number});
  }
}

TEST_F(ConfirmingEachEvent, ABookmarkIsNotHeldBackByAnUnansweredChange) {
  auto& desk = session();
  open_with("");
  desk.change(ChangeOp::ensure, 1, "TRUE");
  harness.turn();
  harness.heard("a");
  desk.save_bookmark("p:1\n");
  harness.turn();
  EXPECT_EQ(harness.heard("a"), Lines{"save 1 #1 p:1\n"});
}

using ClosingUnopened = CoreFixture;

TEST_F(ClosingUnopened, APublisherWithNoEventsWaitsForItsOpenToBeAnswered) {
  publisher().close();
  publisher({.name = "q"}).close();
  EXPECT_EQ(told(), Lines{});
  harness.say("a", welcome("a"), wire::Opened{1, kLog}, wire::Ended{2, Code::forbidden});
  EXPECT_EQ(told(), (Lines{"ended forbidden with 0 unanswered", "ended closed with 0 unanswered"}));
}

TEST_F(ClosingUnopened, AStandbyWaitsForTheNameOnlyIfItHasANumberToSave) {
  publisher({.name = "p", .sequence = "n", .is_standby = true}).close();
  auto& raising = publisher({.name = "q", .sequence = "n", .is_standby = true, .resume_after = 41});
  raising.close();
  EXPECT_EQ(told(), Lines{});
  harness.say("a", welcome("a"), wire::StandingBy{1, {true, 5}}, wire::StandingBy{2, {true, 5}});
  EXPECT_EQ(told(), Lines{"ended closed with 0 unanswered"});
  EXPECT_FALSE(raising.ended());
  harness.say("a", wire::StandingBy{2, {true, 41}});
  EXPECT_TRUE(raising.ended());
}

}  // namespace
}  // namespace weir::client
