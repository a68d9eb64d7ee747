#pragma once

#include <array>
#include <span>

#include "base/split_mix.h"
#include "matching/index/catalog.h"
#include "matching/index/event_reader.h"
#include "matching/index/kernels.h"
#include "matching/index/matches.h"
#include "matching/index/records.h"
#include "matching/index/screen.h"
#include "matching/index/walk_meter.h"

namespace weir::match {

/// Matches events for the Index::Scratch that owns it. A group of events goes through each stage together: the hash
/// tables, the trees' bounding boxes, the trees level by level, value bitmaps, ties between floats, and last the
/// filters that must be run. Each stage prefetches for the next, so that cache misses overlap. It changes no tree.
class Lookup {
 public:
  Lookup(const Pool& pool, const Catalog& catalog, const Records& records, const Kernels& kernels)
      : pool_(pool), catalog_(catalog), records_(records), kernels_(kernels), reader_(catalog), screen_(catalog) {}

  void match(std::span<const Bytes> events, Matches& matches, CheckObserver* observer);
  void report_to(Catalog& catalog) { reader_.report_to(catalog); }

 private:
  /// Finds the hits of the first `count_` events. Returns false if that is too much work to do at once.
  bool walk();
  void clear();
  void probe_unkeyed(const Bucket& bucket);
  void probe_keyed();
  void probe(const Tree& tree, std::size_t event);
  void test_ticks();
  void break_ties();
  void collect(Matches& matches);
  void prefetch_checks(std::span<const std::uint32_t> handles, std::size_t step);
  bool may_check(std::uint32_t tag, Work work, std::size_t event);
  /// Runs a filter, if the observer allows it. Returns accept, reject or stop.
  CheckObserver::Verdict check(const Record& record, std::size_t event);
  void check_candidates(Matches& matches);

  const Pool& pool_;
  const Catalog& catalog_;
  const Records& records_;
  const Kernels& kernels_;
  EventReader reader_;
  Screen screen_;
  WalkMeter meter_{pool_, records_};
  CheckObserver* observer_ = nullptr;
  std::int64_t until_sample_ = 0;  ///< The work that is left before the observer is next told.
  SplitMix sampling_{0};

  // Working memory, kept to spare allocations.
  std::size_t count_ = 0;
  std::array<EventView, Matches::kMaxEvents> events_;
  Search search_;
  Scratch<Bucket*> buckets_;
  Scratch<Hit*> hits_;
  Scratch<std::uint32_t> candidates_;
  std::vector<bool> decided_;  ///< By handle: it has already been decided for the event being matched.
};

}  // namespace weir::match
