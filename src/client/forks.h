#pragma once

#include <pthread.h>

#include <atomic>

namespace weir::client {

/// A number that is greater in a forked child than in its parent. Unlike getpid(), it needs no system call.
inline unsigned fork_depth() {
  static std::atomic<unsigned> depth = 0;
  [[maybe_unused]] static const int registered = ::pthread_atfork(nullptr, nullptr, [] { ++depth; });
  return depth.load(std::memory_order_relaxed);
}

}  // namespace weir::client
