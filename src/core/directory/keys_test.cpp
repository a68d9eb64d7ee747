#include "core/directory/keys.h"

#include <gtest/gtest.h>

namespace weir::directory {
namespace {

TEST(Keys, AnOrdinaryWriteIsNewerThanAllOfEarlierGenerationsWhateverEtcdsRevisionIs) {
  const Directory::Value earlier = value_from(0, {stored_as_new("old"), 1'000'000});
  const Directory::Value later = value_from(1, {stored_as_new("new"), 2});
  EXPECT_EQ(later.bytes, "new");
  EXPECT_GT(later.revision, earlier.revision);
  EXPECT_EQ(store_revision_of(1, later.revision), 2);
}

TEST(Keys, ARestoredValueKeepsItsRevisionAndHasToBeReadBeforeASwap) {
  const Directory::Value original = value_from(1, {stored_as_new("bytes"), 77});
  const Directory::Value restored = value_from(2, {stored_as_restored(original), 5});
  EXPECT_EQ(restored.bytes, original.bytes);
  EXPECT_EQ(restored.revision, original.revision);
  EXPECT_EQ(store_revision_of(2, restored.revision), std::nullopt);
}

TEST(Keys, AbsenceAndDeletionMeanTheSameInEveryGeneration) {
  EXPECT_EQ(value_from(3, {}).revision, 0);
  EXPECT_EQ(store_revision_of(3, 0), 0);
  EXPECT_EQ(stored_as_new(""), "");
}

}  // namespace
}  // namespace weir::directory
