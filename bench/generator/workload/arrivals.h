#pragma once

#include "bench/generator/workload/random.h"
#include "bench/generator/workload/workload.h"

namespace weir::bench {

/// A short burst takes the last 5 ms of its period, and a long one begins in the middle of every 5 s.
struct Bursts {
  double short_factor = 5;
  int short_every_ms = 250;
  double long_factor = 3;
  int long_ms = 100;
};

/// Random moments at a mean rate. With bursts, all Arrivals surge together.
class Arrivals {
 public:
  Arrivals(Random random, double per_second, bool has_bursts, Bursts bursts = {});

  Micros due() const { return due_; }
  void advance();

 private:
  Random random_;
  double per_second_;
  bool has_bursts_;
  Bursts bursts_;
  double steady_seconds_ = 0;  ///< When the next would be due without bursts.
  Micros due_ = kEndOfTime;
};

}  // namespace weir::bench
