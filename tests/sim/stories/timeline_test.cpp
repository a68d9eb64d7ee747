// Whom a break concerns: everybody if it begins a timeline, and otherwise only the names that its log has lost.

#include "tests/sim/stories/restore_story.h"

namespace weir::sim {
namespace {

class Timeline : public Restore {
 protected:
  void roll_back_and_recover(const std::array<Machine*, 2>& holders, bool empty = false) {
    for (Machine* machine : holders) machine->crash();
    for (Machine* machine : holders) machine->drive().damage(empty ? Damage::emptied : Damage::rolled_back);
    for (Machine* machine : holders) machine->start();
    pass(10s);
    recover_stuck_logs(empty);
    pass(10s);
  }
  /// These two hold the first stream, and the groups of the sessions that are made near them.
  void roll_back_two_holders() {
    pass(6s);
    roll_back_and_recover({&primary(), &backup()});
  }
  bool are_names_lost() {
    return cluster->ask(broker("b2"), R"({"op":"membership"})").find(R"("names_lost":true)") != std::string::npos;
  }
  void clear_lost_names() {
    command(broker("b2"), fmt::format(R"({{"op":"clear_names_lost","revision":{}}})",
                                      *cluster->report().membership_revisions.rbegin()));
    pass(1s);
  }
  bool is_bound(const std::string& session) { return cluster->etcd().keys().contains("sessions/" + session); }

  /// Opens the name as a program does that would make the session if there were none, and leaves it again.
  std::optional<Code> ending_of_an_open(SessionLife& life) {
    life.may_end_with = Code::data_lost;
    Subscriber& sub = app_near("a1").subscriber(life);
    pass(3s);
    sub.app().kill();
    return sub.ending();
  }
  SessionLife& session_in_a1(std::string name) {
    SessionLife& life = cluster->new_session(std::move(name));
    EXPECT_FALSE(ending_of_an_open(life));
    return life;
  }
  void erase(SessionLife& life) {
    life.over = true;
    Subscriber& eraser = app_near("a1").subscriber(cluster->new_session(life.name));
    eraser.erase();
    EXPECT_EQ(ending_of(eraser), Code::closed);
  }

  Publisher& sequenced(const std::string& name, const char* near = "a3", PublisherOptions options = {}) {
    cluster->history().lost_publishers.insert(name);
    return app_near(near).publisher(name, {}, Sequencing::sequenced, std::move(options));
  }
  const Publication& publish_number(const std::string& name, std::int64_t number, PublisherOptions options = {}) {
    Publisher& pub = sequenced(name, "a3", std::move(options));
    const Publication& event = acknowledged(pub.publish({.topic = "red", .sequence = number}));
    pub.app().kill();
    return event;
  }
  /// Restores everything, and has a running publisher show that.
  void restore_and_reveal(const std::function<void()>& after_the_backup = [] {}) {
    Publisher& witness = feed();
    acknowledged(witness.publish({"green"}));
    back_up_all();
    after_the_backup();
    excuse(acknowledged(witness.publish({"green"})));
    restore_all();
    EXPECT_EQ(ending_of(witness), Code::data_lost);
    pass(2s);
  }
};

/// The parameter says whether everything is restarted between the two restores.
class TwoRestores : public Timeline, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, TwoRestores, testing::Bool());

TEST_P(TwoRestores, TheSecondOfOneStreamDoesNotHideTheFirstOfEverything) {
  begin();
  Publisher &witness = feed(), &first = sequenced("other", "b3");
  acknowledged(witness.publish({"green"}));
  acknowledged(first.publish({.topic = "red", .sequence = 1}));
  pass(4s);
  back_up_all();
  excuse(acknowledged(witness.publish({"green"})));
  excuse(acknowledged(first.publish({.topic = "red", .sequence = 2})));
  first.app().kill();
  witness.app().pause_reading(true);
  restore_all();
  if (GetParam()) restart_all();
  roll_back_and_recover({&primary(), &backup()});
  witness.app().pause_reading(false);
  EXPECT_EQ(ending_of(witness), Code::data_lost);
  pass(7s);
  EXPECT_EQ(ending_of(sequenced("other", "b3")), Code::data_lost);
}

TEST_F(Timeline, TwoHoldersSealsShowARollbackOfEverybodyElsesBlocks) {
  begin();
  Subscriber& absent = absent_reader();
  Publisher& first = sequenced("other", "b3");
  acknowledged(first.publish({.topic = "red", .sequence = 1}));
  first.app().kill();
  back_up_all();
  restart_all([this] {
    for (Machine* machine : cluster->machines()) machine->drive().damage(Damage::rolled_back);
    for (const char* name : {"a3", "a4"}) broker(name).drive().damage(Damage::put_back);
    cluster->etcd().restore();
  });
  EXPECT_EQ(ending_of(successor(absent)), Code::data_lost);
  EXPECT_EQ(ending_of(sequenced("other", "b3")), Code::data_lost);
}

TEST_F(Timeline, ThoughEveryLogShowsARestoreOfFilesLostNamesAreClearedOnce) {
  begin();
  back_up_all();
  SessionLife& lost = session_in_a1("lost");
  put_back_all();
  EXPECT_EQ(ending_of_an_open(lost), Code::data_lost);
  erase(lost);
  SessionLife& again = session_in_a1("lost");
  clear_lost_names();
  publish_number("monday", 1);
  restart_all();
  EXPECT_FALSE(are_names_lost());
  EXPECT_FALSE(ending_of_an_open(again));
  publish_number("monday", 2);
}

TEST_F(Timeline, ALoneBreakLosesOnlyTheSessionsThatItsGroupHad) {
  begin();
  back_up_all();
  restart_all();
  SessionLife& lost = session_in_a1("lost");
  roll_back_two_holders();
  EXPECT_FALSE(are_names_lost());
  session_in_a1("new");
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(ending_of_an_open(lost), Code::data_lost);
    pass(12s);  // A binding that nobody has used would have been deleted by now.
  }
  erase(lost);
  session_in_a1("lost");
}

TEST_F(Timeline, AndASessionThatItKeptCanBeMadeAgainAsSoonAsItIsDeleted) {
  begin();
  SessionLife& kept = session_in_a1("kept");
  back_up_all();
  session_in_a1("lost").over = true;
  roll_back_two_holders();
  EXPECT_EQ(ending_of_an_open(kept), Code::data_lost);
  cluster->etcd().hold_deletions();
  erase(kept);
  SessionLife& again = session_in_a1("kept");
  cluster->etcd().let_swaps_through();
  EXPECT_TRUE(is_bound("kept"));
  erase(again);
  pass(1s);
  EXPECT_FALSE(is_bound("kept"));
}

TEST_F(Timeline, ALoneBreakLosesOnlyThePublishersThatItsStreamHad) {
  begin();
  back_up_all();
  excuse(publish_number("lost", 1));
  roll_back_two_holders();
  EXPECT_EQ(ending_of(sequenced("lost")), Code::data_lost);
  EXPECT_EQ(ending_of(sequenced("lost")), Code::data_lost);
  publish_number("new", 1);
  publish_number("new", 2);
}

/// The parameter says whether etcd loses its data before the logs go on, or afterwards.
class LoneBreakWithoutEtcd : public Timeline, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, LoneBreakWithoutEtcd, testing::Bool());

TEST_P(LoneBreakWithoutEtcd, MakesEveryUnknownNameSuspect) {
  begin();
  back_up_all();
  SessionLife& lost = session_in_a1("lost");
  excuse(publish_number("lost", 1));
  if (GetParam()) {
    pass(6s);
    for (Machine* machine : {&primary(), &backup()}) machine->crash();
    cluster->etcd().lose_data();
    pass(15s);
  }
  roll_back_two_holders();
  if (!GetParam()) cluster->etcd().lose_data();
  pass(15s);
  EXPECT_TRUE(are_names_lost());
  EXPECT_EQ(ending_of_an_open(lost), Code::data_lost);
  EXPECT_EQ(ending_of(sequenced("lost")), Code::data_lost);
}

TEST_F(Timeline, ALoneBreakLongAfterEtcdWasRebuiltMakesNoNewNameSuspect) {
  begin();
  cluster->etcd().lose_data();
  pass(15s);
  back_up_all();
  session_in_a1("lost").over = true;
  excuse(publish_number("lost", 1));
  roll_back_two_holders();
  EXPECT_FALSE(are_names_lost());
  session_in_a1("new");
  publish_number("new", 1);
}

TEST_F(Timeline, ANameThatIsDeletedAfterARestoreIsFree) {
  begin();
  SessionLife& kept = session_in_a1("kept");
  SessionLife* lost = nullptr;
  restore_and_reveal([&] { lost = &session_in_a1("lost"); });
  for (SessionLife* life : {&kept, lost}) {
    EXPECT_EQ(ending_of_an_open(*life), Code::data_lost);
    erase(*life);
    session_in_a1(life->name);
  }
  EXPECT_TRUE(are_names_lost());
}

TEST_F(Timeline, NewSequencedNamesAreToldOfARestoreOnlyUntilLostNamesAreCleared) {
  begin();
  publish_number("kept", 1);
  restore_and_reveal();
  EXPECT_EQ(ending_of(sequenced("monday")), Code::data_lost);
  EXPECT_EQ(ending_of(sequenced("monday-b", "b3")), Code::data_lost);
  clear_lost_names();
  EXPECT_FALSE(are_names_lost());
  publish_number("monday", 1);
  acknowledged(sequenced("tuesday-b", "b3").publish({.topic = "red", .sequence = 1}));
  restart_all();
  publish_number("monday", 2);
  acknowledged(sequenced("tuesday-b", "b3").publish({.topic = "red", .sequence = 2}));
  EXPECT_EQ(ending_of(sequenced("kept")), Code::data_lost);
}

TEST_F(Timeline, SuchANameIsToldOfTheNextRestore) {
  begin();
  restore_and_reveal();
  clear_lost_names();
  publish_number("monday", 1);
  restore_and_reveal();
  EXPECT_EQ(ending_of(sequenced("monday")), Code::data_lost);
  EXPECT_EQ(ending_of(sequenced("tuesday")), Code::data_lost);
}

TEST_F(Timeline, ClearingCoversAStreamThatWasRestartedFromNothingButNotTheNamesThatItHad) {
  begin();
  excuse(publish_number("lost", 1));
  roll_back_and_recover({&primary(), &backup()}, /*empty=*/true);
  EXPECT_EQ(ending_of(sequenced("monday")), Code::data_lost);
  clear_lost_names();
  publish_number("monday", 1);
  publish_number("monday", 2);
  EXPECT_EQ(ending_of(sequenced("lost")), Code::data_lost);
}

/// The parameter says whether the drill has an empty etcd, or a copy of the original's.
class Drill : public Timeline, public testing::WithParamInterface<bool> {
 protected:
  /// Stops the original, and starts a copy of it at the same addresses.
  void begin_drill() {
    back_up_all();
    restart_all([this] {
      for (Machine* machine : cluster->machines()) machine->drill() = world.random("drill").next() | 1;
      if (GetParam()) cluster->etcd().lose_data();
    });
    until_replicated();
  }
  void go_back_to_the_original() {
    for (Machine* machine : cluster->machines()) machine->drill() = 0;
    restore_all();
  }
};
INSTANTIATE_TEST_SUITE_P(, Drill, testing::Bool());

TEST_P(Drill, ItsClientsAreToldByTheOriginalAndNobodyElseIs) {
  begin();
  Subscriber& desk = absent_reader("desk");
  publish_number("numbers", 1);
  begin_drill();
  Subscriber& tester = successor(desk);
  Publisher& pub = feed();
  const Publication& trial = acknowledged(pub.publish({"red"}));
  until_received(tester, trial);
  excuse(trial);
  go_back_to_the_original();
  EXPECT_EQ(ending_of(pub), Code::data_lost);
  EXPECT_EQ(ending_of(tester), Code::data_lost);
  pass(2s);
  EXPECT_FALSE(are_names_lost());
  Subscriber& owner = successor(desk);
  until_received(owner, publish_number("numbers", 2));
}

TEST_P(Drill, ReadsTheOriginalsReceiptsAndItsOwnAfterARestart) {
  begin();
  Publisher& pub = feed();
  acknowledged(pub.publish({"red"}));
  begin_drill();
  acknowledged(pub.publish({"red"}));
  restart_all();
  acknowledged(pub.publish({"red"}));
}

}  // namespace
}  // namespace weir::sim
