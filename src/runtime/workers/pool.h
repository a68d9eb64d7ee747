#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "ports/workers.h"

namespace weir::workers {

/// The real Workers: threads that sleep until there is a part to run. One lock guards the queues, and is held only to
/// take or finish a part. The broker process owns it, and it must outlive every job.
class Pool final : public Workers {
 public:
  struct Options {
    /// Besides the broker's own. If the system cannot start so many, the pool does with fewer.
    std::size_t threads = 0;
    WorkClock* own_clock = nullptr;  ///< That of the broker's thread.
    /// Called on the pool's thread that ends a job, to cause a turn.
    std::function<void()> wake_loop;
  };

  explicit Pool(Options options);
  ~Pool() override;

  std::size_t count() const override { return 1 + threads_.size(); }
  std::unique_ptr<Job> start(Priority priority, std::size_t parts, Task task) override;
  Worker own_thread() const override { return inline_.own_thread(); }

 private:
  class QueuedJob;
  struct Thread {
    std::condition_variable wake;
    bool is_asleep = false;
    std::thread thread;
  };

  void work(Thread& self, std::size_t index);
  /// These need the lock.
  std::deque<QueuedJob*>& queue_of(Priority priority) { return priority == Priority::live ? live_ : background_; }
  QueuedJob* next_job();
  /// One thread is kept for live jobs, unless it is the only one.
  std::size_t room_for_background() const { return most_in_background_ - in_background_; }

  const std::function<void()> wake_loop_;
  InlineWorkers inline_;
  std::vector<std::unique_ptr<Thread>> threads_;
  std::vector<Thread*> waking_;  ///< Only the broker's thread uses it.

  std::mutex mutex_;
  std::condition_variable part_ended_;
  std::deque<QueuedJob*> live_, background_;  ///< The jobs with parts that have not begun.
  std::vector<Thread*> asleep_;               ///< The last to fall asleep is woken first, since its cache is warm.
  std::size_t in_background_ = 0, most_in_background_ = 0;
  bool is_stopping_ = false;
};

}  // namespace weir::workers
