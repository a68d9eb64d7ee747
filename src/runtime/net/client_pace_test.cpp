#include "runtime/net/client_pace.h"

#include <gtest/gtest.h>

namespace weir::net {
namespace {

class ClientPaceTest : public testing::Test {
 protected:
  void make_rounds(int count, Duration queued) {
    while (count-- > 0) pace_.on_round({.ran = 2ms, .queued = queued}, now_ += 20ms);
  }

  ClientPace pace_{12ms, 100ms};
  Instant now_ = Instant() + 1h;
};

TEST_F(ClientPaceTest, RestsInProportionToTheWritesUpToALimit) {
  make_rounds(100, 1ms);
  EXPECT_EQ(pace_.rest_after(0), 0ms);
  EXPECT_EQ(pace_.rest_after(120), 6ms);
  EXPECT_EQ(pace_.rest_after(5'000), 12ms);
}

TEST_F(ClientPaceTest, RestsLongerForAsLongAsManyWritesHaveToQueue) {
  make_rounds(100, 20ms);
  EXPECT_EQ(pace_.rest_after(400), 112ms);
  EXPECT_EQ(pace_.rest_after(60), 3ms);
  make_rounds(50, 0ms);
  EXPECT_EQ(pace_.rest_after(400), 12ms);
}

TEST_F(ClientPaceTest, OneUnluckyRoundChangesNothing) {
  make_rounds(100, 0ms);
  make_rounds(1, 500ms);
  EXPECT_EQ(pace_.rest_after(400), 12ms);
}

}  // namespace
}  // namespace weir::net
