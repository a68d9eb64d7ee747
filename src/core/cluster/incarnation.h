#pragma once

#include "base/ids.h"

namespace weir {

/// One run of one broker, from its start until it stops or dies.
struct Incarnation {
  static constexpr int kFieldNumbers[] = {1, 2};
  BrokerId broker = kNoBroker;
  std::uint64_t number = 0;  ///< Drawn at random when the broker starts.

  friend bool operator==(const Incarnation&, const Incarnation&) = default;
};

/// Puts the processes that have run as one broker in order, also if they have the same address. A later one has read a
/// later revision of etcd when it started, or else takes a higher rank.
struct ProcessStart {
  static constexpr int kFieldNumbers[] = {1, 2};
  std::uint64_t revision = 0;  ///< As Directory::Revision.
  std::uint32_t rank = 0;      ///< From one. Zero if none is known.

  friend auto operator<=>(const ProcessStart&, const ProcessStart&) = default;
};

/// What one broker knows has become of an incarnation of another.
enum class Fate {
  pending,       ///< It is being dialled, so more will be known within `heartbeat_timeout`.
  running,       ///< It is linked.
  stopped,       ///< It said that it was stopping on request.
  died,          ///< Its port refuses calls, or a later incarnation answers them.
  out_of_reach,  ///< Nothing answers. It may be paused, cut off or without power.
};

}  // namespace weir
