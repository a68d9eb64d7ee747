#include "base/split_mix.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

/// Every simulator seed that has been written down depends on this.
TEST(SplitMix, GivesThePublishedSequence) {
  SplitMix random(0);
  EXPECT_EQ(random.next(), 0xe220a8397b1dcdaf);
  EXPECT_EQ(random.next(), 0x6e789e6aa1b965f4);
}

}  // namespace
}  // namespace weir
