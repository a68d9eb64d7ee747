#include "gateway/stomp/ack_tracker.h"

#include <gtest/gtest.h>

namespace weir::stomp {
namespace {

/// Messages a, b and c, with checkpoint 1 after a and checkpoint 2 after c.
AckTracker three_messages(AckMode mode) {
  AckTracker acks(mode);
  acks.on_forwarded("a", 0);
  acks.on_checkpoint(Checkpoint{1}, 100);
  acks.on_forwarded("b", 0);
  acks.on_forwarded("c", 0);
  acks.on_checkpoint(Checkpoint{2}, 300);
  return acks;
}

TEST(AckTracker, WithoutAcksAMessageIsHandledOnceItHasLeft) {
  AckTracker acks = three_messages(AckMode::automatic);
  EXPECT_EQ(acks.take_safe(99), std::nullopt);
  EXPECT_EQ(acks.take_safe(299), Checkpoint{1});
  EXPECT_EQ(acks.take_safe(300), Checkpoint{2});
}

TEST(AckTracker, ACumulativeAckCoversAllBeforeIt) {
  AckTracker acks = three_messages(AckMode::cumulative);
  acks.on_acknowledged("b");
  EXPECT_EQ(acks.take_safe(300), Checkpoint{1});
  EXPECT_EQ(acks.outstanding(), 1);
}

TEST(AckTracker, OneMissingAckHoldsBackAllAfterIt) {
  AckTracker acks = three_messages(AckMode::individual);
  for (const char* id : {"c", "b", "b", "unknown"}) acks.on_acknowledged(id);
  EXPECT_EQ(acks.take_safe(300), std::nullopt);
  acks.on_acknowledged("a");
  EXPECT_EQ(acks.take_safe(300), Checkpoint{2});
  EXPECT_FALSE(acks.is_incomplete());
}

TEST(AckTracker, ASparedEventIsConsumedOnlyAfterTheMessagesBeforeIt) {
  AckTracker acks(AckMode::individual);
  acks.on_forwarded("p:1", 0);
  acks.on_spared("p:2");
  acks.on_forwarded("q:1", 0);
  acks.on_acknowledged("q:1");
  EXPECT_FALSE(acks.consumed().covers("p", 1));
  acks.on_acknowledged("p:1");
  EXPECT_TRUE(acks.consumed().covers("p", 2));
}

TEST(AckTracker, NothingAfterADroppedEventIsEverConfirmed) {
  AckTracker acks = three_messages(AckMode::automatic);
  acks.on_dropped();
  acks.on_checkpoint(Checkpoint{3}, 300);
  EXPECT_EQ(acks.take_safe(300), Checkpoint{2});
}

TEST(AckTracker, AnyNumberOfMessagesPassThoseThatAreSkippedAndTheBookmarkStaysExact) {
  AckTracker acks(AckMode::individual);
  for (int n = 1; n <= 100'000; ++n) {
    const std::string id = (n % 2 ? "odd:" : "even:") + std::to_string(n);
    acks.on_forwarded(id, 0);
    if (n != 1 && n != 50'000) acks.on_acknowledged(id);
    if (n % 20'000 == 0) acks.on_checkpoint(Checkpoint(n), 0);
  }
  EXPECT_EQ(acks.outstanding(), 2);
  EXPECT_LT(acks.bytes(), 200'000);
  EXPECT_EQ(acks.skipped(), "odd:1");
  EXPECT_EQ(acks.take_safe(0), std::nullopt);
  EXPECT_TRUE(acks.consumed().empty());

  acks.on_acknowledged("odd:1");
  EXPECT_EQ(acks.take_safe(0), Checkpoint{40'000});
  EXPECT_TRUE(acks.consumed().covers("even", 49'998) && acks.consumed().covers("odd", 49'999));
  EXPECT_FALSE(acks.consumed().covers("even", 50'000) || acks.consumed().covers("odd", 50'001));

  acks.on_acknowledged("even:50000");
  EXPECT_EQ(acks.take_safe(0), Checkpoint{100'000});
  EXPECT_FALSE(acks.is_incomplete());
}

}  // namespace
}  // namespace weir::stomp
