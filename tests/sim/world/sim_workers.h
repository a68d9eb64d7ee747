#pragma once

#include "ports/workers.h"
#include "tests/sim/world/process.h"

namespace weir::sim {

/// A process's Workers. Each part runs between the process's turns, after a random delay of its own, so parts run in
/// any order. Scheduled actions point at it, so it must last as long as its Process.
class SimWorkers final : public Workers {
 public:
  struct Conditions {
    std::size_t count = 3;
    Duration longest_delay = 100us;
    Duration least_part = 1ns;
  };

  SimWorkers(Process& process, Conditions conditions)
      : process_(process), conditions_(conditions), random_(process.world().random("workers").fork()) {}

  std::size_t count() const override { return conditions_.count; }
  std::unique_ptr<Job> start(Priority priority, std::size_t parts, Task task) override;
  Duration least_part() const override { return conditions_.least_part; }
  Worker own_thread() const override { return {}; }

  bool holds_background_jobs = false;  ///< Their parts do not run until it is false again.

 private:
  struct PartsLeft;
  struct SimJob;

  void schedule(const std::shared_ptr<PartsLeft>& parts, std::size_t part, Duration delay);

  Process& process_;
  Conditions conditions_;
  Random random_;
};

}  // namespace weir::sim
