#pragma once

#include <system_error>

namespace weir::os {

/// Calls `start`, which starts a thread, and returns false if the system had no memory or no thread to spare. A running
/// broker must then do without.
template <class Start>
[[nodiscard]] bool try_to_start_thread(Start start) {
  try {
    start();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

}  // namespace weir::os
