// What `weir status` says of each kind of stall.

#include "tests/sim/nodes/status.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "admin/status/fields.h"
#include "core/cluster/settings.h"
#include "core/log/settings.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class Status : public Story {
 protected:
  /// By default this returns before any broker could time out, so it shows what the health check itself found.
  std::vector<std::string> problems(Duration patience = 300ms) {
    std::vector<std::string> texts;
    for (const admin::Problem& problem : status_of(*cluster, patience).problems) texts.push_back(problem.text);
    return texts;
  }

  void begin_healthy() {
    begin();
    until_healthy();
  }

  void until_healthy() {
    for (int looks = 0; looks < 100 && !problems().empty(); ++looks) pass(100ms);
    ASSERT_THAT(problems(), IsEmpty());
  }

  /// Asks as /metrics does, which begins a health check and does not wait for it.
  std::size_t problems_scraped_from(Machine& machine) {
    return admin::list(boost::json::parse(cluster->ask(machine, R"({"op":"report","check_ms":0})")), "problems").size();
  }
};

TEST_F(Status, IsHealthyAtEveryLookWhileBusy) {
  begin_healthy();
  keep_busy(publisher(), subscriber());
  for (int look = 0; look < 100; ++look) ASSERT_THAT(problems(), IsEmpty());
}

TEST_F(Status, IsHealthyWithSitesASecondApart) {
  plan.network.dial_timeout = 4s;
  plan.network.between_sites = 500ms;
  begin();
  keep_busy(publisher(), subscriber());
  pass(10s);
  for (int look = 0; look < 10; ++look) {
    // Someone else's check has just begun, and ours has to wait for that one.
    for (Machine* machine : cluster->machines()) EXPECT_EQ(problems_scraped_from(*machine), 0);
    ASSERT_THAT(problems(6s), IsEmpty());
  }
}

TEST_F(Status, AddsNothingToAStream) {
  begin_healthy();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, everything()));
  sub.app().kill();
  pass(5s);
  const std::uint64_t kept = cluster->report().find(kStream, "primary")->entries_kept;
  for (int look = 0; look < 20; ++look) ASSERT_THAT(problems(), IsEmpty());
  EXPECT_EQ(cluster->report().find(kStream, "primary")->entries_kept, kept);
}

TEST_F(Status, NamesADiskThatHasJustHungThoughNothingIsBeingWritten) {
  begin_healthy();
  backup().drive().set_slow(1h);
  EXPECT_THAT(problems(), AllOf(Contains("a2: its disk does not finish a write"),
                                Contains("a1: writes to sessions-a1-0 are waiting for the disk of the backup a2"),
                                Contains("a2: writes to sessions-a2-0 are waiting for its own disk")));
}

TEST_F(Status, NamesTheStreamAndTheRelayThatDeliveriesWaitFor) {
  begin_healthy();
  hold(primary().host(), relay().host());
  EXPECT_THAT(problems(),
              Contains("b5: deliveries and changes are waiting for stream-0: nothing new arrives from the relay b3"));
  release_all();
  until_healthy();
}

TEST_F(Status, NamesAReplayThatStallsWhileLiveEventsFlow) {
  begin_healthy();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, everything()));
  sub.app().kill();
  publish_bulk(pub, "red", 200);  // So many that the edge asks the primary for them, and not its relay.

  hold(primary().host(), edge().host());
  successor(sub);
  pass(100ms);
  EXPECT_THAT(problems(),
              testing::ElementsAre(HasSubstr("b5: sessions that are catching up are waiting for stream-0")));
  release_all();
  until_healthy();
}

TEST_F(Status, NamesAnEdgeWhoseChangesAreStuckWhileAllElseFlows) {
  begin_healthy();
  Subscriber& sub = subscriber();
  edge().process().workers().holds_background_jobs = true;
  const Change& change = sub.subscribe(1, topic_is(std::string(5000, 'a')));  // A worker compiles a long selector.
  EXPECT_THAT(problems(3s), Contains("b5: changes of filter are waiting in its queues"));
  EXPECT_EQ(change.answered, kNotYet);
  edge().process().workers().holds_background_jobs = false;
  until_healthy();
}

TEST_F(Status, NamesABackupThatDoesNotAnswer) {
  begin_healthy();
  hold(backup().host(), primary().host());
  EXPECT_THAT(problems(), Contains(AllOf(HasSubstr("a1: writes to stream-0"), HasSubstr("answer from the backup a2"))));
  release_all();
  until_healthy();
}

TEST_F(Status, NamesTheOneBrokerThatCannotReachEtcd) {
  begin_healthy();
  hold(edge().host(), cluster->etcd().host());
  EXPECT_THAT(problems(3s), testing::ElementsAre(HasSubstr("b5: it gets no answer from this cluster's etcd")));
  release_all();
  until_healthy();
}

TEST_F(Status, NamesAStreamThatRefusesPublishes) {
  begin_healthy();
  for (Machine* machine : cluster->machines()) machine->drive().set_full(true);
  pass(5s);
  EXPECT_THAT(problems(), AllOf(Contains("a1: stream-0 refuses publishes, because the disk of a1 is nearly full"),
                                Contains(HasSubstr("no third broker has room"))));
}

TEST_F(Status, IsHealthyOnceOnlyOldSnapshotsFillTheRoomForEvents) {
  plan.settings[setting::segment_bytes] = 2 << 10;
  plan.settings[setting::retention_bytes] = 64 << 10;
  plan.brokers_in_site = {2};
  plan.shape.sites = 1;
  begin_healthy();
  Subscriber& sub = subscriber("desk", "a1");
  for (SubscriptionId id = 1; id <= 60; ++id)
    acknowledged(sub.subscribe(id, topic_is(std::string(100, 'a' + id % 20))));
  cluster->history().disk_was_full = true;
  for (int change = 0; change < 500; ++change) {
    sub.modify(1, topic_is(std::string(100, 'a' + change % 20)));
    pass(20ms);
  }
  pass(5s);
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(Status, NamesABrokerThatCouldNotReplaceItsPartner) {
  begin_healthy();
  std::vector<Host*> others = cluster->hosts_other_than(primary().host());
  std::erase(others, &backup().host());
  std::erase(others, &cluster->etcd().host());
  cluster->cut({&primary().host()}, others);
  pass(3s);
  EXPECT_THAT(problems(6s), Contains(HasSubstr("a1: it has no third broker to fail over to")));
  release_all();
  until_healthy();
}

TEST_F(Status, ShowsAStallToThoseWhoDoNotWaitOnceItIsOverdue) {
  begin_healthy();
  cluster->etcd().set_down(true);
  EXPECT_EQ(problems_scraped_from(edge()), 0);
  pass(7s);
  EXPECT_EQ(problems_scraped_from(edge()), 1);
  cluster->etcd().set_down(false);
  pass(2s);
  EXPECT_EQ(problems_scraped_from(edge()), 0);
}

TEST_F(Status, StillTellsOfALostPeerAfterMinutes) {
  begin_healthy();
  kill_for_good(primary());
  pass(3min);
  const boost::json::value report = boost::json::parse(cluster->ask(backup(), R"({"op":"report"})"));
  EXPECT_THAT(boost::json::serialize(report.at("recent_notices")),
              AllOf(HasSubstr("peer_down"), HasSubstr("took_over")));
}

TEST_F(Status, LeavesNothingInTheJournalThatARestartWouldTakeForALog) {
  begin_healthy();
  for (Machine* machine : cluster->machines()) machine->crash();
  for (Machine* machine : cluster->machines()) machine->start();
  until_healthy();
}

}  // namespace
}  // namespace weir::sim
