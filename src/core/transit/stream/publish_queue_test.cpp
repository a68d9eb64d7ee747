#include "core/transit/stream/publish_queue.h"

#include <gmock/gmock.h>

namespace weir {
namespace {

using Pressure = PublishQueue::Pressure;
using testing::ElementsAre;

ChannelKey key(wire::Channel channel) { return {ConnectionId{1}, channel}; }

class PublishQueueTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kShare = 20 << 20;

  /// Takes all that is due, charging `acme` for one event each time, and returns the frames' events.
  std::vector<std::string> drain(PublishQueue& from) {
    std::vector<std::string> taken;
    while (from.pop(now, [&](ChannelKey, const wire::Publish& publish) {
      taken.emplace_back(publish.events);
      acme.spend_on_publishing(1, 0, now);
    })) {
    }
    return taken;
  }

  Accounts accounts;
  Account acme, rival;
  Instant now = Instant() + 1h;
  PublishQueue queue{accounts, kShare};
};

TEST_F(PublishQueueTest, ServesTenantsAndTheirChannelsRoundRobin) {
  for (const Bytes events : {"a1", "a2", "a3"}) queue.push(key(1), &acme, {.events = events});
  queue.push(key(2), &acme, {.events = "b1"});
  for (const Bytes events : {"r1", "r2"}) queue.push(key(3), &rival, {.events = events});
  EXPECT_THAT(drain(queue), ElementsAre("a1", "r1", "b1", "r2", "a2", "a3"));
  EXPECT_TRUE(queue.empty());
  EXPECT_EQ(acme.queued_event_bytes + rival.queued_event_bytes, 0u);
}

TEST_F(PublishQueueTest, OnlyATenantOverItsRateWaitsAndOnlyWhileItIsInDebt) {
  acme.tenant.quotas.publishing.events = 1;
  acme.spend_on_publishing(11, 0, now);
  queue.push(key(1), &acme, {.events = "a1"});
  EXPECT_EQ(queue.next_due(), now + 10s);
  queue.push(key(2), &rival, {.events = "r1"});
  EXPECT_THAT(drain(queue), ElementsAre("r1"));
  acme.publishing = {};
  EXPECT_THAT(drain(queue), ElementsAre("a1"));
}

TEST_F(PublishQueueTest, TwoStreamsShareATenantsRateThoughOneIsAlwaysServedFirst) {
  PublishQueue second(accounts, kShare);
  acme.tenant.quotas.publishing.events = 10;
  acme.spend_on_publishing(11, 0, now);
  for (int n = 0; n < 1000; ++n)
    for (PublishQueue* each : {&queue, &second}) each->push(key(1), &acme, {});
  std::size_t from_first = 0, from_second = 0;
  for (const Instant end = now + 10s; now < end; now += 1ms) {
    from_first += drain(queue).size();
    from_second += drain(second).size();
  }
  EXPECT_NEAR(from_first, 50, 1);
  EXPECT_NEAR(from_second, 50, 1);
}

TEST_F(PublishQueueTest, PressureRisesForAChannelBeyondItsWindowAndForATenantBeyondItsShare) {
  const std::string window(wire::kPublishWindowBytes, 'x');
  queue.push(key(1), &acme, {.events = window});
  EXPECT_EQ(queue.pressure(key(1)), Pressure::low);
  queue.push(key(1), &acme, {.events = window});
  EXPECT_EQ(queue.pressure(key(1)), Pressure::high);

  std::vector<Pressure> pressures;
  for (wire::Channel channel = 2; channel <= 9; ++channel) {
    queue.push(key(channel), &acme, {.events = window});
    pressures.push_back(queue.pressure(key(channel)));
  }
  using enum PublishQueue::Pressure;
  EXPECT_THAT(pressures, ElementsAre(low, low, high, high, high, high, high, excessive));
  queue.push(key(10), &rival, {.events = window});
  EXPECT_EQ(queue.pressure(key(10)), low);

  for (wire::Channel channel = 1; channel <= 9; ++channel) queue.erase(key(channel));
  EXPECT_EQ(acme.queued_event_bytes, 0u);
}

struct ATenantOverItsShare : PublishQueueTest {
  ATenantOverItsShare() { add_backlog_until(kShare); }
  void add_backlog_until(std::uint64_t bytes) {
    while (acme.queued_event_bytes <= bytes) queue.push({ConnectionId{2}, ++loaders}, &acme, {.events = window});
  }

  const std::string window = std::string(wire::kPublishWindowBytes, 'x');
  wire::Channel loaders = 0;
};

TEST_F(ATenantOverItsShare, IsStillReadWhereItHasLittleWaitingUntilItHasHalfAsMuchAgain) {
  queue.push(key(1), &acme, {.events = "order"});
  EXPECT_EQ(queue.pressure(key(1)), Pressure::low);
  add_backlog_until(kShare * 3 / 2);
  EXPECT_EQ(queue.pressure(key(1)), Pressure::high);
}

TEST_F(PublishQueueTest, AChannelMayBeErasedWhileItsFrameIsBeingTaken) {
  for (const Bytes events : {"a1", "a2"}) queue.push(key(1), nullptr, {.events = events});
  queue.pop(now, [&](ChannelKey from, const wire::Publish& publish) {
    queue.erase(from);
    EXPECT_EQ(publish.events, "a1");
  });
  EXPECT_TRUE(queue.empty());
  EXPECT_EQ(accounts.queued_event_bytes, 0u);
}

}  // namespace
}  // namespace weir
