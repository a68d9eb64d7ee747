#pragma once

#include <sys/eventfd.h>

#include <functional>
#include <mutex>
#include <vector>

#include "base/check.h"
#include "runtime/os/descriptor.h"

namespace weir::os {

/// How other threads get work done on the thread of an event loop.
class Inbox {
 public:
  using Task = std::function<void()>;

  Inbox() : bell_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) { WEIR_CHECK(bell_); }

  /// Readable from when it is rung until it is hushed.
  int bell() const { return *bell_; }

  /// Safe in a signal handler.
  void ring() { eventfd_write(*bell_, 1); }

  void hush() {
    eventfd_t rings;
    eventfd_read(*bell_, &rings);
  }

  void post(Task task) {
    std::unique_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    const bool first = tasks_.size() == 1;
    lock.unlock();
    if (first) ring();
  }

  void run_all() {
    {
      const std::lock_guard lock(mutex_);
      running_.swap(tasks_);
    }
    for (const Task& task : running_) task();
    running_.clear();
  }

 private:
  Descriptor bell_;
  std::mutex mutex_;
  std::vector<Task> tasks_, running_;
};

}  // namespace weir::os
