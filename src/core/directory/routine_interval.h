#pragma once

#include <algorithm>

#include "base/time.h"
#include "core/cluster/membership.h"

namespace weir::directory {

/// How long to wait between reads that every broker repeats. It is `usual`, or longer in a cluster so large that etcd
/// would otherwise get more than 250 such reads a second.
inline Duration routine_interval(const Membership& membership, Duration usual) {
  return std::max<Duration>(usual, 4ms * membership.members.size());
}

}  // namespace weir::directory
