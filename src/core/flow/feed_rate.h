#pragma once

#include <cmath>
#include <utility>

#include "core/flow/flood_policy.h"

namespace weir {

/// Estimates how many bytes a second a child would receive if it flooded. It averages over a few seconds, so that a
/// burst counts for little, and the catching up after an outage cancels the outage. An Upstream owns it.
class FeedRate {
 public:
  FeedRate(Duration memory, Instant now) : memory_(memory), observed_at_(now) {}

  void observe(Instant now, const FloodPolicy::Totals& totals) {
    const double elapsed = (now - std::exchange(observed_at_, now)) / 1.0s, memory = memory_ / 1.0s;
    const FloodPolicy::Totals before = std::exchange(before_, totals);
    if (totals.pulled > before.pulled)
      bytes_of_an_event_ = double(totals.pulled_bytes - before.pulled_bytes) / double(totals.pulled - before.pulled);
    const double kept = std::exp(-elapsed / memory), events = double(totals.feed - before.feed);
    rate_ = rate_ * kept + bytes_of_an_event_ * events / memory;
    withheld_ = withheld_ * kept + (events - double(totals.pulled - before.pulled)) / memory;
  }
  double bytes_per_second() const { return rate_; }
  /// How many more events that would be than it gets.
  double withheld_per_second() const { return withheld_; }

 private:
  const Duration memory_;
  Instant observed_at_;
  FloodPolicy::Totals before_;
  double bytes_of_an_event_ = 100;  ///< It is a guess until the child has been sent one.
  double rate_ = 0, withheld_ = 0;
};

}  // namespace weir
