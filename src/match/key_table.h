#pragma once

#include <vector>

#include "match/bucket.h"
#include "match/pool.h"

namespace weir::match {

inline std::uint64_t scramble(std::uint64_t bits) {
  bits = (bits ^ bits >> 32) * 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 29) * 0xbf58476d1ce4e5b9;
  return bits ^ bits >> 32;
}

/// Buckets by key. Extendible hashing: it grows by splitting one small segment, and never rehashes the whole.
class KeyTable {
 public:
  explicit KeyTable(Pool& pool);
  KeyTable(const KeyTable&) = delete;
  ~KeyTable();

  bool empty() const { return size_ == 0; }

  /// The key's bucket, or else an empty one.
  Bucket& find(Key key) const {
    const std::uint64_t hash = hash_of(key);
    Bucket* slots = segment_of(hash)->slots();
    std::size_t at = hash & mask_;
    while (!slots[at].empty() && slots[at].key() != key) at = (at + 1) & mask_;
    return slots[at];
  }
  void prefetch(Key key) const {
    const std::uint64_t hash = hash_of(key);
    weir::prefetch(segment_of(hash)->slots() + (hash & mask_));
  }

  /// A new bucket is empty, and must be filled before the next call.
  Bucket& find_or_add(Key key);
  /// Call at once for a bucket that has become empty.
  void erase(Bucket& bucket);

 private:
  /// Followed in memory by its slots, which are probed linearly.
  struct alignas(Pool::kAlignment) Segment {
    std::uint32_t depth = 0, size = 0;
    Bucket* slots() { return reinterpret_cast<Bucket*>(this + 1); }
  };

  std::uint64_t hash_of(Key key) const { return scramble(key ^ seed_); }
  std::size_t place_of(std::uint64_t hash) const { return hash >> 32 & (directory_.size() - 1); }
  Segment* segment_of(std::uint64_t hash) const { return directory_[place_of(hash)]; }
  Segment* make_segment(std::uint32_t depth);
  void grow(std::uint64_t hash);

  Pool& pool_;
  std::vector<Segment*> directory_;
  std::size_t mask_, size_ = 0;
  std::uint64_t seed_;
};

}  // namespace weir::match
