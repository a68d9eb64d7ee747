#pragma once

#include <cstdint>

#include "base/time.h"

namespace weir {

/// Encrypting and writing so many bytes takes about this long.
inline constexpr Duration kTimeToSendAKilobyte = 1500ns;

/// Keeps a parent from falling behind because its children's summaries are dear to match. A Downstream owns it.
///
/// An edge's entries are its tenants' filters, and a parent neither knows the tenants nor charges them. So if matching
/// takes much of its time, and far more than sending every event would, it sends every event for a moment. The filters
/// are then run at their edge, which charges for them. That edge also sees that its summary keeps nothing back, and
/// floods.
class MatchBypass {
 public:
  /// Records that matching some events took `work`, where sending them to all would have been `bytes`. Returns true if
  /// the bypass begins.
  bool observe(Instant now, Duration work, std::uint64_t events, std::uint64_t bytes) {
    if (now - began_ >= kWindow) {
      began_ = now;
      excess_ = {};
    }
    excess_ += work - kAlwaysAllowed * std::int64_t(events) - 2 * kTimeToSendAKilobyte * std::int64_t(bytes) / 1000;
    if (excess_ < kMostExcess) return false;
    begin(now);
    return true;
  }

  void begin(Instant now) { until_ = now + kDuration; }
  bool is_active(Instant now) const { return now < until_; }

 private:
  static constexpr Duration kWindow = 50ms, kMostExcess = 20ms, kDuration = 2s;
  static constexpr Duration kAlwaysAllowed = 2us;  ///< For each event.

  Instant began_, until_;
  Duration excess_{};
};

}  // namespace weir
