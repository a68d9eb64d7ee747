#pragma once

#include <deque>

#include "matching/index/bit_loops.h"
#include "matching/index/kernels.h"
#include "matching/index/walk_meter.h"

namespace weir::match {

/// Finds the candidates of a BitTable for one group of events. It writes to nothing but itself. The Lookup owns it.
class BitScan {
 public:
  static constexpr std::size_t kParts = Bitmaps::kMostEvents / kGroupSize;

  BitScan(const BitTable& table, const Kernels& kernels) : table_(table), kernels_(kernels), bitmaps_(table.tests()) {}

  /// See Bitmaps::fill(). Returns false, and leaves no candidates, if there would be more than `most_candidates`.
  bool run(std::span<const EventReader> readers, std::size_t events, std::size_t most_candidates, WalkMeter& meter);
  void clear();

  /// Those of the events that one reader has.
  const Candidates& candidates(std::size_t part) const { return candidates_[part]; }
  /// The pages that it ran.
  std::span<const BitVisit> visits() const { return {visits_.begin(), visits_.end()}; }
  /// How many programs it has ever run, and how many nodes of the trees it has read.
  std::uint64_t programs_run() const { return programs_run_; }
  std::uint64_t nodes_read() const { return search_.visits(); }
  /// See ConstantTrees::absorb().
  ConstantTrees::Scratch& search() { return search_; }

 private:
  /// These stop once they have found more than `most`.
  void run_programs(std::size_t events, std::size_t most, WalkMeter& meter);
  void search_trees(std::span<const EventReader> readers, std::size_t events, std::size_t most, WalkMeter& meter);
  void list_visits();
  void add_candidate(Link link, std::size_t event) {
    Candidates& part = candidates_[event / kGroupSize];
    part.links.push(link);
    part.events.push(event % kGroupSize);
    ++found_;
  }

  const BitTable& table_;
  const Kernels& kernels_;
  Bitmaps bitmaps_;
  WorkList<std::span<const BitShelf>> shelves_;
  WorkList<BitVisit> visits_;
  WorkList<BitHit> hits_;
  std::array<Candidates, kParts> candidates_;
  std::size_t found_ = 0;
  std::uint64_t programs_run_ = 0;

  ConstantTrees::Scratch search_;
  std::vector<ConstantTrees::Query> queries_;
  std::vector<ConstantTrees::Hit> hits_in_trees_;
  std::vector<EventView> events_;
  std::deque<std::array<double, Bitmaps::kMostEvents>> numbers_;
};

}  // namespace weir::match
