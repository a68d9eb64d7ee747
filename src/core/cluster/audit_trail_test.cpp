#include "core/cluster/audit_trail.h"

#include <gmock/gmock.h>

namespace weir {
namespace {

struct AuditTrailTest : testing::Test {
  void order(std::string_view line) {
    trail.write_before(line, now, [this](const Error& error) { outcomes.push_back(error.code); });
    trail.work(now);
  }

  Instant now;
  std::vector<std::string> lines;
  std::size_t written = 0;
  std::vector<Code> outcomes;
  AuditTrail trail{[this](std::string_view line) {
    lines.emplace_back(line);
    return [this, number = lines.size()] { return written >= number; };
  }};
};

TEST_F(AuditTrailTest, AnOrderWaitsForItsLineAndIsRefusedWhileTheLogTakesNone) {
  order("first");
  EXPECT_THAT(outcomes, testing::IsEmpty());
  written = 1;
  order("second");
  trail.work(now += 1min);
  order("third");
  EXPECT_THAT(outcomes, testing::ElementsAre(Code::ok, Code::unavailable, Code::unavailable));
  EXPECT_THAT(lines, testing::ElementsAre("first", "second", testing::StartsWith("second, and is refused")));
}

TEST_F(AuditTrailTest, ARepeatedRequestHasOneLineUntilItActs) {
  EXPECT_FALSE(trail.has_written("deletes", now));
  EXPECT_FALSE(trail.has_written("deletes", now));
  written = 1;
  trail.work(now);
  EXPECT_TRUE(trail.has_written("deletes", now));
  trail.use_up("deletes");
  EXPECT_FALSE(trail.has_written("deletes", now));
  EXPECT_EQ(lines.size(), 2u);
}

}  // namespace
}  // namespace weir
