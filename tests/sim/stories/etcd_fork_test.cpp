// etcd has two histories, which use the same revisions for different writes. Brokers may act on only one of them.

#include "tests/sim/stories/story.h"

#include "tests/support/known_issue.h"

namespace weir::sim {
namespace {

/// One new name is bound on each branch to another group, by a3 and by a4. The name must still have only one session.
class ForkedEtcd : public Story, public testing::WithParamInterface<std::vector<std::uint32_t>> {
 protected:
  Etcd& etcd() { return cluster->etcd(); }
  Host& first_broker() { return broker("a3").host(); }

  void SetUp() override {
    plan.brokers_in_site = GetParam();
    plan.shape = {.sites = std::uint32_t(GetParam().size()), .streams = 1, .lanes = 1, .groups_per_broker = 1};
    begin();
    pass(2s);
  }

  /// The two Opens overlap, so either process may lose the name.
  Subscriber& open(App& app) {
    SessionLife& life = cluster->new_session("desk");
    life.may_end_with = Code::fenced;
    return app.subscriber(life);
  }

  /// Nobody hears from the first broker until release_all(), so its write is not confirmed.
  void bind_on_the_first_branch(int later_writes) {
    App& app = app_near("a3");
    pass(100ms);
    etcd().fork(/*both_take_writes=*/false);
    for (Machine* other : cluster->machines())
      if (&other->host() != &first_broker()) hold(first_broker(), other->host());
    first = &open(app);
    until([&] { return cluster->has_in_directory("sessions/desk"); });
    while (later_writes-- > 0) {
      const std::string name = fmt::format("other{}", later_writes);
      app.subscriber(cluster->new_session(name));
      until([&] { return cluster->has_in_directory("sessions/" + name); });
    }
    pass(5ms);
  }

  void open_on_the_second_branch() {
    etcd().switch_branches();
    etcd().set_on_other_branch(first_broker(), true);
    second = &open(app_near("a4"));
    until([&] { return second->opened(); });
  }

  void expect_one_session() {
    pass(3s);
    etcd().end_fork();
    pass(10s);
    const auto ending = [](Subscriber* process) { return name_of(process->ending().value_or(Code::ok)); };
    ASSERT_THAT((std::array{ending(first), ending(second)}), testing::UnorderedElementsAre("ok", "fenced"));
    Subscriber& holder = first->ending() ? *second : *first;
    acknowledged(holder.subscribe(1, everything()));
    until_received(holder, acknowledged(publisher().publish({"red"})));
  }

  Subscriber *first = nullptr, *second = nullptr;
};

TEST_P(ForkedEtcd, AWriteIsNotConfirmedByAnotherOfTheSameRevision) {
  bind_on_the_first_branch(0);
  open_on_the_second_branch();
  release_all();
  expect_one_session();
}

TEST_P(ForkedEtcd, ALongerBranchDoesNotHideAConfirmedWriteWhenItLeadsAgain) {
  bind_on_the_first_branch(3);
  open_on_the_second_branch();
  etcd().set_down(true);
  release_all();
  pass(1s);
  etcd().switch_branches();
  etcd().end_fork();
  etcd().set_down(false);
  expect_one_session();
}

TEST_P(ForkedEtcd, AWriteThatIsReadFromOneBranchIsNotConfirmedBesideANewOneOfTheOther) {
  bind_on_the_first_branch(0);
  etcd().switch_branches();
  etcd().set_on_other_branch(first_broker(), true);
  release_all();
  second = &open(app_near("a4"));
  expect_one_session();
}

/// Like a folder that has missed a restore, it knows of a later generation than etcd, and not of a stream's last start.
TEST_P(ForkedEtcd, ABrokerThatStartedDuringARebuildStaysIfEtcdLosesThatRebuild) {
  Machine& late = broker("a4");
  const auto has_said = [&](std::string_view notice) {
    bool has = false;
    cluster->on_notice = [&](Machine& machine, std::string_view what) { has |= &machine == &late && what == notice; };
    until([&] { return has; }, notice);
    cluster->on_notice = [](Machine&, std::string_view) {};
  };
  for (Machine* machine : cluster->machines()) machine->crash();
  for (Machine* machine : cluster->machines())
    if (machine != &late) machine->start();
  pass(10s);
  etcd().back_up();
  command(broker("a1"), R"({"op":"rebuild","replace":0})");
  pass(2s);
  late.start();
  has_said("etcd_rebuilt");
  etcd().restore();
  pass(10s);
  EXPECT_TRUE(late.up());
}

using Sites = std::vector<std::uint32_t>;
INSTANTIATE_TEST_SUITE_P(Clusters, ForkedEtcd, testing::Values(Sites{4}, Sites{9}, Sites{4, 5}, Sites{4, 2, 2}));

/// Any two confirmations share a witness here.
using ForkedEtcdWithFiveWitnesses = ForkedEtcd;

TEST_P(ForkedEtcdWithFiveWitnesses, OnlyOneOfTwoBranchesThatTakeWritesAtOnceIsActedOn) {
  App &one = app_near("a3"), &other = app_near("a4");
  pass(100ms);
  etcd().fork(/*both_take_writes=*/true);
  etcd().set_on_other_branch(first_broker(), true);
  first = &open(one);
  second = &open(other);
  expect_one_session();
}

INSTANTIATE_TEST_SUITE_P(Clusters, ForkedEtcdWithFiveWitnesses, testing::Values(Sites{9}, Sites{4, 2, 2}));

using ForkedEtcdInTwoSites = ForkedEtcd;

/// Half of the witnesses are enough to confirm a write.
TEST_P(ForkedEtcdInTwoSites, TwoHalvesDoNotGiveOutOneName) {
  App &one = app_near("a3"), &other = app_near("b1");
  pass(100ms);
  etcd().fork(/*both_take_writes=*/true);
  std::array<std::vector<Host*>, 2> sites{{{&one.host()}, {&other.host()}}};
  for (Machine* machine : cluster->machines()) sites.at(machine->host().site).push_back(&machine->host());
  for (Host* host : sites[0]) etcd().set_on_other_branch(*host, true);
  pass(1200ms);  // A broker that has changed members first checks with both sites.
  cluster->cut(sites[0], sites[1]);
  first = &open(one);
  second = &open(other);
  pass(20s);
  EXPECT_FALSE(first->opened() && second->opened());
}

INSTANTIATE_TEST_SUITE_P(Clusters, ForkedEtcdInTwoSites, testing::Values(Sites{4, 5}));

class EtcdAndAWitnessGoBack : public ForkedEtcd {
 protected:
  using Names = std::vector<const char*>;

  /// Of the witnesses that answer, the only one that knew of the first session has forgotten it.
  bool gives_out_a_name_twice(Machine& forgetful, const Names& knowing_names, const Names& ignorant_names) {
    App &one = app_near(knowing_names.front()), &other = app_near(ignorant_names.front());
    etcd().back_up();
    forgetful.drive().back_up();
    std::vector<Host*> knowing{&one.host()}, ignorant{&other.host()};
    for (const char* name : knowing_names) knowing.push_back(&broker(name).host());
    for (const char* name : ignorant_names) ignorant.push_back(&broker(name).host());
    const std::vector<Host*> between{&forgetful.host(), &etcd().host()};
    cluster->cut(ignorant, knowing);
    cluster->cut(ignorant, between);
    first = &open(one);
    until([&] { return first->opened(); });
    cluster->cut(knowing, between);
    forgetful.crash();
    forgetful.drive().damage(Damage::rolled_back);
    etcd().restore();
    for (const char* name : ignorant_names) broker(name).crash();
    cluster->heal(ignorant, between);
    forgetful.start();
    for (const char* name : ignorant_names) broker(name).start();
    second = &open(other);
    pass(30s);
    return second->opened() && !first->left();
  }
};

TEST_P(EtcdAndAWitnessGoBack, NobodyGoesOnWhileAllWhoKnowBetterAreCutOff) {
  EXPECT_FALSE(gives_out_a_name_twice(broker("a5"), {"a3", "a4"}, {"a1", "a2"}));
}

INSTANTIATE_TEST_SUITE_P(Clusters, EtcdAndAWitnessGoBack, testing::Values(Sites{5}));

using EtcdAndOneOfFourWitnessesGoBack = ForkedEtcd;

TEST_P(EtcdAndOneOfFourWitnessesGoBack, NoConfirmedOrderIsForgotten) {
  Machine& forgetful = broker("a2");
  etcd().back_up();
  forgetful.drive().back_up();
  const std::vector<Host*> knowing{&broker("a3").host()}, between{&forgetful.host(), &etcd().host()};
  std::vector<Host*> ignorant;
  for (Machine* machine : cluster->machines())
    if (machine != &forgetful && machine != &broker("a3")) ignorant.push_back(&machine->host());
  const auto drain_a4 = R"({"op":"drain","broker":"a4","state":"draining"})";
  cluster->cut(ignorant, knowing);
  cluster->cut(ignorant, between);
  const bool is_confirmed = cluster->ask(broker("a3"), drain_a4) == "{}";
  cluster->cut(knowing, between);
  forgetful.crash();
  forgetful.drive().damage(Damage::rolled_back);
  etcd().restore();
  cluster->heal(ignorant, between);
  forgetful.start();
  pass(10s);
  const std::string membership = cluster->ask(broker("a1"), R"({"op":"membership"})");
  const bool is_forgotten =
      membership.find("members") != membership.npos && membership.find(R"("draining":true)") == membership.npos;
  EXPECT_FALSE(is_confirmed && is_forgotten);
  release_all();
}

INSTANTIATE_TEST_SUITE_P(Clusters, EtcdAndOneOfFourWitnessesGoBack, testing::Values(Sites{4}));

using AStoppedCluster = ForkedEtcd;

TEST_P(AStoppedCluster, StartsWithoutAnyOneOfThreeSites) {
  for (std::uint32_t away = 0; away < 3; ++away) {
    for (Machine* machine : cluster->machines()) machine->crash();
    for (Machine* machine : cluster->machines())
      if (machine->host().site != away) machine->start();
    pass(5s);
    EXPECT_THAT(cluster->ask(broker(away == 0 ? "b1" : "a1"), R"({"op":"membership"})"),
                testing::HasSubstr(R"("members")"));
    for (Machine* machine : cluster->machines()) machine->start();
    until_replicated();
    pass(20s);
  }
}

INSTANTIATE_TEST_SUITE_P(Clusters, AStoppedCluster, testing::Values(Sites{2, 2, 2}, Sites{4, 2, 2}));

using FiveStoppedBrokers = ForkedEtcd;

/// This shows a known issue. The three see just what they would if etcd and one of them had gone back.
TEST_P(FiveStoppedBrokers, DoNotYetStartWithoutASiteOfTwo) {
  for (Machine* machine : cluster->machines()) machine->crash();
  for (const char* name : {"b1", "b2", "c1"}) broker(name).start();
  pass(5s);
  const std::string membership = cluster->ask(broker("b1"), R"({"op":"membership"})");
  EXPECTED_TO_FAIL(EXPECT_THAT(membership, testing::HasSubstr(R"("members")")), "too few brokers answer");
  for (Machine* machine : cluster->machines()) machine->start();
}

INSTANTIATE_TEST_SUITE_P(Clusters, FiveStoppedBrokers, testing::Values(Sites{2, 2, 1}));

using TwoStoppedBrokersOfThree = ForkedEtcd;

/// This shows a known issue. The two see just what they would in the next tests, where etcd has gone back.
TEST_P(TwoStoppedBrokersOfThree, DoNotYetStartIfOneHasBeenCopied) {
  for (Machine* machine : cluster->machines()) machine->crash();
  broker("a2").drive().copy_files();
  for (const char* name : {"a1", "a2"}) broker(name).start();
  pass(5s);
  const std::string membership = cluster->ask(broker("a1"), R"({"op":"membership"})");
  EXPECTED_TO_FAIL(EXPECT_THAT(membership, testing::HasSubstr(R"("members")")), "vouch for nothing");
  broker("a3").start();
}

INSTANTIATE_TEST_SUITE_P(Clusters, TwoStoppedBrokersOfThree, testing::Values(Sites{3}));

class EtcdAndOneOfThreeWitnessesGoBack : public ForkedEtcd {
 protected:
  void expect_a_wait_for_the_one_that_knows_better(Damage damage) {
    const auto membership = [this] { return cluster->ask(broker("a1"), R"({"op":"membership"})"); };
    broker("a1").crash();
    pass(1s);
    etcd().back_up();
    broker("a2").drive().back_up();
    command(broker("a2"), R"({"op":"drain","broker":"a3","state":"draining"})");
    for (const char* name : {"a2", "a3"}) broker(name).crash();
    broker("a2").drive().damage(damage);
    etcd().restore();
    for (const char* name : {"a1", "a2"}) broker(name).start();
    pass(10s);
    EXPECT_THAT(membership(), testing::HasSubstr("error"));
    broker("a2").crash();  // It must not forget what it cannot vouch for.
    broker("a2").start();
    pass(10s);
    EXPECT_THAT(membership(), testing::HasSubstr("error"));
    EXPECT_THAT(cluster->ask(broker("a1"), R"({"op":"report"})"),
                testing::HasSubstr("folders of a2 vouch for nothing"));
    broker("a3").start();
    pass(10s);
    EXPECT_THAT(membership(), testing::HasSubstr(R"("draining":true)"));
  }
};

TEST_P(EtcdAndOneOfThreeWitnessesGoBack, ToACopy) { expect_a_wait_for_the_one_that_knows_better(Damage::put_back); }
TEST_P(EtcdAndOneOfThreeWitnessesGoBack, ToNothing) { expect_a_wait_for_the_one_that_knows_better(Damage::emptied); }

INSTANTIATE_TEST_SUITE_P(Clusters, EtcdAndOneOfThreeWitnessesGoBack, testing::Values(Sites{3}));

}  // namespace
}  // namespace weir::sim
