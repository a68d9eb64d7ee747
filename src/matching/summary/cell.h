#pragma once

#include <algorithm>
#include <vector>

#include "base/prefetch.h"
#include "matching/summary/axes.h"
#include "matching/summary/change_tracker.h"
#include "matching/summary/slack.h"

namespace weir::summary {

/// The box that one term of a member needs a cell to cover.
struct CoverRequest {
  Box exact;                  ///< Must be covered.
  Box padded;                 ///< The same with slack. An entry takes this size whenever it has to change anyway.
  bool hidden = false;        ///< A retired entry covers it until the sweep ends, so its own entry can wait until then.
  bool behind_sweep = false;  ///< The sweep under way is at its member, or past it.
};

/// The entries of a MergedSummary under one key value, or under none, and what the current sweep has found out about
/// them. The summary owns its cells.
///
/// Between sweeps entries only grow. A sweep calls observe() for each of the cell's members, and then fit().
class Cell {
 public:
  /// What a cell needs from the summary around it.
  struct Context {
    const Axes& axes;
    const Tuning& tuning;
    ChangeTracker& tracker;
    ChangeTracker::Owner self;
    std::size_t max_boxes;
    std::size_t spare_entries;  ///< How many more the summary's bound allows.
    bool regrouping;            ///< Whether this sweep looks for a better grouping of the members, which is costly.
    bool relayed;               ///< The members are entries of other summaries.
  };

  struct Entry {
    Box box;
    EntryId id = 0;
    bool withheld = false;  ///< So far only hidden requests depend on it, so it has not been sent.
    bool needed = false;    ///< This sweep has observed a member that it covers.
    Box need;               ///< The hull of those members, padded.

    void release(ChangeTracker& tracker) {
      if (withheld) {
        tracker.release(id);
        withheld = false;
      }
    }
  };

  Cell() = default;
  explicit Cell(CellKey key) : key_(key) {}

  CellKey key() const { return key_; }
  const std::vector<Entry>& entries() const { return entries_; }

  /// How many members the last sweep met here, or how many have arrived since if that is more.
  std::uint32_t population() const { return std::max(population_, arrivals_); }
  void count_arrival() { ++arrivals_; }

  void prefetch() const {
    weir::prefetch(entries_.data(), std::min<std::size_t>(entries_.size(), 4) * sizeof(Entry));
    weir::prefetch(groups_.data(), std::min<std::size_t>(groups_.size(), 4) * sizeof(Box));
  }

  Entry* find_cover(const CoverRequest& request) {
    for (Entry& entry : entries_)
      if (entry.box.covers(request.exact)) return &entry;
    return nullptr;
  }

  /// Covers a request that no entry covers yet, by widening an entry or opening one. A new entry is left withheld.
  Entry& widen(const CoverRequest& request, const Context& context);

  /// Records for the current sweep that `cover` is needed for this request.
  void observe(const CoverRequest& request, Entry& cover, const Context& context);

  /// Ends a sweep by fitting the entries to the members observed. Entries that must shrink or go do so at once. But
  /// given a `retired` cell they are moved there unchanged, because members that were not observed may still depend on
  /// them.
  void fit(const Context& context, Cell* retired = nullptr);

 private:
  Entry& open(const Box& box, const Context& context);
  void group(const Box& member, const Context& context);
  bool worth_regrouping(const Context& context) const;
  void regroup(const Context& context);

  CellKey key_;
  std::uint32_t population_ = 0, arrivals_ = 0, observed_ = 0;
  std::vector<Entry> entries_;
  std::vector<Box> groups_;  ///< The members observed, merged with no regard for the present entries.
};

}  // namespace weir::summary
