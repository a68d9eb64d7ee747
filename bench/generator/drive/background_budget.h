#pragma once

#include <algorithm>

#include "bench/generator/workload/workload.h"

namespace weir::bench {

/// Decides how much time a Worker may spend on background work. In a burst the brokers need every core, so it gets none
/// while its traffic is well above the average, nor for as long again afterwards, while the brokers catch up.
class BackgroundBudget {
 public:
  /// `traffic` counts whatever was sent and received since the last call. Returns the time that may be spent now, which
  /// is more if the work is `piling_up`.
  Micros allowance(Micros now, std::uint64_t traffic, bool piling_up) {
    const Micros elapsed = std::clamp<Micros>(now - std::exchange(last_, now), 1, age_ ? kUsualOver : 1);
    const double rate = static_cast<double>(traffic) / static_cast<double>(elapsed);
    age_ = std::min(age_ + elapsed, kUsualOver);
    recent_ += (rate - recent_) * static_cast<double>(elapsed) / static_cast<double>(std::max(elapsed, kRecentOver));
    usual_ += (rate - usual_) * static_cast<double>(elapsed) / static_cast<double>(age_);
    cooldown_ = std::clamp<Micros>(cooldown_ + (recent_ > kBurst * usual_ ? elapsed : -elapsed), 0, kLongestCooldown);
    return cooldown_ > 0 ? 0 : std::clamp(elapsed / (piling_up ? 4 : 8), kLeast, kMost);
  }

 private:
  static constexpr Micros kRecentOver = 8 * kMillisecond, kUsualOver = 2 * kSecond,
                          kLongestCooldown = 100 * kMillisecond;
  static constexpr Micros kLeast = 1, kMost = kMillisecond;
  static constexpr double kBurst = 1.3;

  Micros last_ = 0, age_ = 0, cooldown_ = 0;
  double recent_ = 0, usual_ = 0;
};

}  // namespace weir::bench
