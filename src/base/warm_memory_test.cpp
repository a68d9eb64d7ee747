#include "base/warm_memory.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <span>
#include <vector>

namespace weir {
namespace {

TEST(WarmMemory, LeavesABlockAloneOnceItIsTaken) {
  std::vector<std::span<char>> blocks;
  for (char mark = 1; mark <= 40; ++mark)
    std::ranges::fill(blocks.emplace_back(static_cast<char*>(take_warm_block()), kWarmBlockBytes), mark);
  char mark = 0;
  for (const std::span<char> block : blocks) EXPECT_EQ(std::ranges::count(block, ++mark), std::ssize(block));
  for (const std::span<char> block : blocks) ::operator delete(block.data(), kWarmBlockAlignment);
}

}  // namespace
}  // namespace weir
