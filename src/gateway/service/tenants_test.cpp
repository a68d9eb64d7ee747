#include "gateway/service/tenants.h"

#include <gmock/gmock.h>

#include <list>

namespace weir::gateway {
namespace {

constexpr std::size_t kMiB = 1 << 20;

struct FakeConnection final : ChargedConnection {
  FakeConnection(Tenants& tenants, TenantState& tenant) : tenants(tenants), tenant(tenant) {
    tenant.connections.insert(this);
  }
  void wake() override { ++wakes; }
  void shed(const Error& why) override {
    ending = why.code;
    tenants.charge(tenant, *this, {}, Instant());
  }

  Tenants& tenants;
  TenantState& tenant;
  int wakes = 0;
  Code ending = Code::ok;
};

/// Tenants are slowed within 256 MiB of buffers.
class TenantsTest : public testing::Test {
 protected:
  FakeConnection& hold(TenantState& tenant, const Usage& usage) {
    FakeConnection& connection = connections_.emplace_back(tenants_, tenant);
    tenants_.charge(tenant, connection, usage, now_);
    return connection;
  }
  FakeConnection& buffer(TenantState& tenant, std::size_t mib) { return hold(tenant, {.buffered_bytes = mib * kMiB}); }

  const Instant now_{1h};
  Tenants tenants_{400, 1024 * kMiB, /*is_secure=*/true};
  TenantState &greedy_ = tenants_.named("greedy"), &modest_ = tenants_.named("modest");
  std::list<FakeConnection> connections_;
};

TEST_F(TenantsTest, ATenantThatTakesAllThatItMayLeavesRoomForTheNext) {
  while (tenants_.check_room(greedy_, 1, 0).code == Code::ok) hold(greedy_, {.descriptors = 1});
  while (tenants_.check_room(greedy_, 0, kMiB).code == Code::ok) hold(greedy_, {.kept_bytes = kMiB});
  EXPECT_EQ(greedy_.usage.descriptors, 300u);
  EXPECT_EQ(greedy_.usage.kept_bytes, 384 * kMiB);
  EXPECT_EQ(tenants_.check_room(greedy_, 1, 0).code, Code::quota_exceeded);
  EXPECT_EQ(tenants_.check_room(modest_, 75, 96 * kMiB).code, Code::ok);
}

TEST_F(TenantsTest, FullBuffersThatDrainInTimeEndNothingAndSlowNobodyElse) {
  FakeConnection &idle = buffer(greedy_, 0), &slow = buffer(greedy_, 300), &other = buffer(modest_, 2);
  EXPECT_TRUE(greedy_.are_buffers_full());
  EXPECT_FALSE(modest_.are_buffers_full());
  EXPECT_EQ(idle.wakes, 1);
  EXPECT_NE(tenants_.review(now_ + 4s), kNever);
  tenants_.charge(greedy_, slow, {.buffered_bytes = 100 * kMiB}, now_ + 4s);
  EXPECT_EQ(tenants_.review(now_ + 6s), kNever);
  EXPECT_FALSE(greedy_.are_buffers_full());
  EXPECT_EQ(idle.wakes, 2);
  EXPECT_EQ(slow.ending, Code::ok);
  EXPECT_EQ(other.wakes, 0);
}

TEST_F(TenantsTest, BuffersThatStayFullCostTheHeaviestTenantItsLargestConnections) {
  FakeConnection &small = buffer(greedy_, 10), &large = buffer(greedy_, 200), &other = buffer(modest_, 50);
  EXPECT_TRUE(modest_.are_buffers_full());
  tenants_.review(now_ + Tenants::kTimeout);
  EXPECT_EQ(large.ending, Code::quota_exceeded);
  EXPECT_EQ(small.ending, Code::ok);
  EXPECT_EQ(other.ending, Code::ok);
  EXPECT_FALSE(greedy_.are_buffers_full() || modest_.are_buffers_full());
}

TEST_F(TenantsTest, ATenantIsNotEndedWhileAHeavierOneFillsThePool) {
  FakeConnection &heavy = buffer(greedy_, 110), &light = buffer(modest_, 80);
  EXPECT_TRUE(modest_.are_buffers_full());
  EXPECT_FALSE(greedy_.are_buffers_full());
  tenants_.review(now_ + Tenants::kTimeout);
  EXPECT_EQ(light.ending, Code::ok);
  tenants_.review(now_ + 2 * Tenants::kTimeout);
  EXPECT_EQ(heavy.ending, Code::quota_exceeded);
  EXPECT_EQ(light.ending, Code::ok);
  EXPECT_FALSE(modest_.are_buffers_full());
}

TEST_F(TenantsTest, FarOverTheLimitThereIsNoWaiting) {
  for (int tenant = 0; tenant < 200; ++tenant) buffer(tenants_.named(std::to_string(tenant)), 3);
  tenants_.review(now_);
  EXPECT_EQ(tenants_.bytes(), 510 * kMiB);
}

struct Idle final : client::Reactor::Actor {
  Instant turn(Instant, int) override { return kNever; }
};

TEST(TimeShare, ATenantPaysOffWhatItOverspentAndItsConnectionsKeepTheirOrder) {
  TimeShare share;
  Idle first, second, third;
  std::vector<TimeShare::Actor*> woken;
  const auto next_round = [&] { share.begin_round([&](TimeShare::Actor& actor) { woken.push_back(&actor); }); };
  EXPECT_TRUE(share.may_run(first));
  share.spend(2 * TimeShare::kSlice);
  EXPECT_FALSE(share.may_run(second));
  EXPECT_FALSE(share.may_run(first));
  next_round();
  EXPECT_TRUE(woken.empty());
  next_round();
  EXPECT_THAT(woken, testing::ElementsAre(&second, &first));
  EXPECT_FALSE(share.may_run(third));
  EXPECT_TRUE(share.may_run(second));
  share.forget(first);
  share.forget(third);
  EXPECT_FALSE(share.has_waiters());
}

}  // namespace
}  // namespace weir::gateway
