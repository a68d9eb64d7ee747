#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <vector>

#include "base/keyed_hash.h"
#include "protocol/event_key.h"

namespace weir {

/// The values of keys that a stream has taken, and has yet to apply to its LastValues. They are forgotten after every
/// entry, so they share one buffer and need no allocations. The KeyWriter owns it.
class UnappliedValues {
 public:
  /// An empty value is that of a key which has been deleted.
  void put(Bytes publisher, Bytes key, Bytes value) {
    std::size_t* number = &first_by_stem_.try_emplace(hash_of(publisher, key), kNone).first->second;
    while (*number != kNone && !is_for(entries_[*number], publisher, key)) number = &entries_[*number].next;
    const Entry entry{bytes_.size(), publisher.size(), key.size(), value.size(),
                      *number == kNone ? kNone : entries_[*number].next};
    for (const Bytes part : {publisher, key, value}) bytes_.append(part);
    *number = entries_.size();
    entries_.push_back(entry);
  }

  /// The result is valid until the next put().
  std::optional<Bytes> find(Bytes publisher, Bytes key) const {
    for (std::size_t at = first_like(publisher, key); at != kNone; at = entries_[at].next)
      if (const Entry& entry = entries_[at]; is_for(entry, publisher, key))
        return bytes_.view().substr(entry.start + entry.publisher_bytes + entry.key_bytes, entry.value_bytes);
    return std::nullopt;
  }

  /// The publisher's keys that have the same stem (wire::write_key).
  std::vector<std::string> forms_of(Bytes publisher, Bytes key) const {
    std::vector<std::string> forms;
    for (std::size_t at = first_like(publisher, key); at != kNone; at = entries_[at].next)
      if (publisher_of(entries_[at]) == publisher && wire::stem_of(key_of(entries_[at])) == wire::stem_of(key))
        forms.emplace_back(key_of(entries_[at]));
    return forms;
  }

  void clear() {
    constexpr std::size_t kMostBytesKept = 1 << 20;
    if (bytes_.capacity() > kMostBytesKept) *this = {};
    if (entries_.empty()) return;
    first_by_stem_.clear();
    entries_.clear();
    bytes_.clear();
  }

 private:
  static constexpr std::size_t kNone = SIZE_MAX;

  /// The three parts follow one another in `bytes_`.
  struct Entry {
    std::size_t start, publisher_bytes, key_bytes, value_bytes;
    std::size_t next;  ///< Another key whose stem has the same hash.
  };

  static std::uint64_t hash_of(Bytes publisher, Bytes key) {
    return keyed_hash(keyed_hash(publisher), keyed_hash(wire::stem_of(key)));
  }
  std::size_t first_like(Bytes publisher, Bytes key) const {
    const auto found = first_by_stem_.find(hash_of(publisher, key));
    return found == first_by_stem_.end() ? kNone : found->second;
  }
  Bytes publisher_of(const Entry& entry) const { return bytes_.view().substr(entry.start, entry.publisher_bytes); }
  Bytes key_of(const Entry& entry) const {
    return bytes_.view().substr(entry.start + entry.publisher_bytes, entry.key_bytes);
  }
  bool is_for(const Entry& entry, Bytes publisher, Bytes key) const {
    return key_of(entry) == key && publisher_of(entry) == publisher;
  }

  boost::unordered_flat_map<std::uint64_t, std::size_t, KeyedHash> first_by_stem_;
  std::vector<Entry> entries_;
  Buffer bytes_;
};

}  // namespace weir
