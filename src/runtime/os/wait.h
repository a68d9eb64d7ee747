#pragma once

#include <poll.h>

#include <algorithm>
#include <cerrno>
#include <span>

#include "base/time.h"

namespace weir::os {

/// Sleeps until a descriptor is ready or `deadline` comes, and returns whether one is. It may give up after an hour.
/// A signal does not end the wait, or the caller would see no input and might think every peer silent.
inline bool wait_for_any(std::span<pollfd> descriptors, Instant deadline) {
  for (;;) {
    const Instant now = Instant::clock::now();
    const Duration left = std::clamp(deadline, now, now + 1h) - now;
    const timespec timeout{left / 1s, left % 1s / 1ns};
    const int count = ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr);
    if (count >= 0 || errno != EINTR) return count > 0;
  }
}

}  // namespace weir::os
