#include "admin/status/health.h"
#include "admin/status/site_loss.h"

#include <gmock/gmock.h>

#include <boost/json/parse.hpp>
#include <map>

namespace weir::admin {
namespace {

namespace json = boost::json;
using testing::HasSubstr;

/// One log, led by a and backed by b. Broker c is idle and d has retired.
class ClusterHealth : public testing::Test {
 protected:
  static json::object copy(const char* role, int epoch, const char* partner) {
    return {{"log", "stream-0"},  {"role", role},     {"epoch", epoch},
            {"partner", partner}, {"complete", true}, {"in_sync", true}};
  }
  static json::object report(const char* broker, json::array logs) {
    return {{"broker", broker}, {"ready", true}, {"logs", std::move(logs)}};
  }

  json::value& field_of_copy(const char* broker, const char* field) { return reports[broker]["logs"].at(0).at(field); }

  Health judged() {
    Health health = Health::from_membership(membership);
    for (BrokerHealth& broker : health.brokers) {
      const bool up = reports.contains(broker.name);
      broker.take_report(up ? Result<json::value>(reports[broker.name]) : Error{Code::unavailable, "no answer"});
    }
    health.judge();
    return health;
  }
  std::string first_problem() { return judged().problems.at(0).text; }

  json::value membership = json::parse(
      R"({"logs": 1, "members": [{"name": "a"}, {"name": "b"}, {"name": "c"}, {"name": "d", "retired": true}]})");
  std::map<std::string, json::object> reports{{"a", report("a", {copy("primary", 4, "b")})},
                                              {"b", report("b", {copy("backup", 4, "a")})},
                                              {"c", report("c", {})}};
};

TEST_F(ClusterHealth, SaysWhyCopiesAreNotKeptAsSomeBrokersAsk) {
  const auto ask_for_two_sites = [this](int member) {
    membership.at("members").at(member).as_object()["asks_for_two_sites"] = true;
  };
  EXPECT_THAT(judged().warnings, testing::IsEmpty());
  ask_for_two_sites(0);
  EXPECT_THAT(judged().warnings, testing::ElementsAre(HasSubstr("was given only to a")));
  ask_for_two_sites(1);
  EXPECT_THAT(judged().warnings, testing::ElementsAre(HasSubstr("only one site has a broker in service")));
  membership.as_object()["copies"] = "two-sites";
  EXPECT_THAT(judged().warnings, testing::ElementsAre(HasSubstr("copies=one-site is not in force")));
  EXPECT_TRUE(judged().healthy());
}

TEST_F(ClusterHealth, FailsIfTheOtherSitesHaveNoMemoryForALostOnesSessions) {
  membership.as_object()["copies"] = "two-sites";
  for (const int site : {0, 1, 2}) membership.at("members").at(site).as_object()["site"] = site;
  const auto use_of_1000_bytes = [this](int used) {
    for (const char* name : {"a", "b", "c"})
      reports[name]["gauges"] = {{"memory_used_bytes", used}, {"memory_limit_bytes", 1000}};
  };
  use_of_1000_bytes(600);
  EXPECT_TRUE(judged().healthy());
  use_of_1000_bytes(700);
  ASSERT_FALSE(judged().healthy());
  EXPECT_THAT(judged().problems.back().text, HasSubstr("too little memory"));
}

TEST_F(ClusterHealth, ASiteMayBeGivenUpOnlyIfItAloneIsDown) {
  membership.at("members").at(2).as_object()["site"] = 1;
  EXPECT_THAT(brokers_to_give_up(judged(), "1").error().message, HasSubstr("c of site 1 is running"));
  EXPECT_THAT(brokers_to_give_up(judged(), "2").error().message, HasSubstr("no site 2"));
  reports.erase("c");
  EXPECT_THAT(judged().problems.back().text, HasSubstr("weir recover --site 1"));
  EXPECT_THAT(*brokers_to_give_up(judged(), "1"), testing::ElementsAre("c"));
  reports.erase("b");
  EXPECT_THAT(brokers_to_give_up(judged(), "1").error().message, HasSubstr("b of site 0 does not answer either"));
}

TEST_F(ClusterHealth, TwoCompleteCopiesInSyncAreHealthy) {
  reports["c"] = report("c", {copy("spare", 9, "")});
  EXPECT_TRUE(judged().healthy());
  EXPECT_EQ(judged().to_json().at("logs_in_sync"), 1);
}

TEST_F(ClusterHealth, ABrokenLinkIsAWarningUnlessItDoesHarm) {
  reports["c"]["uptime_ms"] = 60'000;
  reports["a"]["unreachable"] = json::parse(R"([{"peer": "c", "via": "b", "harm": ""}])");
  EXPECT_TRUE(judged().healthy());
  EXPECT_THAT(judged().warnings, testing::ElementsAre("a: its link to c is broken, and b proxies between them"));
  reports["a"]["unreachable"] = json::parse(R"([{"peer": "c", "via": "", "harm": "events wait"}])");
  EXPECT_EQ(first_problem(), "a: its link to c is broken; events wait");
}

TEST_F(ClusterHealth, ALinkIsNotBlamedForABrokerThatIsDownOrHasJustStarted) {
  reports["a"]["unreachable"] = json::parse(R"([{"peer": "c", "via": "", "harm": "events wait"}])");
  reports["c"]["uptime_ms"] = 200;
  EXPECT_TRUE(judged().healthy());
  reports.erase("c");
  EXPECT_TRUE(judged().can_spare("c"));
}

/// Two logs of 600 bytes each, and two idle brokers, e and f, with room for one each. The others have no room.
class RoomToFailOver : public ClusterHealth {
 protected:
  RoomToFailOver() {
    membership = json::parse(R"({"logs": 2, "members": [{"name": "a"}, {"name": "b"}, {"name": "c"}, {"name": "d"},
                                                         {"name": "e"}, {"name": "f"}]})");
    reports.clear();
    for (const char* name : {"a", "b", "c", "d", "e", "f"}) reports[name] = report(name, {});
    reports["e"]["room_for_history"] = reports["f"]["room_for_history"] = 1000;
  }
  void place(const char* log, const char* primary, const char* backup) {
    for (auto [holder, held] : {std::pair(primary, copy("primary", 4, backup)), {backup, copy("backup", 4, primary)}}) {
      held["log"] = log;
      held["history_bytes"] = 600;
      reports[holder]["logs"].as_array().push_back(held);
    }
  }
};

TEST_F(RoomToFailOver, IsCountedOnceForAFileSystemThatBrokersShare) {
  place("stream-0", "a", "b");
  place("stream-1", "a", "c");
  reports["e"]["file_system"] = "one";
  reports["f"]["file_system"] = "another";
  EXPECT_TRUE(judged().healthy());
  reports["f"]["file_system"] = "one";
  EXPECT_THAT(first_problem(), HasSubstr("if a were lost, no broker would have room"));
}

TEST_F(RoomToFailOver, MustBeEnoughForTheLogsOfAWholeHost) {
  place("stream-0", "a", "b");
  place("stream-1", "c", "d");
  reports["a"]["host"] = reports["c"]["host"] = "rack";
  EXPECT_TRUE(judged().healthy());
  reports["e"]["host"] = "rack";
  EXPECT_THAT(first_problem(), HasSubstr("if the host rack were lost, no broker would have room"));
}

TEST_F(RoomToFailOver, MustBeEnoughForAWholeSiteIfCopiesAreInTwo) {
  membership.as_object()["copies"] = "two-sites";
  const int sites[] = {0, 1, 0, 1, 2, 1};
  for (int n = 0; n < 6; ++n) membership.at("members").at(n).as_object()["site"] = sites[n];
  place("stream-0", "a", "b");
  place("stream-1", "c", "d");
  reports["e"]["room_for_history"] = 2000;
  EXPECT_TRUE(judged().healthy());
  reports["e"]["room_for_history"] = 1000;
  ASSERT_FALSE(judged().healthy());
  EXPECT_THAT(first_problem(), HasSubstr("if site 0 were lost, no broker would have room"));
}

TEST_F(ClusterHealth, WithoutEtcdNothingIsHealthy) {
  EXPECT_FALSE(Health::from_membership(Error{Code::unavailable, "etcd has no quorum"}).healthy());
  EXPECT_FALSE(Health::from_membership(json::parse("{}")).healthy());
}

TEST_F(ClusterHealth, EvenAnIdleBrokerMustBeUpReadyAndItself) {
  reports["c"]["ready"] = false;
  EXPECT_EQ(first_problem(), "c is not ready");
  reports["c"] = report("z", {});
  EXPECT_THAT(first_problem(), HasSubstr("answers as \"z\""));
  reports.erase("c");
  EXPECT_EQ(first_problem(), "c is down: no answer");
}

TEST_F(ClusterHealth, EachCopyMustBeCompleteAndInSync) {
  for (const char* broker : {"a", "b"}) {
    for (const auto& [field, words] : {std::pair("complete", "incomplete"), std::pair("in_sync", "not in sync")}) {
      field_of_copy(broker, field) = false;
      EXPECT_THAT(first_problem(), HasSubstr(words));
      field_of_copy(broker, field) = true;
    }
  }
}

TEST_F(ClusterHealth, PartnersMustNameEachOther) {
  field_of_copy("b", "partner") = "c";
  EXPECT_THAT(first_problem(), HasSubstr("does not name a"));
}

TEST_F(ClusterHealth, PartnersMustAgreeOnTheEpoch) {
  field_of_copy("b", "epoch") = 3;
  EXPECT_THAT(first_problem(), HasSubstr("1 primary and 0 backup at epoch 4"));
}

TEST_F(ClusterHealth, APairThatHasBeenSupersededDoesNotCount) {
  reports["c"] = report("c", {copy("primary", 5, "b")});
  EXPECT_THAT(first_problem(), HasSubstr("at epoch 5"));
}

TEST_F(ClusterHealth, ALogThatNobodyHoldsIsMissed) {
  membership.at("logs") = 2;
  EXPECT_THAT(first_problem(), HasSubstr("1 logs, not 2"));
}

TEST_F(ClusterHealth, ALogThatNobodyHoldsIsNamed) {
  membership.at("logs") = 2;
  membership.as_object()["log_names"] = json::array{field_of_copy("a", "log"), "sessions-d-0"};
  EXPECT_THAT(first_problem(), HasSubstr("sessions-d-0: no broker"));
}

TEST_F(ClusterHealth, ABrokerCanBeSparedOnlyIfTheRestIsWholeWithoutIt) {
  EXPECT_FALSE(judged().can_spare("b"));
  EXPECT_TRUE(judged().can_spare("c"));
  reports.erase("c");
  EXPECT_TRUE(judged().can_spare("c"));
  reports.erase("b");
  EXPECT_FALSE(judged().can_spare("c"));
}

TEST_F(ClusterHealth, ABrokerCannotBeSparedWhileALogMayBeOnItsWayThere) {
  reports["a"]["logs"].at(0).as_object()["learner"] = "c";
  EXPECT_FALSE(judged().can_spare("c"));
  field_of_copy("a", "learner") = "";
  membership.as_object()["revision"] = 7;
  reports["b"]["membership_revision"] = 7;
  EXPECT_THAT(judged().move_toward("c"), HasSubstr("a has not heard"));
  EXPECT_FALSE(judged().can_spare("c"));
  reports["a"]["membership_revision"] = 7;
  EXPECT_TRUE(judged().can_spare("c"));
}

TEST_F(ClusterHealth, ABrokerCannotBeSparedWhileAnyOtherCountsOnItAsAWitness) {
  reports["b"]["draining_witnesses"] = json::array{"c"};
  EXPECT_FALSE(judged().can_spare("c"));
}

TEST_F(ClusterHealth, ADeadBrokerHoldsUpOnlyTheDrainOfALiveOneAndOnlyUntilItIsDrainedItself) {
  json::object& dead = membership.at("members").at(3).as_object();
  dead["retired"] = false;
  EXPECT_FALSE(judged().can_spare("c"));
  dead["draining"] = true;
  EXPECT_TRUE(judged().can_spare("c"));
  dead["draining"] = false;
  reports.erase("c");
  EXPECT_TRUE(judged().can_spare("c"));
  EXPECT_TRUE(judged().can_spare("d"));
}

TEST_F(ClusterHealth, ARiskIsUnhealthyButDoesNotHoldUpADrain) {
  reports["a"]["risks"] = json::array{"an etcd member is dead"};
  EXPECT_EQ(first_problem(), "a: an etcd member is dead");
  EXPECT_TRUE(judged().can_spare("c"));
}

TEST_F(ClusterHealth, AStallHoldsUpADrainUnlessItIsAtTheDrainedBroker) {
  reports["c"]["problems"] = json::array{"its disk hangs"};
  EXPECT_TRUE(judged().can_spare("c"));
  reports["a"]["problems"] = json::array{"its disk hangs"};
  EXPECT_FALSE(judged().can_spare("c"));
}

TEST_F(ClusterHealth, ACheckThatUsedAnOldMembershipIsNotHealthy) {
  membership.as_object()["revision"] = 7;
  reports["b"]["membership_revision"] = 7;
  EXPECT_TRUE(judged().healthy());
  reports["b"]["membership_revision"] = 8;
  EXPECT_THAT(first_problem(), HasSubstr("membership changed"));
}

TEST_F(ClusterHealth, AThirdBrokerThatIsFullIsAProblemAndOneThatWasRetiredOnlyAWarning) {
  reports["c"]["gauges"] = json::object{{"disk_nearly_full", 1}};
  EXPECT_THAT(first_problem(), HasSubstr("nearly full on c"));
  membership.at("members").at(2).as_object()["retired"] = true;
  EXPECT_TRUE(judged().healthy());
  EXPECT_THAT(judged().warnings, testing::ElementsAre(HasSubstr("no third broker")));
}

TEST_F(ClusterHealth, WhatManyBrokersSayIsGivenOnce) {
  for (int number = 0; number < 100; ++number) {
    const std::string name = "x" + std::to_string(number);
    membership.at("members").as_array().push_back(json::object{{"name", name}});
    reports[name] = report(name.c_str(), {});
    reports[name]["problems"] = json::array{"it waits"};
  }
  EXPECT_EQ(judged().problems.size(), 1);
  EXPECT_EQ(first_problem(), "x0, x1, x2 and 97 more: it waits");
}

}  // namespace
}  // namespace weir::admin
