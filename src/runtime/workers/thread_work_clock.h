#pragma once

#include <algorithm>
#include <ctime>

#include "ports/work_clock.h"

namespace weir::workers {

/// The processor time of the one thread that reads it. Asking the kernel takes a system call, so over short intervals
/// the steady clock stands in. A thread that loses its processor is usually away for longer than those.
class ThreadWorkClock final : public WorkClock {
 public:
  Duration read() override { return read_actual() / kSlowdownOfBuild; }
  std::optional<Instant> now() override { return Instant::clock::now(); }

  /// Makes no allowance for a slow build.
  Duration read_actual() {
    const Instant now = Instant::clock::now();
    Duration worked = now - std::exchange(last_read_, now);
    if (now - last_asked_ >= kShortInterval) {
      const Duration before = std::exchange(kernel_time_, ask_kernel());
      worked = std::clamp(kernel_time_ - before - assumed_, Duration{}, worked);
      last_asked_ = now;
      assumed_ = {};
    } else {
      assumed_ += worked;
    }
    total_ += worked;
    return total_;
  }

 private:
  static constexpr Duration kShortInterval = 500us;

  /// A build for finding bugs is many times slower than the one that limits are meant for, through no tenant's fault.
#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__) || !defined(__OPTIMIZE__)
  static constexpr int kSlowdownOfBuild = 30;
#elif defined(__has_feature)
  static constexpr int kSlowdownOfBuild = __has_feature(thread_sanitizer) || __has_feature(address_sanitizer) ? 30 : 1;
#else
  static constexpr int kSlowdownOfBuild = 1;
#endif

  static Duration ask_kernel() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1s + time.tv_nsec * 1ns;
  }

  Instant last_read_, last_asked_;
  Duration kernel_time_{};  ///< At `last_asked_`.
  Duration assumed_{};      ///< What has been added to `total_` since then.
  Duration total_{};
};

/// The processor time of whichever thread reads it.
class CallersWorkClock final : public WorkClock {
 public:
  static ThreadWorkClock& of_this_thread() {
    thread_local ThreadWorkClock clock;
    return clock;
  }
  Duration read() override { return of_this_thread().read(); }
  std::optional<Instant> now() override { return Instant::clock::now(); }
};

}  // namespace weir::workers
