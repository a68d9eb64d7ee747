#include "gateway/stomp/delivery_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <numeric>
#include <random>

namespace weir::stomp {
namespace {

TEST(DeliveryQueue, GivesBackEveryCopyInOrderHoweverPushesAndPopsAreMixed) {
  using Copy = std::tuple<bool, std::string, std::uint64_t, std::string, SubscriptionId>;
  std::mt19937 random(1);
  DeliveryQueue queue;
  std::deque<Copy> model;
  for (std::uint64_t number = 1; number < 5000; ++number) {
    const std::string publisher = "feed" + std::to_string(random() % 2);
    const Event event = Event().set(random() % 3 ? "n" : "other", 1).set_payload(std::string(random() % 20'000, 'p'));
    std::vector<SubscriptionId> ids(random() % 4);
    for (SubscriptionId& id : ids) {
      id = random();
      model.emplace_back(&id == ids.data(), publisher, number, event.bytes(), id);
    }
    queue.push({publisher, number, event.view(), ids});
    for (int pops = random() % 5; pops > 0 && !model.empty(); --pops, model.pop_front()) {
      const DeliveryQueue::Copy copy = queue.pop();
      ASSERT_EQ(Copy(copy.is_first, copy.publisher, copy.number, copy.event.bytes(), copy.subscription), model.front());
    }
    queue.trim();
    if (random() % 100 == 0) {
      queue.clear();
      model.clear();
    }
    ASSERT_EQ(queue.pushed() - queue.popped(), model.size());
  }
}

TEST(DeliveryQueue, HoldsAnEventOnceForAllItsSubscriptionsAndAShapeOnceForAllItsEvents) {
  std::vector<SubscriptionId> ids(100);
  std::iota(ids.begin(), ids.end(), 1);
  const Event event = Event().set(std::string(255, 'a'), 1).set(std::string(255, 'b'), 2);
  DeliveryQueue queue;
  for (std::uint64_t number = 1; number <= 1000; ++number) queue.push({"feed", number, event.view(), ids});
  EXPECT_LT(queue.bytes(), 250'000u);
}

}  // namespace
}  // namespace weir::stomp
