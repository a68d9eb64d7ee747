#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/offset.h"
#include "core/transit/stream/cached_map.h"
#include "protocol/event_key.h"

namespace weir {

/// The last event for each key of each of a stream's publishers. It is part of the stream's state machine, so it is
/// changed only by the log's entries, and both copies agree.
///
/// A snapshot is read as of an offset that the log has already passed. So a value that is replaced stays in a *history*
/// for a few seconds. It is then *kept* for as long as a reader has pinned an offset at which it was its key's value.
/// Both are in memory only, and have a limit.
class LastValues {
 public:
  /// The tenant that published a value. Several may share a public name, and a deleted tenant's name may be used again.
  struct Owner {
    Bytes tenant;             ///< Empty without security.
    std::uint64_t deletions;  ///< See Tenant.
  };
  /// How many of a table's values one Owner has.
  struct Share {
    std::string tenant;
    std::uint64_t deletions = 0, values = 0;
  };
  struct Value {
    Offset offset = 0;
    std::uint64_t previous = 0;  ///< The number in the history of the value that it replaced, or zero.
    std::string stored;          ///< An encoded wire::Publication. It is empty if the key was deleted.
    std::uint32_t share = 0;     ///< Its owner's place in Table::shares.
  };
  /// One publisher's values.
  struct Table {
    CachedMap<Value> values;      ///< By wire::write_key().
    std::string first_attribute;  ///< Of the key.
    /// Whether the start of every key has followed from that attribute's text, and from its number or boolean.
    bool is_indexed_by_text = true, is_indexed_by_reading = true;
    std::uint64_t bytes = 0;
    std::vector<Share> shares;
    /// Values up to this number may have been replaced by events that are lost. They make leaves, but are in no
    /// snapshot.
    std::uint64_t doubted_through = 0;
  };
  using Tables = std::map<std::string, Table, std::less<>>;

  /// What a value counts for.
  static std::uint64_t bytes_of(Bytes key, std::size_t stored_bytes) {
    constexpr std::size_t kOverhead = 144;
    return stored_bytes == 0 ? 0 : kOverhead + key.size() + stored_bytes;
  }

  const Tables& tables() const { return tables_; }
  std::uint64_t bytes() const { return bytes_; }
  /// The same with the history.
  std::uint64_t bytes_held() const { return bytes_ + history_bytes_ + kept_bytes_; }
  /// The key's present `stored`, which is empty if it has none.
  Bytes find(Bytes publisher, Bytes key) const;
  /// The other keys with the same stem (wire::write_key), including those that were deleted lately.
  std::vector<std::string> other_forms_of(Bytes publisher, Bytes key) const;
  /// The offset of the latest entry that changed a value.
  Offset changed_at() const { return changed_at_; }

  bool can_read_at(Offset offset) const { return offset >= forgotten_ || pinned_.contains(offset); }
  /// What the value's key had stored at an offset that can be read.
  Bytes stored_at(Bytes publisher, Bytes key, const Value& value, Offset offset) const;
  /// Asks that these offsets stay readable until the next call. It is not part of the replicated state.
  void pin(std::set<Offset> offsets) const;

  /// Takes an event whose source is of the kind `value` or `deletion`.
  void apply(Offset offset, const wire::Publication& event, Owner owner = {});
  /// The same from a snapshot of the stream, which has no history.
  void restore(const wire::Publication& event, Owner owner);
  void restore_changed_at(Offset offset) {
    forgotten_ = changed_at_ = offset;
    pinned_.clear();
  }
  /// Call it where the end of the log was lost.
  void doubt_all();
  void restore_doubt(Bytes publisher, std::uint64_t through) {
    if (const auto table = tables_.find(publisher); table != tables_.end()) table->second.doubted_through = through;
  }
  /// Lets go of old history. The time is that of the entry which is about to be applied.
  void advance_to(wire::EventTime time);
  /// Forgets the publisher's values whose keys sort before that one, or all of them if it is empty.
  void drop(Bytes publisher, Bytes before_key = {});
  void drop_key(Bytes publisher, Bytes key);

 private:
  struct Replaced {
    Value value;
    Offset replaced_at;
    wire::EventTime time;
    bool was_deleted;  ///< It then has an entry in `deletions_`.
  };
  struct Restored {
    std::string stored;
    Share owner;
  };
  struct Deletion {
    std::string publisher, key;
  };

  /// Gives the key, which is left in `key_`, its new value. Returns the old one.
  Value put(const wire::Publication& event, Offset offset, std::uint64_t previous, Owner owner);
  CachedMap<Value>::Iterator erase(Table& table, CachedMap<Value>::Iterator value);
  /// The key under which `key_` has a value in another form. An event that is equal to two replaces neither, and only
  /// format 5 has such events.
  std::optional<std::string> form_to_replace(Bytes publisher) const;
  void restore_latest(const wire::Publication& event, Owner owner);
  Value exchange(Table& table, const std::string& key, Value value);
  void remember(Value old, Bytes publisher, const std::string& key, bool is_deletion);
  bool is_pinned(const Replaced& replaced) const;
  void keep(Replaced replaced);
  void release_unpinned();
  /// Erases the key if it was deleted, and no reader can need an earlier value of it.
  void erase_if_forgotten(const std::string& publisher, const std::string& key);

  Tables tables_;
  std::uint64_t bytes_ = 0;
  Offset changed_at_ = 0, forgotten_ = 0;
  mutable std::set<Offset> pinned_;
  mutable bool has_lost_a_pin_ = false;
  std::multimap<std::pair<std::string, std::string>, Replaced> kept_;  ///< By publisher and key.
  std::uint64_t kept_bytes_ = 0;
  wire::EventTime time_ = 0;
  std::deque<Replaced> history_;
  std::uint64_t first_in_history_ = 1, history_bytes_ = 0;
  std::deque<Deletion> deletions_;
  /// By publisher and stem, and then by number.
  std::map<std::pair<std::string, std::string>, std::map<std::uint64_t, Restored>> restored_forms_;
  std::string key_;
  Buffer stored_;
};

}  // namespace weir
