// Both holders of a log go back to a backup, while etcd and the other brokers run on. An operator has the log go on
// from what is left.

#include "tests/sim/stories/restore_story.h"

namespace weir::sim {
namespace {

using testing::ElementsAre;

constexpr const char* kGroup = "sessions-b5-0";

/// The parameter says whether the log has had further placements since the backup.
class OlderCopies : public Restore, public testing::WithParamInterface<bool> {
 protected:
  void back_up(const std::string& log) {
    pass(6s);  // A group then has a record of how far the streams have come.
    holders = {&holder(log, "primary"), &holder(log, "backup")};
    for (Machine* machine : holders) machine->drive().back_up();
    if (GetParam()) fail_over_and_back(*holders[0]);
  }
  void restore_and_recover(const std::string& log) {
    pass(6s);
    for (Machine* machine : holders) machine->crash();
    for (Machine* machine : holders) machine->drive().damage(Damage::rolled_back);
    for (Machine* machine : holders) machine->start();
    pass(10s);
    EXPECT_TRUE(std::ranges::none_of(cluster->report().logs.at(log), &ClusterReport::Copy::in_sync));
    command(*holders[0], fmt::format(R"({{"op":"recover","log":"{}"}})", log));
  }
  /// The holders die one after the other, while etcd is down. Without a `delay`, the second dies as soon as a third
  /// broker has the log's state, and before that has the history.
  void restore_after_a_copy_has_begun(const std::string& log, std::optional<Duration> delay) {
    pass(6s);
    cluster->etcd().set_down(true);
    holder(log, "backup").crash();
    if (delay) pass(*delay);
    until([&] { return third_holder(log) != nullptr; }, "a third copy");
    for (Machine* machine : holders) machine->crash();
    cluster->etcd().set_down(false);
    for (Machine* machine : holders) machine->drive().damage(Damage::rolled_back);
    for (Machine* machine : holders) machine->start();
    pass(10s);
  }
  Machine* third_holder(const std::string& log) {
    const ClusterReport report = cluster->report();
    for (const ClusterReport::Copy& copy : report.logs.at(log))
      if (copy.head != 0 && std::ranges::count(holders, &broker(copy.broker)) == 0) return &broker(copy.broker);
    return nullptr;
  }
  void recover_on_the_third(const std::string& log) {
    const std::string order = fmt::format(R"({{"op":"recover","log":"{}"}})", log);
    for (Machine* machine : holders) EXPECT_THAT(cluster->ask(*machine, order), testing::HasSubstr("data_lost"));
    ASSERT_EQ(cluster->ask(*third_holder(log), order), "{}");
    pass(5s);
    const ClusterReport report = cluster->report();
    EXPECT_TRUE(std::ranges::any_of(report.logs.at(log), &ClusterReport::Copy::in_sync));
  }

  std::array<Machine*, 2> holders{};
};
INSTANTIATE_TEST_SUITE_P(, OlderCopies, testing::Bool());

TEST_P(OlderCopies, OfAGroupKeepASessionAndItsEventsAndItIsToldOfALostChange) {
  begin();
  Subscriber& absent = absent_reader();
  const Publication& kept = publish_once();
  back_up(kGroup);
  absent_reader("other").life().over = true;
  const Publication& later = publish_once();
  restore_and_recover(kGroup);
  Subscriber& back = successor(absent);
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_THAT(back.received(), ElementsAre(kept.serial));
  until_received(accept_gap(absent), later);
}

TEST_P(OlderCopies, OfAGroupHaveEverySessionToldWhoseFiltersTheyLack) {
  begin();
  Subscriber &absent = reader("absent"), &running = reader("running");
  back_up(kGroup);
  for (Subscriber* sub : {&absent, &running}) acknowledged(sub->modify(1, topic_is("red")));
  absent.app().kill();
  restore_and_recover(kGroup);
  EXPECT_EQ(ending_of(successor(absent)), Code::data_lost);
  EXPECT_EQ(ending_of(running), Code::data_lost);
}

TEST_P(OlderCopies, OfAGroupHaveEverySessionToldThatTheyLack) {
  begin();
  back_up(kGroup);
  Subscriber &early = absent_reader("early"), &late = absent_reader("late"), &running = reader("running");
  restore_and_recover(kGroup);
  EXPECT_EQ(ending_of(successor(early)), Code::data_lost);
  EXPECT_EQ(ending_of(running), Code::data_lost);
  pass(5s);
  command(broker("b2"), fmt::format(R"({{"op":"clear_names_lost","revision":{}}})",
                                    *cluster->report().membership_revisions.rbegin()));
  pass(2s);
  EXPECT_EQ(ending_of(successor(late)), Code::data_lost);
}

TEST_P(OlderCopies, OfAGroupGiveUpASessionThatWasMadeAgainElsewhere) {
  begin();
  Subscriber& deleted = reader("desk");
  back_up(kGroup);
  deleted.erase();
  ASSERT_EQ(ending_of(deleted), Code::closed);
  pass(1s);
  Subscriber& remade = subscriber("desk", "a4");
  restore_and_recover(kGroup);
  until_replicated();
  pass(2s);
  app_near("b5").subscriber(remade.life());
  EXPECT_EQ(ending_of(remade), Code::fenced);
}

TEST_P(OlderCopies, OfAGroupBringBackADeletedSessionWithItsName) {
  begin();
  Subscriber& deleted = reader("desk");
  back_up(kGroup);
  deleted.erase();
  ASSERT_EQ(ending_of(deleted), Code::closed);
  restore_and_recover(kGroup);
  until_replicated();
  pass(2s);
  SessionLife& second = cluster->new_session("desk");
  second.may_end_with = Code::session_exists;
  Subscriber& rival = app_near("a4").subscriber(second, OpenMode::create);
  pass(5s);
  EXPECT_EQ(rival.ending(), Code::session_exists);
}

TEST_P(OlderCopies, OfAStreamKeepItsEventsAndItsReadersAreTold) {
  begin();
  Subscriber &running = reader("running"), &absent = absent_reader();
  const Publication& kept = publish_once();
  back_up(kStream);
  const Publication& lost = publish_once();
  until_received(running, lost);
  restore_and_recover(kStream);
  EXPECT_EQ(ending_of(running), Code::data_lost);
  Subscriber& back = successor(absent);
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_THAT(back.received(), ElementsAre(kept.serial));
  Subscriber& fresh = reader("fresh");
  const Publication& later = publish_once();
  EXPECT_GT(later.number, lost.number);
  until_received(fresh, later);
}

TEST_P(OlderCopies, OfAStreamGiveWayToTheCopyThatAThirdBrokerHadBegun) {
  begin();
  Subscriber& absent = absent_reader();
  const Publication& early = quote("red", 6);
  back_up(kStream);
  const Publication& late = quote("green", 7);
  restore_after_a_copy_has_begun(kStream, 2s);
  recover_on_the_third(kStream);
  Subscriber& back = successor(absent);
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_THAT(back.received(), ElementsAre(early.serial, late.serial));
  EXPECT_THAT(incomplete_snapshot(), ElementsAre(early.serial, late.serial));
  const Publication& later = quote("blue", 8);
  EXPECT_GT(later.number, late.number);
  until_received(accept_gap(absent), later);
}

/// The third broker has the newest entries, and the older copies have the oldest. Nobody has those in between.
TEST_P(OlderCopies, OfAStreamSupplyTheHistoryThatAThirdBrokersCopyLacks) {
  begin();
  Subscriber& absent = absent_reader();
  const Publication& early = quote("red", 6);
  back_up(kStream);
  const Publication& late = quote("green", 7);
  Publisher& pub = feed();
  publish_bulk(pub, "bulk", 200);
  pub.app().kill();
  restore_after_a_copy_has_begun(kStream, std::nullopt);
  recover_on_the_third(kStream);
  Subscriber& back = successor(absent);
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_THAT(back.received(), ElementsAre(early.serial));
  EXPECT_THAT(incomplete_snapshot(), ElementsAre(early.serial, late.serial));
}

TEST_P(OlderCopies, OfAGroupGiveWayToTheCopyThatAThirdBrokerHadBegun) {
  begin();
  Subscriber& sub = reader("desk", topic_is("red"));
  back_up(kGroup);
  acknowledged(sub.modify(1, topic_is("blue")));
  sub.app().kill();
  restore_after_a_copy_has_begun(kGroup, 2s);
  recover_on_the_third(kGroup);
  EXPECT_EQ(ending_of(successor(sub)), Code::data_lost);
  until_received(accept_gap(sub), publish_once({"blue"}));
}

}  // namespace
}  // namespace weir::sim
