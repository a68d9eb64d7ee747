#pragma once

#include <algorithm>
#include <vector>

#include "base/prefetch.h"
#include "matching/summary/axes.h"
#include "matching/summary/ledger.h"
#include "matching/summary/slack.h"

namespace weir::summary {

/// What one member asks of a cell.
struct Claim {
  Box exact;                  ///< Must be covered.
  Box padded;                 ///< With room to move, which an entry allows whenever it is changing anyway.
  bool hidden = false;        ///< A retired entry covers it until the sweep ends, so its own entry can wait until then.
  bool behind_sweep = false;  ///< The sweep under way is at its member, or past it.
};

/// The entries filed under one key value, or under none, and what a sweep has found out about them.
///
/// Between sweeps entries only grow. A sweep shows the cell each of its members again, and then settles it.
class Cell {
 public:
  /// What a cell needs from the summary around it.
  struct Context {
    const Axes& axes;
    const Tuning& tuning;
    Ledger& ledger;
    Ledger::Owner self;
    std::size_t max_boxes;
    std::size_t spare_entries;  ///< How many more the summary's bound allows.
    bool regrouping;            ///< Whether this sweep looks for a better grouping of the members, which is costly.
    bool relayed;               ///< The members are entries of other summaries.
  };

  struct Entry {
    Box box;
    EntryId id = 0;
    bool withheld = false;  ///< Only hidden claims rest on it so far.
    bool needed = false;    ///< By a member that this sweep has met.
    Box need;               ///< The hull of those members, padded.

    void release(Ledger& ledger) {
      if (withheld) {
        ledger.release(id);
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

  Entry* find_cover(const Claim& claim) {
    for (Entry& entry : entries_)
      if (entry.box.covers(claim.exact)) return &entry;
    return nullptr;
  }

  /// Covers a claim that no entry does, by stretching one or by opening one, which is left withheld.
  Entry& widen(const Claim& claim, const Context& context);

  /// Tells the sweep under way about a claim, and which entry covers it.
  void witness(const Claim& claim, Entry& cover, const Context& context);

  /// Ends a sweep: fits the entries to the members witnessed. Those that must shrink or go do so at once, or, given a
  /// `retired` cell, are moved there unchanged, because members that were not witnessed may still depend on them.
  void settle(const Context& context, Cell* retired = nullptr);

 private:
  Entry& open(const Box& box, const Context& context);
  void group(const Box& member, const Context& context);
  bool worth_regrouping(const Context& context) const;
  void regroup(const Context& context);

  CellKey key_;
  std::uint32_t population_ = 0, arrivals_ = 0, witnessed_ = 0;
  std::vector<Entry> entries_;
  std::vector<Box> groups_;  ///< The members witnessed, merged with no regard for the present entries.
};

}  // namespace weir::summary
