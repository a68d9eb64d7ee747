#include "core/edge/sessions/selectors.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace weir {
namespace {

TEST(Selectors, AreCopiedWholeByRunsOfAnyLength) {
  Selectors original;
  for (int id = -9000; id < 9000; ++id) original.put(id * 7 % 9001, std::string(id & 511, 'a' + (id & 15)));
  for (int id = 0; id < 5000; ++id) original.remove(id);
  for (const std::size_t bytes : {1 << 10, 64 << 10, 16 << 20}) {
    Selectors copy;
    for (std::optional next = std::numeric_limits<wire::SubscriptionId>::min(); next;) {
      const Selectors::Run run = original.run_from(*next, bytes);
      ASSERT_TRUE(copy.put_run(run.records));
      next = run.next;
    }
    ASSERT_EQ(copy.size(), original.size());
    for (Selectors::Iterator copied = copy.begin(); const auto& [id, selector] : original) {
      ASSERT_EQ(copied->id, id);
      ASSERT_EQ(copied->selector, selector);
      ++copied;
    }
  }
}

TEST(Selectors, RefuseARunThatIsCutShortOrOutOfOrderOrHasARemoval) {
  using namespace std::string_view_literals;
  Selectors selectors;
  for (const Bytes run : {"\2\3x"sv, "\2"sv, "\4\2x\2\2y"sv, "\2\2x\2\2y"sv, "\2\0"sv})
    EXPECT_FALSE(selectors.put_run(run));
  EXPECT_TRUE(selectors.empty());
  EXPECT_TRUE(selectors.put_run("\2\2x\4\2y"));
  EXPECT_EQ(selectors.find(2), "y");
}

TEST(Selectors, ReadAsAMapWouldWheneverTheyAreRead) {
  std::mt19937 random(1);
  for (const unsigned changes_between_reads : {1, 7, 500}) {
    Selectors selectors;
    std::map<wire::SubscriptionId, std::string> expected;
    for (unsigned step = 0; step < 5000; ++step) {
      const wire::SubscriptionId id = static_cast<int>(random() % 60) - 30;
      if (random() % 3 == 0)
        selectors.remove(id), expected.erase(id);
      else
        selectors.put(id, expected[id] = std::string(random() % 200, 'a' + step % 26));
      ASSERT_EQ(selectors.empty(), expected.empty());
      if (step % changes_between_reads) continue;
      std::vector<std::pair<const wire::SubscriptionId, std::string>> read;
      for (const auto& [held, selector] : selectors) read.emplace_back(held, selector);
      ASSERT_TRUE(std::ranges::equal(read, expected));
      ASSERT_EQ(selectors.size(), expected.size());
      ASSERT_EQ(selectors.find(id).has_value(), expected.contains(id));
    }
  }
}

TEST(Selectors, SoDoThoseOfASessionThatNeedsManyBlocks) {
  std::mt19937 random(1);
  Selectors selectors;
  std::map<wire::SubscriptionId, std::string> expected;
  for (int step = 0; step < 6000; ++step) {
    // The ids drift upwards, and the lowest are removed, so blocks are both split and emptied.
    const wire::SubscriptionId id = step / 4 + static_cast<int>(random() % 400) - 800;
    const std::size_t length = random() % 100 ? random() % 30'000 : 500'000;
    selectors.put(id, expected[id] = std::string(length, 'a' + step % 26));
    while (expected.size() > (step % 2000 < 1500 ? 400u : 50u)) {
      selectors.remove(expected.begin()->first);
      expected.erase(expected.begin());
    }
    if (step % 97) continue;
    std::vector<std::pair<const wire::SubscriptionId, std::string>> read;
    for (const auto& [held, selector] : selectors) read.emplace_back(held, selector);
    ASSERT_TRUE(std::ranges::equal(read, expected));
    ASSERT_EQ(selectors.size(), expected.size());
  }
}

TEST(Selectors, SayWhetherTheyAreEmptyWithoutRewritingTheirText) {
  Selectors selectors;
  for (int id = 0; id < 100; ++id) selectors.put(id, "old");
  const Bytes first = selectors.begin()->selector;
  selectors.put(0, "new");
  EXPECT_FALSE(selectors.empty());
  EXPECT_EQ(first, "old");  // A rewrite would have put the new text in its place.
  for (int id = 0; id < 100; ++id) selectors.remove(id);
  EXPECT_TRUE(selectors.empty());
}

/// A tenant's share for records counts this memory, so one that has filled its share must be able to make room.
TEST(Selectors, GiveMemoryBackOnceManyHaveBeenRemoved) {
  for (const auto& [count, bytes] : {std::pair{100'000, 60}, {1000, 5000}}) {
    Selectors selectors;
    for (int id = 0; id < count; ++id) selectors.put(id, std::string(bytes, 'a'));
    const std::size_t before = selectors.bytes_held();
    for (int id = 0; id < count; ++id)
      if (id % 5 < 2) selectors.remove(id);
    EXPECT_LT(selectors.bytes_held(), before * 9 / 10) << "of selectors of " << bytes << " bytes";
    EXPECT_EQ(selectors.size(), count / 5 * 3u);
  }
}

TEST(Selectors, CanBeReadOnFromAnyPlaceInAnyBlock) {
  constexpr int kCount = 100;
  Selectors selectors;
  for (int id = 0; id < kCount; ++id) selectors.put(id, std::string(50'000, 'a'));
  for (int count = 0; count < kCount; ++count) ASSERT_EQ(selectors.after(count)->id, count);
  EXPECT_TRUE(selectors.after(kCount) == selectors.end());
  EXPECT_TRUE(Selectors().after(0) == selectors.end());
}

}  // namespace
}  // namespace weir
