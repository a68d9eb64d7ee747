#include <gmock/gmock.h>

#include "bench/generator/shards/ack_report.h"
#include "bench/generator/shards/shard_group.h"
#include "bench/generator/workload/random.h"

namespace weir::bench {
namespace {

TEST(OffsetEstimate, StaysWithinItsBoundOnALopsidedLinkWithADriftingClock) {
  Random random(1);
  OffsetEstimate estimate;
  const auto true_offset = [](Micros now) { return 70'000 + now * 40 / kSecond; };
  for (Micros now = 0; now < 600 * kSecond; now += 200 * kMillisecond) {
    const Micros out = 8'000 + static_cast<Micros>(random.exponential() * 3'000), back = 8'000 + random.below(100);
    estimate.observe(now, now + out + true_offset(now + out), now + out + back);
    if (now == 10 * kSecond) estimate.begin_use();
    if (now < 10 * kSecond) continue;
    const Micros error = std::abs(estimate.offset() - true_offset(now));
    ASSERT_LE(error, estimate.error_bound(now));
    ASSERT_LT(error, kMillisecond);
  }
  EXPECT_NEAR(estimate.drift(), 590 * 40, 1'000);
}

TEST(OffsetEstimate, CountsAJumpInItsErrorBound) {
  OffsetEstimate estimate;
  estimate.observe(0, 50, 100);
  estimate.begin_use();
  estimate.observe(1'000, 31'200, 1'400);
  EXPECT_EQ(estimate.offset(), 30'000);
  EXPECT_GE(estimate.error_bound(1'400), 30'000);
}

TEST(AckReport, CoarseningOnlyEverMakesAnAcknowledgementLater) {
  const AckStep steps[] = {{1, 100}, {4, 900}, {5, 1'100}, {9, 3'000}, {10, 3'001}};
  const auto heard = decoded<AckReport>(encoded(AckReport{0, {AckReport::Publisher::of(7, steps, 1'000)}}));
  using testing::FieldsAre;
  EXPECT_THAT(heard->publishers[0].steps(),
              testing::ElementsAre(FieldsAre(4, 900), FieldsAre(5, 1'100), FieldsAre(10, 3'001)));
}

TEST(ShardGroup, EveryShardHearsAllAndLearnsWhenOneHasGone) {
  const KeepWaiting always = [] { return true; };
  auto listeners = ShardGroup::Listeners::open("127.0.0.1", 0);
  ASSERT_TRUE(listeners);
  const std::uint16_t port = listeners->stream.port();
  const auto shard = [&](int index) {
    ShardGroup group(index, 3);
    ASSERT_FALSE(index == 0 ? group.lead(std::move(*listeners), always) : group.join("127.0.0.1", port, always));
    EXPECT_THAT(*group.exchange(10 * index, always), testing::ElementsAre(0, 10, 20));
    const Micros error = group.stop_clock_sync().error, before = local_time(), reading = group.clock().reference_time();
    EXPECT_TRUE(reading >= before - error && reading <= local_time() + error);
    EXPECT_TRUE(index == 1 || !group.exchange(0, always));
  };
  std::jthread one(shard, 1), two(shard, 2);
  shard(0);
}

}  // namespace
}  // namespace weir::bench
