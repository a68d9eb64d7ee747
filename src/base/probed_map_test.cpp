#include "base/probed_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/keyed_hash.h"

namespace weir {
namespace {

TEST(ProbedMap, AgreesWithAMapWhileItGrowsAndShrinks) {
  constexpr std::uint32_t kAbsent = ~0u;
  ProbedMap<std::int64_t, KeyedHash, kAbsent> map;
  std::map<std::int64_t, std::uint32_t> model;
  std::mt19937_64 random(1);
  for (const unsigned percent_set : {0, 90, 50, 2, 70, 0}) {
    for (int step = 0; step < 50'000; ++step) {
      const std::int64_t key = static_cast<std::int64_t>(random() % 2000) - 1000;
      ASSERT_EQ(map.get(key), model.contains(key) ? model[key] : kAbsent);
      model[key] = random() % 100 < percent_set ? random() % 3 : kAbsent;
      map.set(key, model[key]);
      if (model[key] == kAbsent) model.erase(key);
      ASSERT_EQ(map.size(), model.size());
    }
    std::map<std::int64_t, std::uint32_t> listed;
    for (const auto& [key, value] : map) EXPECT_TRUE(listed.emplace(key, value).second);
    EXPECT_EQ(listed, model);
    EXPECT_LE(map.capacity(), 8 + 8 * map.size());
  }
}

}  // namespace
}  // namespace weir
