#pragma once

#include <bit>
#include <map>
#include <vector>

#include "base/keyed_hash.h"

namespace weir {

/// An ordered map by string, with a direct-mapped cache of the entries that were used lately. A hit costs two cache
/// misses of the processor, where a search of the tree costs a dozen. Unlike a hash table, it never stops to rehash.
template <class Value>
class CachedMap {
  using Map = std::map<std::string, Value, std::less<>>;

 public:
  using Iterator = typename Map::const_iterator;

  CachedMap() = default;
  CachedMap(const CachedMap&) = delete;

  bool empty() const { return map_.empty(); }
  std::size_t size() const { return map_.size(); }
  Iterator begin() const { return map_.begin(); }
  Iterator end() const { return map_.end(); }
  Iterator lower_bound(Bytes key) const { return map_.lower_bound(key); }

  /// Returns null if there is none.
  const Value* find(Bytes key) const {
    if (const Entry* cached = cache_[slot_of(key)]; cached && cached->first == key) return &cached->second;
    const auto found = map_.find(key);
    return found == map_.end() ? nullptr : &found->second;
  }

  Value& operator[](const std::string& key) {
    if (const std::size_t slots = std::min(std::bit_ceil(2 * size()), kMostSlots); slots > cache_.size())
      cache_.assign(slots, nullptr);
    Entry*& cached = cache_[slot_of(key)];
    if (!cached || cached->first != key) cached = &*map_.try_emplace(key).first;
    return cached->second;
  }

  Iterator erase(Iterator at) {
    cache_[slot_of(at->first)] = nullptr;
    return map_.erase(at);
  }

 private:
  using Entry = typename Map::value_type;
  static constexpr std::size_t kMostSlots = 1 << 18;

  std::size_t slot_of(Bytes key) const { return keyed_hash(key) & (cache_.size() - 1); }

  Map map_;
  std::vector<Entry*> cache_ = {nullptr};
};

}  // namespace weir
