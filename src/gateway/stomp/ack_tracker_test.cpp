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

TEST(AckTracker, NothingAfterADroppedEventIsEverConfirmed) {
  AckTracker acks = three_messages(AckMode::automatic);
  acks.on_dropped();
  acks.on_checkpoint(Checkpoint{3}, 300);
  EXPECT_EQ(acks.take_safe(300), Checkpoint{2});
}

}  // namespace
}  // namespace weir::stomp
