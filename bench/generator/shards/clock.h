#pragma once

#include <atomic>
#include <chrono>

#include "bench/generator/workload/workload.h"

namespace weir::bench {

/// This machine's steady clock, which nobody can set.
inline Micros local_time() {
  using namespace std::chrono;
  return duration_cast<microseconds>(steady_clock::now().time_since_epoch()).count();
}

/// The clock that all threads and all shards of a run share: shard 0's steady clock, less the time of the start.
class RunClock {
 public:
  /// Far below zero until the start is agreed.
  Micros now() const { return reference_time() - start_.load(std::memory_order_relaxed); }
  Micros reference_time() const { return local_time() + offset_.load(std::memory_order_relaxed); }

  void set_offset(Micros reference_ahead_by) { offset_ = reference_ahead_by; }
  void start_at(Micros reference_time) { start_ = reference_time; }

 private:
  std::atomic<Micros> offset_ = 0, start_ = Micros{1} << 56;
};

}  // namespace weir::bench
