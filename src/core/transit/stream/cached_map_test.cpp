#include "core/transit/stream/cached_map.h"

#include <gtest/gtest.h>

#include <random>

namespace weir {
namespace {

TEST(CachedMap, AgreesWithAPlainMapUnderChurn) {
  std::mt19937 random(1);
  CachedMap<int> map;
  std::map<std::string, int> model;
  for (int step = 1; step < 50'000; ++step) {
    const std::string key = std::to_string(random() % (1 + step / 50));
    const int* found = map.find(key);
    ASSERT_EQ(found ? *found : 0, model.contains(key) ? model[key] : 0);
    if (found && random() % 2) {
      map.erase(map.lower_bound(key));
      model.erase(key);
    } else {
      map[key] = model[key] = step;
    }
  }
  EXPECT_TRUE(std::equal(map.begin(), map.end(), model.begin(), model.end()));
}

}  // namespace
}  // namespace weir
