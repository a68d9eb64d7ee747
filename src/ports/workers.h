#pragma once

#include <functional>
#include <memory>

#include "ports/work_clock.h"

namespace weir {

/// The thread that is running a part of a job.
struct Worker {
  /// Less than Workers::count(). No two parts run at the same time under one index, so it can choose their scratch
  /// memory. Zero is the thread that started the job.
  std::size_t index = 0;
  WorkClock* clock = nullptr;  ///< That thread's processor time. It is null wherever Context::work_clock is.
};

/// A job that has been started. Destroying it cancels the parts that have not begun, and waits for those that have. So
/// declare it after everything that its parts use.
class Job {
 public:
  virtual ~Job() = default;
  /// Once this is true, the caller sees all that the parts wrote. If it is false, the job's end will cause a turn.
  virtual bool is_done() const = 0;
  /// Runs the parts that have not begun on the caller's thread, and returns when the job is done.
  virtual void wait() = 0;
  /// The same, but it returns once that part has ended, and the caller sees what that part wrote.
  virtual void wait_for(std::size_t /*part*/) { wait(); }
  /// If no part has begun, this makes the job done without any, and returns true. It never waits.
  virtual bool cancel_unless_begun() { return false; }
};

/// Computes on other threads, for the broker's own threads. Only one of those at a time may call a job. Until a job is
/// done, its parts may touch only what they own and what nobody writes: no Context, no port, no counter, and no
/// reference count that is not atomic. They must not throw, block or start jobs. They begin in order, but may end in
/// any order.
class Workers {
 public:
  /// A part is never interrupted, so keep each to about a millisecond.
  enum class Priority {
    sockets,     ///< The runtime's reads and writes. They go first of all.
    live,        ///< Events are waiting for it. Its parts begin before those of any background job.
    background,  ///< Parsing, loading and replays. Such jobs take turns, part by part.
  };
  using Task = std::function<void(std::size_t part, Worker worker)>;

  virtual ~Workers() = default;

  /// How many threads may run parts, the broker's own among them. It never changes.
  virtual std::size_t count() const = 0;
  /// Calls `task` once for each part, numbered from 0. The job may be done when this returns, and with a count() of 1
  /// it always is. No turn follows then, so ask is_done() in the same turn.
  [[nodiscard]] virtual std::unique_ptr<Job> start(Priority priority, std::size_t parts, Task task) = 0;
  /// Less work than this is not worth waking a thread for, so call the task yourself, with own_thread().
  virtual Duration least_part() const { return 100us; }
  virtual Worker own_thread() const = 0;
};

/// Runs each job in start(). It has no state that changes.
class InlineWorkers final : public Workers {
 public:
  explicit InlineWorkers(WorkClock* clock = nullptr) : clock_(clock) {}
  /// For whoever was given no others.
  static Workers& without_a_clock() {
    static InlineWorkers workers;
    return workers;
  }

  std::size_t count() const override { return 1; }
  std::unique_ptr<Job> start(Priority, std::size_t parts, Task task) override {
    for (std::size_t part = 0; part < parts; ++part) task(part, own_thread());
    return std::make_unique<Done>();
  }
  Worker own_thread() const override { return {0, clock_}; }

 private:
  struct Done final : Job {
    bool is_done() const override { return true; }
    void wait() override {}
  };

  WorkClock* clock_;
};

}  // namespace weir
