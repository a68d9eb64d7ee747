#include "core/edge/filters/use_counts.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/keyed_hash.h"

namespace weir {
namespace {

TEST(UseCounts, AgreesWithAMapWhileItGrowsAndShrinks) {
  UseCounts counts;
  std::map<std::uint64_t, std::uint32_t> model;
  std::mt19937_64 random(1);
  for (const unsigned percent_added : {90, 50, 2, 70, 0}) {
    for (int step = 0; step < 50'000; ++step) {
      const std::uint64_t hash = keyed_hash(random() % 5000);
      std::uint32_t& uses = model[hash];
      ASSERT_EQ(counts.of(hash), uses);
      if (random() % 100 < percent_added) {
        ASSERT_EQ(counts.add(hash), ++uses);
      } else if (uses > 0) {
        ASSERT_EQ(counts.remove(hash), --uses);
      }
    }
  }
}

}  // namespace
}  // namespace weir
