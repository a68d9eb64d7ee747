#pragma once

#include <array>
#include <cstdint>
#include <functional>

#include "base/check.h"
#include "base/probed_map.h"

namespace weir {

/// Counts the uses of each of many hashes, which must come from keyed_hash(). It grows and shrinks a small shard at a
/// time.
class UseCounts {
 public:
  std::uint32_t of(std::uint64_t hash) const { return shards_[hash >> kShardShift].get(hash); }
  /// Both return the new count.
  std::uint32_t add(std::uint64_t hash) {
    return shards_[hash >> kShardShift].update(hash, [](std::uint32_t uses) { return uses + 1; });
  }
  std::uint32_t remove(std::uint64_t hash) {
    return shards_[hash >> kShardShift].update(hash, [](std::uint32_t uses) {
      WEIR_CHECK(uses > 0);
      return uses - 1;
    });
  }
  void prefetch(std::uint64_t hash) const { shards_[hash >> kShardShift].prefetch(hash); }

 private:
  static constexpr int kShardShift = 58;

  std::array<ProbedMap<std::uint64_t, std::identity, 0>, std::size_t{1} << (64 - kShardShift)> shards_;
};

}  // namespace weir
