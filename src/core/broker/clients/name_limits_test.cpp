#include "core/broker/clients/name_limits.h"

#include "core/broker/clients/settings.h"
#include "tests/support/front_end_fixture.h"

namespace weir {
namespace {

constexpr wire::Role kPublisher = wire::Role::publisher, kSubscriber = wire::Role::subscriber;

class NameLimitsTest : public front_end_test::Fixture {
 protected:
  NameLimits limits{context, logs};
};

TEST_F(NameLimitsTest, AppliesTheBrokersSettingsEvenWithoutAnAccount) {
  context.settings[setting::max_sessions] = context.settings[setting::max_publishers] = 2;
  logs.names = {{kStream, {"p"}}, {kOwnGroup, {"s"}}};
  EXPECT_EQ(limits.check_new_name(nullptr, kPublisher, kStream).code, Code::ok);
  EXPECT_EQ(limits.check_new_name(nullptr, kSubscriber, kOwnGroup).code, Code::ok);
  logs.names = {{kStream, {"p", "q"}}, {kOwnGroup, {"s"}}, {kSecondOwnGroup, {"t"}}};
  EXPECT_EQ(limits.check_new_name(nullptr, kPublisher, kStream).code, Code::quota_exceeded);
  EXPECT_EQ(limits.check_new_name(nullptr, kSubscriber, kOwnGroup).code, Code::quota_exceeded);
}

TEST_F(NameLimitsTest, CountsATenantsPublishersAfreshForEachNewOne) {
  acme.tenant.quotas.most.publishers = 2;
  EXPECT_EQ(limits.check_new_name(&acme, kPublisher, kStream).code, Code::ok);
  logs.publishers_of_each_tenant = 2;
  EXPECT_EQ(limits.check_new_name(&acme, kPublisher, kStream).code, Code::quota_exceeded);
}

TEST_F(NameLimitsTest, CountsBindingsThatNoStreamKnowsYet) {
  acme.tenant.quotas.most.publishers = acme.publishers_bound = 2;
  EXPECT_EQ(limits.check_new_binding(&acme, kPublisher, kStream).code, Code::quota_exceeded);
  EXPECT_EQ(limits.check_new_name(&acme, kPublisher, kStream).code, Code::ok);
}

TEST_F(NameLimitsTest, AnUnloadedTenantGetsNoNewSessionButMayPublish) {
  context.tenants.shedder.on_matching_overload("acme", context.clock.now);
  EXPECT_EQ(limits.check_new_name(&acme, kSubscriber, kOwnGroup).code, Code::unavailable);
  EXPECT_EQ(limits.check_new_name(&acme, kPublisher, kStream).code, Code::ok);
  EXPECT_EQ(limits.check_new_name(&rival, kSubscriber, kOwnGroup).code, Code::ok);
}

TEST_F(NameLimitsTest, SlowsATenantThatReopensTooOften) {
  acme.tenant.quotas.most.sessions = 10;
  const wire::Open open{.role = kSubscriber};
  int allowed = 0;
  for (int attempt = 0; attempt < 10'000; ++attempt) allowed += limits.allow_reopening(&acme, open);
  EXPECT_NEAR(allowed, 5000, 1);
  context.clock.now += 10ms;
  EXPECT_TRUE(limits.allow_reopening(&acme, open));
}

TEST_F(NameLimitsTest, RecountsOnlyWhenTheLogsOrTheTenantsHaveChanged) {
  limits.recount_if_changed();
  limits.recount_if_changed();
  EXPECT_EQ(logs.recounts, 1);
  logs.names[kOwnGroup] = {"s"};
  limits.recount_if_changed();
  add_account("third");
  limits.recount_if_changed();
  EXPECT_EQ(logs.recounts, 3);
}

}  // namespace
}  // namespace weir
