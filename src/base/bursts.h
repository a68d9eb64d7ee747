#pragma once

// A broker must ride a burst with the cores that it has. So work that nobody waits for is postponed until the burst has
// ended, and is then spread out, lest it make another (journal/upkeep-out-of-bursts.md).

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <utility>

#include "base/time.h"

namespace weir {

/// Tells when bytes arrive much faster than they have lately. A rise that lasts becomes the usual rate. It has no
/// clock.
class BurstDetector {
 public:
  /// Fewer than `least_bytes` in about 10 ms are never a burst.
  explicit BurstDetector(std::size_t least_bytes) : least_rate_(least_bytes / seconds(kRecent)) {}

  void on_arrival(std::size_t bytes) { arrived_ += bytes; }

  /// Call it in every turn. Returns whether there is a burst.
  bool update(Instant now) {
    const double elapsed = seconds(now - std::exchange(updated_, now)), arrived = std::exchange(arrived_, 0);
    recent_rate_ = recent_rate_ * std::exp(-elapsed / seconds(kRecent)) + arrived / seconds(kRecent);
    usual_rate_ = usual_rate_ * std::exp(-elapsed / seconds(kUsual)) + arrived / seconds(kUsual);
    if (recent_rate_ > std::max(least_rate_, kTimesUsual * usual_rate_)) {
      if (now >= ends_) began_ = now;
      if (now - began_ < kLongest)
        ends_ = now + kTimeToDrain;
      else
        usual_rate_ = recent_rate_;
    }
    return now < ends_;
  }

 private:
  static constexpr Duration kRecent = 10ms, kUsual = 2s, kLongest = 400ms;
  /// What has arrived still has to be worked off.
  static constexpr Duration kTimeToDrain = 30ms;
  static constexpr double kTimesUsual = 1.5;

  static constexpr double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

  double least_rate_, recent_rate_ = 0, usual_rate_ = 0;
  std::size_t arrived_ = 0;  ///< Since `updated_`.
  Instant updated_, began_, ends_;
};

/// Says how many items of one queue may be left for later. It has no clock.
class Postponement {
 public:
  /// `added` items have joined the queue since the last call. The result is at most `most`.
  std::size_t update(Instant now, bool is_in_burst, std::size_t added, std::size_t most) {
    if (is_in_burst) {
      count_ = after_burst_ = std::min(most, count_ + added);
      done_by_ = now + kSpread;
    } else {
      count_ = now >= done_by_ ? 0 : std::min<std::size_t>(most, after_burst_ * (done_by_ - now) / kSpread);
    }
    return count_;
  }

 private:
  static constexpr Duration kSpread = 500ms;

  std::size_t count_ = 0, after_burst_ = 0;
  Instant done_by_;
};

}  // namespace weir
