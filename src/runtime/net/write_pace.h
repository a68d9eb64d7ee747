#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace weir::net {

/// Finds how far apart one client's writes must be, so that its packets do not queue on their way. Its Socket owns it.
/// It has no clock.
///
/// TCP limits the bytes in flight, but never below a few packets. Thousands of connections that share a path can
/// therefore fill it with small packets, where fewer and larger ones would all be on time. So each connection watches
/// for its own bytes to be acknowledged late, and then leaves a gap of about that delay between its writes
/// (journal/pace-of-writes.md).
class WritePace {
 public:
  /// Call it before each write. `written` counts all bytes that the kernel has taken, and `unacknowledged` those that
  /// it still holds. It calls shortest_round_trip() only if they may be late.
  template <class RoundTrip>
  void before_write(Instant now, std::uint64_t written, std::uint64_t unacknowledged, RoundTrip shortest_round_trip) {
    gap_ = scaled(gap_, std::exp(-1.0 * (now - std::exchange(last_write_, now)) / kForgottenOver));
    const bool is_about_bytes = unacknowledged > kMostBytesOfSmallPackets;
    if (is_about_bytes) delay_ = {};
    if (is_about_bytes || watched_bytes_ == 0 || unacknowledged <= written - watched_bytes_) {
      // A receiver may delay acknowledging one packet, but not two. So the watch is on the bytes before this write.
      watched_bytes_ = written;
      watched_since_ = now;
      earlier_delay_ = std::exchange(delay_, {});
      return;
    }
    delay_ = now - watched_since_ - shortest_round_trip();
    // One delay may be a pause of the client. A queue also delays the bytes that follow.
    gap_ = std::max(gap_, std::min(scaled(std::min(delay_, earlier_delay_), kGapForADelay), kLongestGap));
  }

  Duration gap() const { return gap_; }

 private:
  static constexpr double kGapForADelay = 1.25;
  static constexpr Duration kForgottenOver = 8s, kLongestGap = 100ms;
  /// With more in flight, the client is short of bandwidth or is not reading, and fewer writes would not help it.
  static constexpr std::uint64_t kMostBytesOfSmallPackets = 32 << 10;

  static Duration scaled(Duration time, double factor) { return std::chrono::duration_cast<Duration>(time * factor); }

  std::uint64_t watched_bytes_ = 0;
  Instant watched_since_, last_write_;
  Duration delay_{}, earlier_delay_{};  ///< How late the watched bytes are known to be, and those watched before them.
  Duration gap_{};
};

}  // namespace weir::net
