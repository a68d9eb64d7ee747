#include "gateway/service/firms.h"

#include <gmock/gmock.h>

#include <list>

namespace weir::gateway {
namespace {

constexpr std::size_t kMiB = 1 << 20;

struct Connection final : Holder {
  Connection(Firms& firms, FirmUse& firm) : firms(firms), firm(firm) { firm.holders.insert(this); }
  void wake() override { ++wakes; }
  void shed(const Error& why) override {
    ending = why.code;
    firms.charge(firm, *this, {}, Instant());
  }

  Firms& firms;
  FirmUse& firm;
  int wakes = 0;
  Code ending = Code::ok;
};

/// Firms are slowed within 256 MiB of buffers.
class FirmsTest : public testing::Test {
 protected:
  Connection& hold(FirmUse& firm, const Holdings& holdings) {
    Connection& connection = connections_.emplace_back(firms_, firm);
    firms_.charge(firm, connection, holdings, now_);
    return connection;
  }
  Connection& buffer(FirmUse& firm, std::size_t mib) { return hold(firm, {.buffered_bytes = mib * kMiB}); }

  const Instant now_{1h};
  Firms firms_{400, 1024 * kMiB, /*is_secure=*/true};
  FirmUse &greedy_ = firms_.named("greedy"), &modest_ = firms_.named("modest");
  std::list<Connection> connections_;
};

TEST_F(FirmsTest, AFirmThatTakesAllThatItMayLeavesRoomForTheNext) {
  while (firms_.check_room(greedy_, 1, 0).code == Code::ok) hold(greedy_, {.descriptors = 1});
  while (firms_.check_room(greedy_, 0, kMiB).code == Code::ok) hold(greedy_, {.kept_bytes = kMiB});
  EXPECT_EQ(greedy_.holdings.descriptors, 300u);
  EXPECT_EQ(greedy_.holdings.kept_bytes, 384 * kMiB);
  EXPECT_EQ(firms_.check_room(greedy_, 1, 0).code, Code::quota_exceeded);
  EXPECT_EQ(firms_.check_room(modest_, 75, 96 * kMiB).code, Code::ok);
}

TEST_F(FirmsTest, FullBuffersThatDrainInTimeEndNothingAndSlowNobodyElse) {
  Connection &idle = buffer(greedy_, 0), &slow = buffer(greedy_, 300), &other = buffer(modest_, 2);
  EXPECT_TRUE(greedy_.are_buffers_full());
  EXPECT_FALSE(modest_.are_buffers_full());
  EXPECT_EQ(idle.wakes, 1);
  EXPECT_NE(firms_.review(now_ + 4s), kNever);
  firms_.charge(greedy_, slow, {.buffered_bytes = 100 * kMiB}, now_ + 4s);
  EXPECT_EQ(firms_.review(now_ + 6s), kNever);
  EXPECT_FALSE(greedy_.are_buffers_full());
  EXPECT_EQ(idle.wakes, 2);
  EXPECT_EQ(slow.ending, Code::ok);
  EXPECT_EQ(other.wakes, 0);
}

TEST_F(FirmsTest, BuffersThatStayFullCostTheHeaviestFirmItsLargestConnections) {
  Connection &small = buffer(greedy_, 10), &large = buffer(greedy_, 200), &other = buffer(modest_, 50);
  EXPECT_TRUE(modest_.are_buffers_full());
  firms_.review(now_ + Firms::kPatience);
  EXPECT_EQ(large.ending, Code::quota_exceeded);
  EXPECT_EQ(small.ending, Code::ok);
  EXPECT_EQ(other.ending, Code::ok);
  EXPECT_FALSE(greedy_.are_buffers_full() || modest_.are_buffers_full());
}

TEST_F(FirmsTest, FarOverTheLimitThereIsNoWaiting) {
  for (int firm = 0; firm < 200; ++firm) buffer(firms_.named(std::to_string(firm)), 3);
  firms_.review(now_);
  EXPECT_EQ(firms_.bytes(), 510 * kMiB);
}

struct Idle final : client::Reactor::Actor {
  Instant turn(Instant, int) override { return kNever; }
};

TEST(TimeShare, AFirmPaysOffWhatItOverspentAndItsConnectionsKeepTheirOrder) {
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
  EXPECT_FALSE(share.has_line());
}

}  // namespace
}  // namespace weir::gateway
