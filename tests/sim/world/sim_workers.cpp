#include "tests/sim/world/sim_workers.h"

#include <set>

namespace weir::sim {

struct SimWorkers::PartsLeft {
  Task task;
  std::size_t first_stage;
  Priority priority;
  std::set<std::size_t> numbers;

  bool is_in_first_stage() const { return !numbers.empty() && *numbers.begin() < first_stage; }
};

/// It alone owns its parts, so that those that are scheduled come to nothing once it is gone.
struct SimWorkers::SimJob final : Job {
  bool is_done() const override { return left->numbers.empty(); }
  void wait() override {
    for (const std::size_t part : std::exchange(left->numbers, {})) left->task(part, {});
  }

  std::shared_ptr<PartsLeft> left;
};

std::unique_ptr<Job> SimWorkers::start(Priority priority, Stages stages, Task task) {
  auto job = std::make_unique<SimJob>();
  job->left = std::make_shared<PartsLeft>(PartsLeft{std::move(task), stages.first, priority});
  for (std::size_t part = 0; part < stages.parts(); ++part) job->left->numbers.insert(part);
  // Real threads, too, may finish before the caller first asks.
  if (count() == 1 || (random_.percent(5) && !holds_background_jobs)) job->wait();
  schedule_stage(job->left);
  return job;
}

void SimWorkers::schedule_stage(const std::shared_ptr<PartsLeft>& parts) {
  for (const std::size_t part : parts->numbers) {
    if (part >= parts->first_stage && parts->is_in_first_stage()) break;
    schedule(parts, part, random_.scaled(5us, conditions_.longest_delay));
  }
}

void SimWorkers::schedule(const std::shared_ptr<PartsLeft>& parts, std::size_t part, Duration delay) {
  process_.world().after(delay, [this, part, weak = std::weak_ptr(parts)] {
    const std::shared_ptr<PartsLeft> left = weak.lock();
    if (left && holds_background_jobs && left->priority == Priority::background) return schedule(left, part, 10ms);
    if (!left || !left->numbers.erase(part)) return;
    left->task(part, {1 + random_.below(count() - 1)});
    if (left->numbers.empty()) return process_.wake();
    if (part < left->first_stage && !left->is_in_first_stage()) schedule_stage(left);
  });
}

}  // namespace weir::sim
