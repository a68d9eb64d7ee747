#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <thread>

#include "runtime/os/process.h"

namespace weir::os {

/// A thread that runs, in order, blocking tasks that an event loop must not wait for.
/// The destructor waits for the tasks that have been posted.
class Worker {
 public:
  using Task = std::function<void()>;

  /// `when_idle` is run after each second without a task.
  explicit Worker(
      const char* name, Task when_idle = [] {})
      : when_idle_(std::move(when_idle)), thread_(&Worker::work, this, name) {}
  ~Worker() {
    post(nullptr);
    thread_.join();
  }

  void post(Task task) {
    std::unique_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    lock.unlock();
    wake_.notify_one();
  }

 private:
  void work(const char* name) {
    name_this_thread(name);
    while (const Task task = next()) task();
  }

  Task next() {
    std::unique_lock lock(mutex_);
    if (!wake_.wait_for(lock, std::chrono::seconds(1), [this] { return !tasks_.empty(); })) return when_idle_;
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    return task;
  }

  const Task when_idle_;
  std::mutex mutex_;
  std::condition_variable wake_;
  std::deque<Task> tasks_;
  std::thread thread_;
};

}  // namespace weir::os
