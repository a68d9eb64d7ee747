#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "base/ids.h"
#include "ports/workers.h"
#include "runtime/os/thread_id.h"

namespace weir::workers {

/// The real Workers: threads that sleep until there is a part to run. One lock guards the queues, and is held only to
/// take or finish a part. The broker process owns it, and it must outlive every job.
///
/// Waking a thread costs the waker about 10 µs, so the broker's thread wakes at most one, and each wakes a few more.
class Pool final : public Workers {
 public:
  struct Options {
    /// Besides the broker's own. If the system cannot start so many, the pool does with fewer.
    std::size_t threads = 0;
    /// Called on the pool's thread that ends a job, to cause a turn.
    std::function<void(Priority)> wake_loop;
    Duration longest_part = 1h;  ///< See wait_for_stuck_parts().
  };

  static constexpr std::size_t kPriorities = 3;
  /// The totals of one priority.
  struct Usage {
    std::uint64_t jobs = 0;
    Duration waited{};  ///< From each job's start until a thread of the pool took its first part.
    Duration ran{};
  };

  explicit Pool(Options options);
  ~Pool() override;

  std::size_t count() const override { return 1 + threads_.size(); }
  std::unique_ptr<Job> start(Priority priority, std::size_t parts, Task task) override;
  Worker own_thread() const override;
#ifdef WEIR_SANITIZED
  /// Tests are too small to be worth a thread, and a sanitizer would then see none.
  Duration least_part() const override { return 1ns; }
#endif

  /// Takes loop::Contention::slowdown(). While the broker's own thread waits for a processor, fewer threads compute.
  void set_slowdown(double slowdown);
  /// Call it in each turn. It waits for any part that has run for between one and two times `longest_part`. A broker
  /// with a hung worker then falls silent and is failed over, where its heartbeats would have kept its sessions stuck.
  /// Returns how long it waited.
  Duration wait_for_stuck_parts(Instant now);
  /// For how long, in all, some part of a live job has been running on the pool's threads.
  Duration time_in_live_jobs();
  Usage usage(Priority priority);
  /// By the workers' indexes.
  const std::vector<os::ThreadId>& thread_ids() const { return thread_ids_; }

 private:
  class QueuedJob;
  struct Thread {
    std::condition_variable wake;
    bool is_asleep = false;
    /// Rises when it begins a part and when it ends one.
    std::uint64_t progress = 0, progress_at_check = 0;
    std::thread thread;
  };
  using Lock = std::unique_lock<std::mutex>;

  void work(Thread& self, std::size_t index);

  // These are called with the lock held, and return with it held unless they say otherwise.
  std::deque<QueuedJob*>& queue_of(Priority priority) { return queues_[raw(priority)]; }
  QueuedJob* next_job();
  std::size_t room_for(Priority priority) const;
  std::size_t parts_to_begin(Priority priority);
  /// Wakes up to `most` threads for the parts of that priority which no thread is coming for.
  void wake_and_unlock(Lock& lock, Priority priority, std::size_t most);
  /// Returns whether that was the job's last part. The job may have been destroyed by then.
  bool end_part(QueuedJob& job, std::size_t part);
  template <class Condition>
  void wait_on_own_thread(Lock& lock, Condition condition);

  const std::function<void(Priority)> wake_loop_;
  const Duration longest_part_;
  std::vector<std::unique_ptr<Thread>> threads_;
  std::vector<os::ThreadId> thread_ids_;
  Instant next_check_;

  std::atomic<std::size_t> most_computing_ = SIZE_MAX;
  std::atomic<Duration> time_to_spin_{};
  std::atomic<std::uint64_t> parts_ended_ = 0;
  std::mutex mutex_;
  std::condition_variable part_ended_;
  std::array<std::deque<QueuedJob*>, kPriorities> queues_;  ///< The jobs with parts that can begin.
  std::vector<Thread*> asleep_;  ///< The last to fall asleep is woken first, since its cache is warm.
  std::size_t waking_ = 0;       ///< Threads that have been woken, and have yet to take a part.
  std::array<std::size_t, kPriorities> running_{};
  std::array<Usage, kPriorities> usage_;
  Instant in_live_since_;
  Duration time_in_live_jobs_{};
  std::size_t waiters_ = 0;  ///< The broker's own threads that are waiting for `part_ended_`.
  bool is_stopping_ = false;
};

}  // namespace weir::workers
