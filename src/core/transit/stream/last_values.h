#pragma once

#include <boost/container/static_vector.hpp>
#include <deque>
#include <map>
#include <set>

#include "base/offset.h"
#include "core/transit/stream/byte_queue.h"
#include "core/transit/stream/cached_map.h"
#include "protocol/delta_encoding.h"
#include "protocol/event_key.h"

namespace weir {

/// The last event for each key of each of a stream's publishers. It is part of the stream's state machine, so it is
/// changed only by the log's entries, and both copies agree.
///
/// A snapshot is read as of an offset that the log has already passed. So a value that is replaced stays in a *history*
/// for a few seconds, or longer while readers are late. It is then *kept* for as long as a reader has pinned an offset
/// at which it was its key's value. Both are in memory only, and have a limit.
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

    /// With security, those are values of format 5 under a public name, or ones whose name's record a recovery lost.
    std::uint64_t ownerless_values() const {
      std::uint64_t count = 0;
      for (const Share& share : shares) count += share.tenant.empty() ? share.values : 0;
      return count;
    }
  };
  using Tables = std::map<std::string, Table, std::less<>>;

  /// Finding a value is a chain of cache misses. This fetches those of many keys together, so that the chains overlap.
  class Prefetcher {
   public:
    static constexpr std::size_t kTogether = 64;

    void add(const Table& table, std::uint64_t hash_of_key);
    /// Call it after the last add(), and before the values change.
    void fetch();

   private:
    struct Sought {
      const Table* table;
      std::uint64_t hash;
      const CachedMap<Value>::Entry* entry = nullptr;
    };

    boost::container::static_vector<Sought, kTogether> sought_;
  };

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
  /// Whether the offset is so old that, unless the history is lengthened, it is forgotten or soon may be.
  bool is_late(Offset offset) const;
  /// Asks that so much of the history stays, however old it is, until the next call. It is not part of the replicated
  /// state.
  void lengthen_history(std::uint64_t bytes) const { lengthened_bytes_ = bytes; }
  struct Version {
    Bytes stored;
    Offset since;           ///< The key had this at least from here on.
    std::int64_t work = 0;  ///< What it took to go back through the key's later values.
  };
  /// What the value's key had stored at an offset that can be read.
  Version version_at(Bytes publisher, Bytes key, const Value& value, Offset offset) const;
  /// Asks that these offsets stay readable until the next call. It is not part of the replicated state.
  void pin(std::set<Offset> offsets) const;

  /// Takes an event whose source is of the kind `value` or `deletion`, or a `replaced` value that has expired.
  void apply(Offset offset, const wire::Publication& event, Owner owner = {}) {
    queue(offset, wire::SplitPublication::of(event, 0), owner);
    apply_queued();
  }
  /// The same in two steps, so that the cache misses of many events overlap. Nothing else may be called in between.
  void queue(Offset offset, const wire::SplitPublication& event, Owner owner);
  void apply_queued();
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
    Offset offset;  ///< This and the next are as in Value.
    std::uint64_t previous;
    Offset replaced_at;
    wire::EventTime time;
    bool was_deleted;  ///< It then has an entry in `deletions_`.
    /// A short value in the history is in `short_values_`, so that its key can reuse its memory.
    Bytes stored = {};
    std::unique_ptr<std::string> own = {};

    void take(std::string bytes) { stored = *(own = std::make_unique<std::string>(std::move(bytes))); }
  };
  struct Restored {
    std::string stored;
    Share owner;
  };
  struct Deletion {
    std::string publisher, key;
  };

  /// Its event and then its key are in `queued_bytes_`.
  struct Queued {
    Tables::value_type* table;
    Offset offset;
    Owner owner;
    std::size_t event_bytes, key_bytes;
    std::uint64_t hash_of_key;
    bool is_value;
  };

  /// Leaves the event's key in `key_`, and returns its table. `likely` may be null.
  Tables::value_type& prepare(const wire::Publication& event, Tables::value_type* likely = nullptr);
  /// Gives the key that value, and returns whether it had one. `offset` is zero if there is to be no history.
  bool put(Tables::value_type& named, Bytes key, std::uint64_t hash_of_key, Bytes stored, Offset offset, Owner owner);
  CachedMap<Value>::Iterator erase(Table& table, CachedMap<Value>::Iterator value);
  /// The key under which that one has a value in another form. An event that is equal to two replaces neither, and only
  /// format 5 has such events.
  std::optional<std::string> form_to_replace(Bytes publisher, Bytes key) const;
  void restore_latest(const wire::Publication& event, Owner owner);
  void remember(Value& old, Bytes publisher, Bytes key, bool is_deletion);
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
  mutable std::uint64_t lengthened_bytes_ = 0;
  std::multimap<std::pair<std::string, std::string>, Replaced> kept_;  ///< By publisher and key.
  std::uint64_t kept_bytes_ = 0;
  wire::EventTime time_ = 0;
  std::deque<Replaced> history_;
  ByteQueue short_values_;
  std::uint64_t first_in_history_ = 1, history_bytes_ = 0;
  std::deque<Deletion> deletions_;
  /// By publisher and stem, and then by number.
  std::map<std::pair<std::string, std::string>, std::map<std::uint64_t, Restored>> restored_forms_;
  std::string key_;
  Buffer stored_, queued_bytes_;
  std::vector<Queued> queued_;
};

}  // namespace weir
