#include "tests/sim/world/sim_workers.h"

#include <set>

namespace weir::sim {
namespace {

struct PartsLeft {
  Workers::Task task;
  std::set<std::size_t> numbers;
};

/// It alone owns its parts, so that those that are scheduled come to nothing once it is gone.
struct SimJob final : Job {
  bool is_done() const override { return left->numbers.empty(); }
  void wait() override {
    for (const std::size_t part : std::exchange(left->numbers, {})) left->task(part, {});
  }

  std::shared_ptr<PartsLeft> left = std::make_shared<PartsLeft>();
};

}  // namespace

std::unique_ptr<Job> SimWorkers::start(Priority, std::size_t parts, Task task) {
  auto job = std::make_unique<SimJob>();
  job->left->task = std::move(task);
  for (std::size_t part = 0; part < parts; ++part) job->left->numbers.insert(part);
  // Real threads, too, may finish before the caller first asks.
  if (count() == 1 || random_.percent(5)) job->wait();
  for (const std::size_t part : job->left->numbers) {
    process_.world().after(random_.scaled(5us, conditions_.longest_delay),
                           [this, part, weak = std::weak_ptr(job->left)] {
                             const std::shared_ptr<PartsLeft> left = weak.lock();
                             if (!left || !left->numbers.erase(part)) return;
                             left->task(part, {1 + random_.below(count() - 1)});
                             if (left->numbers.empty()) process_.wake();
                           });
  }
  return job;
}

}  // namespace weir::sim
