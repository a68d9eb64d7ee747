#include "gateway/service/unreachable_brokers.h"

#include <gmock/gmock.h>

namespace weir::gateway {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(UnreachableBrokers, NameEachBrokerOnceUntilItsLastReportExpires) {
  const Instant start{1h};
  UnreachableBrokers unreachable_brokers;
  unreachable_brokers.note("b1:7400", "first", start);
  unreachable_brokers.note("b2:7400", "only", start);
  unreachable_brokers.note("b1:7400", "second", start + 2s);
  EXPECT_THAT(unreachable_brokers.problems(start + 3s), ElementsAre(HasSubstr("(second)"), HasSubstr("b2:7400")));
  EXPECT_THAT(unreachable_brokers.problems(start + 6s), ElementsAre(HasSubstr("b1:7400")));
  EXPECT_THAT(unreachable_brokers.problems(start + 8s), ElementsAre());
}

}  // namespace
}  // namespace weir::gateway
