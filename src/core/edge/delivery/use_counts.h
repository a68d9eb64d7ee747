#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/prefetch.h"

namespace weir {

/// Counts the uses of each of many hashes, which must come from keyed_hash(). Unlike a general hash table, it finds a
/// count in one cache line, which can be prefetched. It grows and shrinks a small shard at a time.
class UseCounts {
 public:
  std::uint32_t of(std::uint64_t hash) const;
  /// Both return the new count.
  std::uint32_t add(std::uint64_t hash);
  std::uint32_t remove(std::uint64_t hash);
  void prefetch(std::uint64_t hash) const {
    const Shard& shard = shards_[hash >> kShardShift];
    if (!shard.slots.empty()) weir::prefetch(&shard.slots[hash & (shard.slots.size() - 1)]);
  }

 private:
  static constexpr int kShardShift = 58;

  struct Slot {
    std::uint64_t hash = 0;
    std::uint32_t uses = 0;  ///< Zero if the slot is vacant.
  };
  /// An open-addressed table with linear probing. Its size is zero or a power of two.
  struct Shard {
    std::vector<Slot> slots;
    std::size_t occupied = 0;

    /// The slot that has the hash, or else the vacant one where it belongs.
    std::size_t find(std::uint64_t hash) const;
    void vacate(std::size_t index);
    void resize(std::size_t size);
  };

  std::array<Shard, std::size_t{1} << (64 - kShardShift)> shards_;
};

}  // namespace weir
