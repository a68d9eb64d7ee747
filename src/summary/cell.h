#pragma once

#include <vector>

#include "summary/axes.h"
#include "summary/ledger.h"
#include "summary/tuning.h"

namespace weir::summary {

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
  };

  struct Entry {
    Box box;
    EntryId id = 0;
    bool needed = false;  ///< By a member that this sweep has met.
    Box need;             ///< The hull of those members.
  };

  Cell() = default;
  explicit Cell(CellKey key) : key_(key) {}

  CellKey key() const { return key_; }
  const std::vector<Entry>& entries() const { return entries_; }

  Entry* find_cover(const Box& member) {
    for (Entry& entry : entries_)
      if (entry.box.covers(member)) return &entry;
    return nullptr;
  }

  /// Covers a member that no entry does, by stretching one or by opening one.
  Entry& widen(const Box& member, const Context& context);

  /// Tells the sweep under way about a member, and which entry covers it.
  void witness(const Box& member, Entry& cover, const Context& context);

  /// Ends a sweep: fits the entries to the members witnessed. Those that must shrink or go do so at once, or, given a
  /// `retired` cell, are moved there unchanged, because members that were not witnessed may still depend on them.
  void settle(const Context& context, Cell* retired = nullptr);

 private:
  Entry& open(const Box& member, const Context& context);
  void group(const Box& member, const Context& context);
  bool worth_regrouping(const Context& context) const;
  void regroup(const Context& context);

  CellKey key_;
  std::vector<Entry> entries_;
  std::vector<Box> groups_;  ///< The members witnessed, merged with no regard for the present entries.
};

}  // namespace weir::summary
