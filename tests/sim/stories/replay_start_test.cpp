// Tests that a replay begins exactly at its start, and that its events are kept once it has been acknowledged.

#include "tests/sim/stories/keyed_story.h"

namespace weir::sim {
namespace {

class Replaying : public Keyed {
 protected:
  /// Returns a process that left as soon as its replay was acknowledged.
  Subscriber& begin_replay(
      const ReplayStart& start, const Then& then = [] {}) {
    Subscriber& first = screen({}, start);
    acknowledged(first.subscribe(1, everything(), [&first, then] {
      first.drop();
      then();
    }));
    return first;
  }
  void expect_on_resuming(Subscriber& first, const std::vector<std::uint64_t>& expected) {
    Subscriber& second = successor(first);
    until_received(second, cluster->history().events[expected.back()]);
    EXPECT_EQ(second.received(), expected);
  }
  void cut_the_sites_apart() {
    for (Machine* one : cluster->machines())
      for (Machine* other : cluster->machines())
        if (one->host().site != other->host().site) hold(one->host(), other->host());
  }
};

TEST_F(Replaying, ItsEventsAreKeptThoughItsSiteIsCutOffAtOnceAndTheStreamFailsOver) {
  plan.settings[setting::keep] = 10s;
  begin();
  const Time start = time_now();
  const std::vector<std::uint64_t> expected = publish_bulk(publisher(), "oak", 100);
  pass(5s);
  Subscriber& first = begin_replay({start}, [&] { cut_the_sites_apart(); });
  pass(30s);
  kill_for_good(primary());
  pass(30s);
  release_all();
  expect_on_resuming(first, expected);
}

TEST_F(Replaying, AStartThatCanOnlyBeAMistakeIsNotCalledALoss) {
  plan.settings[setting::keep] = 1h;
  begin();
  const auto ending_from = [&](const ReplayStart& start) {
    App& app = app_near("b5");
    client::SessionChannel& session = app.core().open_session({.from = start});
    EXPECT_EQ(session.change(ChangeOp::subscribe, 1, "level > 0"), Queued::yes);
    app.wake();
    until([&] { return session.ended(); }, "the refusal");
    return session.ending().code;
  };
  for (const char* time : {"09", "9", "09:30", "T09", "2027-01-08T09", "2027-01-08T09:30:00+01", "08/01/2027 09"})
    EXPECT_EQ(ending_from({.publisher = time, .number = 30}), Code::invalid_request) << time;
  EXPECT_EQ(ending_from({.publisher = "feed", .number = 0}), Code::invalid_request);
  EXPECT_EQ(ending_from({.publisher = "", .number = 30}), Code::invalid_request);
  EXPECT_EQ(ending_from({.publisher = "feed-09", .number = 30}), Code::data_lost);
  EXPECT_EQ(ending_from({.publisher = "09", .number = 3000}), Code::data_lost);
}

TEST_F(Replaying, APrimaryThatIsCutOffTrimsNothingThatItsSuccessorMayReplay) {
  plan.settings[setting::keep] = 10s;
  begin();
  publish_bulk(publisher(), "oak", 100);
  pass(5s);
  const auto trimmed = [&] {
    ClusterReport report = cluster->report();
    return std::ranges::find(report.logs[kStream], primary().name(), &ClusterReport::Copy::broker)->trimmed;
  };
  const Offset when_cut_off = trimmed();
  isolate(primary());
  pass(20s);
  EXPECT_EQ(trimmed(), when_cut_off);
  release_all();
}

TEST_F(Replaying, AStreamIsTrimmedThoughReplaysKeepBeginning) {
  plan.settings[setting::keep] = 2s;
  begin();
  Publisher& feed = publisher();
  publish_bulk(feed, "oak", 10);
  const Offset old = cluster->report().find(kStream, "primary")->head;
  for (const Duration end = world.now() + 15s; world.now() < end;) {
    const Time start = time_now();
    acknowledged(feed.publish({"ash"}));
    Subscriber& subscriber = screen({}, ReplayStart{start});
    acknowledged(subscriber.subscribe(1, topic_is("elm")));
    subscriber.erase();
  }
  EXPECT_GE(cluster->report().find(kStream, "primary")->trimmed, old);
}

TEST_F(Replaying, AnIdInABurstIsTheExactStart) {
  plan.settings[setting::keep] = 1h;
  begin();
  const std::vector<std::uint64_t> serials = publish_keys(publisher(), 1000, 1000);
  for (std::ptrdiff_t first = 100; first < 1000; first += 100) {
    Subscriber& subscriber =
        screen({}, ReplayStart{.publisher = "feed", .number = cluster->history().events[serials[first]].number});
    acknowledged(subscriber.subscribe(1, everything()));
    until_received(subscriber, cluster->history().events[serials.back()]);
    EXPECT_EQ(subscriber.received().front(), serials[first]);
  }
}

TEST_F(Replaying, AnIdInABurstHasOtherPublishersEventsOfItsTime) {
  plan.settings[setting::keep] = 1h;
  begin();
  App& app = app_near("a3");
  Publisher &feed = app.publisher("feed"), &other = app.publisher("other");
  acknowledged(feed.publish({"oak"}));
  Subscriber& live = screen();
  acknowledged(live.subscribe(1, everything()));
  acknowledged(other.publish({"oak"}));
  primary().time_of_day_error = -1s;  // The stream's time stands still until the clock has caught up.
  cluster->history().clock_was_wrong = true;
  for (int count = 0; count < 500; ++count)
    for (Publisher* each : {&other, &feed}) each->publish({.topic = "oak", .payload_bytes = 1000});
  until([&] { return live.received().size() == 1001; });
  pass(2s);
  const std::vector<Receipt> all = live.record().receipts;
  for (std::size_t first = 99; first < all.size(); first += 100) {
    const Receipt& start = all[first];
    std::vector<std::uint64_t> expected;
    for (const Receipt& each : all)
      if (each.publisher == start.publisher ? each.number >= start.number : each.time >= start.time)
        expected.push_back(each.serial);
    Subscriber& subscriber = screen({}, ReplayStart{.publisher = start.publisher, .number = start.number});
    acknowledged(subscriber.subscribe(1, everything()));
    until_received(subscriber, cluster->history().events[expected.back()]);
    EXPECT_EQ(subscriber.received(), expected);
  }
}

TEST_F(Replaying, ALaterProcessGetsNothingFromBeforeTheStart) {
  plan.settings[setting::keep] = 1h;
  begin();
  Publisher& feed = publisher();
  std::vector<std::uint64_t> serials(20);
  for (std::uint64_t& serial : serials) serial = feed.publish({"oak"}).serial;  // They share an entry.
  until([&] { return feed.unanswered() == 0; });
  Subscriber& first = begin_replay({.publisher = "feed", .number = cluster->history().events[serials[10]].number});
  kill_for_good(edge());
  until_replicated();
  expect_on_resuming(first, {serials.begin() + 10, serials.end()});
}

TEST_F(Replaying, AStartAMomentAheadLeavesOutWhatIsSavedUntilThen) {
  plan.settings[setting::keep] = 1h;
  begin();
  Publisher& feed = publisher();
  const Time start = time_now() + 1s;
  Subscriber& subscriber = screen({}, ReplayStart{start});
  const Change& change = subscriber.subscribe(1, everything());
  pass(start - time_now() - 100ms);
  feed.publish({"early"});
  pass(200ms);
  const Publication& late = feed.publish({"late"});
  acknowledged(change);
  until_received(subscriber, late);
  EXPECT_THAT(subscriber.received(), testing::ElementsAre(late.serial));
}

}  // namespace
}  // namespace weir::sim
