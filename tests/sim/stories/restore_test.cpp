// Restores and recoveries with clients running. Whatever any of them knows of a loss must reach everybody who may have
// needed what was lost, and nobody else. Whatever is intact must be kept.

#include "core/cluster/placements.h"
#include "core/directory/keys.h"
#include "core/transit/stream/settings.h"
#include "protocol/directory_value.h"
#include "tests/sim/stories/restore_story.h"

namespace weir::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kGroup = "sessions-b5-0";

TEST_F(Restore, ARunningSessionSkipsNoLaterEventInSilence) {
  begin();
  Subscriber& sub = reader("desk");
  back_up_all();
  fail_over_and_back(primary());
  Publisher& pub = feed();
  publish_bulk(pub, "red", 50);
  pub.app().kill();
  pass(1s);
  sub.app().pause_reading(true);
  restore_all();
  const Publication& later = publish_once();
  sub.app().pause_reading(false);
  EXPECT_EQ(ending_of(sub), Code::data_lost);
  Subscriber& next = accept_gap(sub);
  if (sub.received().back() != later.serial) until_received(next, later);
}

TEST_F(Restore, AQuietSubscribersPositionHasAnAbsentSessionOfAnotherGroupTold) {
  begin();
  Subscriber &absent = absent_reader(), &running = subscriber("running", "a4");
  running.life().may_end_with = Code::data_lost;
  acknowledged(running.subscribe(1, everything()));
  back_up_all();
  fail_over_and_back(primary());
  until_received(running, publish_once());
  restore_all();
  EXPECT_EQ(ending_of(successor(absent)), Code::data_lost);
}

/// The parameter says whether the running session conflates, so that no position holds for it.
class RestoreAfterASecondEvent : public Restore, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, RestoreAfterASecondEvent, testing::Bool());

TEST_P(RestoreAfterASecondEvent, IsShownByTheQuietSubscriberThatGotIt) {
  begin();
  Subscriber& absent = absent_reader();
  SessionLife& life = cluster->new_session("running");
  life.may_end_with = Code::data_lost;
  Subscriber& running = app_near("a4").subscriber(life, SessionOptions{.conflate = GetParam() ? 10ms : 0ms});
  acknowledged(running.subscribe(1, everything()));
  until_received(running, publish_once());
  back_up_all();
  until_received(running, publish_once());
  restore_all();
  EXPECT_EQ(ending_of(successor(absent)), Code::data_lost);
}

TEST_F(Restore, APositionIsEvidenceForVeryManyStreamsToo) {
  plan.shape.streams = 70;
  cluster.emplace(world, plan);
  until_replicated();
  Subscriber& running = reader("running");
  back_up_all();
  until_received(running, publish_once());
  restore_all();
  EXPECT_EQ(ending_of(running), Code::data_lost);
}

TEST_F(Restore, APublishersReceiptHasEachSessionToldOnceAndNoLaterSession) {
  begin();
  Subscriber &absent = absent_reader(), &early = absent_reader("early");
  Publisher& pub = feed();
  const Publication& kept = acknowledged(pub.publish({"red"}));
  back_up_all();
  const Publication& lost = acknowledged(pub.publish({"red"}));
  pub.app().pause_reading(true);
  restore_all();

  Subscriber &past_it = successor(early),
             &fresh = app_near("b5").subscriber(cluster->new_session("fresh"), OpenMode::create);
  acknowledged(fresh.subscribe(1, everything()));
  Publisher& other = publisher("other");
  const Publication& between = acknowledged(other.publish({"red"}));
  until_received(past_it, between);
  pub.app().pause_reading(false);
  EXPECT_EQ(ending_of(pub), Code::data_lost);
  EXPECT_EQ(ending_of(past_it), Code::data_lost);
  Subscriber& back = successor(absent);
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_THAT(back.received(), ElementsAre(kept.serial));

  excuse(lost);
  const Publication& last = acknowledged(other.publish({"red"}));
  for (Subscriber* sub : {&fresh, &accept_gap(absent), &accept_gap(early)}) {
    until_received(*sub, last);
    pass(1s);
    EXPECT_FALSE(sub->ending()) << sub->name();
  }
}

TEST_F(Restore, NobodyIsToldOfARestartThatLosesNothing) {
  begin();
  Subscriber &running = reader("running"), &absent = absent_reader(), &deleted = reader("deleted");
  Publisher& pub = feed();
  deleted.app().pause_reading(true);
  deleted.life().may_end_with = Code::session_deleted;
  for (int restart = 0; restart < 3; ++restart) {
    publish_bulk(pub, "red", 20);
    restart_all();
  }
  Subscriber& deletion = app_near("b4").subscriber(cluster->new_session("deleted"));
  deletion.erase();
  EXPECT_EQ(ending_of(deletion), Code::closed);
  deleted.app().pause_reading(false);
  EXPECT_EQ(ending_of(deleted), Code::session_deleted);
  const Publication& last = acknowledged(pub.publish({"red"}));
  for (Subscriber* sub : {&running, &successor(absent)}) {
    until_received(*sub, last);
    pass(1s);
    EXPECT_FALSE(sub->ending()) << sub->name();
  }
}

TEST_F(Restore, AStandbyDoesNotGoOnPastSequenceNumbersThatItSawSaved) {
  begin();
  Publisher& holder = feed(Sequencing::sequenced);
  acknowledged(holder.publish({.topic = "red", .sequence = 1}));
  Publisher& standby = feed(Sequencing::standby);
  back_up_all();
  acknowledged(holder.publish({.topic = "red", .sequence = 2}));
  restart_all([&] {
    holder.app().kill();
    for (Machine* machine : cluster->machines()) machine->drive().damage(Damage::rolled_back);
    cluster->etcd().restore();
  });
  EXPECT_EQ(ending_of(standby), Code::data_lost);
  EXPECT_EQ(ending_of(feed(Sequencing::sequenced)), Code::data_lost);
}

TEST_F(Restore, APublisherThatMayHaveBeenFencedInWhatIsLostDoesNotComeBack) {
  begin();
  Publisher& idle = publisher("idle");
  cluster->history().lost_publishers.insert("idle");
  back_up_all();
  acknowledged(feed().publish({"red"}));
  restore_all();
  EXPECT_EQ(ending_of(idle), Code::data_lost);
}

TEST_F(Restore, ASequencedPublisherThatOpenedBeforeTheEvidenceCameIsToldThen) {
  begin();
  Subscriber& running = reader("running");
  back_up_all();
  until_received(running, publish_once());
  running.app().pause_reading(true);
  restore_all();
  Publisher &early = feed(Sequencing::sequenced), &plain = publisher("plain");
  acknowledged(early.publish({.topic = "red", .sequence = 1}));
  running.app().pause_reading(false);
  EXPECT_EQ(ending_of(early), Code::data_lost);
  EXPECT_EQ(ending_of(feed(Sequencing::sequenced)), Code::data_lost);
  acknowledged(plain.publish({"red"}));
}

TEST_F(Restore, ASequenceThatBeganSinceIsLostWhicheverStreamWouldGetItsName) {
  plan.shape.streams = 6;
  cluster.emplace(world, plan);
  until_replicated();
  back_up_all();
  publisher("other").app().kill();
  Publisher& holder = feed(Sequencing::sequenced);
  acknowledged(holder.publish({.topic = "red", .sequence = 1}));
  Publisher& standby = feed(Sequencing::standby);
  restart_all([&] {
    holder.app().kill();
    for (Machine* machine : cluster->machines()) machine->drive().damage(Damage::rolled_back);
    cluster->etcd().restore();
  });
  EXPECT_EQ(ending_of(standby), Code::data_lost);
  EXPECT_EQ(ending_of(feed(Sequencing::sequenced)), Code::data_lost);
}

TEST_F(Restore, AnAbsentSessionThatWasMadeSinceIsNotMadeAnewInSilence) {
  begin();
  back_up_all();
  Subscriber &absent = absent_reader(), &running = reader("running");
  restore_all();
  EXPECT_EQ(ending_of(running), Code::data_lost);
  EXPECT_EQ(ending_of(successor(absent)), Code::data_lost);
  acknowledged(app_near("b5").subscriber(cluster->new_session("meant"), OpenMode::create).subscribe(1, everything()));
  command(broker("b2"), fmt::format(R"({{"op":"clear_names_lost","revision":{}}})",
                                    *cluster->report().membership_revisions.rbegin()));
  restart_all();
  acknowledged(subscriber("new").subscribe(1, everything()));
}

TEST_F(Restore, ThatOnlyAPublisherShowsLosesUnknownSessionsToo) {
  begin();
  back_up_all();
  Subscriber& absent = absent_reader();
  acknowledged(feed().publish({"red"}));
  restore_all();
  EXPECT_EQ(ending_of(successor(absent)), Code::data_lost);
}

TEST_F(Restore, ThatOnlyAStreamShowsIsToldToASessionThatHadNoFilter) {
  begin();
  Subscriber& sub = subscriber();
  sub.life().may_end_with = Code::data_lost;
  back_up_all();
  acknowledged(sub.subscribe(1, everything()));
  sub.app().kill();
  acknowledged(feed().publish({"red"}));
  restore_all();
  Subscriber& back = successor(sub);
  pass(10s);
  EXPECT_EQ(back.ending(), Code::data_lost);
  sub.life().incarnations.front().changes.clear();  // The restore has undone it.
  acknowledged(accept_gap(sub).subscribe(1, everything()));
}

TEST_F(Restore, ThatOnlyAStreamShowsStopsASessionBeforeItsOldFilterYieldsAnEvent) {
  begin();
  Subscriber& sub = reader("desk", topic_is("red"));
  back_up_all();
  acknowledged(sub.modify(1, topic_is("blue")));
  sub.app().kill();
  acknowledged(feed().publish({"green"}));
  restore_all();
  acknowledged(publisher("other", "b1").publish({"red"}));
  Subscriber& back = successor(sub);
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_THAT(back.received(), IsEmpty());
  sub.life().incarnations.front().changes.pop_back();  // The restore has undone it.
}

TEST_F(Restore, ThatOnlyAnotherGroupShowsIsToldToAnAbsentSession) {
  begin();
  Subscriber& absent = absent_reader();
  back_up_all();
  Subscriber& running = subscriber("running", "a4");
  running.life().may_end_with = Code::data_lost;
  Subscriber& second = successor(absent);
  acknowledged(second.subscribe(2, topic_is("red")));
  second.app().kill();
  restore_all();
  EXPECT_EQ(ending_of(running), Code::data_lost);
  Subscriber& back = successor(absent);
  pass(10s);
  EXPECT_EQ(back.ending(), Code::data_lost);
}

TEST_F(Restore, ThatOnlyAnotherStreamShowsIsToldToASequencedPublishersSuccessor) {
  begin();
  const auto sequenced = [this](const std::string& name) -> Publisher& {
    return app_near("b1").publisher(name, {}, Sequencing::sequenced);
  };
  cluster->history().lost_publishers.insert("quotes");
  Publisher &first = sequenced("quotes"), &running = sequenced("running");
  for (Publisher* pub : {&first, &running}) acknowledged(pub->publish({.topic = "red", .sequence = 1}));
  back_up_all();
  acknowledged(first.publish({.topic = "red", .sequence = 2}));
  first.app().kill();
  Publisher& witness = feed();
  acknowledged(witness.publish({"red"}));
  witness.app().pause_reading(true);
  restore_all();
  Publisher& early = sequenced("quotes");
  pass(2s);
  witness.app().pause_reading(false);
  pass(10s);
  Publisher& late = sequenced("quotes");
  pass(2s);
  for (Publisher* pub : {&early, &late}) EXPECT_EQ(pub->ending(), Code::data_lost);
  acknowledged(running.publish({.topic = "red", .sequence = 2}));
}

TEST_F(Restore, ThatComesToLightLateIsToldToASessionThatWasMadeAnewMeanwhile) {
  begin();
  back_up_all();
  Subscriber& lost = absent_reader();
  lost.life().over = true;
  Publisher& pub = feed();
  acknowledged(pub.publish({"red"}));
  pub.app().pause_reading(true);
  restore_all();
  Subscriber& anew = reader(lost.name());
  pub.app().pause_reading(false);
  pass(10s);
  EXPECT_EQ(anew.ending(), Code::data_lost);
  until_received(accept_gap(anew), publish_once());
}

TEST_F(Restore, IsToldToSessionsThatAreMadeAnewJustAsItComesToLight) {
  begin();
  back_up_all();
  Subscriber& running = reader("running");
  running.app().pause_reading(true);
  restore_all();
  running.app().pause_reading(false);
  std::vector<Subscriber*> returning;
  for (int number = 0; number < 100; ++number) {
    SessionLife& life = cluster->new_session(fmt::format("desk-{}", number));
    life.may_end_with = Code::data_lost;
    returning.push_back(&app_near(number % 2 ? "b5" : "a3").subscriber(life));
    pass(5ms);
  }
  pass(10s);
  for (Subscriber* sub : returning) EXPECT_EQ(sub->ending(), Code::data_lost) << sub->name();
}

TEST_F(Restore, ThatOnlyAGroupShowsIsHeededBySnapshotsAndReplays) {
  plan.settings[setting::keep] = 1h;
  begin();
  const Time start(1'800'000'000s + world.now());
  const Publication& kept = quote("red", 6);
  pass(6s);
  back_up_all();
  excuse(quote("red", 7));
  Subscriber& running = subscriber("running");
  running.life().may_end_with = Code::data_lost;
  restore_all();
  EXPECT_EQ(ending_of(running), Code::data_lost);
  command(broker("b2"), fmt::format(R"({{"op":"clear_names_lost","revision":{}}})",
                                    *cluster->report().membership_revisions.rbegin()));
  const std::string added = cluster->join(0).name();
  pass(10s);
  const Publication& later = quote("blue", 8);
  for (const std::string& edge : {std::string("b5"), added}) {
    SessionLife& life = cluster->new_session("replay-" + edge);
    life.may_end_with = Code::data_lost;
    Subscriber& replay = app_near(edge).subscriber(life, SessionOptions{.from = ReplayStart{start}});
    replay.subscribe(1, everything());
    pass(10s);
    ASSERT_EQ(replay.ending(), Code::data_lost) << edge;
    until_received(accept_gap(replay), later);
  }
  EXPECT_EQ(incomplete_snapshot(), (std::set{kept.serial, later.serial}));
}

TEST_F(Restore, SnapshotsAndReplaysHeedTheBreak) {
  plan.settings[setting::keep] = 1h;
  begin();
  Publisher& pub = feed(Sequencing::none, {.key = "topic"});
  const Publication& kept = acknowledged(pub.publish({"red", 6}));
  back_up_all();
  const Time start(1'800'000'000s + world.now());
  acknowledged(pub.publish({"red", 7}));
  restore_all();
  EXPECT_EQ(ending_of(pub), Code::data_lost);
  const Publication& later = quote("blue", 8);
  command(broker("b2"), fmt::format(R"({{"op":"clear_names_lost","revision":{}}})",
                                    *cluster->report().membership_revisions.rbegin()));
  pass(1s);

  SessionLife& life = cluster->new_session("replay");
  life.may_end_with = Code::data_lost;
  Subscriber& replay = app_near("b5").subscriber(life, SessionOptions{.from = ReplayStart{start}});
  replay.subscribe(1, everything());
  EXPECT_EQ(incomplete_snapshot(), (std::set{kept.serial, later.serial}));
  EXPECT_EQ(ending_of(replay), Code::data_lost);
}

TEST_F(Restore, AReplayThatBeganBeforeTheLossWasKnownIsToldToo) {
  plan.settings[setting::keep] = 1h;
  begin();
  Publisher& pub = feed();
  acknowledged(pub.publish({"red"}));
  back_up_all();
  const Time start(1'800'000'000s + world.now());
  const Publication& lost = acknowledged(pub.publish({"red"}));
  pub.app().pause();
  restore_all();
  SessionLife& life = cluster->new_session("replay");
  life.may_end_with = Code::data_lost;
  Subscriber& replay = app_near("b5").subscriber(life, SessionOptions{.from = ReplayStart{start}});
  acknowledged(replay.subscribe(1, everything()));
  pass(2s);
  pub.app().resume();
  EXPECT_EQ(ending_of(pub), Code::data_lost);
  EXPECT_EQ(ending_of(replay), Code::data_lost);
  excuse(lost);
}

TEST_F(Restore, ASessionThatWasMadeSinceIsLostForItsNextProcessToo) {
  begin();
  back_up_all();
  Subscriber& sub = reader("desk");
  restore_all();
  EXPECT_EQ(ending_of(sub), Code::data_lost);
  EXPECT_EQ(ending_of(successor(sub)), Code::data_lost);
}

/// The parameter is the broker of the name's earlier session.
class RestoreOfAnEarlierSession : public Restore, public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(, RestoreOfAnEarlierSession, testing::Values("b5", "a3"));

TEST_P(RestoreOfAnEarlierSession, DoesNotPassForTheLostOne) {
  begin();
  Subscriber& earlier = subscriber("desk", GetParam());
  back_up_all();
  earlier.erase();
  EXPECT_EQ(ending_of(earlier), Code::closed);
  pass(1s);
  Subscriber& sub = reader("desk");
  restore_all();
  EXPECT_EQ(ending_of(sub), Code::data_lost);
  EXPECT_EQ(ending_of(successor(sub)), Code::data_lost);
}

/// The parameter is how many processes take the session over before the forgotten one returns.
class RestoreAndTakeovers : public Restore, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, RestoreAndTakeovers, testing::Values(1, 2));

TEST_P(RestoreAndTakeovers, DoNotHideALostChange) {
  begin();
  Subscriber& earlier = absent_reader();
  back_up_all();
  Subscriber& forgotten = successor(earlier);
  acknowledged(forgotten.modify(1, topic_is("red")));
  forgotten.app().pause_reading(true);
  restore_all();
  Subscriber* last = nullptr;
  for (int takeover = 0; takeover < GetParam(); ++takeover) last = &successor(earlier);
  forgotten.app().pause_reading(false);
  EXPECT_EQ(ending_of(*last), Code::data_lost);
  EXPECT_EQ(ending_of(successor(earlier)), Code::data_lost);
}

TEST_F(Restore, AForgottenProcessLeavesItsSessionWhatTheBackupHeld) {
  begin();
  Subscriber& earlier = absent_reader();
  const Publication& kept = publish_once();
  back_up_all();
  Subscriber& forgotten = successor(earlier);
  restore_all();
  EXPECT_EQ(ending_of(forgotten), Code::data_lost);
  EXPECT_EQ(ending_of(successor(earlier)), Code::data_lost);
  until_received(accept_gap(earlier), kept);
}

TEST_F(Restore, ASessionThatHasLostAChangeKeepsItsEventsAndCanBeGivenItsFilterAgain) {
  begin();
  Subscriber& sub = reader("desk", topic_is("red"));
  acknowledged(sub.subscribe(2, topic_is("green")));
  back_up_all();
  acknowledged(sub.modify(1, topic_is("blue")));
  restore_all();
  EXPECT_EQ(ending_of(sub), Code::data_lost);
  sub.life().incarnations.front().changes.pop_back();  // The restore has undone it.
  const Publication& owed = publish_once({"green"});
  publish_once({"red"});
  EXPECT_EQ(ending_of(accept_gap(sub)), Code::data_lost);
  Subscriber& next = accept_gap(sub, {{1, topic_is("blue")}, {2, topic_is("green")}});
  const Publication& later = publish_once({"blue"});
  until_received(next, later);
  EXPECT_THAT(next.received(), testing::ElementsAre(owed.serial, later.serial));
}

TEST_F(Restore, AForgottenProcessThatDeletesItsSessionIsToldOfTheLoss) {
  begin();
  Subscriber& earlier = absent_reader();
  back_up_all();
  Subscriber& forgotten = successor(earlier);
  restart_all([&] {
    forgotten.erase();
    for (Machine* machine : cluster->machines()) machine->drive().damage(Damage::rolled_back);
    cluster->etcd().restore();
  });
  EXPECT_EQ(ending_of(forgotten), Code::data_lost);
  EXPECT_EQ(ending_of(successor(earlier)), Code::data_lost);
}

TEST_F(Restore, OneSessionsReceiptHasTheOthersOfItsGroupTold) {
  begin();
  Subscriber &running = reader("running"), &unchanged = reader("unchanged"), &absent = absent_reader();
  back_up_all();
  acknowledged(running.modify(1, topic_is("red")));
  restore_all();
  EXPECT_EQ(ending_of(running), Code::data_lost);
  const Publication& later = publish_once();
  Subscriber& back = successor(absent);
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_THAT(back.received(), IsEmpty());
  until_received(accept_gap(absent), later);
  EXPECT_EQ(ending_of(unchanged), Code::data_lost);
  until_received(accept_gap(unchanged), later);
}

TEST_F(Restore, AFencedProcessDoesNotHideItsSuccessorsLostChange) {
  begin();
  Subscriber &running = reader("running"), &fenced = reader("desk");
  back_up_all();
  cluster->cut({&fenced.app().host()}, cluster->hosts_other_than(fenced.app().host()));
  Subscriber& second = successor(fenced);
  acknowledged(second.modify(1, topic_is("red")));
  second.app().kill();
  acknowledged(running.modify(1, topic_is("red")));
  for (Machine* machine : cluster->machines()) machine->crash(Crash::power_cut);
  restore_all();
  EXPECT_EQ(ending_of(running), Code::data_lost);
  release_all();
  pass(20s);
  EXPECT_EQ(ending_of(successor(fenced)), Code::data_lost);
}

TEST_F(Restore, AProcessThatHasChangedNothingHasAReceiptToo) {
  begin();
  back_up_all();
  Subscriber& sub = subscriber();
  sub.life().may_end_with = Code::data_lost;
  restore_all();
  EXPECT_EQ(ending_of(sub), Code::data_lost);
}

TEST_F(Restore, AProcessThatIsEndedShowsItsPositionAllTheSame) {
  begin();
  Subscriber &absent = absent_reader(), &running = subscriber("running", "a4");
  running.life().may_end_with = Code::data_lost;
  acknowledged(running.subscribe(1, everything()));
  back_up_all();
  restart_all();
  until_received(running, publish_once());
  restore_all();
  EXPECT_EQ(ending_of(running), Code::data_lost);
  EXPECT_EQ(ending_of(successor(absent)), Code::data_lost);
}

/// The parameter says whether the session is deleted and created again after the restore, or only taken over.
class RestoreAndALateProcess : public Restore, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, RestoreAndALateProcess, testing::Bool());

TEST_P(RestoreAndALateProcess, DestroyNothingThatWasAcknowledgedSince) {
  begin();
  Subscriber& earlier = absent_reader();
  back_up_all();
  Subscriber& late = successor(earlier);
  acknowledged(late.modify(1, topic_is("blue")));
  late.app().pause_reading(true);
  restore_all();
  Subscriber* next = &successor(earlier);
  if (GetParam()) {
    next->erase();
    EXPECT_EQ(ending_of(*next), Code::closed);
    next = &app_near("b5").subscriber(cluster->new_session("absent"), OpenMode::create);
  }
  acknowledged(next->subscribe(2, topic_is("red")));
  next->app().kill();
  const Publication& owed = publish_once();
  late.app().pause_reading(false);
  EXPECT_EQ(ending_of(late), Code::data_lost);
  cluster->history().sessions.front().incarnations.at(1).changes.clear();  // The restore has undone it.
  if (GetParam()) return until_received(successor(*next), owed);
  EXPECT_EQ(ending_of(successor(*next)), Code::data_lost);
  until_received(accept_gap(*next, {{1, everything()}, {2, topic_is("red")}}), owed);
}

TEST_F(Restore, SnapshotsBetweenWhichLogsMovedStartUnaidedWithTheirSessionsAndEvents) {
  begin();
  Subscriber& absent = absent_reader();
  const Publication& kept = publish_once();
  pass(6s);
  cluster->etcd().back_up();
  for (Machine* machine : cluster->machines()) {
    machine->drive().back_up();
    fail_over_and_back(*machine);
  }
  restore_all();
  until_replicated();
  Subscriber& back = successor(absent);
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_THAT(back.received(), ElementsAre(kept.serial));
  until_received(accept_gap(absent), publish_once());
}

/// The parameter seeds the order of the snapshots, the faults between them, and the order in which brokers start.
class RestoreOfBusySnapshots : public Restore, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, RestoreOfBusySnapshots, testing::Range(0, 8));

TEST_P(RestoreOfBusySnapshots, StartsUnaidedKeepsTheBackupAndTellsOfTheRest) {
  std::mt19937 random(GetParam());
  begin();
  Subscriber& absent = absent_reader();
  Publisher& pub = feed();
  const std::vector<std::uint64_t> kept = publish_bulk(pub, "red", 20);
  cluster->etcd().back_up();
  std::vector<Machine*> machines = cluster->machines();
  std::ranges::shuffle(machines, random);
  for (Machine* machine : machines) {
    machine->drive().back_up();
    const bool restarts = random() % 2 == 0;
    if (restarts) machine->crash();
    publish_bulk(pub, "red", 1 + random() % 20);
    pass(random() % 2000 * 1ms);
    if (restarts) machine->start();
    pass(random() % 6000 * 1ms);
    until_replicated();
  }

  for (Machine* machine : machines) machine->crash();
  cluster->etcd().restore();
  std::ranges::shuffle(machines, random);
  for (Machine* machine : machines) {
    machine->drive().damage(Damage::rolled_back);
    machine->start();
    pass(random() % 300 * 1ms);
  }
  until_replicated();
  EXPECT_EQ(ending_of(pub), Code::data_lost);
  Subscriber& back = successor(absent);
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_THAT(back.received(), testing::IsSupersetOf(kept));
}

/// The parameter says whether etcd is rebuilt between the backup and the restore.
class RestoreWithoutALaterBroker : public Restore, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, RestoreWithoutALaterBroker, testing::Bool());

TEST_P(RestoreWithoutALaterBroker, IsNotUndoneWhenThatStarts) {
  begin();
  back_up_all();
  Machine& added = cluster->join(0);
  pass(10s);
  if (GetParam()) command(broker("a3"), R"({"op":"rebuild","replace":0})");
  for (int round = 0; round < 3; ++round) fail_over_and_back(primary());
  kill_for_good(added);
  restore_all();
  Subscriber& absent = absent_reader();
  absent.life().may_end_with.reset();
  const Publication& later = publish_once();
  added.start();
  pass(20s);
  EXPECT_FALSE(added.up());
  until_received(successor(absent), later);
}

TEST_F(Restore, IdsRiseThoughItUndoesARebuildOfEtcd) {
  begin();
  restart_all();
  back_up_all();
  command(broker("a3"), R"({"op":"rebuild","replace":0})");
  pass(10s);
  const Publication& lost = publish_once();
  restore_all();
  EXPECT_GT(publish_once().number, lost.number);
}

TEST_F(Restore, OfTwoHoldersWaitsThoughEtcdHasNoMarkOfWhatTheyLack) {
  begin();
  Subscriber& sub = reader("desk");
  Publisher& pub = feed();
  acknowledged(pub.publish({"red"}));
  pass(6s);
  cluster->etcd().set_down(true);
  back_up_all();
  acknowledged(sub.modify(1, topic_is("red")));
  sub.app().kill();
  acknowledged(pub.publish({"red"}));
  pub.app().kill();
  pass(6s);
  restart_all([this] {
    for (const char* name : {"a1", "a2", "b5", "b1"}) broker(name).drive().damage(Damage::rolled_back);
    cluster->etcd().set_down(false);
  });
  for (const char* log : {kStream, kGroup})
    EXPECT_TRUE(std::ranges::none_of(cluster->report().logs.at(log), &ClusterReport::Copy::in_sync)) << log;
  recover_stuck_logs(/*empty=*/true);
  EXPECT_EQ(ending_of(successor(sub)), Code::data_lost);
}

class Recovered : public Restore {
 protected:
  Recovered() { plan.settings[setting::segment_bytes] = 1 << 20; }
  /// Gives up the entries that have the text.
  void lose(Bytes text, const std::string& log) {
    pass(1s);
    const std::array holders{&holder(log, "primary"), &holder(log, "backup")};
    for (Machine* machine : holders) machine->crash(Crash::power_cut);
    for (Machine* machine : holders) {
      for (const auto& [segment, bytes] : machine->drive().files())
        for (std::size_t at = 0; (at = bytes.find(text, at + 1)) != Bytes::npos;)
          machine->drive().flip_bit(segment, at);
      machine->start();
    }
    pass(10s);
    recover_stuck_logs(/*empty=*/false);
    until_replicated();
  }
  void empty_etcd() {
    cluster->etcd().lose_data();
    pass(15s);
  }
  Code try_to_open(const std::string& name) {
    Subscriber& sub = app_near("b2").subscriber(cluster->new_session(name));
    until([&] { return sub.opened() || sub.left(); }, "an answer");
    sub.life().may_end_with = sub.ending();
    return sub.ending().value_or(Code::ok);
  }
  /// Leaves site a and its clients with neither the other site nor etcd.
  void cut_off_site_a(std::vector<Host*> island) {
    for (const char* name : {"a1", "a2", "a3", "a4"}) island.push_back(&broker(name).host());
    std::vector<Host*> others = cluster->hosts_other_than(*island.front());
    std::erase_if(others, [&](Host* host) { return std::ranges::count(island, host) > 0; });
    cluster->cut(island, others);
    pass(5s);
  }
};

TEST_F(Recovered, AStreamKeepsItsIntactValuesAndTellsOnlyThoseWhoWantLeaves) {
  begin();
  absent_reader().life().over = true;  // It keeps the events from being trimmed.
  Subscriber &watching = screen("watching"), &plain = subscriber("plain");
  watching.life().may_end_with = Code::data_lost;
  acknowledged(plain.subscribe(1, everything()));
  const Publication& earlier = quote("earlier", 6);
  quote("damaged", 6);
  const Publication& later = quote("later", 6);
  lose("damaged", kStream);
  EXPECT_EQ(incomplete_snapshot(), (std::set{earlier.serial, later.serial}));
  EXPECT_EQ(ending_of(watching), Code::data_lost);
  Subscriber& again = accept_gap(watching);
  until_received(plain, quote("later", 1));
  until([&] { return !again.record().leaves.empty(); }, "a leave");
}

TEST_F(Recovered, AStreamThatIsStartedAfreshShowsNoValueThatMayHaveBeenReplaced) {
  begin();
  quote("replaced", 6);
  back_up_all();
  quote("replaced", 7);
  pass(6s);
  restart_all([this] {
    for (Machine* machine : {&primary(), &backup()}) machine->drive().damage(Damage::rolled_back);
  });
  recover_stuck_logs(/*empty=*/true);
  const Publication& later = quote("later", 6);
  restart_all();
  EXPECT_EQ(incomplete_snapshot(), std::set{later.serial});
}

TEST_F(Recovered, AStreamKeepsTheNamesOfItsEventsThroughALossOfEtcd) {
  begin();
  absent_reader().life().over = true;  // It keeps the events from being trimmed.
  for (const char* topic : {"earlier", "damaged", "later"}) publish_once({topic});
  lose("damaged", kStream);
  empty_etcd();
  EXPECT_TRUE(cluster->has_in_directory("publishers/feed"));
}

TEST_F(Recovered, ARelaysCacheNeitherHidesAGapNorMultipliesIt) {
  plan.settings[setting::failback_delay] = 10s;  // The cache lasts ten times as long.
  begin();
  Subscriber& absent = absent_reader();
  Subscriber* other = &reader("other");
  Publisher& pub = feed();
  for (int round = 0; round < 5; ++round) {
    until_received(*other, acknowledged(pub.publish({"red"})));
    other->close();
    until([&] { return other->left(); });
    const Publication& replayed = acknowledged(pub.publish({"red"}));
    pass(500ms);
    other = &successor(*other);
    until_received(*other, replayed);
  }
  for (Machine* machine : {&primary(), &backup()}) machine->crash();
  for (Machine* machine : {&primary(), &backup()}) {
    machine->drive().damage(Damage::emptied);
    machine->start();
  }
  pass(3s);
  recover_stuck_logs(/*empty=*/true);
  EXPECT_EQ(ending_of(pub), Code::data_lost);
  EXPECT_EQ(ending_of(successor(absent)), Code::data_lost);
  until_received(accept_gap(absent), publish_once());
}

TEST_F(Recovered, ANewSequencedPublisherIsNotToldOfALossAfterEtcdAloneWasEmptied) {
  begin();
  empty_etcd();
  acknowledged(feed(Sequencing::sequenced).publish({.topic = "red", .sequence = 1}));
}

/// Version 0.1.0 founded groups so after a rebuild of etcd.
TEST_F(Recovered, AGroupThatWasFoundedWithACountOfResetsHasLostNoNames) {
  begin();
  auto placement =
      decode_directory_value<Placement>(directory::value_from(0, cluster->etcd().keys().at("groups/2")).bytes).value();
  placement.reset_count = 1;
  cluster->etcd().plant("groups/2", directory::stored_as_new(encode_directory_value(placement)));
  restart_all();
  empty_etcd();
  EXPECT_EQ(try_to_open("new"), Code::ok);
}

TEST_F(Recovered, NamesThatWereClearedAreLostAgainOnlyByAnotherReset) {
  begin();
  for (const char* name : {"first", "second"}) {
    for (const char* wiped : {"b5", "b1"}) broker(wiped).crash();
    for (const char* wiped : {"b5", "b1"}) {
      broker(wiped).drive().damage(Damage::emptied);
      broker(wiped).start();
    }
    pass(5s);
    recover_stuck_logs(/*empty=*/true);
    until_replicated();
    empty_etcd();
    EXPECT_EQ(try_to_open(name), Code::data_lost);
    command(broker("b2"), fmt::format(R"({{"op":"clear_names_lost","revision":{}}})",
                                      *cluster->report().membership_revisions.rbegin()));
    empty_etcd();
    EXPECT_EQ(try_to_open(name), Code::ok);
  }
}

TEST_F(Recovered, AGroupGoesOnFromHoldersThatARebuildOfEtcdHasForgotten) {
  begin();
  Subscriber& absent = absent_reader();
  absent.life().may_end_with.reset();
  const Publication& owed = publish_once();
  // The first two holders stop before the group has moved on, and so give the rebuild an old placement.
  for (const char* name : {"b1", "b5"}) {
    broker(name).crash();
    pass(10s);
  }
  const std::array holders{&holder(kGroup, "primary"), &holder(kGroup, "backup")};
  for (Machine* machine : holders) machine->crash();
  cluster->etcd().lose_data();
  broker("b1").start();
  pass(5s);
  command(broker("a2"), fmt::format(R"({{"op":"rebuild","replace":0,"without":["b5","{}","{}"]}})", holders[0]->name(),
                                    holders[1]->name()));
  pass(15s);
  for (Machine* machine : holders) {
    machine->start();
    pass(5s);
    command(broker("a2"), fmt::format(R"({{"op":"drain","broker":"{}","state":"active"}})", machine->name()));
  }
  pass(5s);
  command(*holders[1], fmt::format(R"({{"op":"recover","log":"{}"}})", kGroup));
  until_received(successor(absent), owed);
}

TEST_F(Recovered, AStreamLeavesNoIdsAheadOfTheClockForARestoreToTakeBack) {
  begin();
  absent_reader().life().over = true;
  for (const char* topic : {"damaged", "later"}) publish_once({topic});
  lose("damaged", kStream);
  back_up_all();
  empty_etcd();
  const Publication& lost = publish_once();
  restore_all();
  EXPECT_GT(publish_once().number, lost.number);
}

TEST_F(Recovered, AReadThatEndsInsideALostRangeIsToldOfIt) {
  plan.settings[setting::failback_delay] = 10s;
  begin();
  Subscriber &absent = absent_reader(), &other = reader("other");
  Publisher& pub = feed();
  const Publication& kept = acknowledged(pub.publish({"earlier"}));
  until_received(other, acknowledged(pub.publish({"damaged"})));
  other.close();
  until([&] { return other.left(); });
  acknowledged(pub.publish({"damaged"}));
  const Publication& later = acknowledged(pub.publish({"later"}));
  pass(500ms);
  until_received(successor(other), later);  // The relay now has the end of the range in its cache.
  lose("damaged", kStream);
  Subscriber& back = successor(absent);
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_THAT(back.received(), ElementsAre(kept.serial));
}

TEST_F(Recovered, AStreamWhoseSiteIsOnlyCutOffHasStoppedAcknowledgingByThen) {
  begin();
  Publisher& pub = feed();
  acknowledged(pub.publish({"red"}));
  cut_off_site_a({&pub.app().host()});
  acknowledged(pub.publish({"red"}));
  const char* const order = R"({"op":"recover","log":"stream-0","empty":true})";
  int refusals = 0;
  while (refusals < 60 && cluster->ask(broker("b2"), order).find("error") != std::string::npos) ++refusals;
  ASSERT_LT(refusals, 60);
  const Publication& late = pub.publish({"red"});
  pass(10s);
  EXPECT_FALSE(late.acknowledged());

  // The first word from outside need not say that the stream has been given up.
  cluster->heal({&primary().host(), &backup().host()}, {&edge().host()});
  pass(10s);
  release_all();
  EXPECT_EQ(ending_of(pub), Code::data_lost);
  EXPECT_FALSE(late.acknowledged());
}

TEST_F(Recovered, AStreamGoesOnForAsLongAsItHearsFromEtcdOrAnotherSite) {
  begin();
  Publisher& pub = feed();
  acknowledged(pub.publish({"red"}));
  cluster->etcd().set_down(true);
  pass(3min);
  acknowledged(pub.publish({"red"}));
  cluster->etcd().set_down(false);
  pass(10s);
  for (const char* name : {"b1", "b2", "b3", "b4", "b5"}) broker(name).crash();
  pass(3min);
  acknowledged(pub.publish({"red"}));
}

TEST_F(Recovered, AGroupTakesNoNewProcessWhileItsOldPrimaryMayStillBeSentEvents) {
  begin();
  Subscriber& first = subscriber("desk", "a3");
  first.life().may_end_with = Code::data_lost;
  App& elsewhere = app_near("b4");
  cut_off_site_a({&first.app().host()});
  command(broker("b2"), R"({"op":"recover","log":"sessions-a3-0","empty":true})");
  Subscriber& deletion = elsewhere.subscriber(cluster->new_session("desk"));
  deletion.erase();
  pass(20s);
  EXPECT_FALSE(deletion.ending());
  first.app().kill();
  release_all();
  EXPECT_EQ(ending_of(deletion), Code::closed);
}

/// The stream forgets the takeover, but the group's holders tell the old primary of the new placement.
TEST_F(Recovered, AGroupsOldPrimaryDeliversNothingAfterAStreamHasGoneBack) {
  begin();
  Subscriber& first = subscriber("desk", "a3");
  acknowledged(first.subscribe(1, everything()));
  App& elsewhere = app_near("b4");
  const std::vector<Host*> island{&first.app().host(), &broker("a3").host(), &broker("a4").host()};
  std::vector<Host*> others = cluster->hosts_other_than(*island.front());
  std::erase_if(others, [&](Host* host) { return std::ranges::count(island, host) > 0; });
  cluster->cut(island, others);
  pass(20s);
  publisher("other", "a1").app().kill();  // A mark is written now, and then not for five seconds.
  pass(300ms);
  for (Machine* machine : {&primary(), &backup()}) machine->drive().back_up();
  command(broker("b4"), R"({"op":"recover","log":"sessions-a3-0","empty":true})");
  Subscriber& deletion = elsewhere.subscriber(cluster->new_session("desk"));
  deletion.erase();
  ASSERT_EQ(ending_of(deletion), Code::closed);

  // All the others restart, and the group's new primary stays down.
  for (const char* name : {"a1", "a2", "b1", "b2", "b3", "b4", "b5"}) broker(name).crash();
  for (Machine* machine : {&primary(), &backup()}) machine->drive().damage(Damage::rolled_back);
  for (const char* name : {"a1", "a2", "b1", "b2", "b3", "b5"}) broker(name).start();
  pass(10s);
  std::erase(others, &cluster->etcd().host());
  cluster->heal({island[1], island[2]}, others);
  pass(10s);
  publish_once();
  pass(5s);
  EXPECT_THAT(first.received(), IsEmpty());
  first.life().over = true;
}

TEST_F(Recovered, AStreamThatHasGoneBackFencesAGroupsOldPrimaryUnaided) {
  begin();
  Subscriber& first = subscriber("desk", "a3");
  acknowledged(first.subscribe(1, everything()));
  App& elsewhere = app_near("b4");
  const std::vector<Host*> island{&first.app().host(), &broker("a3").host(), &broker("a4").host()};
  std::vector<Host*> others = cluster->hosts_other_than(*island.front());
  std::erase_if(others, [&](Host* host) { return std::ranges::count(island, host) > 0; });
  cluster->cut(island, others);
  pass(20s);
  publisher("other", "a1").app().kill();  // A mark is written now, and then not for five seconds.
  publisher("another", "b1").app().kill();
  pass(300ms);
  const auto restored = {"a1", "a2", "b1", "b2", "b3", "b5"};
  for (const char* name : restored) broker(name).drive().back_up();
  command(broker("b4"), R"({"op":"recover","log":"sessions-a3-0","empty":true})");
  Subscriber& deletion = elsewhere.subscriber(cluster->new_session("desk"));
  deletion.erase();
  ASSERT_EQ(ending_of(deletion), Code::closed);

  for (const char* name : {"a1", "a2", "b1", "b2", "b3", "b4", "b5"}) broker(name).crash();
  for (const char* name : restored) broker(name).drive().damage(Damage::rolled_back);
  for (const char* name : restored) broker(name).start();
  pass(10s);
  publish_once();
  cluster->heal({island[1], island[2]}, {&primary().host(), &backup().host()});
  pass(20s);
  EXPECT_THAT(first.received(), IsEmpty());
  first.life().over = true;
}

}  // namespace
}  // namespace weir::sim
