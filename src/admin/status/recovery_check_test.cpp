#include "admin/status/recovery_check.h"

#include <gmock/gmock.h>

namespace weir::admin {
namespace {

using testing::HasSubstr;

/// A log whose backup has restarted, and whose former holder has an older copy. Its primary is gone.
class RecoveryCheck : public testing::Test {
 protected:
  RecoveryCheck() {
    health.brokers = {{.name = "former"}, {.name = "backup"}};
    health.brokers[0].copies = {{.log = "x", .role = "spare", .head = 100, .saved = 99}};
    health.brokers[1].copies = {{.log = "x", .role = "backup", .head = 200, .saved = 199, .recoverable = true}};
  }

  LogCopy& former() { return health.brokers[0].copies[0]; }
  LogCopy& backup() { return health.brokers[1].copies[0]; }
  std::string refusal(std::string_view broker, bool empty = false) {
    return check_recovery(health, "x", broker, empty).message;
  }

  Health health;
};

TEST_F(RecoveryCheck, AllowsOnlyTheBestCopy) {
  EXPECT_EQ(refusal("backup"), "");
  EXPECT_THAT(refusal("former"), HasSubstr("--on backup"));
  former().recoverable = true;  // As when the directory has forgotten who the holders were.
  EXPECT_THAT(refusal("former"), HasSubstr("--on backup"));
}

TEST_F(RecoveryCheck, AllowsAnEmptyStartOnlyIfNoCopyWillDo) {
  EXPECT_THAT(refusal("backup", /*empty=*/true), HasSubstr("--on backup"));
  EXPECT_THAT(refusal("former", /*empty=*/true), HasSubstr("--on backup"));
  backup().recoverable = false;
  EXPECT_EQ(refusal("former", /*empty=*/true), "");
}

TEST_F(RecoveryCheck, RefusesACopyThatEndsBeforeWhatAnotherKnowsToBeSaved) {
  former().saved = 201;
  EXPECT_THAT(refusal("backup"), HasSubstr("--empty"));
  EXPECT_EQ(refusal("backup", /*empty=*/true), "");
}

TEST_F(RecoveryCheck, GivesNothingUpWhileAHolderIsStillFetching) {
  backup().recoverable = false;
  backup().fetching = true;
  EXPECT_THAT(refusal("former", /*empty=*/true), HasSubstr("still being fetched"));
}

TEST_F(RecoveryCheck, LeavesItToTheTransfereeOfABackupWithoutRoom) {
  backup().recoverable = false;
  backup().fetching = true;
  backup().learner = "former";
  EXPECT_THAT(refusal("backup", /*empty=*/true), HasSubstr("recover it on former"));
  EXPECT_EQ(refusal("former", /*empty=*/true), "");
}

}  // namespace
}  // namespace weir::admin
