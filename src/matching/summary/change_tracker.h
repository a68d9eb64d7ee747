#pragma once

#include <vector>

#include "base/slots.h"
#include "matching/summary/summary.h"

namespace weir::summary {

using EntryId = Summary::EntryId;

/// Allocates entry ids, and tracks which changes to the entries have yet to be reported. Each summary owns one.
///
/// Changes are reported as widenings, then narrowings, then drops. After the first group every entry at the receiver is
/// at least as wide as it will end up, so the rest cannot uncover anything. An entry that has to grow one way and
/// shrink another would fit in neither group, so it continues under a new id.
class ChangeTracker {
 public:
  /// Lets the policy find an entry again from its id.
  using Owner = std::uint32_t;
  using Render = std::function<const SummaryEntry&(Owner, EntryId)>;

  EntryId open(Owner owner) { return release(open_withheld(owner)); }
  /// Opens an entry that is not reported until it is released, however often it changes.
  EntryId open_withheld(Owner owner);
  EntryId release(EntryId id) {
    mark(id, Pending::widening);
    return id;
  }
  [[nodiscard]] EntryId widen(EntryId id) { return change(id, Pending::widening); }
  [[nodiscard]] EntryId narrow(EntryId id) { return change(id, Pending::narrowing); }
  void close(EntryId id);
  void set_owner(EntryId id, Owner owner) { records_[id].owner = owner; }

  void take_changes(const Render& render, const Summary::Put& put, const Summary::Drop& drop);
  void for_each_entry(const Render& render, const Summary::Put& put) const;
  bool inspect(EntryId first, EntryId end, const Render& render, const Summary::Put& put) const;

  std::size_t entries() const { return entries_; }
  std::size_t spare_bytes() const { return records_.spare_bytes(); }
  Summary::Counters counters() const { return counters_; }
  /// Rises by one for each change that will have to be reported.
  std::uint64_t changes() const { return changes_; }

 private:
  enum class Pending : std::uint8_t { vacant, withheld, nothing, widening, narrowing, drop };
  struct Record {
    Owner owner = 0;
    Pending pending = Pending::vacant;
    mutable bool shown = false;  ///< Some receiver may hold it.
  };

  EntryId change(EntryId id, Pending how);
  void mark(EntryId id, Pending how);

  Slots<Record> records_;
  std::vector<EntryId> changed_;
  std::size_t entries_ = 0;
  std::uint64_t changes_ = 0;
  Summary::Counters counters_;
};

}  // namespace weir::summary
