#pragma once

#include <span>

#include "base/split_mix.h"
#include "matching/index/bit_scan.h"
#include "matching/index/check.h"
#include "matching/index/matches.h"
#include "matching/index/records.h"
#include "matching/index/repeats.h"
#include "matching/index/walk_meter.h"

namespace weir::match {

/// Matches events for the Index::Scratch that owns it. A group of events goes through each stage together: the tables'
/// keys, their buckets, the rows, and last the checks. Each stage prefetches for the next, so that cache misses
/// overlap. The bit table takes up to four such groups at once. It writes to nothing but itself.
class Lookup {
 public:
  Lookup(const Pool& pool, const Catalog& catalog, const Records& records, const BitTable& bits, const Kernels& kernels)
      : pool_(pool), catalog_(catalog), records_(records), bits_(bits), kernels_(kernels) {}

  void match(std::span<const Bytes> events, Matches& matches, CheckObserver* observer);
  const MatchCounts& counts() const { return counts_; }
  ConstantTrees::Scratch& search_of_constants() { return scan_.search(); }

 private:
  /// The events that are still to be looked up in a table, with the hashes of their values on the cuts so far.
  struct Open {
    EventReader::Events list() const { return {events.data(), count}; }

    std::size_t count;
    std::array<std::uint8_t, kGroupSize> events;
    std::array<std::uint64_t, kGroupSize> hashes;
  };
  /// The lookups in one table, side by side.
  struct KeyLookups {
    const KeyTable::Cursor* cursors;
    EventReader::Events events;

    std::size_t size() const { return events.size(); }
  };
  /// A table, and where its part of `cursors_` ends.
  struct Entered {
    const Table* table;
    std::size_t end;
  };
  /// A candidate about which more must be done, in the order of the events.
  struct Finding {
    Link link;
    std::uint32_t work_to_report;
    std::uint8_t event;
    bool has_run;
    Check::Outcome outcome;
  };

  /// Returns for how many of the events it has found the bit table's candidates.
  std::size_t scan_bits(std::span<const Bytes> events);
  /// Matches the first few of so many events, which `reader_` has read.
  void match_group(std::size_t count, Matches& matches);
  /// Finds their candidates. Returns false if that is too much work to do at once.
  bool walk();
  void add_bit_candidates();
  void clear();
  void enter(const Table& table);
  /// Lists the events that pass the table's screens.
  void apply_screens(const Table& table, Open& open);
  void apply(const Cut& cut, const Axis& axis, Open& open);
  void start_key_lookups(const Table& table, const Open& open);
  void start_gate_lookups(const Table& table, const Open& open);
  void start_infix_lookups(const Table& table, const Open& open);
  void list_visits(const Table& table, KeyLookups lookups);
  void list_probes(const Table& table, KeyLookups lookups);
  void write_signatures(const Table& table, KeyLookups lookups);

  void run_checks();
  void run_check(const Check& check, Finding& finding);
  void prefetch_filters();
  void prefetch_wants();
  void collect(Matches& matches);
  /// These return accept, reject or stop.
  CheckObserver::Verdict settle(Finding& finding);
  CheckObserver::Verdict run_filter(const Check& check, bool is_remainder_enough, std::size_t event);
  Work work_to_report(Work work);

  const Pool& pool_;
  const Catalog& catalog_;
  const Records& records_;
  const BitTable& bits_;
  const Kernels& kernels_;
  std::array<EventReader, BitScan::kParts> readers_{EventReader(catalog_), EventReader(catalog_), EventReader(catalog_),
                                                    EventReader(catalog_)};
  EventReader* reader_ = nullptr;  ///< That of the group.
  BitScan scan_{bits_, kernels_};
  WalkMeter meter_{pool_};
  CheckObserver* observer_ = nullptr;
  bool is_for_routing_ = false;
  std::int64_t until_sample_ = 0;  ///< The work that is left before the observer is next told.
  SplitMix sampling_{0};
  MatchCounts counts_;

  // Working memory, kept to spare allocations.
  std::size_t first_ = 0, count_ = 0;  ///< Where the group lies among the events of the call.
  WorkList<Entered> entered_;
  WorkList<KeyTable::Cursor> cursors_;
  WorkList<std::uint8_t> events_of_cursors_;
  WorkList<std::uint64_t> infixes_, infix_keys_;
  WorkList<Signature> signatures_;  ///< One for each lookup.
  WorkList<Digest> digests_;        ///< Of the signatures.
  Search search_;
  Candidates candidates_;
  WorkList<Finding> findings_;
  WorkList<std::uint32_t> tags_to_ask_;
  WorkList<const Record*> records_to_run_;
  Repeats repeats_;
};

}  // namespace weir::match
