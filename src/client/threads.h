#pragma once

#include <functional>
#include <stop_token>
#include <thread>

namespace weir::client {

/// Starts every thread of the library. The kernel gives a signal for the process to any thread that has not blocked it,
/// and the application cannot reach ours, so they begin with those signals blocked. It throws std::system_error if the
/// system has no thread to spare.
std::jthread start_library_thread(std::function<void(const std::stop_token&)> run);

}  // namespace weir::client
