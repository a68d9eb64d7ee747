#pragma once

#include <algorithm>

#include "base/time.h"
#include "core/cluster/membership.h"

namespace weir {

/// How long to wait between requests that every broker repeats. It is `usual`, or longer in a cluster so large that
/// etcd or a stream would otherwise hear from more than 250 brokers a second.
inline Duration routine_interval(const Membership& membership, Duration usual) {
  return std::max<Duration>(usual, 4ms * membership.members.size());
}

}  // namespace weir
