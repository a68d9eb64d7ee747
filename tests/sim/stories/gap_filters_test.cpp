// Tests the filters that a process gives when it accepts a gap.

#include "core/edge/sessions/settings.h"
#include "core/transit/stream/settings.h"
#include "tests/sim/stories/restore_story.h"

namespace weir::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

using Filters = std::map<SubscriptionId, std::string>;

constexpr const char* kGroup = "sessions-b5-0";

std::string of_topic(std::string_view topic) { return fmt::format("topic = '{}'", topic); }

/// A process of the session "desk". The checkers cannot know which changes a restore has undone, so it keeps a record
/// of its own, with a line for each thing that it is told.
struct Desk {
  Desk(App& its_app, SessionOptions options) : app(its_app) {
    const auto note = [this](std::string_view kind) {
      return [this, kind](const Delivery& delivery) {
        told.push_back(fmt::format("{}{} for {}", kind, delivery.event.find_text("topic").value_or(""),
                                   fmt::join(delivery.subscriptions, " ")));
      };
    };
    options.name = "desk";
    options.on_event = note("");
    options.on_snapshot = note("snapshot of ");
    options.on_left = note("leave of ");
    options.on_answer = [this](const ChangeAnswer& answer) {
      told.push_back(fmt::format("{} {}", name_of(answer.code), answer.id));
    };
    options.on_caught_up = [this] { has_caught_up = true; };
    channel = &app.core().open_session(std::move(options));
    app.wake();
  }

  void change(ChangeOp op, SubscriptionId id, const std::string& filter = {}, ChangeOptions options = {}) {
    EXPECT_EQ(channel->change(op, id, filter, 0, options), Queued::yes);
    app.wake();
  }

  App& app;
  client::SessionChannel* channel;
  std::vector<std::string> told;
  bool has_caught_up = false;
};

class GapFilters : public Restore {
 protected:
  Desk& open(SessionOptions options = {}) { return desks_.emplace_back(app_near("b5"), std::move(options)); }
  Desk& give(const Filters& filters, SessionOptions options, ChangeOptions change = {}) {
    Desk& desk = open(std::move(options));
    for (const auto& [id, filter] : filters) desk.change(ChangeOp::subscribe, id, filter, change);
    return desk;
  }
  Desk& accept(const Filters& filters, ChangeOptions change = {}) {
    return give(filters, {.accept_gap = true, .gap_filters = static_cast<std::uint32_t>(filters.size())}, change);
  }
  /// Waits until it has caught up and has all its answers, or has ended.
  Desk& settled(Desk& desk) {
    until([&] { return desk.channel->ended() || (desk.has_caught_up && desk.channel->unanswered() == 0); });
    return desk;
  }
  Error ending(Desk& desk) { return settled(desk).channel->ending(); }
  void publish(std::initializer_list<const char*> topics) {
    for (const char* topic : topics) publish_once({topic});
  }
  /// The session has lost the change of its filter from red to blue, and its process has proved that.
  void lose_a_change() {
    Desk& desk = settled(give({{1, of_topic("red")}, {2, of_topic("green")}}, {}));
    back_up_all();
    desk.change(ChangeOp::modify, 1, of_topic("blue"));
    desk.change(ChangeOp::unsubscribe, 2);
    settled(desk);
    restore_all();
    ASSERT_EQ(ending(desk).code, Code::data_lost);
  }
  /// The session has lost no change that anybody knows of.
  void lose_an_event(const Filters& filters) {
    Desk& desk = settled(give(filters, {}));
    reader("witness");
    desk.app.kill();
    back_up_all();
    excuse(publish_once());
    restore_all();
    ASSERT_EQ(ending(open()).code, Code::data_lost);
  }
  static Filters many(int count) {
    Filters filters;
    for (int id = 1; id <= count; ++id) filters[id] = of_topic(fmt::format("t{}", id));
    return filters;
  }

 private:
  std::deque<Desk> desks_;
};

TEST_F(GapFilters, ReplaceAllTheStoredOnesFromTheGapOn) {
  begin();
  lose_a_change();
  publish({"red", "blue", "green", "blue"});
  Desk& desk = settled(accept({{1, of_topic("blue")}}));
  EXPECT_THAT(desk.told, ElementsAre("ok 1", "blue for 1", "blue for 1"));
  pass(1s);
  desk.app.kill();
  publish({"red", "green", "blue"});
  EXPECT_THAT(settled(open()).told, ElementsAre("blue for 1"));
}

TEST_F(GapFilters, AreNeededOnceALostChangeIsProved) {
  begin();
  lose_a_change();
  publish({"red", "blue"});
  for (const bool restarts : {false, true}) {
    if (restarts) fail_over_and_back(edge());
    Desk& bare = accept({});
    EXPECT_EQ(ending(bare).code, Code::data_lost);
    EXPECT_THAT(ending(bare).message, HasSubstr("an acknowledged change to them was lost"));
    EXPECT_THAT(bare.told, IsEmpty());
  }
  EXPECT_THAT(settled(accept({{1, of_topic("blue")}})).told, ElementsAre("ok 1", "blue for 1"));
}

TEST_F(GapFilters, AreNeededIfTheProofComesAfterAnotherProcessWasTold) {
  begin();
  Desk& late = settled(give({{1, of_topic("red")}}, {}));
  reader("witness");
  back_up_all();
  late.change(ChangeOp::modify, 1, of_topic("blue"));
  settled(late).app.pause_reading(true);
  excuse(publish_once({"green"}));
  restore_all();
  EXPECT_EQ(ending(open()).code, Code::data_lost);
  late.app.pause_reading(false);
  until([&] { return late.channel->ended(); });
  EXPECT_THAT(ending(accept({})).message, HasSubstr("an acknowledged change to them was lost"));
}

TEST_F(GapFilters, AreNotNeededIfAProcessHasOnlyRunThroughTheRestore) {
  begin();
  settled(give({{1, of_topic("red")}}, {})).app.kill();
  back_up_all();
  Desk& running = settled(open());
  restore_all();
  EXPECT_EQ(ending(running).code, Code::data_lost);
  publish({"red", "blue"});
  EXPECT_THAT(settled(accept({})).told, ElementsAre("red for 1"));
}

TEST_F(GapFilters, LeaveTheEventsFromBeforeTheBreakToTheStoredOnes) {
  begin();
  settled(give({{1, of_topic("red")}}, {})).app.kill();
  publish({"blue", "red"});
  pass(5s);
  back_up_all();
  Desk& running = open();
  running.change(ChangeOp::modify, 1, of_topic("blue"));
  settled(running);
  restore_all();
  EXPECT_EQ(ending(running).code, Code::data_lost);
  publish({"red", "blue"});
  EXPECT_THAT(settled(accept({{1, of_topic("blue")}})).told, ElementsAre("red for 1", "ok 1", "blue for 1"));
}

/// No stream has a gap that would stop the session, and the stored filter accepts none of the later events.
TEST_F(GapFilters, GetTheEventsThatTheStoredOnesRejectedWhileTheSessionWasInDoubt) {
  plan.settings[setting::keep] = 1h;
  begin();
  Desk& first = settled(give({{1, of_topic("red")}}, {}));
  pass(1s);
  const std::array holders{&holder(kGroup, "primary"), &holder(kGroup, "backup")};
  for (Machine* machine : holders) machine->drive().back_up();
  first.change(ChangeOp::modify, 1, of_topic("blue"));
  settled(first).app.kill();
  publish({"green"});
  pass(10s);
  for (Machine* machine : holders) machine->crash();
  for (Machine* machine : holders) machine->drive().damage(Damage::rolled_back);
  for (Machine* machine : holders) machine->start();
  pass(10s);
  recover_stuck_logs(/*empty=*/false);
  pass(10s);
  publish({"blue", "blue"});
  EXPECT_EQ(ending(open()).code, Code::data_lost);
  EXPECT_THAT(settled(accept({{1, of_topic("blue")}})).told, ElementsAre("ok 1", "blue for 1", "blue for 1"));
}

TEST_F(GapFilters, ApplyFromTheGapThoughTheBackupHadNone) {
  begin();
  lose_an_event({});
  publish({"blue"});
  pass(30s);  // The streams are trimmed meanwhile.
  EXPECT_THAT(settled(accept({{7, of_topic("blue")}})).told, ElementsAre("ok 7", "blue for 7"));
}

TEST_F(GapFilters, MayBeVeryManyAndOutliveAFailover) {
  constexpr int kCount = 6000;
  begin();
  lose_a_change();
  publish({"t6000", "red", "t1", "t3000"});
  Desk& desk = accept(many(kCount));
  until([&] { return desk.told.size() > 1000; });
  ASSERT_LT(desk.told.size(), kCount);
  Machine& leader = holder(kGroup, "primary");
  leader.crash();
  settled(desk);
  ASSERT_EQ(desk.told.size(), kCount + 3);
  EXPECT_THAT(std::span(desk.told).last(4), ElementsAre("ok 6000", "t6000 for 6000", "t1 for 1", "t3000 for 3000"));
  leader.start();
}

TEST_F(GapFilters, ThatAProcessHasOnlyBegunToGiveMustBeGivenAgain) {
  begin();
  lose_an_event({{1, of_topic("red")}});
  publish({"t1", "blue"});
  Desk& half = give(many(300), {.accept_gap = true, .gap_filters = 600});
  pass(5s);
  EXPECT_THAT(half.told, testing::AllOf(testing::SizeIs(300), testing::Each(testing::StartsWith("ok"))));
  half.app.kill();
  EXPECT_EQ(ending(open()).code, Code::data_lost);
  EXPECT_THAT(ending(accept({})).message, HasSubstr("left half done"));
  EXPECT_THAT(settled(accept({{9, of_topic("blue")}})).told, ElementsAre("ok 9", "blue for 9"));
}

TEST_F(GapFilters, GetNoEventUntilAllAreGivenAndThenEveryOne) {
  begin();
  lose_a_change();
  Publisher& pub = feed();
  Desk& desk = give(many(300), {.accept_gap = true, .gap_filters = 301});
  for (int count = 0; count < 200; ++count) acknowledged(pub.publish({count % 2 ? "t1" : "blue"}));
  ASSERT_EQ(desk.told.size(), 300u);
  desk.change(ChangeOp::subscribe, 301, of_topic("blue"));
  desk.change(ChangeOp::unsubscribe, 1);
  settled(desk);
  std::vector<std::string> expected{"ok 301"};
  for (int count = 0; count < 200; ++count) expected.emplace_back(count % 2 ? "t1 for 1" : "blue for 301");
  expected.emplace_back("ok 1");
  EXPECT_THAT(std::span(desk.told).subspan(300), testing::ElementsAreArray(expected));
}

TEST_F(GapFilters, ApplyToAConflatingSession) {
  begin();
  Desk& first = settled(give({{1, of_topic("red")}}, {.conflate = 100ms}));
  first.app.kill();
  quote("red", 1);
  pass(5s);
  back_up_all();
  Desk& running = settled(give({{2, of_topic("blue")}}, {.conflate = 100ms}));
  restore_all();
  EXPECT_EQ(ending(running).code, Code::data_lost);
  for (const char* topic : {"blue", "red", "blue"}) quote(topic, 2);
  Desk& desk = settled(give({{2, of_topic("blue")}}, {.accept_gap = true, .conflate = 100ms, .gap_filters = 1}));
  EXPECT_THAT(desk.told, ElementsAre("red for 1", "ok 2", "blue for 2"));
}

TEST_F(GapFilters, OutliveACrashOfTheEdgeAtAnyStep) {
  begin();
  for (Duration delay = 0ms; delay < 400ms; delay += delay / 2 + 2ms) {
    SCOPED_TRACE(delay / 1ms);
    settled(give({{1, of_topic("red")}}, {.mode = OpenMode::create})).app.kill();
    publish({"red"});
    pass(5s);
    back_up_all();
    Desk& running = settled(give({{2, of_topic("green")}}, {}));
    restore_all();
    ASSERT_EQ(ending(running).code, Code::data_lost);
    publish({"red", "blue"});
    Desk& desk = accept({{3, of_topic("blue")}});
    pass(delay);
    fail_over_and_back(holder(kGroup, "primary"));
    EXPECT_THAT(settled(desk).told, ElementsAre("red for 1", "ok 3", "blue for 3"));
    desk.channel->erase();
    desk.app.wake();
    until([&] { return desk.channel->ended(); });
  }
}

TEST_F(GapFilters, CostNothingIfOneIsRefused) {
  begin();
  lose_an_event({{1, of_topic("red")}});
  publish({"red", "blue"});
  Desk& mistaken = accept({{1, of_topic("blue")}, {2, "topic = = 1"}});
  EXPECT_EQ(ending(mistaken).code, Code::invalid_filter);
  EXPECT_THAT(mistaken.told, ElementsAre("invalid_filter 1", "invalid_filter 2"));
  EXPECT_EQ(ending(open()).code, Code::data_lost);
  EXPECT_THAT(settled(accept({})).told, ElementsAre("red for 1"));
}

TEST_F(GapFilters, AreOrdinaryChangesOfASessionThatHasNoGap) {
  begin();
  settled(give({{1, of_topic("red")}, {2, of_topic("green")}}, {})).app.kill();
  publish({"red", "blue"});
  Desk& desk = settled(accept({{1, of_topic("blue")}}));
  publish({"red", "green", "blue"});
  pass(1s);
  EXPECT_THAT(desk.told, ElementsAre("red for 1", "ok 1", "green for 2", "blue for 1"));
}

TEST_F(GapFilters, HaveTheirSnapshotsAndAnswersOnceTheEventsSinceTheGapHaveCome) {
  begin();
  lose_a_change();
  quote("blue", 6);
  quote("red", 6);
  Desk& desk = settled(accept({{1, "topic = 'blue' AND level > 5"}}, {.snapshot = true, .leaves = true}));
  quote("blue", 1);
  pass(1s);
  EXPECT_THAT(desk.told, ElementsAre("blue for 1", "ok 1", "snapshot of blue for 1", "leave of blue for 1"));
}

TEST_F(GapFilters, DoNotWaitForAStreamThatIsOutOfReach) {
  begin();
  lose_a_change();
  acknowledged(publisher("near", "b3").publish({"blue"}));
  const std::array far{&broker("a1"), &broker("a2"), &broker("a3"), &broker("a4")};
  for (Machine* machine : far) isolate(*machine);
  Desk& desk = accept({{1, of_topic("blue")}});
  until([&] { return desk.told.size() == 2; });
  EXPECT_THAT(desk.told, ElementsAre("ok 1", "blue for 1"));
  release_all();
}

TEST_F(GapFilters, ThatNeverComeAreNamedAndCountTowardTheTimeLimit) {
  plan.settings[setting::session_limit] = 60s;
  begin();
  lose_a_change();
  std::string waiting_for;
  Desk& desk = give(
      many(1),
      {.accept_gap = true, .on_waiting = [&](std::string_view reason) { waiting_for = reason; }, .gap_filters = 2});
  for (int second = 0; second < 90 && !desk.channel->ended(); ++second, pass(1s)) publish({"t1"});
  EXPECT_THAT(waiting_for, HasSubstr("the rest of the filters"));
  EXPECT_EQ(desk.channel->ending().code, Code::session_expired);
}

TEST_F(GapFilters, ThatAreStillOwedAtACloseFailIt) {
  begin();
  lose_a_change();
  Desk& desk = give(many(1), {.accept_gap = true, .gap_filters = 2});
  desk.channel->close();
  EXPECT_EQ(ending(desk).code, Code::invalid_request);
}

}  // namespace
}  // namespace weir::sim
