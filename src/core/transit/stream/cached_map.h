#pragma once

#include <array>
#include <bit>
#include <map>
#include <vector>

#include "base/keyed_hash.h"
#include "base/prefetch.h"
#include "base/same_bytes.h"

namespace weir {

/// An ordered map by string, with a set-associative cache of the entries that were used lately. A hit costs a few
/// cache misses of the processor, where a search of the tree costs dozens. Unlike a hash table, it never stops to
/// rehash.
template <class Value>
class CachedMap {
  using Map = std::map<std::string, Value, std::less<>>;

 public:
  using Entry = typename Map::value_type;
  using Iterator = typename Map::const_iterator;

  CachedMap() = default;
  CachedMap(const CachedMap&) = delete;

  bool empty() const { return map_.empty(); }
  std::size_t size() const { return map_.size(); }
  Iterator begin() const { return map_.begin(); }
  Iterator end() const { return map_.end(); }
  Iterator lower_bound(Bytes key) const { return map_.lower_bound(key); }

  /// Returns null if there is none.
  const Value* find(Bytes key) const { return find(key, keyed_hash(key)); }
  Value& operator[](Bytes key) { return find_or_add(key, keyed_hash(key)); }

  Iterator erase(Iterator at) {
    for (Entry*& cached : set_of(keyed_hash(at->first)).entries)
      if (cached == &*at) cached = nullptr;
    return map_.erase(at);
  }

  // The rest take keyed_hash() of a key.

  const Value* find(Bytes key, std::uint64_t hash) const {
    if (const Entry* cached = find_cached(key, hash)) return &cached->second;
    const auto found = map_.find(key);
    return found == map_.end() ? nullptr : &found->second;
  }

  /// The second of these reads what the first has fetched, and is usually right.
  void prefetch(std::uint64_t hash) const { weir::prefetch(&set_of(hash)); }
  const Entry* guess(std::uint64_t hash) const {
    const Set& set = set_of(hash);
    const auto found = std::ranges::find(set.tags, tag_of(hash));
    return found == set.tags.end() ? nullptr : set.entries[found - set.tags.begin()];
  }

  Value& find_or_add(Bytes key, std::uint64_t hash) {
    if (const std::size_t sets = std::min(std::bit_ceil(2 * size() / kWays), kMostSets); sets > cache_.size())
      cache_.assign(sets, {});
    if (Entry* cached = find_cached(key, hash)) return cached->second;
    Set& set = set_of(hash);
    std::shift_right(set.tags.begin(), set.tags.end(), 1);
    std::shift_right(set.entries.begin(), set.entries.end(), 1);
    set.tags.front() = tag_of(hash);
    set.entries.front() = &*map_.try_emplace(std::string(key)).first;
    return set.entries.front()->second;
  }

 private:
  static constexpr std::size_t kWays = 6, kMostSets = 1 << 16;

  /// The entry that was added last is at the front.
  struct alignas(64) Set {
    std::array<std::uint16_t, kWays> tags{};
    std::array<Entry*, kWays> entries{};
  };

  static std::uint16_t tag_of(std::uint64_t hash) { return hash >> 48; }
  Set& set_of(std::uint64_t hash) const { return cache_[hash & (cache_.size() - 1)]; }
  Entry* find_cached(Bytes key, std::uint64_t hash) const {
    const Set& set = set_of(hash);
    for (std::size_t way = 0; way < kWays; ++way)
      if (Entry* entry = set.entries[way]; set.tags[way] == tag_of(hash) && entry && same_bytes(entry->first, key))
        return entry;
    return nullptr;
  }

  Map map_;
  mutable std::vector<Set> cache_ = std::vector<Set>(1);
};

}  // namespace weir
