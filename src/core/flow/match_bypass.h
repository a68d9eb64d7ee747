#pragma once

#include <cstdint>

#include "base/time.h"

namespace weir {

/// Notices that a child's summary lets nearly everything through. Matching an event against it then costs the parent
/// more than the child would spend on the few that are kept back.
class MatchBypass {
 public:
  /// Only for events that were matched.
  void observe(std::uint64_t offered, std::uint64_t taken, Instant now) {
    offered_ += offered, taken_ += taken;
    if (offered_ < kSample) return;
    // The bar is lower once it has been passed. To the child, each switch looks like a reason to narrow its summary.
    const bool is_most = taken_ >= offered_ * (until_ == Instant{} ? 0.8 : 0.7);
    until_ = is_most ? now + kTrust : Instant{};
    offered_ = taken_ = 0;
  }

  bool takes_nearly_all(Instant now) const { return now < until_; }

 private:
  static constexpr std::uint64_t kSample = 1000;
  static constexpr Duration kTrust = 200ms;

  std::uint64_t offered_ = 0, taken_ = 0;
  Instant until_;
};

}  // namespace weir
