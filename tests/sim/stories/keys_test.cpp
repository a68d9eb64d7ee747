// Tests last values, snapshots, leaves, conflation and replay. `weir_sim --keys` mixes them at random.

#include "tests/sim/stories/keyed_story.h"

#include "protocol/client/answers.h"

namespace weir::sim {
namespace {

TEST_F(Keyed, LastValuesOutlastTrimmingBothHoldersAndAPowerCut) {
  begin();
  Publisher& feed = keyed();
  publish_keys(feed, 500, 200);
  std::vector<std::uint64_t> latest = publish_keys(feed, 500, 200);
  acknowledged(feed.publish({.topic = "k499", .deletes = true}));
  latest.pop_back();
  pass(10s);
  for (Machine* machine : {&primary(), &backup()}) {
    kill_for_good(*machine);
    until_replicated();
  }
  pass(10s);
  for (Machine* machine : cluster->machines()) machine->crash(Crash::power_cut);
  for (Machine* machine : cluster->machines()) machine->start();
  EXPECT_EQ(snapshot_of(everything()), latest);
  EXPECT_THAT(snapshot_of(topic_is("k7")), testing::ElementsAre(latest[7]));
}

class KeyedWithAVictim : public Keyed, public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(, KeyedWithAVictim, testing::Values("a1", "b3", "b5"));

TEST_P(KeyedWithAVictim, ASnapshotIsWholeThoughABrokerDiesHalfwayThrough) {
  begin();
  Publisher& feed = keyed();
  publish_keys(feed, 600, 4000);
  Subscriber& subscriber = screen();
  const Change& change = watch(subscriber, level_at_least(1));
  until([&] { return cluster->report().totals["snapshot_rows"] > 0; });
  ASSERT_EQ(change.answered, kNotYet);
  kill_for_good(broker(GetParam()));
  for (int key = 0; key < 100; ++key) {
    feed.publish({fmt::format("k{}", key), 2});
    pass(10ms);
  }
  acknowledged(change);
  EXPECT_EQ(subscriber.record().snapshots.at(0).rows.size(), 600u);
}

TEST_F(Keyed, ReplacedValuesTravelOnlyWhileSomebodyWantsLeaves) {
  begin();
  Publisher& feed = keyed();
  Subscriber& watcher = screen();
  acknowledged(watch(watcher, level_at_least(5), {}));
  double level = 5;
  const auto pulled_for_a_new_value = [&] {
    pass(5s);
    const auto before = cluster->report().totals["events_pulled"];
    until_received(watcher, feed.publish({"oak", ++level}));
    pass(1s);
    return cluster->report().totals["events_pulled"] - before;
  };
  const auto for_the_first = pulled_for_a_new_value();
  ASSERT_GT(for_the_first, 0u);
  EXPECT_EQ(pulled_for_a_new_value(), for_the_first);

  acknowledged(watcher.send({{}, ChangeOp::subscribe, 2, level_at_least(5), false, {.leaves = true}}));
  const Publication& fall = feed.publish({"oak", 1});
  until_received(watcher, feed.publish({"oak", ++level}));
  EXPECT_THAT(watcher.record().leaves, testing::ElementsAre(testing::Field(&Leave::number, fall.number)));
  EXPECT_GT(pulled_for_a_new_value(), for_the_first);

  acknowledged(watcher.send({{}, ChangeOp::unsubscribe, 2}));
  EXPECT_EQ(pulled_for_a_new_value(), for_the_first);
}

TEST_F(Keyed, ALaterProcessIsToldOfTheLeavesThatItMissed) {
  begin();
  Publisher& feed = keyed();
  Subscriber &first = screen(), &plain = subscriber();
  acknowledged(watch(first, level_at_least(5), {.leaves = true}));
  acknowledged(plain.subscribe(1, level_at_least(5)));
  first.close();
  ending_of(first);
  feed.publish({"oak", 6});
  feed.publish({"ash", 6});
  feed.publish({"oak", 7});
  const Publication& fall = feed.publish({"oak", 1});
  feed.publish({"oak", 2});
  const Publication& deletion = acknowledged(feed.publish({.topic = "ash", .deletes = true}));
  for (const char* name : {"b5", "b1"}) {
    kill_for_good(broker(name));
    until_replicated();
  }
  Subscriber& second = app_near("b2").subscriber(first.life());
  until_received(second, feed.publish({"elm", 9}));
  EXPECT_THAT(second.record().leaves, testing::ElementsAre(testing::Field(&Leave::number, fall.number),
                                                           testing::Field(&Leave::number, deletion.number)));
}

TEST_F(Keyed, AConflatingSessionGetsOneEventOfAKeyInEachIntervalAndAllThatHaveNone) {
  begin();
  Publisher &feed = keyed(), &unkeyed = publisher("news");
  Subscriber& subscriber = screen(200ms);
  acknowledged(watch(subscriber, everything()));
  for (int tick = 0; tick < 400; ++tick) {
    feed.publish({"oak", 1.0 * tick});
    unkeyed.publish({"oak"});
    pass(5ms);
  }
  until_received(subscriber, feed.publish({"oak"}));
  const auto& receipts = subscriber.record().receipts;
  EXPECT_THAT(std::ranges::count(receipts, "feed", &Receipt::publisher),
              testing::AllOf(testing::Ge(9), testing::Le(12)));
  EXPECT_EQ(std::ranges::count(receipts, "news", &Receipt::publisher), 400);
}

TEST_F(Keyed, AFullTableRefusesOnlyNewKeysAndLeavesNoHoleInASequence) {
  plan.settings[setting::last_value_bytes] = 4 << 10;
  begin();
  Publisher& feed = keyed();
  publish_keys(feed, 40);
  int refused = 0;
  for (Publication& event : cluster->history().events)
    if (event.code == Code::quota_exceeded) {
      event.deserves = event.code;
      ++refused;
    }
  EXPECT_THAT(refused, testing::AllOf(testing::Gt(15), testing::Lt(30)));
  acknowledged(feed.publish({"k0", 2}));
  acknowledged(feed.publish({.topic = "k1", .deletes = true}));
  acknowledged(feed.publish({"z", 1}));

  std::optional<Code> ending;
  App& app = app_near("a3");
  auto& numbered = app.core().open_publisher({.name = "numbered",
                                              .on_ended = [&](const Ending& end) { ending = end.error.code; },
                                              .sequence = "n",
                                              .key = "n"});
  numbered.publish(Event().set("n", 1).set_payload(std::string(1000, 'x')).bytes());
  app.wake();
  until([&] { return ending.has_value(); });
  EXPECT_EQ(ending, Code::quota_exceeded);
}

TEST_P(KeyedWithAVictim, AReplayHasExactlyTheEventsSinceItsStartThoughABrokerDies) {
  plan.settings[setting::keep] = 1h;
  begin();
  Publisher& feed = publisher();
  publish_bulk(feed, "oak", 100);
  pass(1s);
  const Time start = time_now();
  std::vector<std::uint64_t> expected = publish_bulk(feed, "oak", 2000);
  pass(20s);
  Subscriber& subscriber = screen({}, ReplayStart{.time = start, .subscriptions = 2});
  subscriber.subscribe(1, topic_is("ash"));
  pass(1s);
  subscriber.subscribe(2, topic_is("oak"));
  until([&] { return !subscriber.received().empty(); });
  kill_for_good(broker(GetParam()));
  const Publication& live = feed.publish({"ash"});
  expected.push_back(live.serial);
  until_received(subscriber, live);
  EXPECT_EQ(subscriber.received(), expected);
}

TEST_F(Keyed, AReplayThatHasBegunKeepsItsEventsAndOneThatIsTooLateIsTold) {
  plan.settings[setting::keep] = 10s;
  begin();
  Publisher& feed = publisher();
  publish_bulk(feed, "oak", 10);
  const std::vector<std::uint64_t> expected = publish_bulk(feed, "oak", 10);
  const ReplayStart start{.publisher = "feed", .number = cluster->history().events[expected[0]].number};
  const Time too_early = time_now() - 1s;
  pass(1s);
  acknowledged(feed.publish({"ash"}));
  pass(5s);
  Subscriber& first = screen({}, start);
  first.subscribe(1, topic_is("oak"), [&] { first.drop(); });
  pass(60s);
  for (const ReplayStart& gone : {start, ReplayStart{too_early}}) expect_refusal(gone);
  Subscriber& second = successor(first);
  until([&] { return second.received().size() >= expected.size(); });
  EXPECT_EQ(second.received(), expected);
}

TEST_F(Keyed, AReplayWhoseAnswerWasLostGoesOnThoughItsStartIsTooOldByThen) {
  plan.settings[setting::keep] = 5s;
  begin();
  const Time start = time_now();
  const std::vector<std::uint64_t> expected = publish_bulk(publisher(), "oak", 10);
  Subscriber& subscriber = screen({}, ReplayStart{start});
  bool is_cut = false;
  cluster->network().tamper = [&](std::string& frame) {
    wire::dispatch<wire::Answered>(frame, [&](const wire::Answered& answer) { is_cut |= answer.through > 0; });
    if (is_cut && frame[0] == raw(wire::ClientType::answered)) frame.assign(1, raw(wire::ClientType::heartbeat));
  };
  const Change& change = subscriber.subscribe(1, everything());
  ASSERT_TRUE(world.run_until([&] { return is_cut; }, 5s, 10us));
  cluster->network().tamper = nullptr;
  for (Machine* machine : cluster->machines()) cluster->cut({&subscriber.app().host()}, {&machine->host()});
  kill_for_good(edge());
  pass(40s);
  ASSERT_EQ(change.answered, kNotYet);
  release_all();
  acknowledged(change);
  until([&] { return subscriber.received().size() >= expected.size(); });
  EXPECT_EQ(subscriber.received(), expected);
}

TEST_F(Keyed, ALaterPrimaryReplaysFromAnyTimeSinceTheLastTrimmedEvent) {
  begin();
  Publisher& feed = publisher();
  const Time too_early = time_now();
  publish_bulk(feed, "oak", 200);  // Several segments, which no restart finds again.
  pass(30s);
  const ClusterReport report = cluster->report();
  ASSERT_EQ(report.find(kStream, "primary")->entries_kept, 0u);
  for (Machine* machine : cluster->machines()) {
    machine->crash();
    machine->settings()[setting::keep] = 1h;
    machine->start();
  }
  until_replicated();
  const Time start = time_now();
  pass(2s);
  const std::vector<std::uint64_t> expected = publish_bulk(feed, "oak", 10);
  for (Machine* machine : {&primary(), &backup()}) {
    kill_for_good(*machine);
    expect_replay(start, expected);
    until_replicated();
  }
  expect_refusal({too_early});
}

TEST_F(Keyed, AStreamThatWasStartedAfreshReplaysOnlyFromThenOn) {
  plan.settings[setting::keep] = 1h;
  begin();
  const Time too_early = time_now();
  for (Machine* holder : {&primary(), &backup()}) holder->crash();
  for (Machine* holder : {&primary(), &backup()}) {
    holder->drive().damage(Damage::emptied);
    holder->start();
  }
  pass(10s);
  recover_stuck_logs(/*empty=*/true);
  until_replicated();
  expect_refusal({too_early});
  const Time start = time_now();
  pass(2s);
  const std::vector<std::uint64_t> expected = publish_bulk(publisher(), "oak", 10);
  kill_for_good(holder(kStream, "primary"));
  expect_replay(start, expected);
  expect_refusal({too_early});
}

}  // namespace
}  // namespace weir::sim
