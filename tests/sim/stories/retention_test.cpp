// Tests when a session is ended for being away or behind, and when it is not.

#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"
#include "core/log/journal/space_budget.h"
#include "core/log/settings.h"
#include "core/transit/relay/settings.h"
#include "tests/sim/nodes/silent_client.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;
using Stall = SilentClient::Stall;

class Retention : public Story {
 protected:
  static constexpr std::uint64_t kRoom = 1 << 20;

  Subscriber& reader(std::string name, std::string_view near = "b5") {
    Subscriber& sub = subscriber(std::move(name), near);
    acknowledged(sub.subscribe(1, topic_is("red")));
    return sub;
  }
  Subscriber& absentee(std::string name, std::string_view near = "b5") {
    Subscriber& sub = reader(std::move(name), near);
    sub.app().kill();
    return sub;
  }
  void leave(Subscriber& sub) {
    sub.close();
    EXPECT_EQ(ending_of(sub), Code::closed);
  }
  void shrink(Machine& machine) { machine.drive().set_capacity(plan.settings[setting::disk_reserve_bytes] + kRoom); }
  void shrink_all() {
    for (Machine* machine : cluster->machines()) shrink(*machine);
  }
  /// Publishes about that share of kRoom, a hundredth each second. Every event must be acknowledged.
  void fill(Publisher& pub, int percent) {
    for (int second = 0; second < percent; ++second) {
      publish_bulk(pub, "red", 9);
      pass(1s);
    }
  }
  /// Returns false if the disks took three times kRoom.
  bool fill_until_refused(Publisher& pub, const std::string& topic = "red") {
    cluster->history().disk_was_full = true;
    for (std::uint64_t bytes = 0; bytes < 3 * kRoom; bytes += 10'000) {
      if (answered(pub.publish({.topic = topic, .payload_bytes = 10'000})).refused()) return true;
      pass(1s);
    }
    return false;
  }
  /// Returns false if 2,000 more entries were taken.
  bool fill_index_until_refused(Publisher& pub) {
    cluster->history().disk_was_full = true;
    for (int entry = 0; entry < 2000; ++entry, pass(100ms))
      if (answered(pub.publish({"red"})).refused()) return true;
    return false;
  }
  /// Expects the session to be alive, and has a change acknowledged. The checkers then verify that it missed nothing.
  void expect_not_ended(Subscriber& sub) {
    ASSERT_TRUE(sub.active()) << sub.name();
    acknowledged(sub.unsubscribe(1));
  }
  /// An operator gives the session's events up.
  void erase(Subscriber& absent) {
    Subscriber& last = app_near("b5").subscriber(absent.life());
    last.erase();
    EXPECT_EQ(ending_of(last), Code::closed);
  }
  std::uint64_t expired() { return cluster->report().totals["session_expired"]; }
  void cut_sites_apart() {
    std::vector<Host*> sites[2];
    for (Host& host : cluster->network().hosts()) sites[host.site].push_back(&host);
    cluster->cut(sites[0], sites[1]);
  }
};

// ---- Time limits count only what is the session's own fault ----

TEST_F(Retention, SparesClientsThatWereRefusedWhileEtcdWasDown) {
  plan.settings[setting::session_limit] = 10s;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = reader("desk", "b4");

  // The group's backup holds no stream, so fences go on passing while the group waits for etcd.
  cluster->etcd().set_down(true);
  edge().crash();
  edge().start();
  until([&] { return sub.broker().empty(); }, "the client to be turned away");
  fill(pub, 30);
  // The client loses the race with its edge's next look at the clock.
  sub.app().pause();
  cluster->etcd().set_down(false);
  until_replicated();
  pass(3s);
  sub.app().resume();
  expect_not_ended(sub);
}

/// Found by the simulator. The client connected to other brokers first, and to its own only when they had named it.
TEST_F(Retention, SparesAClientWhosePathSuddenlyBecomesLong) {
  constexpr Duration kRoundTrip = 500ms;
  plan.settings[setting::session_limit] = 7 * kRoundTrip / 2;
  plan.settings[setting::watermark_interval] = 100ms;
  plan.settings[setting::heartbeat_timeout] = 300ms;
  plan.network.handshakes = 1;
  begin();
  Subscriber& sub = reader("desk");
  pass(15s);

  sub.app().host().distance = kRoundTrip / 2;
  for (Socket* socket : cluster->network().open_sockets())
    if (socket->host == &sub.app().host()) cluster->network().reset(*socket);
  pass(10s);
  expect_not_ended(sub);
}

TEST_F(Retention, SparesClientsThatWereAllDisconnectedForLackOfMemory) {
  plan.settings[setting::session_limit] = 10s;
  plan.settings[setting::memory_limit] = 1 << 30;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = reader("desk");
  fill(pub, 15);

  edge().memory_in_use = 2 * plan.settings[setting::memory_limit];
  fill(pub, 40);
  edge().memory_in_use = 0;
  pass(70s);
  expect_not_ended(sub);
}

TEST_F(Retention, SparesASessionWhoseGroupCannotSave) {
  plan.settings[setting::session_limit] = 10s;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = reader("desk", "b4");

  cluster->etcd().set_down(true);  // The log then cannot move to a better disk.
  edge().drive().set_slow(80s);
  const Change& change = sub.modify(1, everything());
  fill(pub, 40);
  edge().drive().set_slow({});
  cluster->etcd().set_down(false);
  pass(90s);
  acknowledged(change);
  expect_not_ended(sub);
}

TEST_F(Retention, SparesASessionThatIsGainingOnWhatAnOutageLeftItToRead) {
  plan.settings[setting::session_limit] = 10s;
  plan.settings[setting::client_backlog_bytes] = 16 << 10;
  plan.network.window_bytes = 16 << 10;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = reader("desk");
  sub.app().set_reading_time(35us);  // About three times as fast as fill() publishes.

  cut_sites_apart();
  fill(pub, 100);
  release_all();
  fill(pub, 70);
  expect_not_ended(sub);
}

TEST_F(Retention, SparesAnAbsentSessionWhileItsNameCannotBeLookedUp) {
  plan.settings[setting::session_limit] = 20s;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = absentee("desk");
  cluster->etcd().set_down(true);
  fill(pub, 60);
  cluster->etcd().set_down(false);
  expect_not_ended(successor(sub));
}

TEST_F(Retention, SparesASessionWhoseConfirmationsWaitBehindItsOwnPublishes) {
  plan.settings[setting::session_limit] = 5s;
  plan.settings[setting::unsaved_bytes] = 4 << 10;
  plan.settings[setting::pending_bytes] = 7 << 10;  // A few waiting events then stop a connection from being read.
  plan.shape.groups_per_broker = 2;                 // One of a1's groups then has a backup other than the stream's.
  begin();
  Publisher& far_pub = publisher("far-feed", "b1");
  std::vector<Subscriber*> subs{&reader("desk1", "a1"), &reader("desk2", "a1")};
  std::vector<Publisher*> pubs;
  for (Subscriber* sub : subs) pubs.push_back(&sub->app().publisher(sub->name() + "-feed"));
  for (Publisher* pub : pubs) acknowledged(pub->publish({"blue"}));

  cluster->etcd().set_down(true);
  backup().drive().set_slow(80s);
  for (int event = 0; event < 20; ++event) {
    for (Publisher* pub : pubs) pub->publish({.topic = "blue", .payload_bytes = 1000});
    pass(10ms);
  }
  for (int second = 0; second < 30; ++second) {
    far_pub.publish({"red"});
    pass(1s);
  }
  backup().drive().set_slow({});
  cluster->etcd().set_down(false);
  pass(90s);
  for (Subscriber* sub : subs) expect_not_ended(*sub);
}

TEST_F(Retention, EndsASessionThatReadsMoreSlowlyThanItsEventsCome) {
  plan.settings[setting::session_limit] = 10s;
  plan.settings[setting::client_backlog_bytes] = 16 << 10;
  plan.network.window_bytes = 16 << 10;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = reader("desk");
  sub.life().may_end_with = Code::session_expired;
  sub.app().set_reading_time(220us);
  fill(pub, 60);
  EXPECT_EQ(sub.ending(), Code::session_expired);
}

/// The parameter is the size of its connection's buffers. It reads and confirms all the time, at half the feed's rate.
class ASteadilySlowReader : public Retention, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, ASteadilySlowReader, testing::Values(2 << 10, 16 << 10, 32 << 20));

TEST_P(ASteadilySlowReader, ExpiresOnceItIsAsFarBehindAsItsLimitAndNoSooner) {
  plan.settings[setting::session_limit] = 10s;
  plan.settings[setting::client_backlog_bytes] = GetParam();
  plan.network.window_bytes = std::min(GetParam(), 64 << 10);
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = reader("desk");
  sub.life().may_end_with = Code::session_expired;
  sub.app().set_reading_time(40us);
  const Duration began = world.now();
  while (expired() == 0 && world.now() - began < 2min)
    for (int event = 0; event < 50; ++event, pass(20ms)) pub.publish({.topic = "red", .payload_bytes = 950});
  EXPECT_THAT((world.now() - began) / 1s, AllOf(testing::Ge(18), testing::Le(35)));
  EXPECT_EQ(ending_of(sub), Code::session_expired);
}

/// Each piece of a replay overfills the small buffer for a moment. It is the brokers that cannot keep up with the feed.
TEST_F(Retention, SparesAClientThatReadsEachBurstAtOnce) {
  plan.settings[setting::session_limit] = 1s;
  plan.settings[setting::client_backlog_bytes] = plan.settings[setting::catch_up_buffer_bytes] =
      plan.settings[setting::replay_cache_bytes] = 512;
  plan.settings[setting::chunk_bytes] = 256;
  plan.network.window_bytes = 1'000'000;
  plan.network.between_sites = 100ms;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = reader("desk");
  for (int event = 0; event < 3000; ++event, pass(1ms)) pub.publish({.topic = "red", .payload_bytes = 1000});
  pass(3s);
  EXPECT_LT(sub.received().size(), 3000u) << "it must be further behind than its limit";
  world.run_until([&] { return sub.ending() || sub.received().size() == 3000; }, 3min, 1s);
  expect_not_ended(sub);
}

/// A fence between the sites takes several times `watermark_interval`, and so does each round.
TEST_F(Retention, EndsASessionOnTimeThoughRoundsAreSlow) {
  plan.settings[setting::session_limit] = 30s;
  plan.settings[setting::watermark_interval] = 100ms;
  plan.network.between_sites = 150ms;
  begin();
  Subscriber& sub = reader("desk");
  pass(15s);
  leave(sub);
  pass(30s);
  EXPECT_EQ(expired(), 0);
  pass(3s);
  sub.life().may_end_with = Code::session_expired;
  EXPECT_EQ(ending_of(successor(sub)), Code::session_expired);
}

TEST_F(Retention, EndsASessionThatKeepsComingBackAndNeverConfirms) {
  plan.settings[setting::session_limit] = 10s;
  begin();
  Publisher& pub = publisher();
  Subscriber* sub = &reader("desk");
  sub->life().may_end_with = Code::session_expired;
  App& app = sub->app();
  app.set_confirming(false);
  for (int visit = 0; visit < 100 && !sub->ending(); ++visit) {
    sub->drop();
    sub = &app.subscriber(sub->life());
    publish_bulk(pub, "red", 1);
    pass(400ms);
    for (Socket* socket : cluster->network().open_sockets())
      if (socket->host == &app.host()) cluster->network().reset(*socket);
  }
  EXPECT_EQ(sub->ending(), Code::session_expired);
}

TEST_F(Retention, EndsASessionThatNeverConfirmsWhileItsConnectionFloodsAHealthyStream) {
  plan.settings[setting::session_limit] = 5s;
  plan.settings[setting::unsaved_bytes] = 4 << 10;
  plan.settings[setting::pending_bytes] = 7 << 10;  // A few waiting events then stop a connection from being read.
  plan.flush_time = 100ms;
  begin();
  Subscriber& sub = reader("desk", "a1");
  sub.life().may_end_with = Code::session_expired;
  Publisher& flood = sub.app().publisher("flood");
  acknowledged(flood.publish({"blue"}));
  sub.app().set_confirming(false);
  for (int step = 0; step < 1000 && !sub.ending(); ++step) {
    flood.publish({.topic = "red", .payload_bytes = 5000});
    pass(30ms);
  }
  EXPECT_EQ(sub.ending(), Code::session_expired);
  pass(3min);  // Let the rest of the flood be answered.
}

class NeverConfirming : public Retention, public testing::WithParamInterface<Stall> {};
INSTANTIATE_TEST_SUITE_P(, NeverConfirming,
                         testing::Values(Stall::first_change, Stall::later_change, Stall::routine_checkpoint));

TEST_P(NeverConfirming, EndsAtTheTimeLimit) {
  plan.settings[setting::session_limit] = 5s;
  begin();
  Publisher& pub = publisher();
  Subscriber& neighbour = reader("neighbour");
  SilentClient silent(*cluster, edge(), "silent");
  ASSERT_TRUE(silent.fall_silent(GetParam()));
  fill(pub, 30);
  EXPECT_TRUE(silent.has_expired());
  until([&] { return primary().drive().used_bytes() < 100'000; }, "the log to be trimmed");
  expect_not_ended(neighbour);
}

TEST_P(NeverConfirming, GetsPublishesRefusedIfItHasNoTimeLimit) {
  begin();
  shrink_all();
  Publisher& pub = publisher();
  Subscriber& neighbour = reader("neighbour");
  SilentClient silent(*cluster, edge(), "silent");
  ASSERT_TRUE(silent.fall_silent(GetParam()));
  EXPECT_TRUE(fill_until_refused(pub));
  pass(1min);
  EXPECT_EQ(expired(), 0);
  silent.leave();
  expect_not_ended(neighbour);
}

// ---- Without a time limit ----

TEST_F(Retention, KeepsANamedSessionThroughALunchBreakButNotATemporaryOne) {
  begin();
  Publisher& pub = publisher();
  Subscriber &named = absentee("named"), &temporary = reader("~temporary");
  temporary.life().may_end_with = Code::session_expired;
  temporary.app().pause();
  for (int minute = 0; minute < 60; ++minute) {
    publish_bulk(pub, "red", 5);
    pass(1min);
  }
  expect_not_ended(successor(named));
  temporary.app().resume();
  EXPECT_EQ(ending_of(temporary), Code::session_expired);
}

TEST_F(Retention, WarnsOfTheOldestSessionUntilItIsDeleted) {
  begin();
  shrink_all();
  Publisher& pub = publisher();
  Subscriber& present = reader("present");
  Subscriber& oldest = absentee("oldest");
  fill(pub, 15);
  Subscriber& younger = absentee("younger", "a4");
  EXPECT_THAT(cluster->report().warnings, testing::IsEmpty());

  fill(pub, 30);
  EXPECT_THAT(cluster->report().warnings, Contains(AllOf(HasSubstr("oldest"), HasSubstr(kStream))));

  erase(oldest);
  expect_not_ended(successor(younger));
  expect_not_ended(present);
  pass(10s);
  EXPECT_THAT(cluster->report().warnings, testing::IsEmpty());
}

/// Three sessions leave one after another, and then a new backup fetches the history that they hold back.
class FetchedHistory : public Retention {
 protected:
  void SetUp() override {
    plan.settings[setting::segment_bytes] = 32 << 10;
    plan.settings[setting::chunk_bytes] = 1 << 10;
    begin();
    shrink_all();
    pub = &publisher();
    for (const char* name : {"oldest", "middle", "youngest"}) {
      absent.push_back(&absentee(name));
      fill_slowly(20);
    }
    // Events go on arriving during the fetch, so that every segment of history has some newer entries too.
    replacement().host().distance = 5ms;
    kill_for_good(backup());
    for (int event = 0; event < 600; ++event) {
      pub->publish({"red"});
      pass(10ms);
    }
    until_replicated();
    replacement().host().distance = {};
    ASSERT_EQ(holder(kStream, "backup").name(), replacement().name());
  }
  /// Fills slowly, so that the margin, which is a minute's growth, stays small.
  void fill_slowly(int percent) {
    for (; percent > 0; --percent) {
      fill(*pub, 1);
      pass(4s);
    }
  }
  /// Deletes the oldest session that is left within a fifth of a second of the budget running out.
  void fill_and_erase(Subscriber& oldest) {
    for (int event = 0; event < 2500 && used_percent() < 100; ++event) {
      acknowledged(pub->publish({.topic = "red", .payload_bytes = 350}));
      pass(200ms);
    }
    ASSERT_GE(used_percent(), 100);
    erase(oldest);
  }
  std::uint64_t used_percent() {
    std::uint64_t most = 0;
    for (Machine* machine : cluster->machines()) {
      ClusterReport report;
      report.add(machine->name(), cluster->ask(*machine, R"({"op":"report"})"));
      most = std::max(most, report.totals["retention_used_percent"]);
    }
    return most;
  }
  std::uint64_t rewritten() { return cluster->report().totals["bytes_rewritten"]; }
  /// The sessions that are left must then be served from what the new backup has on its disk.
  void lose_the_primary() {
    until_replicated();
    kill_for_good(primary());
    pass(1s);
    ASSERT_EQ(holder(kStream, "primary").name(), replacement().name());
  }

  Publisher* pub = nullptr;
  std::vector<Subscriber*> absent;
};

TEST_F(FetchedHistory, IsFreedOldestFirst) {
  for (const int oldest : {0, 1}) {
    fill_and_erase(*absent[oldest]);
    fill_slowly(10);
    ASSERT_LT(used_percent(), 100);
  }
  EXPECT_THAT(rewritten(), AllOf(testing::Gt(0), testing::Lt(kRoom / 5)));
  lose_the_primary();
  expect_not_ended(successor(*absent[2]));
}

class InterruptedCleaning : public FetchedHistory, public testing::WithParamInterface<std::tuple<Crash, int>> {};

TEST_P(InterruptedCleaning, LosesNothingAndIsTakenUpAgain) {
  const auto [crash, delay_ms] = GetParam();
  fill_and_erase(*absent[0]);
  ASSERT_EQ(rewritten(), 0);
  const std::uint64_t used = replacement().drive().used_bytes();
  for (const Duration end = world.now() + 10s; rewritten() == 0 && world.now() < end;) pass(1ms);
  ASSERT_GT(rewritten(), 0);
  pass(delay_ms * 1ms);
  // The primary goes too, or the stream would simply take another backup.
  for (Machine* machine : cluster->machines()) machine->crash(crash);
  for (Machine* machine : cluster->machines())
    if (!machine->gone) machine->start();
  until_replicated();
  pass(20s);
  ASSERT_EQ(holder(kStream, "backup").name(), replacement().name());
  EXPECT_LT(replacement().drive().used_bytes(), used - kRoom / 10);
  lose_the_primary();
  expect_not_ended(successor(*absent[1]));
  expect_not_ended(successor(*absent[2]));
}

INSTANTIATE_TEST_SUITE_P(Retention, InterruptedCleaning,
                         testing::Combine(testing::Values(Crash::killed, Crash::power_cut), testing::Values(0, 3, 8)));

TEST_F(Retention, HeedsTheBackupsDiskToo) {
  begin();
  shrink(backup());
  Publisher& pub = publisher();
  Subscriber& absent = absentee("absent");
  fill(pub, 60);
  EXPECT_EQ(holder(kStream, "backup").name(), backup().name());
  EXPECT_THAT(cluster->report().warnings, Contains(AllOf(HasSubstr("absent"), HasSubstr(kStream))));
  EXPECT_TRUE(fill_until_refused(pub) || holder(kStream, "backup").name() != backup().name());
  expect_not_ended(successor(absent));
}

TEST_F(Retention, EndsNoSessionThatHasNoFilters) {
  begin();
  shrink_all();
  Publisher& pub = publisher();
  Subscriber& idle = reader("idle");
  acknowledged(idle.unsubscribe(1));
  idle.app().kill();
  fill(pub, 150);
  Subscriber& again = successor(idle);
  ASSERT_TRUE(again.active());
  acknowledged(again.subscribe(1, topic_is("red")));
  until_received(again, pub.publish({"red"}));
}

TEST_F(Retention, RefusesNoPublishForAnOpenSessionThatHasNoFiltersAndDoesNotConfirm) {
  begin();
  shrink_all();
  Publisher& pub = publisher();
  Subscriber& idle = reader("idle");
  acknowledged(idle.unsubscribe(1));
  idle.app().set_confirming(false);
  fill(pub, 150);
  idle.app().set_confirming(true);
  ASSERT_TRUE(idle.active());
  acknowledged(idle.subscribe(1, topic_is("red")));
  until_received(idle, pub.publish({"red"}));
}

TEST_F(Retention, SparesAnAbsentSessionThatIsOwedNoneOfWhatFillsTheDisks) {
  begin();
  shrink_all();
  Subscriber& absent = subscriber("absent");
  acknowledged(absent.subscribe(1, topic_is("blue")));
  absent.app().kill();
  EXPECT_TRUE(fill_until_refused(publisher()));
  pass(1min);
  expect_not_ended(successor(absent));
}

TEST_F(Retention, SparesAnAbsentSessionThatIsOwedEverythingUntilAFloodOfOtherEvents) {
  begin();
  shrink_all();
  Publisher& pub = publisher();
  Subscriber& absent = absentee("absent");
  for (int percent = 0; percent < 42; ++percent) {
    fill(pub, 1);
    pass(100ms);
  }
  ASSERT_THAT(cluster->report().warnings, Contains(HasSubstr("absent")));
  cluster->history().disk_was_full = true;
  for (int event = 0; event < 100; ++event) answered(pub.publish({.topic = "blue", .payload_bytes = 10'000}));
  pass(1min);
  expect_not_ended(successor(absent));
}

TEST_F(Retention, SparesASessionThatComesBackSlowlyToWhatItWasSparedWith) {
  plan.settings[setting::client_backlog_bytes] = 16 << 10;
  plan.network.window_bytes = 16 << 10;
  begin();
  shrink_all();
  Publisher& pub = publisher();
  Subscriber& absent = absentee("absent");
  fill(pub, 20);
  EXPECT_TRUE(fill_until_refused(pub, "blue"));
  Subscriber& back = successor(absent);
  back.app().set_reading_time(100us);
  pass(1min);
  expect_not_ended(back);
}

TEST_F(Retention, SparesASessionWhoseClientIsCutOff) {
  begin();
  shrink_all();
  Subscriber& sub = reader("desk");
  Publisher& pub = publisher();
  cluster->cut({&sub.app().host()}, cluster->hosts_other_than(sub.app().host()));
  EXPECT_TRUE(fill_until_refused(pub));
  pass(1min);
  release_all();
  pass(20s);
  expect_not_ended(sub);
}

TEST_F(Retention, SparesASessionWhoseClientIsCutOffFromTheBrokerThatProxiesIt) {
  begin();
  shrink_all();
  Subscriber& sub = reader("desk");
  Publisher& pub = publisher();
  cluster->cut({&sub.app().host()}, {&edge().host()});
  pass(20s);
  until_received(sub, pub.publish({"red"}));
  ASSERT_EQ(sub.broker(), edge().name());
  cluster->cut({&sub.app().host()}, cluster->hosts_other_than(sub.app().host()));
  // So little is sent to the client that the proxy never stops reading for it.
  acknowledged(pub.publish({"red"}));
  EXPECT_TRUE(fill_until_refused(pub, "blue"));
  pass(1min);
  release_all();
  pass(20s);
  expect_not_ended(sub);
}

/// The client hears nothing and hangs up, and that does reach the broker.
TEST_F(Retention, SparesASessionWhoseClientGaveUpOnASilentConnection) {
  begin();
  shrink_all();
  Subscriber& sub = successor(absentee("desk"));
  acknowledged(sub.subscribe(2, topic_is("red")));
  Publisher& pub = publisher();
  cluster->cut({&sub.app().host()}, cluster->hosts_other_than(sub.app().host()));
  cluster->network().heal(sub.app().host(), edge().host());
  EXPECT_TRUE(fill_until_refused(pub));
  pass(1min);
  release_all();
  pass(20s);
  expect_not_ended(sub);
}

TEST_F(Retention, SparesASessionWhoseProxyHasCrashed) {
  begin();
  shrink_all();
  Subscriber& sub = reader("desk");
  Publisher& pub = publisher();
  cluster->cut({&sub.app().host()}, {&edge().host()});
  pass(20s);
  until_received(sub, pub.publish({"red"}));
  ASSERT_EQ(sub.broker(), edge().name());
  const std::vector<Socket*> sockets = cluster->network().open_sockets();
  std::vector<Machine*> proxies;
  for (Machine* machine : cluster->machines()) {
    const auto joins = [&](Socket* end) {
      return end->host == &machine->host() && end->peer->host == &sub.app().host();
    };
    if (machine != &edge() && std::ranges::any_of(sockets, joins)) proxies.push_back(machine);
  }
  ASSERT_EQ(proxies.size(), 1u);
  cluster->cut({&sub.app().host()}, cluster->hosts_other_than(sub.app().host()));
  proxies.front()->crash();
  proxies.front()->start();
  pass(20s);
  EXPECT_TRUE(fill_until_refused(pub));
  pass(1min);
  release_all();
  pass(20s);
  expect_not_ended(sub);
}

TEST_F(Retention, SparesASessionWhoseMachineHasLostPower) {
  begin();
  shrink_all();
  Publisher& pub = publisher();
  Subscriber& sub = reader("desk");
  cluster->network().set_power(sub.app().host(), false);
  sub.app().kill();
  EXPECT_TRUE(fill_until_refused(pub));
  expect_not_ended(successor(sub));
}

TEST_F(Retention, SparesASessionThatAFirewallResetsAndKeepsOut) {
  begin();
  shrink_all();
  Publisher& pub = publisher();
  Subscriber& sub = reader("desk");
  sub.app().pause();  // It is kept out for as long as the firewall refuses it.
  for (Socket* socket : cluster->network().open_sockets())
    if (socket->host == &sub.app().host()) cluster->network().reset(*socket);
  EXPECT_TRUE(fill_until_refused(pub));
  sub.app().resume();
  pass(20s);
  expect_not_ended(sub);
}

TEST_F(Retention, SparesAConnectedSessionWhoseProcessIsPaused) {
  begin();
  shrink_all();
  Publisher& pub = publisher();
  Subscriber& sub = reader("desk");
  sub.app().pause();
  acknowledged(pub.publish({"red"}));
  EXPECT_TRUE(fill_until_refused(pub, "blue"));
  sub.app().resume();
  pass(20s);
  expect_not_ended(sub);
}

TEST_F(Retention, SparesAClosedSessionAfterItsGroupHasFailedOver) {
  begin();
  shrink_all();
  Subscriber& absent = reader("absent");
  leave(absent);
  kill_for_good(edge());
  EXPECT_TRUE(fill_until_refused(publisher()));
  expect_not_ended(successor(absent));
}

TEST_F(Retention, EndsNoOpenSessionThatHasNoFiltersThoughItsConnectionHasStalled) {
  begin();
  shrink_all();
  Publisher& pub = publisher();
  Subscriber& busy_one = reader("busy");
  Subscriber& idle = busy_one.app().subscriber(cluster->new_session("idle"));
  acknowledged(idle.subscribe(1, topic_is("blue")));
  acknowledged(idle.unsubscribe(1));
  idle.app().set_confirming(false);
  EXPECT_TRUE(fill_until_refused(pub));
  idle.app().set_confirming(true);
  pass(20s);
  EXPECT_EQ(expired(), 0);
  ASSERT_TRUE(idle.active());
  acknowledged(idle.subscribe(1, topic_is("red")));
  until_received(idle, pub.publish({"red"}));
}

TEST_F(Retention, CountsTheMemoryThatIndexesTheLogs) {
  plan.settings[setting::log_index_bytes] = 2000 * SpaceBudget::kIndexBytesPerRecord;
  begin();
  Publisher& pub = publisher();
  Subscriber& absent = absentee("absent");
  fill(pub, 130);
  EXPECT_THAT(cluster->report().warnings, Contains(HasSubstr("log_index_bytes")));
  EXPECT_TRUE(fill_index_until_refused(pub));
  expect_not_ended(successor(absent));
}

TEST_F(Retention, GivesTheIndexASixthOfTheMemoryLimitAndShedsNobodyForIt) {
  plan.settings[setting::memory_limit] = 6 * 2000 * SpaceBudget::kIndexBytesPerRecord;
  begin();
  Publisher& pub = publisher();
  Subscriber& absent = absentee("absent");
  fill(pub, 130);
  EXPECT_THAT(cluster->report().warnings, Contains(HasSubstr("log_index_bytes")));

  // With the index this is over 85% of the limit, and without it below.
  const std::uint64_t near_limit = plan.settings[setting::memory_limit] / 100 * 85;
  primary().memory_in_use = near_limit + 500 * SpaceBudget::kIndexBytesPerRecord;
  pass(1s);
  EXPECT_THAT(cluster->report().warnings, testing::Not(Contains(HasSubstr("memory_limit"))));
  primary().memory_in_use = near_limit + 2000 * SpaceBudget::kIndexBytesPerRecord;
  pass(1s);
  EXPECT_THAT(cluster->report().warnings, Contains(HasSubstr("memory_limit")));

  primary().memory_in_use = 0;
  EXPECT_TRUE(fill_index_until_refused(pub));
  expect_not_ended(successor(absent));
}

TEST_F(Retention, RefusesPublishesUntilTheAbsentSessionIsBack) {
  begin();
  shrink_all();
  Publisher& pub = publisher();
  Subscriber& absent = absentee("absent");
  EXPECT_TRUE(fill_until_refused(pub));
  pass(10min);
  EXPECT_THAT(cluster->report().warnings, Contains(AllOf(HasSubstr("absent"), HasSubstr("refused"))));

  expect_not_ended(successor(absent));
  pass(10s);
  acknowledged(pub.publish({"red"}));
}

TEST_F(Retention, EndsNobodyForRoomWhileNamesCannotBeLookedUp) {
  begin();
  shrink_all();
  Publisher& pub = publisher();
  Subscriber& absent = absentee("absent");
  pass(30s);
  cluster->etcd().set_down(true);
  EXPECT_TRUE(fill_until_refused(pub));
  EXPECT_THAT(cluster->report().warnings, Contains(HasSubstr("absent")));

  cluster->etcd().set_down(false);
  pass(5s);  // A client that has been refused for long does not try again at once.
  expect_not_ended(successor(absent));
}

TEST_F(Retention, EndsNobodyWhenSomethingElseHasFilledTheDisks) {
  begin();
  Publisher& pub = publisher();
  Subscriber& absent = absentee("absent");
  fill(pub, 30);
  for (Machine* machine : cluster->machines()) machine->drive().set_full(true);
  pass(60s);
  for (Machine* machine : cluster->machines()) machine->drive().set_full(false);
  expect_not_ended(successor(absent));
}

TEST_F(Retention, EndsNobodyWhileALogCanMoveOffADiskThatFilledAllAtOnce) {
  begin();
  Publisher& pub = publisher();
  Subscriber& absent = absentee("absent");
  fill(pub, 30);
  primary().drive().set_free(plan.settings[setting::disk_reserve_bytes]);
  pass(60s);
  EXPECT_NE(holder(kStream, "primary").name(), primary().name());
  expect_not_ended(successor(absent));
}

TEST_F(Retention, EndsNobodyWhileASiteThatIsCutOffHoldsTheLogsBack) {
  begin();
  shrink_all();
  Publisher& pub = publisher();
  Subscriber& far = reader("far");
  Subscriber& absent = absentee("absent", "a4");
  pass(30s);
  cut_sites_apart();
  EXPECT_TRUE(fill_until_refused(pub));
  pass(30s);
  EXPECT_EQ(expired(), 0);

  Subscriber& again = app_near("a4").subscriber(absent.life());
  release_all();
  expect_not_ended(far);
  until([&] { return again.opened() || again.left(); }, "the session to open");
}

}  // namespace
}  // namespace weir::sim
