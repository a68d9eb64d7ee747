#pragma once

#include <algorithm>

#include "runtime/os/thread_meter.h"

namespace weir::net {

/// Decides how long to rest between rounds of writes to clients. A write costs as much as hundreds of deliveries, so
/// the more clients there are to write to, the less often.
///
/// With hundreds of clients, the writes could take all the processor time and starve the work that produces them. So
/// when the writing thread waits for a processor longer than it runs, the rests grow, by up to `most_extra`.
///
/// TcpNetwork owns it. It has no clock.
class ClientPace {
 public:
  ClientPace(Duration pace, Duration most_extra) : pace_(pace), most_extra_(most_extra) {}

  void on_round(os::ThreadMeter::Reading round, Instant now) {
    const double crowding = std::min(Seconds(round.queued) / std::max<Duration>(round.ran, 1us), kMostInOneRound);
    const Seconds elapsed = now - last_round_;
    last_round_ = now;
    const Seconds weight = std::min(elapsed, kMemory / 2);  // One round after a quiet time proves little.
    crowding_ += (crowding - crowding_) * (weight / (weight + kMemory));
  }

  Duration rest_after(std::size_t writes) const {
    const double overload = ramp(crowding_, kBearable, kUnbearable);
    return std::chrono::duration_cast<Duration>(ramp(writes, 0, kMany) * pace_ +
                                                ramp(writes, kFew, kMany) * overload * overload * most_extra_);
  }

 private:
  using Seconds = std::chrono::duration<double>;

  static constexpr double kFew = 80, kMany = 240;
  /// These are ratios of the time spent waiting for a processor to the time spent running.
  static constexpr double kBearable = 1, kUnbearable = 3, kMostInOneRound = 6;
  static constexpr Seconds kMemory = 200ms;

  static double ramp(double value, double from, double to) {
    return std::clamp((value - from) / (to - from), 0.0, 1.0);
  }

  Duration pace_, most_extra_;
  double crowding_ = 0;
  Instant last_round_;
};

}  // namespace weir::net
