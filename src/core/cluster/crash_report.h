#pragma once

#include "base/buffer.h"
#include "base/ids.h"
#include "protocol/peer_type.h"

namespace weir {

/// Tells the broker that would take a session over that the sender is failing because of one of that session's filters.
/// The sender's main thread can do no more, so this is the only frame on a connection of its own. The receiver closes
/// that once it has the report.
struct CrashReport {
  enum class Kind : std::uint8_t {
    crashed,
    hung,
    stalled,    ///< It is too early to tell a hang from a starved machine. This is repeated until that is known.
    recovered,  ///< Retracts `hung` or `stalled`: the filter was only slow.
  };

  static constexpr auto kType = wire::PeerType::crash_report;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5};
  std::uint64_t cluster = 0;  ///< The membership's identity.
  BrokerId from = kNoBroker;
  Kind kind = Kind::crashed;
  Bytes session;
  std::uint64_t incarnation = 0;  ///< Of the sender.
};

/// The session for which a broker is compiling, indexing or running a filter. The views are valid during that step.
struct Suspect {
  CrashReport report;
  Bytes failover_target_address;  ///< The peer address of the backup of the session's group.
};

}  // namespace weir
