#pragma once

// A packet, a flush or a wake-up costs as much as matching dozens of events, so a busy broker gathers its work. This
// file has how long it waits for that, and the one rule that scales those times (journal/one-tick.md).

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"

namespace weir::waits {

/// From one turn of a thread to the next, unless a flush ends sooner. A turn reads, and passes on what has arrived.
inline constexpr Duration turn = 500us;
/// From one tick to the next. A tick is a turn that also makes an entry for each log and starts a flush.
inline constexpr Duration tick = 2ms;
/// From one round of an edge to the next, and at least so much for each connection that the last round wrote to.
inline constexpr Duration round = 3ms, per_connection = 20us;
/// For each child of a relay that matches, from one batch of its events to the next.
inline constexpr Duration per_child = 80us;
/// From one fence of an edge or a relay to the next.
inline constexpr Duration fence = 2ms;
/// How long after a packet to a peer the frames that no event waits for are kept back, so that they share the next.
/// It is longer than a tick, since the ticks that bring the packets are a little uneven.
inline constexpr Duration shared_packet = 3ms;
/// From one opening of an edge's changes to the next. Each costs its clients a packet.
inline constexpr Duration opening = 4ms;
/// Heartbeats wait too, so no scaled wait is longer.
inline constexpr Duration longest = 50ms;

/// For so long after a peer is lost, no frame is held and no flush awaits a tick. It is never scaled.
inline constexpr Duration hurry = 120ms;

/// A publisher's packets of events are a fifth of its time to an answer apart, but within these limits. After a pause
/// it may send at once until its waits would add up to `saved_by_a_publisher`. These three are never scaled.
inline constexpr Duration least_of_a_publisher = 250us, most_of_a_publisher = 3ms, saved_by_a_publisher = 1500us;

/// The value of the setting `linger` at which a busy broker waits as long as the table says.
inline constexpr Duration usual_linger = 250us;

/// The factor by which one thread multiplies the table. It is zero while the thread has so little work that waiting
/// would gather next to nothing. It has no clock.
class Factor {
 public:
  /// Work is counted in frames read, events handled and connections written to. Up to `idle_work` of those in a second
  /// the factor is zero. From there it rises evenly to `linger` over `usual_linger`.
  Factor(Duration linger = {}, double idle_work = 0) : when_busy_(1.0 * linger / usual_linger), idle_work_(idle_work) {}

  void count_work(std::size_t work) { work_ += work; }

  /// Call it in every turn. If the thread must queue for a processor, its work counts `slowdown` times, and it waits
  /// longer by the root of that.
  void update(Instant now, double slowdown) {
    const double elapsed = 1.0 * (now - std::exchange(updated_, now)) / kAveragedOver;
    rate_ = rate_ * std::exp(-elapsed) + std::exchange(work_, 0) * slowdown * (1.0s / kAveragedOver);
    const double busy =
        rate_ >= kTimesIdleWhenBusy * idle_work_ ? 1 : std::max(rate_ / idle_work_ - 1, 0.0) / (kTimesIdleWhenBusy - 1);
    value_ = busy * when_busy_ * std::sqrt(slowdown);
  }

  double value() const { return value_; }
  Duration times(Duration row) const { return std::min(std::chrono::duration_cast<Duration>(row * value_), longest); }

 private:
  static constexpr Duration kAveragedOver = 20ms;
  static constexpr double kTimesIdleWhenBusy = 4;

  double when_busy_, idle_work_, rate_ = 0, value_ = 0;
  std::size_t work_ = 0;  ///< Since `updated_`.
  Instant updated_;
};

}  // namespace weir::waits
