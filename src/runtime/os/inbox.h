#pragma once

#include <sys/eventfd.h>

#include <functional>
#include <mutex>
#include <vector>

#include "base/check.h"
#include "runtime/os/descriptor.h"

namespace weir::os {

/// A queue through which other threads run tasks on an event loop's thread. The loop owns it and polls event_fd(). When
/// that is readable it must call clear_notification() and then run_all(), in that order, or a task could be missed.
class Inbox {
 public:
  using Task = std::function<void()>;

  Inbox() : event_fd_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) { WEIR_CHECK(event_fd_); }

  /// The descriptor is readable from notify() until clear_notification().
  int event_fd() const { return *event_fd_; }

  /// Safe in a signal handler.
  void notify() { eventfd_write(*event_fd_, 1); }

  void clear_notification() {
    eventfd_t count;
    eventfd_read(*event_fd_, &count);
  }

  void post(Task task) {
    std::unique_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    const bool first = tasks_.size() == 1;
    lock.unlock();
    if (first) notify();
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
  Descriptor event_fd_;
  std::mutex mutex_;
  std::vector<Task> tasks_, running_;
};

}  // namespace weir::os
