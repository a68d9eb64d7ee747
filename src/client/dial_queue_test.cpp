#include "client/dial_queue.h"

#include <gtest/gtest.h>

#include <deque>

namespace weir::client {
namespace {

class DialQueueTest : public testing::Test {
 protected:
  struct Caller {
    DialQueue<Caller>::Ticket ticket;
  };
  using Queue = DialQueue<Caller>;

  DialQueueTest() {
    while (callers.size() < Queue::kMostUnderWay) EXPECT_FALSE(add().ticket.is_waiting());
  }
  Caller& add(bool goes_first = false) {
    Caller& caller = callers.emplace_back();
    queue.add(caller.ticket, caller, goes_first, now);
    return caller;
  }

  const Instant now = Instant() + 1h;
  Queue queue;
  std::deque<Caller> callers;
};

TEST_F(DialQueueTest, EachHandshakeThatEndsAdmitsOneMoreAndRedirectsGoFirst) {
  Caller &early = add(), &late = add(), &redirected = add(/*goes_first=*/true);
  EXPECT_EQ(queue.admit(now), nullptr);
  callers[5].ticket.finish();
  EXPECT_LE(queue.due(), now);
  EXPECT_EQ(queue.admit(now), &redirected);
  callers.pop_front();
  EXPECT_EQ(queue.admit(now), &early);
  EXPECT_EQ(queue.admit(now), nullptr);
  EXPECT_FALSE(early.ticket.is_waiting());
  EXPECT_TRUE(late.ticket.is_waiting());
}

TEST_F(DialQueueTest, ASilentBrokerHoldsOthersUpOnlyBriefly) {
  Caller& waiting = add();
  ASSERT_EQ(queue.due(), now + Queue::kCountsFor);
  EXPECT_EQ(queue.admit(queue.due()), &waiting);
  EXPECT_EQ(queue.due(), kNever);
}

}  // namespace
}  // namespace weir::client
