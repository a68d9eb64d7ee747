#pragma once

#include <vector>

#include "base/keyed_hash.h"
#include "matching/index/bucket.h"
#include "matching/index/pool.h"

namespace weir::match {

/// A hash table from a key to its Bucket. Each Table owns one. It uses extendible hashing: it grows by splitting one
/// small segment, and never pauses to rehash the whole table. A reference to a bucket is valid only until the table
/// changes.
class KeyTable {
  struct Segment;

 public:
  explicit KeyTable(Pool& pool);
  KeyTable(const KeyTable&) = delete;
  ~KeyTable();

  bool empty() const { return size_ == 0; }

  /// A lookup that is split into steps, each of which waits for at most one cache line, so that many lookups can
  /// overlap. It is valid until the table changes.
  struct Cursor {
    Key key;
    Bucket* slots;
    std::uint16_t home, mask, mark;

    std::uint64_t& sieve_word() const { return reinterpret_cast<std::uint64_t*>(slots + mask + 1)[home / 8]; }
    std::uint64_t sieve_bits() const { return 1ull << mark % 64 | 1ull << mark / 64 % 64; }
    /// False for nearly every key that is not in the table.
    bool passes_sieve() const { return (sieve_bits() & ~sieve_word()) == 0; }

    /// Returns the key's bucket or an empty one, if the first cache line has either. Otherwise it returns another key's
    /// bucket and prefetches the next line, and the caller must call finish().
    Bucket& guess() const {
      Bucket* slot = slots + home;
      slot += !ends_at(*slot);
      prefetch_line(slots + ((home + 2 * !ends_at(*slot)) & mask));
      return *slot;
    }
    Bucket& finish() const {
      std::size_t at = home;
      while (!ends_at(slots[at])) at = (at + 1) & mask;
      return slots[at];
    }
    bool ends_at(const Bucket& slot) const { return slot.empty() + (slot.key() == key); }
  };

  /// All that it takes to begin a lookup. A loop that has a copy keeps it in registers.
  struct Hasher {
    Segment* const* directory;
    std::size_t last_place, mask;

    Cursor cursor_for(Key key) const {
      const std::uint64_t hash = keyed_hash(key);
      return {key, directory[hash >> 32 & last_place]->slots(), std::uint16_t(hash & (mask - 1)), std::uint16_t(mask),
              std::uint16_t(hash >> 16)};
    }
  };
  Hasher hasher() const { return {directory_.data(), directory_.size() - 1, mask_}; }

  /// Begins a lookup, and prefetches the key's first cache line.
  Cursor start(Key key) const {
    const Cursor cursor = hasher().cursor_for(key);
    prefetch_line(cursor.slots + cursor.home);
    return cursor;
  }

  /// The key's bucket, or else an empty one.
  Bucket& find(Key key) const { return start(key).finish(); }

  /// A new bucket is empty, and must be filled before the next call.
  Bucket& find_or_add(Key key);
  /// Call at once for a bucket that has become empty.
  void erase(Bucket& bucket);

 private:
  /// Followed in memory by its slots, which are probed linearly, and then by its *sieve*: a Bloom filter of its keys,
  /// at a byte for each slot.
  struct alignas(Pool::kLineBytes) Segment {
    std::uint32_t depth = 0, size = 0;
    std::uint32_t stale = 0;  ///< How many erased keys still have their bits set in the sieve.
    Bucket* slots() { return reinterpret_cast<Bucket*>(this + 1); }
  };

  /// The first of the two slots in a line.
  std::uint16_t home_of(std::uint64_t hash) const { return hash & (mask_ - 1); }
  std::size_t place_of(std::uint64_t hash) const { return hash >> 32 & (directory_.size() - 1); }
  Segment* segment_of(std::uint64_t hash) const { return directory_[place_of(hash)]; }
  std::uint64_t* sieve_of(Segment* segment) const {
    return reinterpret_cast<std::uint64_t*>(segment->slots() + mask_ + 1);
  }
  void count_in(Key key);
  void renew_sieve(Segment* segment);
  Segment* make_segment(std::uint32_t depth);
  void grow(std::uint64_t hash);

  Pool& pool_;
  std::vector<Segment*> directory_;
  std::size_t mask_, size_ = 0;
};

}  // namespace weir::match
