#pragma once

#include <vector>

#include "base/keyed_hash.h"
#include "base/prefetch.h"
#include "base/split_mix.h"
#include "matching/index/bucket.h"
#include "matching/index/pool.h"

namespace weir::match {

/// A bucket's key is a hash of its values on all of the table's cuts, which begins as zero. Each step can be undone, so
/// the key of one value stands for that value alone. Keys of several may collide, though not at anybody's choice, and
/// their rows are always checked.
inline std::uint64_t join(std::uint64_t key, std::uint64_t value) {
  using keyed_hash_detail::secret;
  key = (key ^ value ^ secret[0]) * (secret[1] | 1);
  key = (key ^ key >> 32) * (secret[2] | 1);
  key = (key ^ key >> 32) * SplitMix::kStep;
  return key ^ key >> 32;
}

/// A hash table of buckets. Each Table owns one. It uses extendible hashing: it grows by splitting one small segment,
/// and never pauses to rehash the whole table. A reference to a bucket is valid only until the table changes.
class KeyTable {
  /// The directory has a copy of this at each place that the segment serves. Its slots are probed linearly. Its *sieve*
  /// is a Bloom filter of its keys, at a byte for each slot. Sieves are allocated apart, so that they share few pages.
  struct Segment {
    /// This comes before the slots.
    struct alignas(Pool::kLineBytes) Header {
      std::uint32_t depth = 0, size = 0;
      std::uint32_t stale = 0;  ///< How many erased keys still have their bits set in the sieve.
    };
    Header& header() const { return reinterpret_cast<Header*>(slots)[-1]; }

    Bucket* slots;
    std::uint64_t* sieve;
  };
  static constexpr unsigned kSlotBits = 9;
  static constexpr std::size_t kSlotsInALine = Pool::kLineBytes / sizeof(Bucket);

 public:
  explicit KeyTable(Pool& pool);
  KeyTable(const KeyTable&) = delete;
  ~KeyTable();

  /// A lookup that is split into steps, each of which waits for at most one cache line, so that many lookups can
  /// overlap. It is valid until the table changes.
  struct Cursor {
    Bucket* slots;
    std::uint64_t* sieve_word;
    std::uint64_t key;
    std::uint16_t mask;

    /// The first slot of a line.
    std::size_t home() const { return key & mask & -kSlotsInALine; }
    std::uint64_t sieve_bits() const { return 1ull << (key >> 58) | 1ull << (key >> 52) % 64; }
    /// False for nearly every key that is not in the table.
    bool passes_sieve() const { return (sieve_bits() & ~*sieve_word) == 0; }

    bool is_passed(std::size_t at) const { return (slots[at].key != key) & !slots[at].empty(); }
    /// Reads the first line, and prefetches the second if the search will go on there.
    void look_ahead() const {
      prefetch_line(slots + ((home() + kSlotsInALine * (is_passed(home()) & is_passed(home() + 1))) & mask));
    }
    /// The key's bucket, or else an empty one. It is usually in the first line, and is then found without a branch.
    Bucket& finish() const {
      std::size_t at = home() + is_passed(home());
      while (is_passed(at)) at = (at + 1) & mask;
      return slots[at];
    }
  };

  /// All that it takes to begin a lookup. A loop that has a copy keeps it in registers.
  struct Directory {
    const Segment* segments;
    std::size_t last_segment, mask;

    Cursor cursor_for(std::uint64_t key) const {
      const Segment segment = segments[key >> kSlotBits & last_segment];
      return {segment.slots, segment.sieve + (key & mask) / 8, key, std::uint16_t(mask)};
    }
  };
  Directory directory() const { return {segments_.data(), segments_.size() - 1, mask_}; }

  void prefetch(std::uint64_t key) const {
    const Cursor cursor = directory().cursor_for(key);
    prefetch_to_write(cursor.slots + cursor.home());
  }
  Bucket& find(std::uint64_t key) const { return directory().cursor_for(key).finish(); }
  /// The first bucket after where that key would be. It may be empty, if the table has lost most of its keys.
  const Bucket& near(std::uint64_t key) const;

  /// A new bucket is empty, and must be filled before the next call.
  Bucket& find_or_add(std::uint64_t key);
  /// Call at once for a bucket that has become empty.
  void erase(Bucket& bucket);

 private:
  std::size_t place_of(std::uint64_t key) const { return key >> kSlotBits & (segments_.size() - 1); }
  Segment segment_of(std::uint64_t key) const { return segments_[place_of(key)]; }
  void count_in(std::uint64_t key);
  void renew_sieve(Segment segment);
  Segment make_segment(std::uint32_t depth);
  void free_segment(Segment segment, std::size_t slots);
  void grow(std::uint64_t key);

  Pool& pool_;
  std::vector<Segment> segments_;
  std::size_t mask_ = 3;
};

}  // namespace weir::match
