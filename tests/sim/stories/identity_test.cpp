// Two clusters that have the same names and addresses.

#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

class Identity : public Story {
 protected:
  void count_notices() {
    cluster->on_notice = [this](Machine& machine, std::string_view what) { ++said[machine.name()][std::string(what)]; };
  }

  void start_empty(const std::vector<Machine*>& machines) {
    for (Machine* machine : machines) machine->crash();
    for (Machine* machine : machines) {
      machine->drive().damage(Damage::emptied);
      machine->start();
    }
  }

  std::map<std::string, std::map<std::string, int>> said;  ///< By broker, then by kind.
};

TEST_F(Identity, ANewClusterTakesNothingFromAnOldOneThatIsSlowToStop) {
  begin();
  kill_for_good(primary());  // So that the old cluster's epochs are ahead of any in the new one.
  until_replicated();
  primary().gone = false;
  Machine& straggler = holder(kStream, "primary");
  std::vector<Machine*> others = cluster->machines();
  std::erase(others, &straggler);

  cluster->cut({&straggler.host()}, {&cluster->etcd().host()});
  for (Machine* machine : others) machine->crash();
  pass(100ms);
  cluster->etcd().lose_data();
  count_notices();
  start_empty(others);
  pass(10s);
  EXPECT_EQ(said[straggler.name()]["peer_up"], 0);
  EXPECT_EQ(said[straggler.name()]["foreign_peer"], 1);
  EXPECT_EQ(said[primary().name()]["foreign_peer"], 1);

  straggler.crash();
  release_all();
  start_empty({&straggler});
  until_replicated();
  keep_busy(publisher(), subscriber());
  pass(200ms);
}

TEST_F(Identity, RunningBrokersDoNotFollowEtcdIntoAnotherCluster) {
  begin();
  count_notices();
  // Most brokers start empty and found a new cluster, while the rest cannot reach etcd to prevent that.
  std::vector<Machine*> founders{&replacement()};
  std::vector<Host*> stragglers;
  for (Machine* machine : cluster->machines()) {
    if (machine->host().site == 1)
      founders.push_back(machine);
    else if (machine != &replacement())
      stragglers.push_back(&machine->host());
  }
  cluster->cut(stragglers, {&cluster->etcd().host()});
  for (Machine* machine : founders) machine->crash();
  pass(100ms);
  cluster->etcd().lose_data();
  start_empty(founders);
  pass(2s);
  release_all();
  pass(8s);
  EXPECT_FALSE(cluster->etcd().keys().contains("generation-1/membership"));
  EXPECT_EQ(said[primary().name()]["foreign_membership"], 1);
  EXPECT_EQ(said[replacement().name()]["foreign_peer"], 1);
  EXPECT_THAT(cluster->ask(primary(), R"({"op":"drain","broker":"b2","state":"draining"})"),
              testing::HasSubstr("error"));
}

}  // namespace
}  // namespace weir::sim
