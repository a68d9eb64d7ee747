#include "tests/sim/world/sim_workers.h"

#include <set>

namespace weir::sim {

struct SimWorkers::PartsLeft {
  Task task;
  Priority priority;
  std::set<std::size_t> numbers;
};

/// It alone owns its parts, so that those that are scheduled come to nothing once it is gone.
struct SimWorkers::SimJob final : Job {
  explicit SimJob(SimWorkers& workers) : workers(workers) {}

  bool is_done() const override { return left->numbers.empty(); }
  void wait() override {
    for (const std::size_t part : std::exchange(left->numbers, {})) left->task(part, {});
  }
  /// Later parts may end first, on any worker.
  void wait_for(std::size_t part) override {
    while (left->numbers.contains(part)) {
      const auto next = std::next(left->numbers.begin(), workers.random_.below(left->numbers.size()));
      left->task(left->numbers.extract(next).value(), {workers.random_.below(workers.count())});
    }
  }

  SimWorkers& workers;
  std::shared_ptr<PartsLeft> left;
};

std::unique_ptr<Job> SimWorkers::start(Priority priority, std::size_t parts, Task task) {
  auto job = std::make_unique<SimJob>(*this);
  job->left = std::make_shared<PartsLeft>(PartsLeft{std::move(task), priority});
  for (std::size_t part = 0; part < parts; ++part) job->left->numbers.insert(part);
  // Real threads, too, may finish before the caller first asks.
  if (count() == 1 || (random_.percent(5) && !holds_background_jobs)) job->wait();
  for (const std::size_t part : job->left->numbers)
    schedule(job->left, part, random_.scaled(5us, conditions_.longest_delay));
  return job;
}

void SimWorkers::schedule(const std::shared_ptr<PartsLeft>& parts, std::size_t part, Duration delay) {
  process_.world().after(delay, [this, part, weak = std::weak_ptr(parts)] {
    const std::shared_ptr<PartsLeft> left = weak.lock();
    if (left && holds_background_jobs && left->priority == Priority::background) return schedule(left, part, 10ms);
    if (!left || !left->numbers.erase(part)) return;
    left->task(part, {1 + random_.below(count() - 1)});
    if (left->numbers.empty()) process_.wake();
  });
}

}  // namespace weir::sim
