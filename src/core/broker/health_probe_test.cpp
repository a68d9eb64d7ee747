#include "core/broker/health_probe.h"

#include <gtest/gtest.h>

#include "ports/directory_health.h"

namespace weir {
namespace {

const Instant kStart = Instant{} + 1h;

TEST(HealthProbe, DoesNothingUntilThereIsACheck) {
  HealthProbe probe;
  EXPECT_FALSE(probe.begin(0, kStart));
  EXPECT_FALSE(probe.is_late(0, kStart + 1h));
}

TEST(HealthProbe, AnAttemptDoesNotCountForACheckThatBeganAfterIt) {
  HealthProbe probe;
  ASSERT_TRUE(probe.begin(1, kStart));
  EXPECT_FALSE(probe.begin(2, kStart));
  probe.finish();
  EXPECT_TRUE(probe.has_finished(1));
  EXPECT_FALSE(probe.has_finished(2));
}

TEST(HealthProbe, OneAttemptCountsForAllTheChecksThatWereWaiting) {
  HealthProbe probe;
  ASSERT_TRUE(probe.begin(5, kStart));
  probe.finish();
  EXPECT_TRUE(probe.has_finished(3));
  EXPECT_FALSE(probe.begin(5, kStart));
}

TEST(HealthProbe, IsLateAtOnceForThoseWhoWaitedAndOnlyWhenOverdueForOthers) {
  HealthProbe probe;
  ASSERT_TRUE(probe.begin(1, kStart));
  EXPECT_TRUE(probe.is_late(1, kStart));
  EXPECT_FALSE(probe.is_late(0, kStart + HealthProbe::kOverdue - 1ms));
  EXPECT_TRUE(probe.is_late(0, kStart + HealthProbe::kOverdue));
  probe.finish();
  EXPECT_FALSE(probe.is_late(1, kStart + 1h));
}

TEST(EtcdMembers, NeedAHostThatHasHalfOfThem) {
  EXPECT_EQ(host_that_etcd_needs({{"a:1"}, {"b:1"}, {"b:2"}}), "b");
  EXPECT_EQ(host_that_etcd_needs({{"a:1"}, {"b:1"}, {"c:1"}}), "");
  EXPECT_EQ(host_that_etcd_needs({{"127.0.0.1:1"}, {"127.0.0.1:2"}, {"127.0.0.1:3"}}), "");
}

}  // namespace
}  // namespace weir
