#include "gateway/service/stalls.h"

#include <gmock/gmock.h>

namespace weir::gateway {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(Stalls, NameEachBrokerOnceUntilNobodyComplainsOfIt) {
  const Instant start{1h};
  Stalls stalls;
  stalls.note("b1:7400", "first", start);
  stalls.note("b2:7400", "only", start);
  stalls.note("b1:7400", "second", start + 2s);
  EXPECT_THAT(stalls.problems(start + 3s), ElementsAre(HasSubstr("(second)"), HasSubstr("b2:7400")));
  EXPECT_THAT(stalls.problems(start + 6s), ElementsAre(HasSubstr("b1:7400")));
  EXPECT_THAT(stalls.problems(start + 8s), ElementsAre());
}

}  // namespace
}  // namespace weir::gateway
