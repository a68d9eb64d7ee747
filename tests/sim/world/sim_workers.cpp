#include "tests/sim/world/sim_workers.h"

#include <set>

namespace weir::sim {

struct SimWorkers::PartsLeft {
  Task task;
  Priority priority;
  std::size_t first_stage = 0;
  bool is_open = true;
  std::set<std::size_t> numbers;

  bool is_in_first_stage() const { return !numbers.empty() && *numbers.begin() < first_stage; }
};

/// It alone owns its parts, so that those that are scheduled come to nothing once it is gone.
struct SimWorkers::SimJob final : Job {
  explicit SimJob(SimWorkers& workers) : workers(workers) {}

  bool is_done() const override { return left->numbers.empty() && !left->is_open; }
  void wait() override {
    for (const std::size_t part : std::exchange(left->numbers, {})) left->task(part, {});
  }
  void extend(Stages more) override {
    const std::size_t first = left->first_stage;
    left->first_stage += more.first;
    left->is_open = more.is_open;
    for (std::size_t part = 0; part < more.parts(); ++part) left->numbers.insert(first + part);
    // Real threads, too, may finish before the caller first asks.
    if (workers.count() == 1 || (workers.random_.percent(5) && !workers.holds_background_jobs)) wait();
    workers.schedule_stage(left, first);
  }

  SimWorkers& workers;
  std::shared_ptr<PartsLeft> left;
};

std::unique_ptr<Job> SimWorkers::start(Priority priority, Stages stages, Task task) {
  auto job = std::make_unique<SimJob>(*this);
  job->left = std::make_shared<PartsLeft>(PartsLeft{std::move(task), priority});
  job->extend(stages);
  return job;
}

void SimWorkers::schedule_stage(const std::shared_ptr<PartsLeft>& parts, std::size_t first) {
  for (const std::size_t part : parts->numbers) {
    if (part >= parts->first_stage && parts->is_in_first_stage()) break;
    if (part >= first) schedule(parts, part, random_.scaled(5us, conditions_.longest_delay));
  }
}

void SimWorkers::schedule(const std::shared_ptr<PartsLeft>& parts, std::size_t part, Duration delay) {
  process_.world().after(delay, [this, part, weak = std::weak_ptr(parts)] {
    const std::shared_ptr<PartsLeft> left = weak.lock();
    if (left && holds_background_jobs && left->priority == Priority::background) return schedule(left, part, 10ms);
    if (!left || !left->numbers.erase(part)) return;
    left->task(part, {1 + random_.below(count() - 1)});
    if (left->is_open) return;
    if (left->numbers.empty()) return process_.wake();
    if (part < left->first_stage && !left->is_in_first_stage()) schedule_stage(left, left->first_stage);
  });
}

}  // namespace weir::sim
