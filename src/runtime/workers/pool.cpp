#include "runtime/workers/pool.h"

#include <algorithm>
#include <atomic>
#include <boost/container/small_vector.hpp>
#include <cmath>

#include "base/check.h"
#include "runtime/os/process.h"
#include "runtime/os/signal_stack.h"
#include "runtime/os/try_thread.h"
#include "runtime/workers/thread_work_clock.h"

namespace weir::workers {
namespace {
constexpr std::size_t kMostWokenByAWorker = 3;
}  // namespace

template <class Condition>
void Pool::wait_on_own_thread(Lock& lock, Condition condition) {
  is_own_thread_waiting_ = true;
  part_ended_.wait(lock, condition);
  is_own_thread_waiting_ = false;
}

/// The pool's lock guards all that changes in it. It is queued while `begun` is less than `ready`.
class Pool::QueuedJob final : public Job {
 public:
  QueuedJob(Pool& pool, Priority priority, Stages stages, Task task)
      : priority(priority),
        task(std::move(task)),
        parts(stages.parts()),
        ready(stages.first),
        is_open(stages.is_open),
        pool_(pool) {}

  ~QueuedJob() override {
    if (is_done()) return;
    Lock lock(pool_.mutex_);
    std::erase(pool_.queue_of(priority), this);
    parts = ready = begun;
    is_awaited = true;
    pool_.wait_on_own_thread(lock, [this] { return ended == begun; });
  }

  bool is_done() const override { return has_ended.load(std::memory_order_acquire); }

  void wait() override {
    if (is_done()) return;
    Lock lock(pool_.mutex_);
    is_awaited = true;
    for (;;) {
      pool_.wait_on_own_thread(lock, [this] { return begun < ready || is_done(); });
      if (is_done()) return;
      const std::size_t part = take_part();
      pool_.wake_and_unlock(lock, priority, 1);
      task(part, pool_.own_thread());
      lock.lock();
      pool_.end_part(*this);
    }
  }

  bool cancel_unless_begun() override {
    const Lock lock(pool_.mutex_);
    if (begun > 0) return false;
    std::erase(pool_.queue_of(priority), this);
    has_ended = true;
    return true;
  }

  void extend(Stages more) override {
    Lock lock(pool_.mutex_);
    WEIR_CHECK(is_open && more.first > 0);
    if (begun == ready) pool_.queue_of(priority).push_back(this);
    parts += more.parts();
    ready += more.first;
    is_open = more.is_open;
    pool_.wake_and_unlock(lock, priority, 1);
  }

  std::size_t take_part() {
    if (++begun == ready) std::erase(pool_.queue_of(priority), this);
    return begun - 1;
  }

  const Priority priority;
  const Task task;
  const Instant started = Instant::clock::now();
  std::size_t parts, ready, begun = 0, ended = 0;
  bool is_open, is_awaited = false;
  /// It is read without the lock, and the job may be destroyed as soon as it is set.
  std::atomic<bool> has_ended = false;

 private:
  Pool& pool_;
};

Pool::Pool(Options options)
    : wake_loop_(std::move(options.wake_loop)), longest_part_(options.longest_part), inline_(options.own_clock) {
  Lock lock(mutex_);
  for (std::size_t index = 1; index <= options.threads; ++index) {
    auto next = std::make_unique<Thread>();
    if (!os::try_to_start_thread([&] { next->thread = std::thread(&Pool::work, this, std::ref(*next), index); })) break;
    threads_.push_back(std::move(next));
  }
  thread_ids_.resize(count());
  thread_ids_.front() = os::ThreadId::of_this_thread();
  wait_on_own_thread(lock, [this] { return asleep_.size() == threads_.size(); });
}

Pool::~Pool() {
  {
    const Lock lock(mutex_);
    WEIR_CHECK(std::ranges::all_of(queues_, std::ranges::empty));
    is_stopping_ = true;
  }
  for (const auto& each : threads_) each->wake.notify_one();
  for (const auto& each : threads_) each->thread.join();
}

std::unique_ptr<Job> Pool::start(Priority priority, Stages stages, Task task) {
  if (threads_.empty() || stages.parts() == 0) return inline_.start(priority, stages, std::move(task));
  auto job = std::make_unique<QueuedJob>(*this, priority, stages, std::move(task));
  Lock lock(mutex_);
  queue_of(priority).push_back(job.get());
  wake_and_unlock(lock, priority, 1);
  return job;
}

void Pool::set_slowdown(double slowdown) {
  constexpr long kLeast = 2;
  most_computing_.store(std::max(std::lround(threads_.size() / (slowdown * slowdown)), kLeast),
                        std::memory_order_relaxed);
}

/// One thread is kept from background jobs, unless it is the only one.
std::size_t Pool::room_for(Priority priority) const {
  std::size_t most = threads_.size();
  if (priority != Priority::sockets) most = std::min(most, most_computing_.load(std::memory_order_relaxed));
  if (priority == Priority::background && most > 1) --most;
  return most - std::min(most, running_[raw(priority)]);
}

std::size_t Pool::parts_to_begin(Priority priority) {
  std::size_t parts = 0;
  for (const QueuedJob* job : queue_of(priority)) parts += job->ready - job->begun;
  return std::min(parts, room_for(priority));
}

void Pool::wait_for_stuck_parts(Instant now) {
  if (now < next_check_) return;
  next_check_ = now + longest_part_;
  Lock lock(mutex_);
  for (const auto& each : threads_) {
    wait_on_own_thread(lock, [&] { return each->progress % 2 == 0 || each->progress != each->progress_at_check; });
    each->progress_at_check = each->progress;
  }
}

Duration Pool::time_in_live_jobs() {
  const Lock lock(mutex_);
  return time_in_live_jobs_ + (running_[raw(Priority::live)] > 0 ? Instant::clock::now() - in_live_since_ : Duration{});
}

Pool::Usage Pool::usage(Priority priority) {
  const Lock lock(mutex_);
  return usage_[raw(priority)];
}

void Pool::wake_and_unlock(Lock& lock, Priority priority, std::size_t most) {
  std::size_t parts = parts_to_begin(priority), coming = waking_;
  if (priority == Priority::background) {
    coming += running_[raw(Priority::live)];  // A live part ends soon, and background work can wait for that.
  } else {
    // A thread that was woken for one of these kinds may take the other.
    parts += parts_to_begin(priority == Priority::live ? Priority::sockets : Priority::live);
  }
  most = std::min(most, parts - std::min(parts, coming));
  boost::container::small_vector<Thread*, kMostWokenByAWorker> waking;
  for (; waking.size() < most && !asleep_.empty(); asleep_.pop_back()) {
    ++waking_;
    asleep_.back()->is_asleep = false;
    waking.push_back(asleep_.back());
  }
  lock.unlock();
  for (Thread* thread : waking) thread->wake.notify_one();
}

Pool::QueuedJob* Pool::next_job() {
  for (const Priority priority : {Priority::sockets, Priority::live})
    if (!queue_of(priority).empty() && room_for(priority) > 0) return queue_of(priority).front();
  std::deque<QueuedJob*>& background = queue_of(Priority::background);
  if (background.empty() || room_for(Priority::background) == 0) return nullptr;
  background.push_back(background.front());
  background.pop_front();
  return background.back();
}

bool Pool::end_part(QueuedJob& job) {
  if (is_own_thread_waiting_) part_ended_.notify_one();
  ++job.ended;
  if (job.is_open) return false;
  if (job.ended == job.parts) {
    job.has_ended.store(true, std::memory_order_release);
    return true;
  }
  if (job.ended == job.ready) {
    job.ready = job.parts;
    queue_of(job.priority).push_front(&job);
  }
  return false;
}

void Pool::work(Thread& self, std::size_t index) {
  os::name_this_thread("weir-worker");
  const os::SignalStack signal_stack;
  ThreadWorkClock clock;
  Lock lock(mutex_);
  thread_ids_[index] = os::ThreadId::of_this_thread();
  part_ended_.notify_one();  // The constructor waits for that.
  while (!is_stopping_) {
    QueuedJob* const job = next_job();
    if (!job) {
      self.is_asleep = true;
      asleep_.push_back(&self);
      self.wake.wait(lock, [&] { return !self.is_asleep || is_stopping_; });
      if (!self.is_asleep) --waking_;
      continue;
    }
    const std::size_t part = job->take_part();
    const Priority priority = job->priority;
    const Instant began = Instant::clock::now();
    Usage& usage = usage_[raw(priority)];
    usage.jobs += part == 0;
    if (part == 0) usage.waited += began - job->started;
    std::size_t& running = running_[raw(priority)];
    if (priority == Priority::live && running == 0) in_live_since_ = began;
    ++running;
    const bool is_watched = priority != Priority::sockets;  // Sockets that are stuck fall silent by themselves.
    self.progress += is_watched;
    wake_and_unlock(lock, job->priority, kMostWokenByAWorker);
    job->task(part, {index, &clock});
    const Instant ended = Instant::clock::now();
    lock.lock();
    usage.ran += ended - began;
    self.progress += is_watched;
    --running;
    if (priority == Priority::live && running == 0) time_in_live_jobs_ += ended - in_live_since_;
    const bool is_awaited = job->is_awaited;
    if (!end_part(*job) || is_awaited) continue;
    lock.unlock();
    wake_loop_(priority);
    lock.lock();
  }
}

}  // namespace weir::workers
