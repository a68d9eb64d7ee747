#pragma once

#include <cstdint>

#include "base/time.h"

namespace weir {

/// Decides when a parent should stop matching events for one child and send it everything. If the child's summary
/// accepts nearly every event, matching costs the parent more than the few extra events would cost the child. Each
/// Child owns one. The bypass expires after a short time, so that the share is measured again.
class MatchBypass {
 public:
  /// Records that `taken` of `offered` events matched. Pass only events that really went through matching.
  void observe(std::uint64_t offered, std::uint64_t taken, Instant now) {
    offered_ += offered;
    taken_ += taken;
    if (offered_ < kSampleEvents) return;
    // The threshold has hysteresis, because each switch changes the child's share of unwanted events, which makes it
    // narrow its summary.
    const bool is_most = taken_ >= offered_ * (until_ == Instant{} ? 0.8 : 0.7);
    until_ = is_most ? now + kDuration : Instant{};
    offered_ = taken_ = 0;
  }

  bool is_active(Instant now) const { return now < until_; }

 private:
  static constexpr std::uint64_t kSampleEvents = 1000;
  static constexpr Duration kDuration = 200ms;

  std::uint64_t offered_ = 0, taken_ = 0;
  Instant until_;
};

}  // namespace weir
