// The open faults of restores and recoveries. Each story checks the right behaviour, and that check is expected to
// fail.

#include "tests/sim/stories/restore_story.h"
#include "tests/support/known_issue.h"

namespace weir::sim {
namespace {

class GivenUpSite : public Restore {
 protected:
  enum class Calls { dropped, dropped_unless_to_etcd, refused };

  /// Separates site a, its publisher and `island` from the rest, and gives up the stream from site b.
  bool acknowledges_afterwards(std::vector<Host*> island, Calls calls = Calls::dropped) {
    Publisher& pub = feed();
    acknowledged(pub.publish({"red"}));
    island.push_back(&pub.app().host());
    for (const char* name : {"a1", "a2", "a3", "a4"}) island.push_back(&broker(name).host());
    std::vector<Host*> others = cluster->hosts_other_than(*island.front());
    std::erase_if(others, [&](Host* host) { return std::ranges::count(island, host) > 0; });
    if (calls == Calls::dropped_unless_to_etcd) std::erase(others, &cluster->etcd().host());
    if (calls == Calls::refused)
      refuse_between(island, others);
    else
      cluster->cut(island, others);
    pass(5s);

    const char* const order = R"({"op":"recover","log":"stream-0","empty":true})";
    bool is_given_up = false;
    for (int attempt = 0; attempt < 60 && !is_given_up; ++attempt)
      is_given_up = cluster->ask(broker("b2"), order).find("error") == std::string::npos;
    const Publication& late = pub.publish({"red"});
    pass(10s);
    pub.app().kill();
    return is_given_up && late.acknowledged();
  }

 private:
  void refuse_between(const std::vector<Host*>& island, const std::vector<Host*>& others) {
    for (const Host* inside : island) {
      for (const Host* outside : others) {
        cluster->network().refuse(*inside, *outside);
        cluster->network().refuse(*outside, *inside);
      }
    }
  }
};

TEST_F(GivenUpSite, DoesNotYetStopBehindAFirewallThatRefusesCalls) {
  begin();
  const bool goes_on = acknowledges_afterwards({}, Calls::refused);
  EXPECTED_TO_FAIL(EXPECT_FALSE(goes_on));
}

TEST_F(GivenUpSite, DoesNotYetStopIfItStillReachesEtcd) {
  begin();
  const bool goes_on = acknowledges_afterwards({}, Calls::dropped_unless_to_etcd);
  EXPECTED_TO_FAIL(EXPECT_FALSE(goes_on));
}

TEST_F(GivenUpSite, DoesNotYetStopIfPartOfAnotherSiteIsCutOffWithIt) {
  begin();
  const bool goes_on = acknowledges_afterwards({&broker("b1").host()});
  EXPECTED_TO_FAIL(EXPECT_FALSE(goes_on));
}

class RestoreFaults : public Restore {
 protected:
  bool has_a_waiting_log() {
    return std::ranges::any_of(cluster->report().logs, [](const auto& log) {
      return std::ranges::none_of(log.second, &ClusterReport::Copy::in_sync);
    });
  }
};

TEST_F(RestoreFaults, ASessionIsNotYetToldBeforeItGetsEventsUnderAnOldFilter) {
  begin();
  absent_reader().life().over = true;  // It keeps the events from being trimmed.
  Subscriber& sub = reader("desk", topic_is("red"));
  pass(6s);
  back_up_all();
  acknowledged(sub.modify(1, topic_is("blue")));
  sub.app().kill();
  publish_once({"red"});
  pass(6s);
  // Only the two holders of its group keep their earlier snapshots.
  for (const char* name : {"a1", "a2", "a3", "a4", "b2", "b3", "b4"}) broker(name).drive().back_up();
  restore_all();
  until_replicated();
  Subscriber& back = successor(sub);
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECTED_TO_FAIL(EXPECT_THAT(back.received(), testing::IsEmpty()));
  sub.life().incarnations.front().changes.pop_back();  // The restore has undone it.
}

TEST_F(RestoreFaults, AFolderThatMissedItIsNotYetRefusedAfterARebuildOfEtcd) {
  begin();
  back_up_all();
  Machine& added = cluster->join(0);
  pass(10s);
  for (int round = 0; round < 3; ++round) fail_over_and_back(primary());
  kill_for_good(added);
  restore_all();
  command(broker("a3"), R"({"op":"rebuild","replace":0})");
  pass(10s);
  Subscriber& absent = absent_reader();
  absent.life().may_end_with.reset();
  const Publication& later = publish_once();
  added.start();
  pass(20s);
  EXPECTED_TO_FAIL(EXPECT_FALSE(added.up()));
  until_received(successor(absent), later);
}

TEST_F(RestoreFaults, SnapshotsDoNotYetStartUnaidedIfEtcdWasEmptiedBetweenThem) {
  begin();
  publish_once();
  back_up_all();
  cluster->etcd().lose_data();
  pass(15s);
  primary().crash();
  primary().drive().damage(Damage::emptied);
  fail_over_and_back(primary());
  publish_once();
  pass(6s);
  broker("b2").drive().back_up();
  restore_all();
  pass(60s);
  const bool waits = has_a_waiting_log();
  EXPECTED_TO_FAIL(EXPECT_FALSE(waits));
}

TEST_F(RestoreFaults, ABrokerThatJoinsJustBeforeEtcdIsEmptiedDoesNotYetFoundItsGroups) {
  begin();
  const std::string membership = cluster->etcd().keys().at(Membership::kKey).bytes;
  Machine& added = cluster->join(0);
  ASSERT_TRUE(
      world.run_until([&] { return cluster->etcd().keys().at(Membership::kKey).bytes != membership; }, 30s, 1ms));
  isolate(added);
  pass(50ms);
  cluster->etcd().lose_data();
  release_all();
  pass(60s);
  ASSERT_TRUE(added.up());
  const bool waits = has_a_waiting_log();
  EXPECTED_TO_FAIL(EXPECT_FALSE(waits));
  command(added, R"({"op":"recover","log":"sessions-a5-0","empty":true})");
  until_replicated();
}

TEST_F(RestoreFaults, AGroupDoesNotYetHeedMarksOfALaterStartIfEtcdIsEmptiedToo) {
  begin();
  Subscriber& earlier = subscriber("desk", "a3");
  earlier.life().may_end_with = Code::data_lost;
  acknowledged(earlier.subscribe(1, everything()));
  earlier.app().kill();
  back_up_all();
  restart_all();
  Subscriber& sub = app_near("a3").subscriber(earlier.life());
  acknowledged(sub.modify(1, topic_is("red")));
  sub.app().kill();
  pass(12s);
  restart_all([this] {
    for (const char* name : {"a3", "a4"}) broker(name).drive().damage(Damage::rolled_back);
    cluster->etcd().lose_data();
  });
  pass(10s);
  recover_stuck_logs(/*empty=*/true);
  Subscriber& back = successor(sub);
  pass(10s);
  EXPECTED_TO_FAIL(EXPECT_EQ(back.ending(), Code::data_lost));
  sub.life().incarnations.at(1).changes.clear();  // The restore has undone it.
}

}  // namespace
}  // namespace weir::sim
