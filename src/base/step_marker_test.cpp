#include "base/step_marker.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

TEST(StepMarker, HasASubjectOnlyDuringAStepAndTellsTwoStepsApart) {
  StepMarker<int> marker;
  std::uint64_t first = 0;
  {
    const StepMarker<int>::Step step(marker, 7);
    EXPECT_EQ(marker.subject(), 7);
    first = marker.progress();
  }
  EXPECT_EQ(marker.subject(), std::nullopt);
  const StepMarker<int>::Step again(marker, 7);
  EXPECT_GT(marker.progress(), first);
}

}  // namespace
}  // namespace weir
