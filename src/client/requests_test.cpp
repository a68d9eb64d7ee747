#include <map>
#include <random>

#include "protocol/client/answers.h"
#include "tests/support/client_fixture.h"

namespace weir::client {
namespace {

using Publishing = CoreFixture;
using Subscribing = CoreFixture;

TEST_F(Publishing, WaitsForOpenedAndThenSendsOneBatch) {
  auto& feed = publisher();
  for (Tag tag : {1, 2, 3}) feed.publish(event.bytes(), tag);
  EXPECT_EQ(harness.heard("a"), Lines{"open 1 p"});
  harness.say("a", welcome("a"), wire::Opened{1, kLog, 0, 100});
  EXPECT_EQ(harness.heard("a"), Lines{"publish 1 #1-3"});
  harness.say("a", wire::Refused{1, 2, 2, Code::outside_advertisement}, wire::Answered{1, 3});
  EXPECT_EQ(told(), (Lines{"1 ok 101", "2 outside_advertisement 0", "3 ok 103"}));
}

TEST_F(Publishing, SendsFewerPacketsWhileAnswersAreSlow) {
  auto& feed = publisher();
  open_at_a();
  std::uint64_t published = 0;
  const auto packets_for_1000_events = [&](std::uint64_t unanswered) {
    std::size_t packets = 0;
    for (const std::uint64_t first = published; published < first + 1000;) {
      harness.now += 250us;
      feed.publish(event.bytes());
      packets += !harness.heard("a").empty();
      if (++published > first + unanswered) harness.say("a", wire::Answered{1, published - unanswered});
    }
    return packets;
  };
  EXPECT_EQ(packets_for_1000_events(4), 1000);
  EXPECT_NEAR(packets_for_1000_events(40), 200, 75);
  EXPECT_NEAR(packets_for_1000_events(200), 100, 17) << "they are never over 3 ms apart";
}

TEST_F(Publishing, SplitsLongRunsIntoFrames) {
  auto& feed = publisher();
  open_at_a();
  event.set_payload(std::string(30'000, 'x'));
  for (int count = 0; count < 5; ++count) feed.publish(event.bytes());
  EXPECT_EQ(harness.heard("a"), (Lines{"publish 1 #1-2", "publish 1 #3-4", "publish 1 #5-5"}));
}

TEST_F(Publishing, PacketsThatFillEarlyDoNotDelayALaterEvent) {
  auto& feed = publisher();
  open_at_a();
  Event large;
  large.set_payload(std::string(20'000, 'x'));
  for (int count = 0; count < 40; ++count) {
    feed.publish(large.bytes());
    ASSERT_EQ(harness.heard("a").size(), 1);
  }
  feed.publish(event.bytes());
  harness.pass(250us);
  EXPECT_EQ(harness.heard("a"), Lines{"publish 1 #41-41"});
}

TEST_F(Publishing, AnswersItsOwnRefusalsInOrderWithoutUsingANumber) {
  auto& feed = publisher();
  open_at_a();
  feed.refuse({Code::invalid_request}, 1);
  feed.publish(event.bytes(), 2);
  feed.publish(Event().set("x", std::nan("")).bytes(), 3);
  feed.publish(event.bytes(), 4);
  EXPECT_EQ(harness.heard("a"), Lines{"publish 1 #1-2"});
  EXPECT_EQ(told(), Lines{"1 invalid_request 0"});
  harness.say("a", wire::Answered{1, 2});
  EXPECT_EQ(told(), (Lines{"2 ok 1", "3 invalid_event 0", "4 ok 2"}));
}

TEST_F(Publishing, ResendsOnlyWhatTheNextBrokerLacks) {
  auto& feed = publisher();
  open_at_a();
  for (Tag tag : {1, 2, 3, 4}) feed.publish(event.bytes(), tag);
  harness.turn();
  harness.say("a", wire::Answered{1, 1});
  harness.hang_up("a");
  feed.publish(event.bytes(), 5);
  EXPECT_EQ(harness.heard("b"), Lines{"open 1 p resuming after 1"});
  harness.say("b", welcome("b"), wire::Opened{1, kLog, 2}, wire::Refused{1, 1, 2, Code::disk_full});
  EXPECT_EQ(harness.heard("b"), (Lines{"publish 1 #3-5"}));
  harness.say("b", wire::Answered{1, 5});
  EXPECT_EQ(told(), (Lines{"1 ok 1", "2 disk_full 0", "3 ok 3", "4 ok 4", "5 ok 5"}));
}

TEST_F(Publishing, DoesNotCloseInSilenceIfAFullStreamHasAcceptedNothing) {
  auto& feed = publisher();
  EXPECT_EQ(harness.heard("a"), Lines{"open 1 p"});
  harness.say("a", welcome("a"), wire::NoRoom{1});
  feed.close();
  harness.turn();
  EXPECT_FALSE(feed.ended());
}

TEST_F(Publishing, TakesNoMoreWhenTheWindowIsFull) {
  auto& feed = publisher({.name = "p", .window_events = 2});
  open_at_a();
  EXPECT_EQ(feed.publish(event.bytes()), Queued::yes);
  EXPECT_EQ(feed.publish(event.bytes()), Queued::yes);
  EXPECT_EQ(feed.publish(event.bytes()), Queued::full);
  harness.turn();
  harness.say("a", wire::Answered{1, 1});
  EXPECT_EQ(feed.publish(event.bytes()), Queued::yes);
}

TEST_F(Publishing, SendsNoMoreThanASlowedBrokerWillKeep) {
  auto& feed = publisher();
  open_at_a();
  const Event megabyte = Event().set_payload(std::string(1 << 20, 'x'));
  for (int n = 0; n < 10; ++n) EXPECT_EQ(feed.publish(megabyte.bytes()), Queued::yes);
  EXPECT_EQ(harness.heard("a").size(), wire::kPublishWindowBytes >> 20);
  harness.say("a", wire::Answered{1, 3});
  EXPECT_EQ(harness.heard("a").size(), 3u);
}

TEST_F(Publishing, GivesNoAnswerWhereTheOutcomeIsUnknown) {
  auto& feed = publisher();
  open_at_a();
  feed.publish(event.bytes());
  harness.turn();
  harness.say("a", wire::Ended{1, Code::fenced});
  EXPECT_EQ(told(), Lines{"ended fenced with 1 unanswered"});
  EXPECT_EQ(feed.publish(event.bytes()), Queued::ended);
  harness.pass(10s);
  EXPECT_EQ(harness.dialled.size(), 1u) << "it must not take its name back";
}

TEST_F(Publishing, ClosesOnlyOnceAllIsAnswered) {
  auto& feed = publisher();
  open_at_a();
  feed.publish(event.bytes());
  feed.close();
  EXPECT_EQ(harness.heard("a"), Lines{"publish 1 #1-1"});
  harness.say("a", wire::Answered{1, 1});
  EXPECT_EQ(harness.heard("a"), Lines{"close 1"});
  EXPECT_EQ(told(), (Lines{"0 ok 1", "ended closed with 0 unanswered"}));
}

TEST_F(Publishing, LeavesABrokerThatAnswersWhatWasNeverSent) {
  publisher();
  open_at_a();
  harness.say("a", wire::Answered{1, 1});
  EXPECT_FALSE(harness.connected("a"));
  EXPECT_EQ(told(), Lines{});
}

TEST_F(Publishing, RefusesAnOverlongNameWithoutAskingAnyone) {
  publisher({.name = std::string(wire::kMaxNameBytes + 1, 'p')});
  EXPECT_EQ(told(), Lines{"ended invalid_name with 0 unanswered"});
  EXPECT_TRUE(harness.dialled.empty());
}

TEST_F(Subscribing, AnswersFallExactlyAmongTheEvents) {
  auto& desk = session();
  open_at_a();
  desk.change(ChangeOp::subscribe, -7, "x > 1");
  desk.change(ChangeOp::unsubscribe, -7, "ignored");
  EXPECT_EQ(harness.heard("a"), (Lines{"change 1 #1 -7 [x > 1]", "change 1 #2 -7 []"}));
  Buffer frames;
  wire::write(frames, wire::Answered{1, 1});
  write_deliveries(frames, {"p", 1, event.bytes()}, {{1, {-7}}});
  wire::write(frames, wire::Answered{1, 2});
  harness.feed("a", frames.view());
  EXPECT_EQ(told(), (Lines{"-7 ok", "s gets p:1 for -7", "-7 ok"}));
}

TEST_F(Subscribing, AChangeBehindAnUnansweredOneLeavesWithAConfirmationOrTheAnswerOrInTheEnd) {
  auto& desk = session();
  open_at_a();
  const auto heard_after_change = [&](SubscriptionId id) {
    desk.change(ChangeOp::unsubscribe, id, "");
    return harness.heard("a");
  };
  EXPECT_EQ(heard_after_change(1), Lines{"change 1 #1 1 []"});
  EXPECT_EQ(heard_after_change(2), Lines{});
  harness.say("a", wire::Checkpoint{1});
  EXPECT_EQ(harness.heard("a"), (Lines{"change 1 #2 2 []", "confirm 1"}));

  EXPECT_EQ(heard_after_change(3), Lines{});
  harness.say("a", wire::Answered{1, 1});
  EXPECT_EQ(harness.heard("a"), Lines{});
  harness.say("a", wire::Answered{1, 2});
  EXPECT_EQ(harness.heard("a"), Lines{"change 1 #3 3 []"});

  EXPECT_EQ(heard_after_change(4), Lines{});
  harness.pass(100ms);
  EXPECT_EQ(harness.heard("a"), Lines{});
  harness.pass(100ms);
  EXPECT_EQ(harness.heard("a"), Lines{"change 1 #4 4 []"});
}

TEST_F(Subscribing, AReplayEndsIfTheLibraryRefusesOneOfItsFilters) {
  for (const std::uint32_t filters : {1, 2}) {
    auto& desk = harness.core.open_session(
        {.name = "s" + std::to_string(filters), .from = ReplayStart{.subscriptions = filters}});
    desk.change(ChangeOp::subscribe, 1, "x > 1");
    desk.refuse({Code::invalid_request});
    harness.turn();
    EXPECT_EQ(desk.ending().code, filters == 2 ? Code::invalid_request : Code::ok);
  }
}

TEST_F(Subscribing, KeepsWithinTheProtocolsWindow) {
  auto& desk = session();
  open_at_a();
  for (std::uint64_t id = 0; id < wire::kMaxUnansweredChanges + 5; ++id) desk.change(ChangeOp::subscribe, id, "x > 1");
  EXPECT_EQ(harness.heard("a").size(), wire::kMaxUnansweredChanges);
  harness.say("a", wire::Answered{1, 3});
  EXPECT_EQ(harness.heard("a").size(), 3u);
}

TEST_F(Subscribing, DropsDuplicatesSeparatelyForEachSessionAndPublisher) {
  session("s");
  session("t");
  open_at_a(2);
  deliver("a", "p", 5, {{1, {1, 2}}});
  harness.hang_up("a");
  harness.say("b", welcome("b"), wire::Opened{1, kLog}, wire::Opened{2, kLog});
  deliver("b", "p", 5, {{1, {1, 2}}, {2, {3}}});
  deliver("b", "q", 4, {{1, {1}}});
  deliver("b", "p", 6, {{1, {2}}});
  EXPECT_EQ(told(), (Lines{"s gets p:5 for 1,2", "t gets p:5 for 3", "s gets q:4 for 1", "s gets p:6 for 2"}));
}

/// The publisher was made again while its first stream was away, and that stream's backlog comes last.
TEST_F(Subscribing, TakesNoEventForADuplicateOfOneInAnotherSeries) {
  constexpr std::uint64_t kLater = (1ull << 48) + 1;
  session("s");
  open_at_a(1);
  Buffer frame;  // It names the publisher only once.
  const std::size_t start = wire::begin_frame(frame, wire::ClientType::deliveries);
  wire::DeltaEncoder encoder;
  for (const std::uint64_t number : std::initializer_list<std::uint64_t>{1, kLater, 1, 2, kLater}) {
    const wire::Publication next{"p", number, event.bytes()};
    frame.commit_to(encoder.write(frame.room(wire::DeltaEncoder::most_bytes(next)), next, {1, 1}));
    encode(frame, Recipient{1, {1}});
    frame.append_varint(0);
  }
  wire::end_frame(frame, start, wire::ClientType::deliveries);
  harness.feed("a", frame.view());
  EXPECT_EQ(told(), (Lines{"s gets p:1 for 1", "s gets p:281474976710657 for 1", "s gets p:2 for 1"}));
}

TEST_F(Subscribing, DropsExactlyTheDuplicatesHoweverFarSessionsLag) {
  constexpr wire::Channel kSessions = 20;
  for (wire::Channel channel = 1; channel <= kSessions; ++channel) session(std::to_string(channel));
  open_at_a(kSessions);
  std::mt19937 random(1);
  std::map<std::pair<wire::Channel, std::string>, std::uint64_t> highest;
  for (std::uint64_t newest = 10; newest < 5'000;) {
    Buffer frames;
    Lines expected;
    for (int frame = random() % 40; frame >= 0; --frame) {
      const std::string publisher = std::to_string(random() % (1 + newest / 200));
      const std::uint64_t number = random() % 4 ? ++newest : newest - random() % 10;
      std::vector<Recipient> to(1 + random() % 5, {0, {1}});
      for (auto& [channel, subscriptions] : to) {
        channel = 1 + random() % kSessions;
        std::uint64_t& had = highest[{channel, publisher}];
        if (number <= had) continue;
        had = number;
        expected.push_back(fmt::format("{} gets {}:{} for 1", channel, publisher, number));
      }
      write_deliveries(frames, {publisher, number, event.bytes()}, to);
    }
    harness.feed("a", frames.view());
    ASSERT_EQ(told(), expected);
  }
}

TEST_F(Subscribing, ANewSessionDoesNotInheritWhatAnOldOneHasHad) {
  auto& old = session("s");
  session("t");
  open_at_a(2);
  deliver("a", "p", 5, {{1, {1}}});
  harness.core.release(old);
  told();
  session("u");
  harness.turn();
  harness.say("a", wire::Opened{3, kLog});
  deliver("a", "p", 5, {{1, {1}}, {3, {1}}});
  EXPECT_EQ(told(), Lines{"u gets p:5 for 1"});
}

TEST_F(Subscribing, NeverConfirmsAnEventThatCameBeforeOpened) {
  session();
  harness.turn();
  harness.say("a", welcome("a"));
  deliver("a", "p", 1, {{1, {1}}});
  EXPECT_FALSE(harness.connected("a"));
}

TEST_F(Subscribing, ClosesADroppedSessionBeforeConfirmingAnything) {
  auto& dropped = session("s");
  session("t");
  open_at_a(2);
  after_event = [&] { harness.core.release(dropped); };
  Buffer frames;
  write_deliveries(frames, {"p", 1, event.bytes()}, {{1, {1}}});
  write_deliveries(frames, {"p", 2, event.bytes()}, {{1, {1}}});
  wire::write(frames, wire::Checkpoint{9});
  harness.feed("a", frames.view());
  EXPECT_EQ(told(), Lines{"s gets p:1 for 1"});
  EXPECT_EQ(harness.heard("a"), (Lines{"close 1", "confirm 9"}));
}

/// The sanitizers would notice if a listener or the table of duplicates moved while the frame was being delivered.
TEST_F(Subscribing, ACallbackMayOpenAndDropSessionsInTheMiddleOfALongFrame) {
  session("s");
  SessionChannel* dropped = &session("t");
  open_at_a(2);
  int opened = 0;
  after_event = [&] {
    if (dropped) harness.core.release(*std::exchange(dropped, nullptr));
    for (int count = 0; count < 20; ++count) session(fmt::format("new-{}", ++opened));
  };
  Buffer frames;
  Lines expected;
  const std::size_t start = wire::begin_frame(frames, wire::ClientType::deliveries);
  for (int count = 0; count < 200; ++count) {
    const std::string publisher = fmt::format("p{}", count % 100);
    wire::DeltaEncoder::write_alone(frames, {publisher, 1, event.bytes()});
    for (const wire::Channel channel : {1, 2}) encode(frames, Recipient{channel, {1}});
    frames.append_varint(0);
    if (count < 100) expected.push_back("s gets " + publisher + ":1 for 1");
  }
  wire::end_frame(frames, start);
  harness.feed("a", frames.view());
  EXPECT_EQ(told(), expected);
}

TEST_F(Subscribing, GoesOnDeliveringAndConfirmingThroughAGracefulCloseAndAFailover) {
  auto& desk = session();
  open_at_a();
  desk.close();
  EXPECT_EQ(harness.heard("a"), Lines{"close gracefully 1"});
  harness.hang_up("a");
  harness.say("b", welcome("b"), wire::Opened{1, kLog});
  deliver("b", "p", 1, {{1, {1}}});
  harness.say("b", wire::Checkpoint{1});
  EXPECT_EQ(harness.heard("b"), (Lines{"open 1 s resuming", "close gracefully 1", "confirm 1"}));
  harness.say("b", wire::Ended{1, Code::closed});
  EXPECT_EQ(told(), (Lines{"s gets p:1 for 1", "ended closed with 0 unanswered"}));
}

TEST_F(Subscribing, ASessionThatDeletesItselfSaysThatANameWithASlashIsItsOwn) {
  auto& desk = session("acme/s");
  open_at_a();
  desk.erase();
  EXPECT_EQ(harness.heard("a"), (Lines{"close 1", "open 2 acme/s resuming erase own"}));
}

TEST_F(Subscribing, AnUnnamedSessionDeletesItselfWhenClosed) {
  auto& desk = session("");
  open_at_a();
  desk.close();
  EXPECT_EQ(harness.heard("a"), (Lines{"close 1", "open 2 " + desk.name() + " resuming erase"}));
  harness.say("a", wire::Ended{2, Code::session_deleted});
  EXPECT_EQ(told(), Lines{"ended closed with 0 unanswered"});
}

TEST_F(Subscribing, GetsAnEventWithMoreRecipientsThanAFrameHolds) {
  std::vector<std::size_t> counts;
  harness.core.open_session(
      {.name = "s", .on_event = [&](const Delivery& delivery) { counts.push_back(delivery.subscriptions.size()); }});
  open_at_a();
  Buffer frames;
  write_deliveries(frames, {"p", 1, event.bytes()}, {{1, std::vector<SubscriptionId>(500'000, INT64_MAX)}});
  write_deliveries(frames, {"p", 2, event.bytes()}, {{1, {7}}});
  for (Bytes rest = frames.view(), frame; !rest.empty();)
    ASSERT_EQ(wire::split_frame(rest, frame, wire::kMaxClientFrameBytes), wire::Split::frame);
  harness.feed("a", frames.view());
  EXPECT_EQ(counts, (std::vector<std::size_t>{500'000, 1}));
}

class BufferingApplication : public CoreFixture {
 protected:
  BufferingApplication()
      : CoreFixture({.servers = {"a"}, .on_checkpoint = [this](Checkpoint next) { checkpoints.push_back(next); }}) {}

  std::vector<Checkpoint> checkpoints;
};

TEST_F(BufferingApplication, HearsOfACheckpointBeforeTheEventsThatFollowIt) {
  session();
  open_at_a();
  Buffer frames;
  wire::write(frames, wire::Checkpoint{1});
  write_deliveries(frames, {"p", 1, event.bytes()}, {{1, {7}}});
  after_event = [&] { EXPECT_EQ(checkpoints.size(), 1u); };
  harness.feed("a", frames.view());
  EXPECT_EQ(told(), Lines{"s gets p:1 for 7"});
}

TEST_F(BufferingApplication, NothingIsConfirmedBeyondWhatItHasFinished) {
  session();
  open_at_a();
  harness.say("a", wire::Checkpoint{10}, wire::Checkpoint{11});
  harness.say("a", wire::Checkpoint{12});
  EXPECT_EQ(harness.heard("a"), Lines{});
  ASSERT_EQ(checkpoints.size(), 2u);
  harness.core.confirm(checkpoints[0]);
  EXPECT_EQ(harness.heard("a"), Lines{"confirm 11"});
  harness.core.confirm(checkpoints[1]);
  EXPECT_EQ(harness.heard("a"), Lines{"confirm 12"});
}

}  // namespace
}  // namespace weir::client
