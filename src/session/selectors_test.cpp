#include "session/selectors.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace weir {
namespace {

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
      if (step % changes_between_reads) continue;
      std::vector<std::pair<const wire::SubscriptionId, std::string>> read;
      for (const auto& [held, selector] : selectors) read.emplace_back(held, selector);
      ASSERT_TRUE(std::ranges::equal(read, expected));
      ASSERT_EQ(selectors.size(), expected.size());
      ASSERT_EQ(selectors.find(id).has_value(), expected.contains(id));
    }
  }
}

}  // namespace
}  // namespace weir
