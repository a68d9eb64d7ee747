#pragma once

#include <span>
#include <string>
#include <vector>

#include "matching/index/bit_scan.h"
#include "matching/index/sliced.h"

namespace weir::match {

/// Finds what some filters would cost in the bit table, by putting them in one and running it on some events. The
/// Planner owns it.
class BitTrial {
 public:
  /// For one filter.
  struct Result {
    double programs = 0, points = 0;
    double runs = 0, words_run = 0, candidates = 0;  ///< Summed over all the events.
  };

  BitTrial(Catalog& catalog, const Kernels& kernels) : catalog_(catalog), kernels_(kernels), table_(pool_, catalog) {}
  ~BitTrial();

  /// The events must be a multiple of Bitmaps::kMostEvents. The arguments must outlive the computation.
  Sliced run(std::span<const Filter> filters, std::span<const std::string> events);

  const Result& operator[](std::size_t filter) const { return results_[filter]; }
  /// Of working out the bitmaps, for each event, in the units of CostModel.
  double cost_of_bitmaps() const { return cost_of_bitmaps_; }

 private:
  Sliced add(std::span<const Filter> filters);
  void count(const BitScan& scan, std::span<const EventReader> readers, std::size_t all_events);

  Catalog& catalog_;
  const Kernels& kernels_;
  Pool pool_;
  BitTable table_;
  std::vector<BitTable::Entry> entries_;
  std::vector<Result> results_;
  double cost_of_bitmaps_ = 0;
};

}  // namespace weir::match
