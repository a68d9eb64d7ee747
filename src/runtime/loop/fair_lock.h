#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <mutex>

#include "runtime/os/spin.h"

namespace weir::loop {

/// A lock that is had in the order of asking. A plain mutex would go back to the thread that has just let go of it,
/// before the other had woken.
class FairLock {
 public:
  void lock(Duration spin = {}) {
    const std::uint64_t ticket = tickets_++;
    const auto is_served = [&] { return served_ == ticket; };
    if (os::spin_until(is_served, spin)) return;
    std::unique_lock guard(mutex_);
    changed_.wait(guard, is_served);
  }

  void unlock() {
    const std::uint64_t served = ++served_;
    if (served == tickets_) return;
    // The next thread is then either asleep, or has yet to look.
    mutex_.lock();
    mutex_.unlock();
    changed_.notify_all();
  }

 private:
  std::atomic<std::uint64_t> tickets_ = 0, served_ = 0;
  std::mutex mutex_;
  std::condition_variable changed_;
};

}  // namespace weir::loop
