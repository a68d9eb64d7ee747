#include "core/transit/stream/publish_queue.h"

#include <gmock/gmock.h>

namespace weir {
namespace {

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
  for (const Bytes events : {"a1", "a2", "a3"}) queue.push(key(1), &acme, {.events = events}, now);
  queue.push(key(2), &acme, {.events = "b1"}, now);
  for (const Bytes events : {"r1", "r2"}) queue.push(key(3), &rival, {.events = events}, now);
  EXPECT_THAT(drain(queue), ElementsAre("a1", "r1", "b1", "r2", "a2", "a3"));
  EXPECT_TRUE(queue.empty());
  EXPECT_EQ(acme.queued_event_bytes + rival.queued_event_bytes, 0u);
}

TEST_F(PublishQueueTest, OnlyATenantOverItsRateWaitsAndOnlyWhileItIsInDebt) {
  acme.tenant.quotas.publishing.events = 1;
  acme.spend_on_publishing(11, 0, now);
  queue.push(key(1), &acme, {.events = "a1"}, now);
  EXPECT_EQ(queue.next_due(now), now + 10s);
  queue.push(key(2), &rival, {.events = "r1"}, now);
  EXPECT_THAT(drain(queue), ElementsAre("r1"));
  acme.publishing = {};
  EXPECT_THAT(drain(queue), ElementsAre("a1"));
}

TEST_F(PublishQueueTest, TwoStreamsShareATenantsRateThoughOneIsAlwaysServedFirst) {
  PublishQueue second(accounts, kShare);
  acme.tenant.quotas.publishing.events = 10;
  acme.spend_on_publishing(11, 0, now);
  for (int n = 0; n < 1000; ++n)
    for (PublishQueue* each : {&queue, &second}) each->push(key(1), &acme, {}, now);
  std::size_t from_first = 0, from_second = 0;
  for (const Instant end = now + 10s; now < end; now += 1ms) {
    from_first += drain(queue).size();
    from_second += drain(second).size();
  }
  EXPECT_NEAR(from_first, 50, 1);
  EXPECT_NEAR(from_second, 50, 1);
}

struct AFullQueue : PublishQueueTest {
  static constexpr wire::Channel kLoaders = 100;

  /// Sends a window in 64 frames, and returns how many were queued.
  int send_window(ChannelKey from, Account* account) {
    int queued = 0;
    for (int count = 0; count < 64; ++count) queued += queue.push(from, account, {.events = frame}, now);
    return queued;
  }
  void fill() {
    for (wire::Channel channel = 1; channel <= kLoaders; ++channel) send_window(key(channel), &acme);
  }
  bool take_one() {
    return queue.pop(now, [](ChannelKey, const wire::Publish&) {});
  }

  const std::string frame = std::string(wire::kPublishWindowBytes / 64, 'x');
};

TEST_F(AFullQueue, DropsWhatIsBeyondAChannelsWindowOrATenantsShare) {
  EXPECT_EQ(send_window(key(0), &rival), 64);
  EXPECT_EQ(send_window(key(0), &rival) + send_window(key(0), &rival), 64);
  fill();
  EXPECT_NEAR(acme.queued_event_bytes, kShare, frame.size());
  EXPECT_EQ(send_window(key(kLoaders + 1), &rival), 64);
  for (wire::Channel channel = 0; channel <= kLoaders + 1; ++channel) queue.erase(key(channel));
  EXPECT_TRUE(queue.empty());
  EXPECT_EQ(acme.queued_event_bytes + rival.queued_event_bytes, 0u);
}

TEST_F(AFullQueue, LeavesNoGapInAChannelsFrames) {
  fill();
  while (take_one()) {
  }
  EXPECT_FALSE(queue.push(key(kLoaders), &acme, {.events = "next"}, now));
}

TEST_F(AFullQueue, StillTakesALightChannelUntilTheTenantHasHalfAsMuchAgain) {
  fill();
  const std::string order(10'000, 'x');
  for (wire::Channel light = kLoaders + 1; queue.push(key(light), &acme, {.events = order}, now);) ++light;
  EXPECT_NEAR(acme.queued_event_bytes, 1.5 * kShare, order.size());
}

TEST_F(AFullQueue, GivesEachPublisherItsTurnInOrderAndDropsNothingThatIsSentAgain) {
  fill();
  std::vector<ChannelKey> turns;
  std::uint64_t most_bytes = 0;
  do {
    for (const ChannelKey old : queue.give_credits(now)) {
      turns.push_back(old);
      const ChannelKey reopened{ConnectionId{2}, old.channel};
      queue.move_credit(old, reopened, &acme);
      ASSERT_EQ(send_window(reopened, &acme), 64);
    }
    most_bytes = std::max(most_bytes, acme.queued_event_bytes);
  } while (take_one());
  EXPECT_EQ(turns.size(), kLoaders - kShare / wire::kPublishWindowBytes);
  EXPECT_TRUE(std::ranges::is_sorted(turns));
  EXPECT_LT(most_bytes, kShare + 2 * wire::kPublishWindowBytes);
  EXPECT_TRUE(queue.empty());
}

TEST_F(AFullQueue, KeepsNoRoomForAPublisherThatIsSlowToComeBackButStillLetsItIn) {
  fill();
  const ChannelKey slow = queue.give_credits(now).at(0);
  EXPECT_THAT(queue.give_credits(now), testing::IsEmpty());
  now += PublishQueue::kReservedFor;
  queue.expire_reservations(now);
  EXPECT_THAT(queue.give_credits(now), testing::SizeIs(1));
  queue.move_credit(slow, key(0), &acme);
  EXPECT_EQ(send_window(key(0), &acme), 64);
}

TEST_F(AFullQueue, GivesTurnsOnAStreamWhileAnotherKeepsTheTenantsShareFull) {
  PublishQueue other(accounts, kShare);
  fill();
  for (const wire::Channel channel : {1, 2}) ASSERT_FALSE(other.push(key(channel), &acme, {.events = frame}, now));
  for (const wire::Channel channel : {1, 2}) {
    ASSERT_THAT(other.give_credits(now), ElementsAre(key(channel)));
    other.move_credit(key(channel), key(9), &acme);
    ASSERT_TRUE(other.push(key(9), &acme, {.events = frame}, now));
    ASSERT_THAT(drain(other), testing::SizeIs(1));
  }
}

TEST_F(AFullQueue, GivesNoCreditToAnotherTenant) {
  fill();
  queue.move_credit(queue.give_credits(now).at(0), key(0), &rival);
  EXPECT_FALSE(queue.contains(key(0)));
}

TEST_F(PublishQueueTest, AChannelMayBeErasedWhileItsFrameIsBeingTaken) {
  for (const Bytes events : {"a1", "a2"}) queue.push(key(1), nullptr, {.events = events}, now);
  queue.pop(now, [&](ChannelKey from, const wire::Publish& publish) {
    queue.erase(from);
    EXPECT_EQ(publish.events, "a1");
  });
  EXPECT_TRUE(queue.empty());
  EXPECT_EQ(accounts.queued_event_bytes, 0u);
}

}  // namespace
}  // namespace weir
