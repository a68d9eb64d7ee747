#include "matching/index/term_masks.h"

#include <gtest/gtest.h>

namespace weir::match {
namespace {

TermMasks masks_of(std::initializer_list<TermMasks::Mask> terms) {
  TermMasks masks;
  for (const TermMasks::Mask term : terms) masks.add(term);
  return masks;
}

TEST(TermMasks, FindsTheOrsThatWereMultipliedOut) {
  EXPECT_EQ(masks_of({0b01'001, 0b01'110, 0b10'001, 0b10'110}).factor(), 0b111u);
}

TEST(TermMasks, FindsNoFactorIfAProductIsMissing) {
  EXPECT_EQ(masks_of({0b01'01, 0b01'10, 0b10'01}).factor(), ~TermMasks::Mask{0});
  EXPECT_EQ(masks_of({0b011, 0b101, 0b110}).factor(), ~TermMasks::Mask{0});
}

}  // namespace
}  // namespace weir::match
