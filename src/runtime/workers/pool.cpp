#include "runtime/workers/pool.h"

#include <algorithm>
#include <atomic>

#include "base/check.h"
#include "runtime/loop/thread_work_clock.h"
#include "runtime/os/process.h"
#include "runtime/os/try_thread.h"

namespace weir::workers {

/// The pool's lock guards all that changes in it. `unfinished` may also be read without.
class Pool::QueuedJob final : public Job {
 public:
  QueuedJob(Pool& pool, Priority priority, std::size_t parts, Task task)
      : priority(priority), parts(parts), task(std::move(task)), unfinished(parts), pool_(pool) {}

  ~QueuedJob() override {
    if (is_done()) return;
    std::unique_lock lock(pool_.mutex_);
    std::erase(pool_.queue_of(priority), this);
    unfinished -= parts - begun;
    await_running_parts(lock);
  }

  bool is_done() const override { return unfinished.load(std::memory_order_acquire) == 0; }

  void wait() override {
    if (is_done()) return;
    std::unique_lock lock(pool_.mutex_);
    while (begun < parts) {
      const std::size_t part = take_part();
      lock.unlock();
      task(part, pool_.own_thread());
      lock.lock();
      --unfinished;
    }
    await_running_parts(lock);
  }

  std::size_t take_part() {
    if (++begun == parts) std::erase(pool_.queue_of(priority), this);
    return begun - 1;
  }

  const Priority priority;
  const std::size_t parts;
  const Task task;
  std::size_t begun = 0;
  bool is_awaited = false;
  /// The job may be destroyed as soon as this is zero.
  std::atomic<std::size_t> unfinished;

 private:
  void await_running_parts(std::unique_lock<std::mutex>& lock) {
    is_awaited = true;
    pool_.part_ended_.wait(lock, [this] { return is_done(); });
  }

  Pool& pool_;
};

Pool::Pool(Options options) : wake_loop_(std::move(options.wake_loop)), inline_(options.own_clock) {
  const std::lock_guard lock(mutex_);
  for (std::size_t index = 1; index <= options.threads; ++index) {
    auto next = std::make_unique<Thread>();
    if (!os::try_to_start_thread([&] { next->thread = std::thread(&Pool::work, this, std::ref(*next), index); })) break;
    threads_.push_back(std::move(next));
  }
  most_in_background_ = std::max<std::size_t>(threads_.size(), 2) - 1;
}

Pool::~Pool() {
  {
    const std::lock_guard lock(mutex_);
    WEIR_CHECK(live_.empty() && background_.empty());
    is_stopping_ = true;
  }
  for (const auto& each : threads_) each->wake.notify_one();
  for (const auto& each : threads_) each->thread.join();
}

std::unique_ptr<Job> Pool::start(Priority priority, std::size_t parts, Task task) {
  if (threads_.empty() || parts == 0) return inline_.start(priority, parts, std::move(task));
  auto job = std::make_unique<QueuedJob>(*this, priority, parts, std::move(task));
  {
    const std::lock_guard lock(mutex_);
    queue_of(priority).push_back(job.get());
    const std::size_t wanted = priority == Priority::live ? parts : std::min(parts, room_for_background());
    for (waking_.clear(); waking_.size() < wanted && !asleep_.empty(); asleep_.pop_back()) {
      asleep_.back()->is_asleep = false;
      waking_.push_back(asleep_.back());
    }
  }
  for (Thread* thread : waking_) thread->wake.notify_one();
  return job;
}

Pool::QueuedJob* Pool::next_job() {
  if (!live_.empty()) return live_.front();
  if (background_.empty() || room_for_background() == 0) return nullptr;
  background_.push_back(background_.front());
  background_.pop_front();
  return background_.back();
}

void Pool::work(Thread& self, std::size_t index) {
  os::name_this_thread("weir-worker");
  loop::ThreadWorkClock clock;
  for (std::unique_lock lock(mutex_); !is_stopping_;) {
    QueuedJob* const job = next_job();
    if (!job) {
      self.is_asleep = true;
      asleep_.push_back(&self);
      self.wake.wait(lock, [&] { return !self.is_asleep || is_stopping_; });
      continue;
    }
    const std::size_t part = job->take_part();
    const bool is_background = job->priority == Priority::background;
    in_background_ += is_background;
    lock.unlock();
    job->task(part, {index, &clock});
    lock.lock();
    in_background_ -= is_background;
    const bool is_awaited = job->is_awaited;
    if (--job->unfinished > 0) continue;
    lock.unlock();
    if (is_awaited) {
      part_ended_.notify_one();
    } else {
      wake_loop_();
    }
    lock.lock();
  }
}

}  // namespace weir::workers
