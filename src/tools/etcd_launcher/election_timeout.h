#pragma once

#include "base/time.h"
#include "tools/etcd_launcher/config.h"

namespace weir::launcher {

/// From the member's options, or else etcd's default.
Duration given_election_timeout(const Config& config);

/// The one in the member's options, or a longer one if another member is too far away for that. An etcd leader steps
/// down unless it is answered within this time. Measuring the paths takes a few seconds at most.
Duration needed_election_timeout(const Config& config);

/// A path may have grown since the member started, or lead to a machine that was off.
inline bool is_election_timeout_too_short(const Config& config) {
  return needed_election_timeout(config) > 2 * config.election_timeout;
}

}  // namespace weir::launcher
