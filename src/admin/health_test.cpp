#include "admin/health.h"

#include <gmock/gmock.h>

#include <boost/json/parse.hpp>
#include <map>

namespace weir::admin {
namespace {

namespace json = boost::json;
using testing::HasSubstr;

/// One log, led by a and backed by b. Broker c is idle and d has retired.
class Judging : public testing::Test {
 protected:
  static json::object copy(const char* role, int epoch, const char* partner) {
    return {{"log", "stream-0"},  {"role", role},     {"epoch", epoch},
            {"partner", partner}, {"complete", true}, {"settled", true}};
  }
  static json::object report(const char* broker, json::array logs) {
    return {{"broker", broker}, {"ready", true}, {"logs", std::move(logs)}};
  }

  json::value& field_of_copy(const char* broker, const char* field) { return reports[broker]["logs"].at(0).at(field); }

  Health judged() {
    Health health = Health::from_roster(roster);
    for (BrokerHealth& broker : health.brokers) {
      const bool up = reports.contains(broker.name);
      broker.take_report(up ? Result<json::value>(reports[broker.name]) : Error{Code::unavailable, "no answer"});
    }
    health.judge();
    return health;
  }
  std::string first_problem() { return judged().problems.at(0).text; }

  json::value roster = json::parse(
      R"({"logs": 1, "members": [{"name": "a"}, {"name": "b"}, {"name": "c"}, {"name": "d", "retired": true}]})");
  std::map<std::string, json::object> reports{{"a", report("a", {copy("primary", 4, "b")})},
                                              {"b", report("b", {copy("backup", 4, "a")})},
                                              {"c", report("c", {})}};
};

TEST_F(Judging, TwoSettledCompleteCopiesAreHealthy) {
  reports["c"] = report("c", {copy("spare", 9, "")});
  EXPECT_TRUE(judged().healthy());
  EXPECT_EQ(judged().to_json().at("sound_logs"), 1);
}

TEST_F(Judging, ABrokenLinkIsAWarningUnlessItDoesHarm) {
  reports["c"]["uptime_ms"] = 60'000;
  reports["a"]["unreachable"] = json::parse(R"([{"peer": "c", "via": "b", "harm": ""}])");
  EXPECT_TRUE(judged().healthy());
  EXPECT_THAT(judged().warnings, testing::ElementsAre("a: its link to c is broken, and b forwards between them"));
  reports["a"]["unreachable"] = json::parse(R"([{"peer": "c", "via": "", "harm": "events wait"}])");
  EXPECT_EQ(first_problem(), "a: its link to c is broken; events wait");
}

TEST_F(Judging, ALinkIsNotBlamedForABrokerThatIsDownOrHasJustStarted) {
  reports["a"]["unreachable"] = json::parse(R"([{"peer": "c", "via": "", "harm": "events wait"}])");
  reports["c"]["uptime_ms"] = 200;
  EXPECT_TRUE(judged().healthy());
  reports.erase("c");
  EXPECT_TRUE(judged().can_spare("c"));
}

TEST_F(Judging, WithoutEtcdNothingIsHealthy) {
  EXPECT_FALSE(Health::from_roster(Error{Code::unavailable, "etcd has no quorum"}).healthy());
  EXPECT_FALSE(Health::from_roster(json::parse("{}")).healthy());
}

TEST_F(Judging, EvenAnIdleBrokerMustBeUpReadyAndItself) {
  reports["c"]["ready"] = false;
  EXPECT_EQ(first_problem(), "c is not ready");
  reports["c"] = report("z", {});
  EXPECT_THAT(first_problem(), HasSubstr("answers as \"z\""));
  reports.erase("c");
  EXPECT_EQ(first_problem(), "c is down: no answer");
}

TEST_F(Judging, EachCopyMustBeCompleteAndSettled) {
  for (const char* broker : {"a", "b"}) {
    for (const char* field : {"complete", "settled"}) {
      field_of_copy(broker, field) = false;
      EXPECT_THAT(first_problem(), HasSubstr(field));
      field_of_copy(broker, field) = true;
    }
  }
}

TEST_F(Judging, PartnersMustNameEachOther) {
  field_of_copy("b", "partner") = "c";
  EXPECT_THAT(first_problem(), HasSubstr("does not name a"));
}

TEST_F(Judging, PartnersMustAgreeOnTheEpoch) {
  field_of_copy("b", "epoch") = 3;
  EXPECT_THAT(first_problem(), HasSubstr("1 primary and 0 backup at epoch 4"));
}

TEST_F(Judging, APairThatHasBeenSupersededDoesNotCount) {
  reports["c"] = report("c", {copy("primary", 5, "b")});
  EXPECT_THAT(first_problem(), HasSubstr("at epoch 5"));
}

TEST_F(Judging, ALogThatNobodyHoldsIsMissed) {
  roster.at("logs") = 2;
  EXPECT_THAT(first_problem(), HasSubstr("1 logs, not 2"));
}

TEST_F(Judging, ABrokerCanBeSparedOnlyIfTheRestIsWholeWithoutIt) {
  EXPECT_FALSE(judged().can_spare("b"));
  EXPECT_TRUE(judged().can_spare("c"));
  reports.erase("c");
  EXPECT_TRUE(judged().can_spare("c"));
  reports.erase("b");
  EXPECT_FALSE(judged().can_spare("c"));
}

}  // namespace
}  // namespace weir::admin
