#include "core/edge/retention/retention.h"

#include "core/cluster/session_owner.h"
#include "tests/support/edge_fixtures.h"
#include "tests/support/known_issue.h"

namespace weir {
namespace {

using testing::ElementsAre;

struct FakeDirectory : NullPorts {
  void get(std::string, Done done) override { done({.reached = is_up}); }
  bool is_up = true;
};

struct RetentionTest : DeliveryFixture {
  /// Adds a session that has a filter and has confirmed everything so far, and whose client has closed it.
  void add_absent_session(std::string_view name, std::string_view selector = "x > 0") {
    const SessionRef session = add_session(name);
    group->write(SessionTable::FilterPut{session->number(), 7, selector});
    group->write_offsets(*session, offsets.current(), /*has_left=*/true);
    sessions.remove(*session);
    save();
  }

  /// Answers the survey's replay, if there is one, with an event for each entry.
  void answer_survey() {
    retention.advance_survey();
    Buffer sent;
    peers.take_loopback(sent);
    Bytes frames = sent.view();
    for (Bytes frame; wire::split_frame(frames, frame, frames.size()) == wire::Split::frame;) {
      wire::dispatch<flow::Attach>(frame, [this](const flow::Attach& attach) {
        const std::string event(Event().set("x", surveyed_x).set("s", surveyed_s).bytes());
        flow::EventWriter writer;
        wire::Dictionary dictionary;
        for (Offset offset = attach.from + 1; offset <= attach.until; ++offset) {
          const wire::Publication publication{"publisher", offset, event};
          writer.add({offset, publication, dictionary.of(publication)});
        }
        flows.receive(self, flow::Batch{attach.flow, 0, attach.from, attach.until, 0, false, writer.view()});
      });
    }
    flows.replay_allowance.begin_turn();
    retention.advance_survey();
  }

  /// An event is published in each heartbeat interval.
  void run_for(Duration time, bool is_log_working = true) {
    for (const Instant end = context.clock.now + time; context.clock.now < end;) {
      context.clock.now += context.settings.heartbeat;
      deliver(0);
      if (shortage) retention.on_shortage(0, *shortage);
      retention.work();
      answer_survey();
      pass_fences();
      sessions.flush_groups();
      if (is_log_working) log->save();
    }
  }

  Code fate_of(std::string_view name) { return log->table.find(name)->ended; }

  FakeDirectory directory;
  Placements answered_placements{context.clock, context.cluster, directory};
  Quarantine quarantine{60s};
  Retention retention{flows, clients, answered_placements, upstream, sessions, offsets, quarantine};
  std::optional<Shortage> shortage;
  std::int64_t surveyed_x = 1;  ///< What the events are said to have, when they are read again.
  std::string surveyed_s;
};

TEST_F(RetentionTest, TheLowWatermarkStaysAtTheOldestSessionThatHasFilters) {
  add_session("without filters", {kOtherClient, 1});
  run_for(3s);
  const Offset left_at = head;
  add_absent_session("absent");
  run_for(30s);
  EXPECT_THAT(group->saved_low_watermark(), ElementsAre(left_at));
  EXPECT_EQ(fate_of("absent"), Code::ok) << "there is no time limit by default";
  EXPECT_GT(retention.lag_of(log->table.find("absent")->cursor), 25s);
}

TEST_F(RetentionTest, ASessionThatIsAwayBeyondItsLimitIsEndedAndNoLongerHoldsTheWatermark) {
  context.settings.session_limit = 30s;
  add_absent_session("absent");
  run_for(30s);
  EXPECT_EQ(fate_of("absent"), Code::ok);
  run_for(30s);
  EXPECT_EQ(fate_of("absent"), Code::session_expired);
  EXPECT_GT(group->saved_low_watermark().front(), kFirstHead);
}

TEST_F(RetentionTest, ATemporarySessionOfAnEarlierProcessIsDeletedAndNoOtherIs) {
  context.cluster.membership.members[0].name = "a1";
  const std::string earlier = owner_suffix("a1", peers.incarnation() + 1);
  const std::vector<std::string> spared{"~sub" + owner_suffix("a1", peers.incarnation()), "durable" + earlier,
                                        "~sub" + owner_suffix("unknown", 1), "~sub@a1.5", "~sub"};
  for (const std::string& name : spared) add_absent_session(name);
  add_absent_session("~sub" + earlier);
  add_session("~open" + earlier);
  run_for(30s);
  EXPECT_THAT(erased, ElementsAre("~sub" + earlier));
  for (const std::string& name : spared) EXPECT_EQ(fate_of(name), Code::ok) << name;
}

TEST_F(RetentionTest, DoesNotYetDeleteTheTemporarySessionsOfABrokerThatStaysDead) {
  context.cluster.membership.members.emplace_back().name = "a2";
  add_absent_session("~sub" + owner_suffix("a2", 1));
  run_for(60s);
  EXPECTED_TO_FAIL(EXPECT_EQ(erased.size(), 1u));
}

TEST_F(RetentionTest, ANewEntitlementEndsAnAbsentSessionWithoutWaitingForItsClient) {
  Account& account = context.tenants.accounts["acme"];
  account.name = "acme";
  add_absent_session("acme/absent");
  add_absent_session("rival/absent", "x > 1");
  run_for(5s);
  EXPECT_EQ(fate_of("acme/absent"), Code::ok);
  ++account.tenant.entitlement_version;
  run_for(5s);
  EXPECT_EQ(fate_of("acme/absent"), Code::entitlement_changed);
  EXPECT_EQ(fate_of("rival/absent"), Code::ok);
}

TEST_F(RetentionTest, TimeInWhichTheGroupCouldNotServeIsNotCharged) {
  context.settings.session_limit = 30s;
  add_absent_session("absent");
  run_for(5s);
  group->write_offsets(*add_session("busy"), offsets.current());
  run_for(120s, /*is_log_working=*/false);
  run_for(20s);
  EXPECT_EQ(fate_of("absent"), Code::ok);
}

TEST_F(RetentionTest, NoSessionExpiresWhileANewProcessCouldNotLookUpItsName) {
  context.settings.session_limit = 30s;
  add_absent_session("absent");
  directory.is_up = false;
  run_for(120s);
  EXPECT_EQ(fate_of("absent"), Code::ok);
}

TEST_F(RetentionTest, NoPartOfAnOutageOfTheDirectoryIsCharged) {
  context.settings.session_limit = 60s;
  add_absent_session("absent");
  run_for(15s);
  directory.is_up = false;
  run_for(120s);
  directory.is_up = true;
  run_for(40s);
  EXPECT_EQ(fate_of("absent"), Code::ok);
  run_for(40s);
  EXPECT_EQ(fate_of("absent"), Code::session_expired);
}

TEST_F(RetentionTest, TimeInQuarantineIsNotChargedButAbsenceAfterItIs) {
  context.settings.session_limit = 15s;
  add_absent_session("suspect");
  group->write(SessionTable::LoadAttempts{log->table.find("suspect")->number,
                                          std::vector<Incarnation>(Quarantine::kFailedLoads)});
  run_for(65s);
  EXPECT_EQ(fate_of("suspect"), Code::ok);
  run_for(30s);
  EXPECT_EQ(fate_of("suspect"), Code::session_expired);
}

TEST_F(RetentionTest, ASessionThatIsKeptOutForACrashIsNotEndedForRoom) {
  context.settings.when_full = "end-sessions";
  add_absent_session("suspect");
  group->write(SessionTable::CrashReported{log->table.find("suspect")->number, true});
  shortage = Shortage{.trim_soon = kFirstHead + 1, .trim_now = kFirstHead + 1, .used_percent = 100};
  run_for(5min);
  EXPECT_EQ(fate_of("suspect"), Code::ok);
}

TEST_F(RetentionTest, ATenantThatIsUnloadedForMemoryIsExcusedButNotForEver) {
  context.settings.session_limit = 15s;
  context.tenants.accounts["acme"].name = "acme";
  add_absent_session("acme/desk");
  context.tenants.shedder.on_reading({.used = 200, .limit = 100}, {{"acme", 200}}, context.clock.now);
  ASSERT_TRUE(context.tenants.shedder.is_unloaded("acme"));
  run_for(5min);
  EXPECT_EQ(fate_of("acme/desk"), Code::ok);
  run_for(10min);
  EXPECT_EQ(fate_of("acme/desk"), Code::session_expired);
}

TEST_F(RetentionTest, TimeForWhichASessionWaitsForItsOwnTenantsShareIsCharged) {
  context.settings.session_limit = 15s;
  Account& account = context.tenants.accounts["acme"];
  const SessionRef session = add_session("acme/desk");
  group->write(SessionTable::FilterPut{session->number(), 7, "x > 0"});
  group->write_offsets(*session, offsets.current());
  session->state = Session::State::joining;
  run_for(60s);
  EXPECT_EQ(fate_of("acme/desk"), Code::ok) << "the broker is merely slow";
  account.loading.charge(1h, context.clock.now);
  run_for(30s);
  EXPECT_EQ(fate_of("acme/desk"), Code::session_expired);
}

TEST_F(RetentionTest, ASessionIsEndedForRoomInTheRoundInWhichItsStreamAsks) {
  context.settings.when_full = "end-sessions";
  add_absent_session("absent");
  shortage = Shortage{.trim_soon = kFirstHead + 1, .used_percent = 60};
  run_for(60s);
  ASSERT_EQ(fate_of("absent"), Code::ok);
  shortage->trim_now = kFirstHead + 1;
  run_for(context.settings.watermark_interval + context.settings.heartbeat);
  EXPECT_EQ(fate_of("absent"), Code::session_expired);
}

TEST_F(RetentionTest, ASessionThatHoldsBackAStreamThatIsShortOfRoomIsAtRiskAndThenEnded) {
  context.settings.when_full = "end-sessions";
  add_absent_session("absent");
  run_for(30s);
  EXPECT_EQ(retention.sessions_at_risk(), 0u);
  shortage = Shortage{.trim_soon = kFirstHead + 1, .used_percent = 60};
  run_for(2s);
  EXPECT_EQ(retention.sessions_at_risk(), 1u);
  EXPECT_EQ(fate_of("absent"), Code::ok);
  shortage->trim_now = kFirstHead + 1;
  run_for(2s);
  EXPECT_EQ(fate_of("absent"), Code::session_expired);
}

TEST_F(RetentionTest, ASessionIsNotEndedForAFloodThatCameAfterItWasLastSurveyed) {
  context.settings.when_full = "end-sessions";
  add_absent_session("absent");
  shortage = Shortage{.trim_soon = kFirstHead + 1, .used_percent = 60};
  run_for(30s);
  surveyed_x = 0;
  send_batch({.to = head + 1000});
  shortage->trim_now = kFirstHead + 1;
  run_for(30s);
  EXPECT_EQ(fate_of("absent"), Code::ok);
}

TEST_F(RetentionTest, TheSessionOfAGatewayIsEndedForRoomOnlyOnceItsClientHasLeft) {
  context.settings.when_full = "end-sessions";
  add_absent_session("stomp");
  const SessionTable::Number number = log->table.find("stomp")->number;
  group->write(SessionTable::SessionOpened{number, "stomp", 1, 9, 0, wire::kNoClaim, /*rank=*/5});
  group->write(SessionTable::CurrentOffsets{*offsets.current()});
  group->write(SessionTable::OffsetsReached{number});
  shortage = Shortage{.trim_soon = kFirstHead + 1, .trim_now = kFirstHead + 1, .used_percent = 100};
  run_for(1min);
  EXPECT_EQ(fate_of("stomp"), Code::ok);
  group->write(SessionTable::CurrentOffsets{*log->table.find("stomp")->cursor});
  group->write(SessionTable::OffsetsReached{number, /*has_left=*/true});
  run_for(1min);
  EXPECT_EQ(fate_of("stomp"), Code::session_expired);
}

/// This shows a known issue, so its last check is expected to fail.
TEST_F(RetentionTest, DoesNotYetEndAGatewaysConnectedSessionThatNeverConfirms) {
  context.settings.when_full = "end-sessions";
  std::vector<SessionRef> kept;  // This fixture does not take the filters of an ended session out of the index.
  for (const auto& [name, channel, rank] : {std::tuple{"native", 1u, wire::kNoRank}, {"stomp", 2u, 5}}) {
    const SessionRef session = kept.emplace_back(add_session(name, {kOtherClient, channel}));
    group->write(SessionTable::SessionOpened{session->number(), name, 1, 9, 0, wire::kNoClaim, rank});
    group->write(SessionTable::FilterPut{session->number(), 7, "x = 0"});
    group->write_offsets(*session, offsets.current());
    save();
    add_filter(*session, 7, "x = 0");
    run_for(1s);
    if (auto& unconfirmed = as_owner(session->connection->checkpoints).unconfirmed; unconfirmed.empty())
      unconfirmed.emplace_back().sent_at = context.clock.now;
  }
  shortage = Shortage{.trim_soon = kFirstHead + 1, .trim_now = kFirstHead + 1, .used_percent = 100};
  run_for(5min);
  EXPECT_EQ(fate_of("native"), Code::session_expired);
  EXPECTED_TO_FAIL(EXPECT_EQ(fate_of("stomp"), Code::session_expired));
}

TEST_F(RetentionTest, TheFiltersOfASessionThatMayHaveCrashedABrokerAreNotSurveyed) {
  context.settings.when_full = "end-sessions";
  add_absent_session("poison");
  group->write(SessionTable::LoadAttempts{log->table.find("poison")->number, {{BrokerId{1}, 1}}});
  shortage = Shortage{.trim_soon = kFirstHead + 1, .trim_now = kFirstHead + 1, .used_percent = 100};
  run_for(5min);
  EXPECT_EQ(fate_of("poison"), Code::ok);
}

TEST_F(RetentionTest, ACrashInTheSurveyWouldNameTheSessionWhoseFilterItRuns) {
  /// It stands for a signal handler, since the survey reads it just before and after each long check.
  struct Watcher : WorkClock {
    Duration read() override {
      if (const auto* subject = survey->session_at_work()) seen.emplace(subject->group, subject->name);
      return {};
    }
    const BacklogSurvey* survey = nullptr;
    std::set<std::pair<LogId, std::string>> seen;
  } watcher;
  watcher.survey = &retention.survey();
  context.work_clock = &watcher;
  context.settings.when_full = "end-sessions";
  surveyed_s.assign(10'000, 'b');
  add_absent_session("plain");
  add_absent_session("searcher", "s LIKE '%a_c%'");
  run_for(30s);
  shortage = Shortage{.trim_soon = kFirstHead + 1, .used_percent = 60};
  run_for(5s);
  context.work_clock = nullptr;
  EXPECT_THAT(watcher.seen, ElementsAre(testing::Pair(FakeGroupLog::kId, "searcher")));
  EXPECT_EQ(retention.survey().session_at_work(), nullptr);
}

TEST_F(RetentionTest, CompilingAFilterForTheSurveyIsAMarkedStep) {
  add_absent_session("absent");
  const SessionTable::Session* record = log->table.find("absent");
  deliver(0);
  BacklogSurvey survey(flows);
  survey.begin_pass({{FakeGroupLog::kId, record, nullptr, std::make_shared<BacklogSurvey::Tally>(record->cursor)}},
                    offsets.current());
  EXPECT_EQ(survey.progress(), 2u) << "one step has begun and ended";
}

TEST_F(RetentionTest, ASessionThatWouldLoadWithinItsLimitAtAQuietBrokerOutlastsItsWholeWaitInACrowd) {
  context.settings.session_limit = 15s;
  Accounts& accounts = context.tenants.accounts;
  Account& account = accounts["acme"];
  const SessionRef session = add_session("acme/desk");
  group->write(SessionTable::FilterPut{session->number(), 7, "x > 0"});
  group->write_offsets(*session, offsets.current());
  session->state = Session::State::joining;
  for (int rival = 0; rival < 30; ++rival)
    accounts.shared_time.charge(accounts[std::to_string(rival)], &Account::loading, 1s, context.clock.now);
  accounts.shared_time.charge(account, &Account::loading, 1s, context.clock.now);
  ASSERT_GT(account.loading.allowed_at(), context.clock.now + 60s);
  run_for(account.loading.allowed_at() - context.clock.now);
  EXPECT_EQ(fate_of("acme/desk"), Code::ok);
}

TEST_F(RetentionTest, TimeForWhichASessionWaitsBecauseOtherTenantsAreBusyIsChargedOnlyInPart) {
  context.settings.session_limit = 15s;
  Accounts& accounts = context.tenants.accounts;
  Account& account = accounts["acme"];
  const SessionRef session = add_session("acme/desk");
  group->write(SessionTable::FilterPut{session->number(), 7, "x > 0"});
  group->write_offsets(*session, offsets.current());
  session->state = Session::State::joining;
  for (int rival = 0; rival < 30; ++rival)
    accounts.shared_time.charge(accounts[std::to_string(rival)], &Account::loading, 1s, context.clock.now);
  accounts.shared_time.charge(account, &Account::loading, 10s, context.clock.now);
  ASSERT_GT(account.loading.allowed_at(), context.clock.now + 150s) << "it has a quarter of its usual share";
  run_for(60s);
  EXPECT_EQ(fate_of("acme/desk"), Code::ok);
  run_for(20s);
  EXPECT_EQ(fate_of("acme/desk"), Code::session_expired) << "tenants that act together cannot escape their limits";
}

TEST_F(RetentionTest, ASessionIsNotBlamedWhileItsConfirmationMayBeWaitingToBeRead) {
  context.settings.session_limit = 10s;
  const SessionRef session = add_session("present");
  group->write(SessionTable::FilterPut{session->number(), 7, "x = 0"});
  group->write_offsets(*session, offsets.current());
  add_filter(*session, 7, "x = 0");
  save();
  run_for(1s);
  as_owner(session->connection->checkpoints).unconfirmed.emplace_back().sent_at = context.clock.now;
  clients.delay_of_input = 10min;
  run_for(60s);
  EXPECT_EQ(fate_of("present"), Code::ok);
  clients.delay_of_input = {};
  run_for(30s);
  EXPECT_EQ(fate_of("present"), Code::session_expired);
}

}  // namespace
}  // namespace weir
