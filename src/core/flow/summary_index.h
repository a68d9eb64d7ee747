#pragma once

#include "core/flow/entries.h"
#include "matching/index/index.h"
#include "matching/summary/switching.h"

namespace weir {

/// A parent's copy of one child's summary, whose entries are in a SummaryIndex.
class ChildSummary {
 public:
  // These two are as of the last publish_counts(), so they may be read while a worker applies more changes.
  std::size_t entry_count() const { return published_.entries; }
  /// Whether it has the entry TRUE. The child is then sent batches as they are.
  bool wants_everything() const { return published_.true_entries > 0; }
  void publish_counts() { published_ = counts_; }

 private:
  friend class SummaryIndex;
  static constexpr Index::Handle kNone = ~0u;
  struct Entry {
    Index::Handle handle = kNone;
    Summary::Member member = 0;
    bool is_true = false, has_one_term = false;
  };

  Index::Handle handle_of(Summary::EntryId id) const { return id < entries_.size() ? entries_[id].handle : kNone; }

  std::vector<Entry> entries_;  ///< By the child's entry id.
  struct {
    std::size_t entries = 0, true_entries = 0;
  } counts_, published_;
};

/// The entries of all of a parent's children in one index, so that each event is matched once however many children
/// there are. A Downstream owns it.
class SummaryIndex {
 public:
  /// A relay passes its own summary, which is then kept covering its children's entries. A primary passes null.
  explicit SummaryIndex(summary::SwitchingSummary* summary) : summary_(summary) {}

  Index& index() { return index_; }
  /// Applies the changes of an Entries message. The index reports `tag` for the child. Returns false if they are
  /// malformed.
  [[nodiscard]] bool apply(ChildSummary& child, std::uint32_t tag, Bytes changes);
  /// Removes the child's entries, each for one unit of the budget. Returns whether all are gone.
  bool clear(ChildSummary& child, int& budget);

 private:
  void prefetch(const ChildSummary& child, const flow::UpcomingEntries& upcoming);
  void put(ChildSummary& child, ChildSummary::Entry& entry, std::uint32_t tag, const SummaryEntry& term);
  void drop(ChildSummary& child, ChildSummary::Entry& entry);

  summary::SwitchingSummary* const summary_;
  Index index_;
  SummaryEntry scratch_;
};

}  // namespace weir
