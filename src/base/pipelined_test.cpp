#include "base/pipelined.h"

#include <gtest/gtest.h>

#include <vector>

namespace weir {
namespace {

TEST(Pipelined, EachItemPassesEachStageOnceAndInOrder) {
  for (std::size_t count = 0; count < 130; ++count) {
    std::vector<int> stages_passed(count);
    std::size_t finished = 0;
    for_each_pipelined(
        stages_passed, [](int& passed) { EXPECT_EQ(passed++, 0); }, [](int& passed) { EXPECT_EQ(passed++, 1); },
        [&](int& passed) {
          EXPECT_EQ(passed++, 2);
          EXPECT_EQ(&passed, &stages_passed[finished++]);
        });
    EXPECT_EQ(finished, count);
  }
}

}  // namespace
}  // namespace weir
