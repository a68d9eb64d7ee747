#include "core/edge/retention/retention.h"

#include "core/cluster/session_owner.h"
#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"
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
    group->write_offsets(*session, offsets.current());
    sessions.remove(*session);
    save();
  }

  /// An event is published in each heartbeat interval.
  void run_for(Duration time, bool is_log_working = true) {
    for (const Instant end = context.clock.now + time; context.clock.now < end;) {
      context.clock.now += context.settings[setting::heartbeat];
      deliver(0);
      if (shortage) retention.on_shortage(0, *shortage);
      retention.work();
      pass_fences();
      sessions.flush_groups();
      if (is_log_working) log->save();
    }
  }

  Code fate_of(std::string_view name) { return log->table.find(name)->ended; }

  FakeDirectory directory;
  Placements answered_placements{context.clock, context.cluster, directory};
  Quarantine quarantine{60s};
  Retention retention{context, peers, clients, answered_placements, upstream, sessions, offsets, quarantine};
  std::optional<Shortage> shortage;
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
  context.settings[setting::session_limit] = 30s;
  add_absent_session("absent");
  run_for(30s);
  EXPECT_EQ(fate_of("absent"), Code::ok);
  run_for(30s);
  EXPECT_EQ(fate_of("absent"), Code::session_expired);
  EXPECT_GT(group->saved_low_watermark().front(), kFirstHead);
}

TEST_F(RetentionTest, AGroupThatIsReviewedInSlicesKeepsItsWatermarkAndItsLimits) {
  context.settings[setting::chunk_bytes] = 2 * setting::kKiB;
  context.settings[setting::session_limit] = 30s;
  for (wire::Channel channel = 1; channel <= 6; ++channel)
    add_session(fmt::format("open {}", channel), {kOtherClient, channel});
  const Offset left_at = head;
  add_absent_session("absent");
  for (int turn = 0; turn < 30s / context.settings[setting::heartbeat]; ++turn) {
    run_for(context.settings[setting::heartbeat]);
    ASSERT_THAT(group->saved_low_watermark(), testing::Each(left_at));
  }
  EXPECT_EQ(fate_of("absent"), Code::ok);
  run_for(30s);
  EXPECT_EQ(fate_of("absent"), Code::session_expired);
  EXPECT_GT(group->saved_low_watermark().front(), left_at);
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
  EXPECTED_TO_FAIL(EXPECT_EQ(erased.size(), 1u), "Which is: 0");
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
  context.settings[setting::session_limit] = 30s;
  add_absent_session("absent");
  run_for(5s);
  group->write_offsets(*add_session("busy"), offsets.current());
  run_for(120s, /*is_log_working=*/false);
  run_for(20s);
  EXPECT_EQ(fate_of("absent"), Code::ok);
}

TEST_F(RetentionTest, NoSessionExpiresWhileANewProcessCouldNotLookUpItsName) {
  context.settings[setting::session_limit] = 30s;
  add_absent_session("absent");
  directory.is_up = false;
  run_for(120s);
  EXPECT_EQ(fate_of("absent"), Code::ok);
}

TEST_F(RetentionTest, NoPartOfAnOutageOfTheDirectoryIsCharged) {
  context.settings[setting::session_limit] = 60s;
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
  context.settings[setting::session_limit] = 15s;
  add_absent_session("suspect");
  group->write(SessionTable::LoadAttempts{log->table.find("suspect")->number,
                                          std::vector<Incarnation>(Quarantine::kFailedLoads)});
  run_for(65s);
  EXPECT_EQ(fate_of("suspect"), Code::ok);
  run_for(30s);
  EXPECT_EQ(fate_of("suspect"), Code::session_expired);
}

TEST_F(RetentionTest, ATenantThatIsUnloadedForMemoryIsExcusedButNotForEver) {
  context.settings[setting::session_limit] = 15s;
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
  context.settings[setting::session_limit] = 15s;
  Account& account = context.tenants.accounts["acme"];
  const SessionRef session = add_session("acme/desk");
  group->write(SessionTable::FilterPut{session->number(), 7, "x > 0"});
  group->write_offsets(*session, offsets.current());
  session->set_state(Session::State::joining);
  run_for(60s);
  EXPECT_EQ(fate_of("acme/desk"), Code::ok) << "the broker is merely slow";
  account.time.charge(1h, context.clock.now);
  run_for(30s);
  EXPECT_EQ(fate_of("acme/desk"), Code::session_expired);
}

TEST_F(RetentionTest, ASessionThatHoldsBackAStreamThatIsShortOfRoomIsAtRiskButNeverEnded) {
  add_absent_session("absent");
  run_for(30s);
  EXPECT_EQ(retention.sessions_at_risk(), 0u);
  shortage = Shortage{.trim_soon = kFirstHead + 1, .used_percent = 60};
  run_for(2s);
  EXPECT_EQ(retention.sessions_at_risk(), 1u);
  EXPECT_EQ(fate_of("absent"), Code::ok);
  shortage->used_percent = 100;
  run_for(5min);
  EXPECT_EQ(fate_of("absent"), Code::ok);
}

TEST_F(RetentionTest, ASessionThatWouldLoadWithinItsLimitAtAQuietBrokerOutlastsItsWholeWaitInACrowd) {
  context.settings[setting::session_limit] = 15s;
  Accounts& accounts = context.tenants.accounts;
  Account& account = accounts["acme"];
  const SessionRef session = add_session("acme/desk");
  group->write(SessionTable::FilterPut{session->number(), 7, "x > 0"});
  group->write_offsets(*session, offsets.current());
  session->set_state(Session::State::joining);
  for (int rival = 0; rival < 30; ++rival)
    accounts.shared_time.charge(accounts[std::to_string(rival)].time, 1s, context.clock.now);
  accounts.shared_time.charge(account.time, 1s, context.clock.now);
  ASSERT_GT(account.time.allowed_at(), context.clock.now + 60s);
  run_for(account.time.allowed_at() - context.clock.now);
  EXPECT_EQ(fate_of("acme/desk"), Code::ok);
}

TEST_F(RetentionTest, TimeForWhichASessionWaitsBecauseOtherTenantsAreBusyIsChargedOnlyInPart) {
  context.settings[setting::session_limit] = 15s;
  Accounts& accounts = context.tenants.accounts;
  Account& account = accounts["acme"];
  const SessionRef session = add_session("acme/desk");
  group->write(SessionTable::FilterPut{session->number(), 7, "x > 0"});
  group->write_offsets(*session, offsets.current());
  session->set_state(Session::State::joining);
  for (int rival = 0; rival < 30; ++rival)
    accounts.shared_time.charge(accounts[std::to_string(rival)].time, 1s, context.clock.now);
  accounts.shared_time.charge(account.time, 10s, context.clock.now);
  ASSERT_GT(account.time.allowed_at(), context.clock.now + 150s) << "it has a quarter of its usual share";
  run_for(60s);
  EXPECT_EQ(fate_of("acme/desk"), Code::ok);
  run_for(20s);
  EXPECT_EQ(fate_of("acme/desk"), Code::session_expired) << "tenants that act together cannot escape their limits";
}

TEST_F(RetentionTest, BusyTenantsStillStretchEachOthersTimeLimits) {
  context.settings[setting::session_limit] = 15s;
  Accounts& accounts = context.tenants.accounts;
  Account& account = accounts["acme"];
  const SessionRef session = add_session("acme/desk");
  group->write(SessionTable::FilterPut{session->number(), 7, "x > 0"});
  group->write_offsets(*session, offsets.current());
  session->set_state(Session::State::joining);
  for (int rival = 0; rival < 30; ++rival)
    accounts.shared_time.charge(accounts[std::to_string(rival)].time, 1s, context.clock.now);
  accounts.shared_time.charge(account.time, 10s, context.clock.now);
  run_for(30s);
  EXPECTED_TO_FAIL(EXPECT_EQ(fate_of("acme/desk"), Code::session_expired), "<00>");
}

TEST_F(RetentionTest, ASessionIsNotBlamedWhileItsTenantIsInQuarantine) {
  context.settings[setting::session_limit] = 10s;
  Account& account = context.tenants.accounts["acme"];
  account.name = "acme";
  account.tally_elsewhere.fatal_sessions = FatalSessions::one(5, 1);
  account.tally_elsewhere.fatal_sessions += FatalSessions::one(5, 2);
  add_absent_session("acme/sound");
  run_for(30s);
  EXPECT_EQ(fate_of("acme/sound"), Code::ok);
  account.tally_elsewhere.fatal_sessions -= FatalSessions::one(5, 2);
  run_for(30s);
  EXPECT_EQ(fate_of("acme/sound"), Code::session_expired);
}

TEST_F(RetentionTest, ASoundSessionOutlastsItsTenantsQuarantineHoweverLongThatIs) {
  context.settings[setting::session_limit] = 10s;
  Account& account = context.tenants.accounts["acme"];
  account.name = "acme";
  account.quarantine_ends = kNever;
  add_absent_session("acme/sound");
  run_for(15min);
  EXPECT_EQ(fate_of("acme/sound"), Code::ok);
}

TEST_F(RetentionTest, ASessionIsNotBlamedWhileItsConfirmationMayBeWaitingToBeRead) {
  context.settings[setting::session_limit] = 10s;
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

TEST_F(RetentionTest, ASessionIsNotBlamedWhileItsCheckpointOrSnapshotWaitsForTheEdgeToWrite) {
  context.settings[setting::session_limit] = 10s;
  const SessionRef session = add_session("present");
  group->write(SessionTable::FilterPut{session->number(), 7, "x = 0"});
  group->write_offsets(*session, offsets.current());
  add_filter(*session, 7, "x = 0");
  save();
  run_for(1s);
  as_owner(session->connection->checkpoints).unconfirmed.emplace_back().sent_at = context.clock.now;
  as_owner(session->connection->backlog).unread_time = context.settings[setting::watermark_interval];
  clients.unread[kClient] = 1000;
  clients.have_sockets_room = true;
  for (const bool awaits_reader : {false, true}) {
    as_owner(session->changes).awaits_reader = awaits_reader;
    run_for(30s);
    ASSERT_EQ(fate_of("present"), Code::ok);
  }
  clients.have_sockets_room = false;
  run_for(30s);
  EXPECT_EQ(fate_of("present"), Code::session_expired);
}

TEST_F(RetentionTest, ALoadThatTheClientHasNotCausedIsNeverCharged) {
  context.settings[setting::session_limit] = 15s;
  Account& account = context.tenants.accounts["acme"];
  const SessionRef session = add_session("acme/desk");
  group->write(SessionTable::FilterPut{session->number(), 7, "x > 0"});
  group->write_offsets(*session, offsets.current());
  session->set_state(Session::State::joining);
  account.time.charge(1h, context.clock.now);
  for (const LoadCause cause : {LoadCause::cluster, LoadCause::lost_connection}) {
    as_owner(session->load_cause) = cause;
    run_for(60s);
    EXPECT_EQ(fate_of("acme/desk"), Code::ok);
  }
}

TEST(LoadCauses, AnExcuseOutlastsAFewInterruptionsAndNoMore) {
  LoadCauses causes;
  const auto expect_excused_as = [&](LoadCause cause, std::uint64_t tenant_revision) {
    for (int load = 0; load < 20; ++load)
      EXPECT_EQ(causes.on_load(1, tenant_revision), load < 4 ? cause : LoadCause::client) << load;
  };
  expect_excused_as(LoadCause::cluster, 5);
  causes.on_caught_up(1);
  expect_excused_as(LoadCause::lost_connection, 5);
  expect_excused_as(LoadCause::cluster, 6);
}

TEST_F(RetentionTest, ATemporarySessionThatWasEndedIsDeletedAtItsLimit) {
  context.settings[setting::temporary_session_limit] = 30s;
  for (const auto& [name, code] :
       {std::pair("~narrowed", Code::entitlement_changed), {"~lost", Code::data_lost}, {"named", Code::data_lost}}) {
    add_absent_session(name);
    sessions.end_permanently(*group, *log->table.find(name), code);
  }
  run_for(25s);
  EXPECT_THAT(erased, ElementsAre());
  run_for(20s);
  EXPECT_THAT(erased, ElementsAre("~narrowed", "~lost"));
}

}  // namespace
}  // namespace weir
