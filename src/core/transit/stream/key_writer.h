#pragma once

#include <map>
#include <span>

#include "core/cluster/context.h"
#include "core/transit/stream/publisher_table.h"
#include "core/transit/stream/unapplied_values.h"

namespace weir {

/// Works out what a stream's log is to hold for each event of a publisher that has a key: the event with its key
/// marked, and the value that it replaces. It also keeps the last values within their limit. A StreamWriter owns it,
/// and calls read(), check_room() and take() for each such event, in that order.
class KeyWriter {
 public:
  /// What a publisher's channel knows of its key.
  struct Key {
    std::string attributes;
    /// The process gave the key itself. Otherwise it has that of its name, and may publish events without it.
    bool is_required = false;
  };

  KeyWriter(const Context& context, const PublisherTable& table) : context_(context), table_(table) {}

  /// The key of a process that opens the name. Everything that was taken must have been appended.
  Result<Key> key_for(const wire::Open& open) const;

  /// Fetches the values that the events of a Publish will replace. They need not be valid.
  void prefetch(Bytes publisher, Bytes events, const Key& key);
  /// The bytes must last until take() has been called.
  Error read(const wire::Publication& event, const Key& key);
  /// Fails with `quota_exceeded` or `disk_full`. `disk_capacity` is that of the holder which has less.
  Error check_room(std::uint64_t disk_capacity) const;
  /// Returns what to add to the entry. It is valid until the next call.
  std::span<const wire::Publication> take(wire::EventTime time);
  /// Everything that was taken has now been applied to the table.
  void on_applied();

  /// A note that drops the next few values of a deleted tenant, if it finds any. Its name is the table's.
  std::optional<PublisherTable::KeysDropped> next_to_drop();

 private:
  /// What the key has stored, once all that was taken has been applied.
  Bytes value_of(Bytes key) const;
  Error find_other_form();
  std::int64_t growth() const;
  std::uint64_t bytes_of_tenant(Bytes tenant) const;

  const Context& context_;
  const PublisherTable& table_;
  UnappliedValues unapplied_;
  std::uint64_t unapplied_growth_ = 0;
  mutable std::map<std::string, std::uint64_t, std::less<>> applied_bytes_;  ///< A cache, by tenant.
  /// Where next_to_drop() goes on, since the values that it wants may lie far apart among those of other tenants.
  std::string dropping_name_, dropping_from_;

  // The event that was last read.
  wire::Publication event_;
  wire::Source::Kind kind_{};
  std::string positions_, key_, replaced_;
  std::string replaced_form_;  ///< The key of `replaced_`, if that has another form.

  std::string sources_[2];
  wire::Publication taken_[2];
  Buffer stored_;
};

}  // namespace weir
