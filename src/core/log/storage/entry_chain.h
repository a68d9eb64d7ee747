#pragma once

#include <vector>

#include "core/log/storage/entry_records.h"

namespace weir {

/// The order of a log's entries: an unbroken *run* that ends at the head, and the branches that have been set aside. A
/// LocalLog owns it.
///
/// An entry never changes, and gives the offset of its predecessor. So if the head is part of the log's history, so is
/// every entry that can be reached backward from it. The log is never truncated. When the head moves to another branch,
/// the old run is set aside, and any part of it that turns out to precede the new run is joined on again.
class EntryChain {
 public:
  using Entry = EntryIndex::Entry;
  using Run = EntryIndex;

  EntryChain(Journal& journal, EntryRecords& records) : journal_(journal), records_(records) {}

  Offset head() const { return head_; }
  Offset start() const { return run_.empty() ? head_ : run_.start(); }
  const Run& run() const { return run_; }
  const std::vector<Run>& other_branches() const { return other_branches_; }
  /// Entries after this one lie in the journal in their own order.
  Offset out_of_order_to() const { return out_of_order_to_; }
  // These three are as in LocalLog.
  bool passes_through(Offset offset) const { return offset == start() || run_.contains(offset); }
  const Run* run_with(Offset offset) const;
  Offset newest_below(Offset offset) const;
  /// Whether the branches that have been set aside have every entry after `oldest`, up to `newest`.
  bool has_set_aside(Offset oldest, Offset newest) const;

  /// Adds the entry that follows the head.
  void append(const Entry& entry);
  /// Adds the entry at start().
  void prepend(const Entry& entry);
  void set_aside(const Entry& entry);
  /// Extends the run backward with whatever has been set aside, until it starts at or before `down_to`.
  void rejoin(Offset down_to);
  /// Sets the run aside, unless that is the head already.
  void move_head(Offset offset);
  /// Moves the head on to an entry that has been set aside, with all those between.
  void advance_to(Offset target);
  /// Sets the run aside, and leaves no head.
  void drop_head();

  // ---- These release records. ----

  /// Says that an entry of the run has been written again.
  void relocate(const Entry& entry, Location location);
  /// Releases that very record, if some run still has it, and sets aside the entries below it.
  void cut_out(const Entry& entry);
  void trim_run(Offset trimmed);
  void trim_other_branches(Offset trimmed);
  void drop_other_branches(Offset trimmed);
  void discard();

 private:
  Journal& journal_;
  EntryRecords& records_;
  Offset head_ = 0, out_of_order_to_ = 0;
  Run run_;
  std::vector<Run> other_branches_;
};

}  // namespace weir
