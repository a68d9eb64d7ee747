#pragma once

#include <span>

#include "base/split_mix.h"
#include "matching/index/check.h"
#include "matching/index/matches.h"
#include "matching/index/records.h"
#include "matching/index/walk_meter.h"

namespace weir::match {

/// Matches events for the Index::Scratch that owns it. A group of events goes through each stage together: the hash
/// tables, the trees' boxes, the trees level by level, ties between floats, and last the checks. Each stage prefetches
/// for the next, so that cache misses overlap. It writes to nothing but itself.
class Lookup {
 public:
  Lookup(const Pool& pool, const Catalog& catalog, const Records& records, const Kernels& kernels)
      : pool_(pool), catalog_(catalog), records_(records), kernels_(kernels), reader_(catalog, kernels) {}

  void match(std::span<const Bytes> events, Matches& matches, CheckObserver* observer);
  const MatchCounts& counts() const { return counts_; }

 private:
  /// A lookup of one event's key in a KeyTable.
  struct KeyLookup {
    KeyTable::Cursor cursor;
    std::uint8_t event;
  };

  /// Finds the hits of the events. Returns false if that is too much work to do at once.
  bool walk(std::span<const Bytes> events);
  void clear();
  void enter(const Table& table);
  EventSet events_within(const Layout& layout, const Row& box);
  void probe_unkeyed(const Table& table);
  void start_key_lookups(const Table& table, const EventSet& events);
  void start_infix_lookups(const Table& table, const EventSet& events);
  void finish_key_lookups();
  void probe(const Tree& tree, std::size_t event);
  void break_ties();
  unsigned slots_failing(const Hit& hit);
  void collect(Matches& matches);

  void check_candidates(Matches& matches);
  /// These return accept, reject or stop.
  CheckObserver::Verdict decide(const Check& check, std::size_t event);
  CheckObserver::Verdict run_filter(const Check& check, bool is_remainder_enough, std::size_t event);
  bool may_check(std::uint32_t tag, Work work, std::size_t event);

  const Pool& pool_;
  const Catalog& catalog_;
  const Records& records_;
  const Kernels& kernels_;
  EventReader reader_;
  WalkMeter meter_{pool_};
  CheckObserver* observer_ = nullptr;
  std::int64_t until_sample_ = 0;  ///< The work that is left before the observer is next told.
  SplitMix sampling_{0};
  MatchCounts counts_;

  // Working memory, kept to spare allocations.
  std::size_t count_ = 0;
  Search search_;
  WorkList<KeyLookup> key_lookups_;
  WorkList<Key> infixes_;
  WorkList<Bucket*> buckets_;
  WorkList<Hit*> hits_;
  WorkList<Link> candidates_;
  std::vector<bool> is_decided_;  ///< By handle, for the event being matched.
  WorkList<std::uint32_t> decided_;
};

}  // namespace weir::match
