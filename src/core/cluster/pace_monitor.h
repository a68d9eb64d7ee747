#pragma once

#include <span>

#include "base/backoff.h"
#include "core/cluster/disk_health.h"
#include "core/cluster/pace.h"

namespace weir {

/// Decides whether this broker lags so far behind its peers, for want of processor time or for its disk, that it should
/// give up its roles. The Broker owns it. It does no I/O. See journal/slow-brokers.md.
///
/// Time that the broker spends working is never held against it, since its work would only follow its roles. Nor is
/// anything that a third of its peers suffer too, so a general overload moves nothing.
class PaceMonitor {
 public:
  /// The settings of these names.
  struct Limits {
    Duration heartbeat_timeout, slow_disk, failback_delay;
  };
  struct Peer {
    Pace pace;
    DiskHealth disk;
  };

  explicit PaceMonitor(Limits limits) : limits_(limits) {}

  /// Call it as each turn begins. `due` is the time for which the last turn asked, and the
  /// rest is as in Broker::begin_turn().
  void on_turn(Instant now, Instant due, Duration time_at_work, double slowdown);
  /// Judges the turns since the last call. Call it once in each heartbeat.
  Pace judge(DiskHealth disk, std::uint64_t unflushed_bytes, std::span<const Peer> peers);

 private:
  /// Sums over the turns since the last judgement.
  struct Period {
    Duration length{}, ran{}, held_up{}, longest_turn{};
    std::chrono::duration<double> held_up_by_time{}, slowed{};
  };

  /// Adds to the evidence for one cause or takes from it, and gives up roles once there is as much as is `needed`.
  void weigh(Pace::Cause cause, bool lags, Duration length, Duration needed, Duration& evidence);
  void take_roles_back();
  Duration first_probation() const;

  const Limits limits_;
  Instant now_ = kNever;
  Duration time_at_work_{};
  Period period_;
  Duration against_processor_{}, against_disk_{};
  Pace pace_;
  Backoff<6> probation_;
  Instant lagged_at_;              ///< When it was last seen to deserve its verdict.
  Instant took_back_at_ = kNever;  ///< When it last took roles back, unless it has given any up since.
};

}  // namespace weir
