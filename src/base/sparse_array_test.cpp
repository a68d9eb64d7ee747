#include "base/sparse_array.h"

#include <gtest/gtest.h>

#include "base/slots.h"

namespace weir {
namespace {

TEST(Slots, FreeTheMemoryOfAnErasedValue) {
  Slots<std::string> slots;
  slots.insert("stays");
  const auto erased = slots.insert(std::string(1000, 'x'));
  slots.erase(erased);
  EXPECT_LT(slots[erased].capacity(), 1000);
}

TEST(SparseArray, KeepsMemoryOnlyNearOccupiedPlaces) {
  constexpr std::uint32_t kLast = 9999;
  SparseArray<int> array;
  array.occupy(kLast) = 7;
  EXPECT_EQ(array[0], 0);
  for (std::uint32_t index = 0; index < kLast; ++index) array.occupy(index) = 1;
  for (std::uint32_t index = 0; index < kLast; ++index) array.vacate(index);
  EXPECT_EQ(array.spare_bytes(), 0u);
  EXPECT_EQ(array.size(), 1u);
  EXPECT_EQ(array[kLast], 7);
  for (std::uint32_t index = 0; index < kLast; ++index) ASSERT_EQ(array[index], 0);
  EXPECT_EQ(array.occupy(5), 0);
  EXPECT_GT(array.spare_bytes(), 0u);
}

}  // namespace
}  // namespace weir
