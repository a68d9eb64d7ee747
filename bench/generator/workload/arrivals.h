#pragma once

#include "bench/generator/workload/random.h"
#include "bench/generator/workload/workload.h"

namespace weir::bench {

/// Random moments at a mean rate. With bursts, all Arrivals surge together: fivefold for the last 5 ms of every 250,
/// and threefold for 100 ms in the middle of every 5 s.
class Arrivals {
 public:
  Arrivals(Random random, double per_second, bool bursts);

  Micros due() const { return due_; }
  void advance();

 private:
  Random random_;
  double per_second_;
  bool bursts_;
  double steady_seconds_ = 0;  ///< When the next would be due without bursts.
  Micros due_ = kEndOfTime;
};

}  // namespace weir::bench
