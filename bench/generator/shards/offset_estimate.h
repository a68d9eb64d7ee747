#pragma once

#include <algorithm>
#include <cstdlib>
#include <optional>

#include "bench/generator/workload/workload.h"

namespace weir::bench {

/// How far the reference clock is ahead of ours.
///
/// The reference read its clock at some time during a probe's round trip, so the midpoint is wrong by half of that at
/// most, however lopsided the path or the load. The quickest probe is kept until drift may have made it worse than a
/// new one, or a new one contradicts it.
class OffsetEstimate {
 public:
  void observe(Micros sent, Micros reference, Micros received) {
    const Sample sample{reference - (sent + received) / 2, (received - sent) / 2 + 1, received};
    if (best_) {
      const Micros step = std::abs(sample.offset - best_->offset), error = error_at(received);
      const bool contradicted = step > error + sample.error;
      worst_error_ = std::max(worst_error_, contradicted ? step + sample.error : error);
      if (!contradicted && sample.error > error) return;
      largest_step_ = std::max(largest_step_, step);
    }
    best_ = sample;
  }

  bool known() const { return best_.has_value(); }
  Micros offset() const { return best_->offset; }

  /// Starts the period that the next three speak of.
  void begin_use() {
    worst_error_ = largest_step_ = 0;
    first_offset_ = offset();
  }
  Micros error_bound(Micros now) const { return std::max(worst_error_, error_at(now)); }
  Micros largest_step() const { return largest_step_; }
  Micros drift() const { return offset() - first_offset_; }

 private:
  static constexpr Micros kDriftPerSecond = 50;

  struct Sample {
    Micros offset, error, at;
  };

  Micros error_at(Micros now) const { return best_->error + (now - best_->at) * kDriftPerSecond / kSecond; }

  std::optional<Sample> best_;
  Micros worst_error_ = 0, largest_step_ = 0, first_offset_ = 0;
};

}  // namespace weir::bench
