#include "gateway/stomp/progress.h"

#include <gtest/gtest.h>

namespace weir::stomp {
namespace {

/// Messages a, b and c, with checkpoint 1 after a and checkpoint 2 after c.
Progress three_messages(AckMode mode) {
  Progress progress(mode);
  progress.on_forwarded("a");
  progress.on_checkpoint(Checkpoint{1}, 100);
  progress.on_forwarded("b");
  progress.on_forwarded("c");
  progress.on_checkpoint(Checkpoint{2}, 300);
  return progress;
}

TEST(Progress, WithoutAcksAMessageIsHandledOnceItHasLeft) {
  Progress progress = three_messages(AckMode::automatic);
  EXPECT_EQ(progress.take_safe(99), std::nullopt);
  EXPECT_EQ(progress.take_safe(299), Checkpoint{1});
  EXPECT_EQ(progress.take_safe(300), Checkpoint{2});
}

TEST(Progress, ACumulativeAckCoversAllBeforeIt) {
  Progress progress = three_messages(AckMode::cumulative);
  progress.on_acknowledged("b");
  EXPECT_EQ(progress.take_safe(300), Checkpoint{1});
  EXPECT_EQ(progress.outstanding(), 1);
}

TEST(Progress, OneMissingAckHoldsBackAllAfterIt) {
  Progress progress = three_messages(AckMode::individual);
  for (const char* id : {"c", "b", "b", "unknown"}) progress.on_acknowledged(id);
  EXPECT_EQ(progress.take_safe(300), std::nullopt);
  progress.on_acknowledged("a");
  EXPECT_EQ(progress.take_safe(300), Checkpoint{2});
  EXPECT_FALSE(progress.is_incomplete());
}

TEST(Progress, NothingAfterADroppedEventIsEverConfirmed) {
  Progress progress = three_messages(AckMode::automatic);
  progress.on_dropped();
  progress.on_checkpoint(Checkpoint{3}, 300);
  EXPECT_EQ(progress.take_safe(300), Checkpoint{2});
}

}  // namespace
}  // namespace weir::stomp
