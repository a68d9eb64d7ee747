#include "runtime/workers/pool.h"

#include <algorithm>
#include <atomic>
#include <boost/container/small_vector.hpp>
#include <cmath>

#include "base/check.h"
#include "runtime/os/process.h"
#include "runtime/os/signal_stack.h"
#include "runtime/os/spin.h"
#include "runtime/os/try_thread.h"
#include "runtime/workers/thread_work_clock.h"

namespace weir::workers {
namespace {
constexpr std::size_t kMostWokenByAWorker = 3;
}  // namespace

template <class Condition>
void Pool::wait_on_own_thread(Lock& lock, Condition condition) {
  const Instant spins_until = Instant::clock::now() + time_to_spin_.load(std::memory_order_relaxed);
  for (Duration left; !condition() && (left = spins_until - Instant::clock::now()) > 0s;) {
    const std::uint64_t seen = parts_ended_.load(std::memory_order_relaxed);
    lock.unlock();
    os::spin_until([&] { return parts_ended_.load(std::memory_order_relaxed) != seen && lock.try_lock(); }, left);
    if (!lock) lock.lock();
  }
  ++waiters_;
  part_ended_.wait(lock, condition);
  --waiters_;
}

/// The pool's lock guards all that changes in it. It is queued while `begun` is less than `parts`.
class Pool::QueuedJob final : public Job {
 public:
  QueuedJob(Pool& pool, Priority priority, std::size_t parts, Task task)
      : priority(priority), task(std::move(task)), parts(parts), has_part_ended(parts), pool_(pool) {}

  ~QueuedJob() override {
    if (is_done()) return;
    Lock lock(pool_.mutex_);
    std::erase(pool_.queue_of(priority), this);
    parts = begun;
    is_awaited = true;
    pool_.wait_on_own_thread(lock, [this] { return ended == begun; });
  }

  bool is_done() const override { return has_ended.load(std::memory_order_acquire); }

  void wait() override {
    help_until([this] { return is_done(); });
  }
  void wait_for(std::size_t part) override {
    help_until([&] { return has_part_ended[part]; });
  }

  bool cancel_unless_begun() override {
    const Lock lock(pool_.mutex_);
    if (begun > 0) return false;
    std::erase(pool_.queue_of(priority), this);
    has_ended = true;
    return true;
  }

  std::size_t take_part() {
    if (++begun == parts) std::erase(pool_.queue_of(priority), this);
    return begun - 1;
  }

  const Priority priority;
  const Task task;
  const Instant started = Instant::clock::now();
  std::size_t parts, begun = 0, ended = 0;
  boost::container::small_vector<bool, 64> has_part_ended;
  bool is_awaited = false;
  /// It is read without the lock, and the job may be destroyed as soon as it is set.
  std::atomic<bool> has_ended = false;

 private:
  template <class Condition>
  void help_until(Condition is_enough) {
    if (is_done()) return;
    Lock lock(pool_.mutex_);
    is_awaited = true;
    for (;;) {
      pool_.wait_on_own_thread(lock, [&] { return begun < parts || is_enough(); });
      if (is_enough()) return;
      const std::size_t part = take_part();
      pool_.wake_and_unlock(lock, priority, 1);
      task(part, pool_.own_thread());
      lock.lock();
      pool_.end_part(*this, part);
    }
  }

  Pool& pool_;
};

Pool::Pool(Options options) : wake_loop_(std::move(options.wake_loop)), longest_part_(options.longest_part) {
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

Worker Pool::own_thread() const {
  thread_local ThreadWorkClock clock;
  return {0, &clock};
}

std::unique_ptr<Job> Pool::start(Priority priority, std::size_t parts, Task task) {
  if (threads_.empty() || parts == 0) return InlineWorkers(own_thread().clock).start(priority, parts, std::move(task));
  auto job = std::make_unique<QueuedJob>(*this, priority, parts, std::move(task));
  Lock lock(mutex_);
  queue_of(priority).push_back(job.get());
  wake_and_unlock(lock, priority, 1);
  return job;
}

void Pool::set_slowdown(double slowdown) {
  constexpr long kLeast = 2;
  time_to_spin_.store(os::time_to_spin(slowdown), std::memory_order_relaxed);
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
  for (const QueuedJob* job : queue_of(priority)) parts += job->parts - job->begun;
  return std::min(parts, room_for(priority));
}

Duration Pool::wait_for_stuck_parts(Instant now) {
  if (now < next_check_) return {};
  const Instant began = Instant::clock::now();
  next_check_ = now + longest_part_;
  Lock lock(mutex_);
  for (const auto& each : threads_) {
    wait_on_own_thread(lock, [&] { return each->progress % 2 == 0 || each->progress != each->progress_at_check; });
    each->progress_at_check = each->progress;
  }
  return Instant::clock::now() - began;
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

bool Pool::end_part(QueuedJob& job, std::size_t part) {
  parts_ended_.fetch_add(1, std::memory_order_relaxed);
  if (waiters_ > 0) part_ended_.notify_all();
  job.has_part_ended[part] = true;
  if (++job.ended < job.parts) return false;
  job.has_ended.store(true, std::memory_order_release);
  return true;
}

void Pool::work(Thread& self, std::size_t index) {
  os::name_this_thread("weir-worker");
  // A part that has not begun can be taken by whoever waits for it, but one that is interrupted holds the job up.
  os::stop_preempting_others();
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
    if (!end_part(*job, part) || is_awaited) continue;
    lock.unlock();
    wake_loop_(priority);
    lock.lock();
  }
}

}  // namespace weir::workers
