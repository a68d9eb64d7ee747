#pragma once

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/time.h"

namespace weir {

/// The one rule for batching. Whatever has a fixed cost, such as a turn, a flush or a round of writes, happens at once
/// if it has been idle. If it is busy, it happens when its batch is full or when next() comes. Its owner decides what
/// is full. It has no clock.
///
/// A batch that costs n writes is followed by a wait of `linger` times the square root of n. The cost for each second
/// falls in inverse proportion to the wait, and the latency rises in proportion, so that is where their sum is least.
class Linger {
 public:
  /// After an idle time, batches need not wait until their waits would add up to `saved_up` times `linger`. The default
  /// is enough for a request and its reply, if they are cheap.
  explicit Linger(Duration linger, int saved_up = 6) : linger_(linger), saved_up_(saved_up) {}

  /// The deadline of the next batch. It is in the past while batches are rare.
  Instant next() const { return next_; }

  /// Call it when a batch begins, with its fixed cost as a number of small writes to sockets. In a burst processors
  /// are scarce, so a short wait is doubled.
  void on_batch(Instant now, double writes = 1, bool is_in_burst = false) {
    constexpr Duration kShort = 6ms;
    auto wait = std::chrono::duration_cast<Duration>(linger_ * std::sqrt(writes));
    if (is_in_burst && wait < kShort) wait = std::min(2 * wait, kShort);
    next_ = std::clamp(next_, now - saved_up_ * linger_, now) + std::min(wait, kLongest);
  }

  /// The cost of writing to so many clients. The more there are, the less of each is in the processor's cache, and the
  /// likelier it is that the write must wake it. Beyond a few hundred, the network spreads the writes over several
  /// batches.
  static std::size_t cost_of_clients(std::size_t count) {
    constexpr std::size_t kMost = 1024;
    return std::min<std::size_t>(1 + count * std::bit_width(count) / 2, std::max(kMost, count));
  }

  /// A write of this size costs little more for each byte than a larger one, so it need not wait.
  static constexpr std::size_t kFullBytes = 64 << 10;
  /// Heartbeats wait too, so no wait is longer than this.
  static constexpr Duration kLongest = 50ms;

 private:
  Duration linger_;
  int saved_up_;
  Instant next_;
};

}  // namespace weir
