#include "core/edge/opening/session_opener.h"

#include "core/edge/sessions/settings.h"
#include "tests/support/edge_fixtures.h"
#include "tests/support/known_issue.h"

namespace weir {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using State = Session::State;

/// Also covers the FilterLoader, the CrashGuard and TakeoverFencing, through which every opened session passes.
struct OpeningTest : ChangesFixture {
  void on_stopping(Session& session) override {
    ChangesFixture::on_stopping(session);
    crash_guard.on_load_ended(session, /*is_finished=*/false);
  }

  /// Stores a session "s" that process 1 had open, and whose client had confirmed everything so far.
  void store(const std::vector<std::string>& selectors) {
    group->write(SessionTable::SessionOpened{1, "s", /*instance=*/1, /*binding=*/9, /*entitlement=*/0});
    group->write(SessionTable::CurrentOffsets{{head}});
    group->write(SessionTable::OffsetsReached{1});
    for (wire::SubscriptionId id = 0; id < std::ssize(selectors); ++id)
      group->write(SessionTable::FilterPut{1, id, selectors[id]});
    group->write(SessionTable::RequestsTaken{1, selectors.size(), 0});
    save();
  }

  wire::Claim present_claim() {
    const SessionTable::Session* record = log->table.find("s");
    return record ? record->holder().claim() : wire::kUnclaimed;
  }

  /// A request without a claim is given the present one.
  SessionRef open(ConnectionId connection, wire::Open request, SessionOpener::NameBinding binding = {}) {
    if (request.name.empty()) request.name = "s";
    if (request.claim == wire::kNoClaim) request.claim = present_claim();
    opener.open(FakeGroupLog::kId, {connection, 1}, request, binding);
    return sessions.find({connection, 1});
  }

  void load(int budget = 100) {
    loader.work();
    loader.load_some(budget);
    loader.replace_borrowed(budget);
    dispatcher.sweep();
    loader.work();
    sessions.flush_groups();
  }

  /// Has this broker begin to lead under a placement that is not the group's first.
  void take_over(std::uint64_t revision) {
    log->where.epoch = 2;
    log->where.revision = revision;
    fencing.on_leading(*group);
  }

  Takeovers& takeovers = peers.gossip().takeovers();
  TakeoverFencing fencing{takeovers, upstream, sessions};
  CrashGuard crash_guard{context, peers, sessions};
  FilterLoader loader{context, upstream,   sessions, dispatcher.filters(), catch_up,
                      quotas,  load_pacer, changes,  crash_guard};
  WideningPoints widening_points{context.tenants.accounts, upstream, 1, sessions, fencing};
  SessionOpener opener{context.telemetry, context.tenants.claim_generators,
                       clients,           sessions,
                       fencing,           widening_points,
                       crash_guard,       loader};
};

TEST_F(OpeningTest, ANewSessionIsOpenedOnceTheLogIsSavedAndIsLiveAfterAFence) {
  const SessionRef session = open(kClient, {.instance = 1});
  EXPECT_THAT(clients.read(kClient), IsEmpty());
  save();
  EXPECT_THAT(clients.read(kClient), ElementsAre("opened after 0"));
  load();
  EXPECT_EQ(session->state, State::joining);
  pass_fences();
  load();
  EXPECT_EQ(session->state, State::live);
}

TEST_F(OpeningTest, SessionsThatOnlyResumeShareOneEntryAndWaitForIt) {
  const std::string names[] = {"a", "b", "c"};
  for (const std::string& name : names) {
    const SessionRef session = open(kClient, {.name = name, .instance = 1, .claim = wire::kUnclaimed});
    save();
    sessions.remove(*session);
  }
  clients.read(kClient);
  const Offset before = log->head();
  for (std::uint64_t at = 0; const std::string& name : names) {
    const wire::Claim claim = log->table.find(name)->holder().claim();
    open(ConnectionId{++at}, {.name = name, .instance = 1, .resuming = true, .claim = claim});
  }
  sessions.flush_groups();
  EXPECT_EQ(log->head(), before + 1);
  EXPECT_THAT(clients.read(kClient), IsEmpty());
  save();
  EXPECT_THAT(clients.read(kClient), ElementsAre("opened after 0"));
}

/// The backup's index has these of the session's two filters.
struct AWarmTakeover : OpeningTest {
  SessionRef resume(const std::vector<std::string>& indexed) {
    store({"x = 1", "x = 2"});
    group->write(SessionTable::FilterCost{1, stored_cost});
    auto index = std::make_unique<BackupIndex>();
    index->follow(1, "s", nullptr);
    Buffer notes;
    for (wire::SubscriptionId id = 0; id < std::ssize(indexed); ++id)
      wire::write(notes, SessionTable::FilterPut{1, id, indexed[id]});
    StepMarker<const Suspect*> marker;
    index->set_due(indexed.size());
    index->read(notes.view(), /*most=*/1'000'000, {marker});
    loader.on_leading(group->id(), std::move(index));
    SessionRef session = open(kClient, {.instance = 1, .resuming = true, .answered = 2});
    save();
    load(/*budget=*/0);
    state_before_fence = session->state;
    pass_fences();
    deliver_live();
    load(/*budget=*/0);
    catch_up.start_replays();
    catch_up.work();
    clients.read(kClient);
    return session;
  }

  /// Takes a change through all its steps. No event may have been delivered that the client must confirm.
  void change(wire::Op op, wire::SubscriptionId id, std::string_view selector = {}) {
    changes.receive({kClient, 1}, {.channel = 1, .number = ++requests, .op = op, .id = id, .selector = selector});
    changes.take_requests();
    for (int step = 0; step < 4; ++step) {
      changes.acknowledge();
      changes.open_batches();
      spare_time.begin_turn();
      spare_time.last_until(context.clock.now + 1ms);
      changes.admit(spare_time);
      loader.load(spare_time);
      checkpoints.send(changes);
      save();
      pass_fences();
    }
    dispatcher.sweep();
  }

  State state_before_fence = State::opening;
  Cost stored_cost;
  std::uint64_t requests = 2;
  SpareTime spare_time{context};
};

TEST_F(AWarmTakeover, BeginsTheReplayBeforeTheFenceHasPassedAnywhere) {
  resume({"x = 1", "x = 2"});
  EXPECT_EQ(state_before_fence, State::catching_up);
}

TEST_F(AWarmTakeover, DeliversEachEventOnceBeforeWhileAndAfterTheFiltersAreLoaded) {
  const SessionRef session = resume({"x = 1", "x = 2"});
  ASSERT_EQ(session->state, State::live);
  context.clock.now += 1s;
  for (const int loaded : {0, 1, 2}) {
    EXPECT_EQ(dispatcher.filters().size(), loaded);
    EXPECT_EQ(session->is_loaded(), loaded == 2);
    deliver(1);
    deliver(3);
    EXPECT_THAT(clients.read(kClient), ElementsAre(fmt::format("event {} to 1:0", head - 1)));
    load(/*budget=*/1);
  }
  EXPECT_EQ(upstream.summary().members(), 2u) << "the edge no longer asks for every event";
}

TEST_F(AWarmTakeover, LoadsOnlyTheFilterThatAChangeConcernsBeforeItAnswers) {
  const SessionRef session = resume({"x = 1", "x = 2"});
  change(wire::Op::modify, 1, "x = 3");
  EXPECT_THAT(clients.read(kClient), testing::Contains("answered 3"));
  ASSERT_EQ(session->left_to_load()->filters, 1u);
  for (const bool is_loaded : {false, true}) {
    EXPECT_EQ(session->is_loaded(), is_loaded);
    for (const int x : {1, 2, 3}) deliver(x);
    EXPECT_THAT(clients.read(kClient),
                ElementsAre(fmt::format("event {} to 1:0", head - 2), fmt::format("event {} to 1:1", head)));
    context.clock.now += 1s;
    load();
  }
}

TEST_F(AWarmTakeover, ReplaysABorrowerUnderItsLoadedFiltersToo) {
  const SessionRef session = resume({"x = 1", "x = 2"});
  change(wire::Op::modify, 1, "x = 3");
  clients.read(kClient);
  catch_up.fall_behind(*session, offsets.current());
  for (const int x : {1, 2, 3}) deliver(x);
  catch_up.start_replays();
  catch_up.work();
  ASSERT_TRUE(session->is_borrowing());
  EXPECT_THAT(clients.read(kClient),
              ElementsAre(fmt::format("event {} to 1:0", head - 2), fmt::format("event {} to 1:1", head)));
}

/// The stored cost may be that of another cost model.
struct AWarmTakeoverOfATenant : AWarmTakeover, testing::WithParamInterface<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(, AWarmTakeoverOfATenant, testing::Values(1, 1'000'000));

TEST_P(AWarmTakeoverOfATenant, CountsExactlyWhatItsSessionHasThoughThatChangesWhileItBorrows) {
  const Account& account = context.tenants.accounts["s"];
  stored_cost = {GetParam(), GetParam()};
  const SessionRef session = resume({"x = 1", "x = 2"});
  quotas.count_usage();
  const auto expect_exact = [&](std::uint64_t subscriptions) {
    const Usage kept = account.here;
    quotas.count_usage();
    EXPECT_EQ(kept, account.here);
    EXPECT_EQ(kept.subscriptions, subscriptions);
  };
  change(wire::Op::unsubscribe, 1);
  expect_exact(1);
  change(wire::Op::subscribe, 5, "x IN (5, 7, 9)");
  expect_exact(2);
  ASSERT_TRUE(session->is_borrowing());

  context.clock.now += 1s;
  load();
  ASSERT_TRUE(session->is_loaded());
  expect_exact(2);
  const Cost loaded{session->loaded().bytes + session->summary_share(), session->loaded().work};
  EXPECT_EQ(session->record().cost, loaded);
}

TEST_F(AWarmTakeover, LendsNothingToASessionOfWhichItLacksAFilter) {
  EXPECT_EQ(resume({"x = 1"})->state, State::joining);
}

TEST_F(AWarmTakeover, TakesBackTheFiltersOfASessionThatHasGone) {
  sessions.remove(*resume({"x = 1", "x = 2"}));
  deliver(1);
  EXPECT_THAT(clients.read(kClient), IsEmpty());
  context.clock.housekeeping = true;
  load();
  EXPECT_EQ(dispatcher.filters().borrowed().in_use, BorrowedIndexes::kOwn);
  EXPECT_EQ(upstream.summary().members(), 0u);
}

TEST_F(AWarmTakeover, EndsWhenATenantIsShed) {
  const SessionRef session = resume({"x = 1", "x = 2"});
  context.tenants.shedder.on_matching_overload("another", context.clock.now);
  context.clock.housekeeping = true;
  load(/*budget=*/0);
  EXPECT_THAT(clients.read(kClient), ElementsAre("redirect"));
  EXPECT_EQ(dispatcher.filters().borrowed().in_use, BorrowedIndexes::kOwn);
}

TEST_F(OpeningTest, AfterATakeoverOnlyResumingNeedNotWaitForTheFence) {
  store({});
  take_over(/*revision=*/10);
  EXPECT_EQ(takeovers.revision_of(group->id()), 10u);
  open(kClient, {.instance = 2});
  open(kClient, {.instance = 2, .erase = true});
  save();
  EXPECT_THAT(clients.read(kClient), ElementsAre("redirect", "redirect"));
  open(kClient, {.instance = 1, .resuming = true});
  save();
  EXPECT_THAT(clients.read(kClient), ElementsAre("opened after 0"));

  pass_fences();
  open(ConnectionId{7}, {.instance = 2});
  save();
  EXPECT_THAT(clients.read(ConnectionId{7}), ElementsAre("opened after 0"));
}

TEST_F(OpeningTest, AWideningIsLoggedOnceAtOffsetsThatNoPrimaryHasPassed) {
  group->write(SessionTable::SessionOpened{1, "acme/s", /*instance=*/1, /*binding=*/9, /*entitlement=*/4});
  save();
  take_over(/*revision=*/10);
  Accounts& accounts = context.tenants.accounts;
  accounts["acme"].tenant = {.entitlement_version = 5, .widenings_in_a_row = 1};
  ++accounts.widened_records;
  const auto points = [&] {
    widening_points.work();
    return group->session_table().at(1).widening_points;
  };
  EXPECT_THAT(points(), IsEmpty());
  deliver(1);
  pass_fences();
  const Offset heard_at = head;
  ASSERT_EQ(points().size(), 1u);
  deliver(1);
  widening_points.on_leading(group->id());
  EXPECT_THAT(points(), ElementsAre(testing::FieldsAre(4, ElementsAre(heard_at))));

  // As a successor would that has not heard of the widening.
  group->write(SessionTable::SessionOpened{1, "acme/s", /*instance=*/1, /*binding=*/9, /*entitlement=*/4});
  ++accounts.widened_records;
  EXPECT_THAT(points(), ElementsAre(testing::FieldsAre(4, ElementsAre(heard_at + 1))));
}

TEST_F(OpeningTest, NewsOfALaterTakeoverRedirectsTheGroupsSessionsAtOnce) {
  take_over(/*revision=*/10);
  pass_fences();
  open(kClient, {.instance = 1});
  EXPECT_TRUE(group->is_accepting());
  takeovers.note(group->id(), 11);
  fencing.stop_deposed_groups();
  EXPECT_THAT(clients.read(kClient), ElementsAre("redirect"));
  EXPECT_FALSE(group->is_accepting());
}

TEST_F(OpeningTest, APrimaryThatHasHeardOfItsSuccessorNeverAccepts) {
  takeovers.note(group->id(), 11);
  take_over(/*revision=*/10);
  EXPECT_FALSE(group->is_accepting());
}

TEST_F(OpeningTest, StoredFiltersAreLoadedThoughTheyWouldBeRefusedIfOffered) {
  store({"card = 89990000000000000001", "floor\u00a0= 3"});
  const SessionRef session = open(kClient, {.instance = 1, .resuming = true, .answered = 2});
  save();
  load();
  EXPECT_EQ(dispatcher.filters().size(), 2u);
}

TEST_F(OpeningTest, TheProcessThatMetAGapDoesNotAcceptItByRepeatingItsOpen) {
  store({"x = 1"});
  group->write(SessionTable::StoppedAtGap{1});
  open(kClient, {.instance = 1, .accept_gap = true});
  save();
  EXPECT_THAT(clients.read(kClient), ElementsAre(testing::HasSubstr("data_lost")));
  EXPECT_TRUE(group->session_table().at(1).is_stopped_at_gap);
}

TEST_F(OpeningTest, AnOlderRecordThatDoesNotSayWhereItsGapEndsIsEndedForGood) {
  store({"x = 1"});
  group->write(SessionTable::CurrentOffsets{{kStoppedAtGap}});
  group->write(SessionTable::OffsetsReached{1});
  const SessionRef session = open(kClient, {.instance = 1, .resuming = true, .answered = 1});
  for (int turn = 0; turn < 5 && session->is_active(); ++turn) {
    save();
    pass_fences();
    load();
    changes.wake(*session);
    changes.open_batches();
    checkpoints.send(changes);
  }
  save();
  EXPECT_EQ(group->session_table().at(1).ended, Code::data_lost);
  open(kOtherClient, {.instance = 2, .accept_gap = true});
  save();
  EXPECT_THAT(clients.read(kOtherClient), ElementsAre(testing::HasSubstr("data_lost")));
}

TEST_F(OpeningTest, AResumedSessionIsSentTheAnswersItMissedAndIsLoadedInSlices) {
  store({"x = 1", "x = 2", "x = 3"});
  const SessionRef session = open(kClient, {.instance = 1, .resuming = true, .answered = 2});
  save();
  EXPECT_THAT(clients.read(kClient), ElementsAre("opened after 3", "answered 3"));
  load(2);
  EXPECT_EQ(dispatcher.filters().size(), 2u);
  load(2);
  EXPECT_EQ(dispatcher.filters().size(), 3u);
  pass_fences();
  load();
  EXPECT_EQ(session->state, State::behind);
  EXPECT_THAT(*session->progress().sent, ElementsAre(kFirstHead));
}

/// The process has opened its session in the log's second start, which a restore has since undone.
struct RestoredRecordTest : OpeningTest {
  void resume_with_a_record_of(std::uint64_t log_start) {
    open(kOtherClient, {.instance = 1, .claim = wire::kUnclaimed});
    save();
    const SessionTable::Session& record = *log->table.find("s");
    group->write(SessionTable::SessionOpened{record.number, "s", /*instance=*/1, /*binding=*/0, /*entitlement=*/0,
                                             record.claim, record.rank, log_start});
    save();
    open(kClient, {.instance = 1, .resuming = true, .claim = record.holder().claim(), .log_start = 2});
    save();
  }
};

TEST_F(RestoredRecordTest, EndsASessionWhoseProcessQuotesALaterStart) {
  resume_with_a_record_of(/*log_start=*/1);
  EXPECT_THAT(clients.read(kClient), ElementsAre("ended data_lost"));
}

TEST_F(RestoredRecordTest, EndsItTooIfTheRecordNamesNoStart) {
  resume_with_a_record_of(/*log_start=*/0);
  EXPECT_THAT(clients.read(kClient), ElementsAre("ended data_lost"));
}

TEST_F(OpeningTest, ANewProcessFencesTheOldOneWhichCannotResume) {
  open(kClient, {.instance = 1});
  save();
  open(kOtherClient, {.instance = 2});
  save();
  EXPECT_THAT(clients.read(kClient), ElementsAre("opened after 0", "ended fenced"));
  open(kClient, {.instance = 1, .resuming = true});
  save();
  EXPECT_THAT(clients.read(kClient), ElementsAre("ended fenced"));
  EXPECT_THAT(clients.read(kOtherClient), ElementsAre("opened after 0"));
}

TEST_F(OpeningTest, ALowerRankNeitherOpensNorDeletesASession) {
  open(kClient, {.instance = 1, .rank = 20});
  save();
  for (const bool erase : {false, true}) {
    open(kOtherClient, {.instance = 2, .erase = erase, .rank = 10});
    save();
    EXPECT_THAT(clients.read(kOtherClient), ElementsAre("ended fenced"));
  }
  EXPECT_THAT(clients.read(kClient), ElementsAre("opened after 0"));

  open(kOtherClient, {.instance = 3});  // A process without a rank may take it, and does not lower its rank.
  save();
  EXPECT_THAT(clients.read(kClient), ElementsAre("ended fenced"));
  EXPECT_EQ(log->table.find("s")->rank, 20u);
}

TEST_F(OpeningTest, DeletingASessionEndsItAndReleasesItsName) {
  open(kClient, {.instance = 1});
  save();
  open(kOtherClient, {.instance = 2, .erase = true});
  save();
  EXPECT_THAT(clients.read(kClient), ElementsAre("opened after 0", "ended session_deleted"));
  EXPECT_THAT(erased, ElementsAre("s"));
  EXPECT_EQ(log->table.find("s"), nullptr);
}

TEST_F(OpeningTest, ANameThatWasBoundBeforeTheLogWasLostDoesNotStartAfreshSilently) {
  open(kClient, {.instance = 1}, {.predates_loss = true});
  save();
  EXPECT_THAT(clients.read(kClient), ElementsAre("ended data_lost"));
  EXPECT_EQ(log->table.find("s")->ended, Code::data_lost);
}

TEST_F(OpeningTest, ALateDeletionDoesNotHideThatASessionWasLost) {
  open(kClient, {.instance = 1, .erase = true, .claim = wire::kUnclaimed}, {.revision = 9, .predates_loss = true});
  save();
  EXPECT_THAT(erased, IsEmpty());
  open(kOtherClient, {.instance = 2, .claim = wire::kUnclaimed});
  save();
  ASSERT_THAT(clients.read(kOtherClient), ElementsAre("ended data_lost"));

  // A sender that is still there learns the claim, and can then delete it.
  open(kClient, {.instance = 1, .erase = true, .claim = log->table.find("s")->claim});
  save();
  EXPECT_THAT(erased, ElementsAre("s"));
}

TEST_F(OpeningTest, AStoredFilterThatDoesNotCompileEndsTheSessionButKeepsItsRecord) {
  store({"x = 1", "x = "});
  open(kClient, {.instance = 1, .answered = 2});
  save();
  load();
  save();
  EXPECT_THAT(clients.read(kClient), ElementsAre("opened after 2", "ended invalid_filter"));
  EXPECT_EQ(log->table.find("s")->selectors.size(), 2u);
}

TEST_F(OpeningTest, TheLogNamesTheBrokerThatIsLoadingAHeavySessionUntilItsFiltersAreIndexed) {
  context.settings[setting::heavy_session_bytes] = 0;
  store({"x = 1", "x = 2"});
  const SessionRef session = open(kClient, {.instance = 1});
  save();
  load(1);
  EXPECT_THAT(session->record().unfinished_loads, ElementsAre(Incarnation{context.cluster.self, peers.incarnation()}));
  load();
  EXPECT_THAT(session->record().unfinished_loads, IsEmpty());
}

TEST_F(OpeningTest, AQuarantineThatHasEndedBeginsAgainOnlyIfAnotherBrokerDies) {
  store({"x = 1", "x = 2"});
  const Incarnation dead{context.cluster.self, peers.incarnation() + 1};
  const auto begins_to_load = [&] {
    open(kClient, {.instance = 1});
    save();
    const bool is_admitted = clients.read(kClient).at(0).starts_with("opened");
    if (ClientConnection* connection = sessions.find(kClient)) sessions.disconnect(*connection);
    save();
    return is_admitted;
  };
  group->write(SessionTable::LoadAttempts{1, {dead, dead}});
  save();
  EXPECT_FALSE(begins_to_load());
  context.clock.now += context.settings[setting::quarantine];
  EXPECT_TRUE(begins_to_load());
  EXPECT_TRUE(begins_to_load());

  std::vector<Incarnation> loads = log->table.find("s")->unfinished_loads;
  loads.push_back(dead);
  group->write(SessionTable::LoadAttempts{1, loads});
  save();
  EXPECT_FALSE(begins_to_load());
}

TEST_F(OpeningTest, ASessionThatIsBlamedForACrashIsNotLoaded) {
  store({"x = 1"});
  crash_guard.on_crash_report({.session = "s"});
  open(kClient, {.instance = 1});
  save();
  load();
  EXPECT_THAT(clients.read(kClient), ElementsAre("ended quota_exceeded"));
  EXPECT_TRUE(log->table.find("s")->reported_by);
  EXPECT_EQ(dispatcher.filters().size(), 0u);
}

/// The report was logged by an earlier primary, and its withdrawal went to that one too.
TEST_F(OpeningTest, AReportOfAHangIsWithdrawnOnceTheSameIncarnationIsKnownToRun) {
  store({"x = 1"});
  const auto is_reported_after_review = [&](std::uint64_t incarnation) {
    group->write(SessionTable::CrashReported{1, true, {context.cluster.self, incarnation}});
    save();
    crash_guard.on_leading(*group);
    crash_guard.do_housekeeping();
    save();
    return log->table.find("s")->reported_by.has_value();
  };
  EXPECT_TRUE(is_reported_after_review(peers.incarnation() + 1));
  EXPECT_FALSE(is_reported_after_review(peers.incarnation()));
}

}  // namespace
}  // namespace weir
