#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/keyed_hash.h"
#include "base/probed_map.h"

namespace weir::match {

/// A Bloom filter that can forget, for keys that are looked for at every place in a text. It takes two to eight bytes
/// for each distinct key, so it stays in the cache when the table behind it does not. No change takes long.
class Sieve {
 public:
  using Hash = std::uint32_t;
  static constexpr std::size_t kShards = 64;

  static Hash hash_of(std::uint64_t key) { return key * (keyed_hash_detail::secret[4] | 1) >> 32; }
  static std::size_t shard_of(Hash hash) { return hash / (UINT32_MAX / kShards + 1); }
  /// For a table of the hashes of one shard.
  struct Rehash {
    std::size_t operator()(Hash hash) const { return keyed_hash_detail::fold(hash, keyed_hash_detail::secret[5] | 1); }
  };

  /// A loop that has a copy keeps it in registers. It is valid until the sieve changes.
  struct View {
    bool may_have(Hash hash) const {
      const std::uint64_t word = words[std::uint64_t{hash} * size >> 32];
      return word >> hash % 64 & word >> hash / 64 % 64 & 1;
    }

    const std::uint64_t* words;
    std::size_t size;
  };
  View view() const { return {words_.data(), words_.size()}; }

  /// A hash stays until it has been removed as often as it was added. Removing returns whether it has gone.
  void add(Hash hash);
  bool remove(Hash hash);

  std::size_t memory_bytes() const { return sizeof(*this) + bytes_of_shards_ + words_.size() * sizeof(words_[0]); }

 private:
  /// The hashes that one run of the words stands for.
  struct Shard {
    std::size_t memory_bytes() const { return sizeof(Shard) + counts.capacity() * sizeof(decltype(counts)::Slot); }

    ProbedMap<Hash, Rehash, 0> counts;
    std::size_t surplus = 0;  ///< About how many hashes its words stand for that it does not have.
  };

  /// Returns the new count.
  std::uint32_t count(Hash hash, int change);
  void mark(Hash hash);
  void resize();

  std::vector<std::uint64_t> words_ = std::vector<std::uint64_t>(kShards);
  std::array<std::unique_ptr<Shard>, kShards> shards_;  ///< Null if empty.
  std::size_t size_ = 0, bytes_of_shards_ = 0;
};

}  // namespace weir::match
