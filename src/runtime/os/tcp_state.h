#pragma once

#include <cstdint>

#include "base/time.h"
#include "runtime/os/descriptor.h"

namespace weir::os {

// Each takes a system call, and returns zero if the socket cannot say.

/// The bytes that the kernel has taken, and the other side has yet to acknowledge.
std::uint64_t unacknowledged_bytes(const Descriptor& socket);
/// Of the last few minutes.
Duration shortest_round_trip(const Descriptor& socket);

}  // namespace weir::os
