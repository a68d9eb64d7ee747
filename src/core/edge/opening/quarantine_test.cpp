#include "core/edge/opening/quarantine.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

struct QuarantineTest : testing::Test {
  Instant now = Instant() + 1h;
};

TEST_F(QuarantineTest, OneReportKeepsASessionOutUnlessTheOperatorHasSetATime) {
  Quarantine by_default(1min), lenient(1min, 0s);
  for (const Duration later : {0h, 1000h}) EXPECT_FALSE(by_default.admits("s", 0, now + later, /*is_reported=*/true));
  EXPECT_TRUE(lenient.admits("s", 0, now, /*is_reported=*/true));
}

TEST_F(QuarantineTest, ASessionWhoseBrokerHasStalledWaitsOnlyUntilThatBrokerSaysMoreOrFallsSilent) {
  Quarantine quarantine(1min);
  quarantine.on_stall("s", now);
  EXPECT_TRUE(quarantine.is_stall_unresolved("s", now + 1s));
  EXPECT_FALSE(quarantine.is_stall_unresolved("other", now));
  EXPECT_FALSE(quarantine.is_stall_unresolved("s", now + 2s));
  quarantine.on_report("s", false, now);
  EXPECT_FALSE(quarantine.is_stall_unresolved("s", now));
}

TEST_F(QuarantineTest, AReportWaitsForItsSessionButNotForEver) {
  Quarantine quarantine(1min);
  std::map<std::string, bool> logged;
  const auto log = [&](const std::string& name, bool is_blamed, Incarnation) {
    return logged.emplace(name, is_blamed).second;
  };
  quarantine.on_report("old", true, now - 1h);
  quarantine.on_report("fatal", true, now);
  quarantine.on_report("slow", true, now);
  quarantine.on_report("slow", false, now);
  quarantine.log_reports(now, [](const std::string&, bool, Incarnation) { return false; });
  quarantine.log_reports(now + 1s, log);
  EXPECT_EQ(logged, (std::map<std::string, bool>{{"fatal", true}, {"slow", false}}));
}

TEST_F(QuarantineTest, QuarantineTakesTwoFailedLoadsAndEndsWithOneMoreAttempt) {
  Quarantine quarantine(1min);
  EXPECT_TRUE(quarantine.admits("s", 1, now));
  EXPECT_FALSE(quarantine.admits("s", 2, now));
  EXPECT_FALSE(quarantine.admits("s", 2, now + 59s));
  EXPECT_TRUE(quarantine.holds("s", now + 59s));
  EXPECT_TRUE(quarantine.admits("s", 2, now + 60s));
  EXPECT_FALSE(quarantine.admits("s", 3, now + 61s));
}

}  // namespace
}  // namespace weir
