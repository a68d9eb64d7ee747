#pragma once

#include <cstdint>

namespace weir {

/// Whether a broker keeps up with its peers. Each judges its own pace (core/cluster/pace_monitor.h) and sends this in
/// its heartbeats. Like DiskHealth, it decides only where roles are: no promise depends on it.
struct Pace {
  enum class Cause : std::uint8_t { none, processor, disk };

  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5};
  /// For how long it has lately been kept from running, at a moment chosen at random.
  std::uint32_t held_up_ms = 0;
  std::uint32_t slowdown_percent = 0;  ///< See TurnClock::slowdown. It is zero until it has been measured.
  Cause cause = Cause::none;           ///< Why it gives up its streams. It is `none` unless it does.
  bool gives_up_sessions = false;      ///< Its session groups go too.
  bool is_on_probation = false;        ///< It seems well again, but perhaps only because it has less to do.

  bool gives_up_streams() const { return cause != Cause::none; }
  /// Relaying needs no disk.
  bool gives_up_lanes() const { return cause == Cause::processor; }
  /// A broker that comes to this hangs up on its peers and clients, once. To hand its roles over it would need several
  /// turns, each behind a backlog of input. A failover needs none.
  bool gives_up_everything() const { return gives_up_lanes() && gives_up_sessions; }
};

}  // namespace weir
