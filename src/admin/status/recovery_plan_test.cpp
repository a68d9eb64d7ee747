#include "admin/status/recovery_plan.h"

#include <gmock/gmock.h>

namespace weir::admin {
namespace {

using testing::ElementsAre;

Health cluster_of(std::vector<LogCopy> on_a1, std::vector<LogCopy> on_a2) {
  return {.log_names = {"one", "two"},
          .brokers = {{.name = "a1", .up = true, .copies = std::move(on_a1)},
                      {.name = "a2", .up = true, .copies = std::move(on_a2)},
                      {.name = "down"}}};
}

TEST(RecoveryPlan, LeavesAWorkingLogAloneAndTakesTheBestCopyOfAnother) {
  const Health health =
      cluster_of({{.log = "one", .role = "backup", .complete = true}, {.log = "two", .head = 5, .recoverable = true}},
                 {{.log = "two", .head = 7, .recoverable = true}});
  EXPECT_THAT(plan_recoveries(health), ElementsAre(PlannedRecovery{"two", "a2", false}));
}

TEST(RecoveryPlan, ACopyThatLacksWhatAnotherHasSavedIsNotWhole) {
  const Health health =
      cluster_of({{.log = "one", .saved = 9}}, {{.log = "one", .head = 7, .recoverable = true, .history_bytes = 100}});
  EXPECT_EQ(plan_recoveries(health).at(0), (PlannedRecovery{"one", "a2", true}));
}

TEST(RecoveryPlan, TriesTheLaterOfTwoHoldersThatHaveGoneBackAndThenTheOther) {
  const Health health = cluster_of({{.log = "one", .role = "primary", .head = 5, .history_bytes = 100}},
                                   {{.log = "one", .role = "backup", .head = 7}});
  EXPECT_EQ(plan_recoveries(health).at(0), (PlannedRecovery{"one", "a2", true, true, "a1"}));
}

TEST(RecoveryPlan, TriesAThirdBrokersCopyThatHasMoreThanAHolderThatHasGoneBack) {
  const Health health = cluster_of({{.log = "one", .role = "primary", .head = 5, .saved = 5, .history_bytes = 100}},
                                   {{.log = "one", .role = "spare", .head = 7, .saved = 7}});
  EXPECT_EQ(plan_recoveries(health).at(0), (PlannedRecovery{"one", "a2", true, true}));
}

TEST(RecoveryPlan, SpreadsTheLogsOfWhichNothingIsLeft) {
  EXPECT_THAT(plan_recoveries(cluster_of({}, {})),
              ElementsAre(PlannedRecovery{"one", "a1", true}, PlannedRecovery{"two", "a2", true}));
}

}  // namespace
}  // namespace weir::admin
