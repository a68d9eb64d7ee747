#pragma once

#include <deque>
#include <thread>

#include "bench/generator/drive/assignment.h"
#include "bench/generator/drive/run_state.h"

namespace weir::bench {

/// The load threads of one process, each of which runs a Worker. A ShardRun owns it. The threads start at once, and
/// follow the phase in the RunState.
class WorkerPool {
 public:
  WorkerPool(RunState& state, const Assignment& assignment, std::size_t threads);
  /// Sets the phase to `over`, and joins the threads.
  ~WorkerPool();

  bool finished(Phase phase) const;

 private:
  RunState& state_;
  std::deque<std::atomic<int>> phases_finished_;
  std::vector<std::jthread> threads_;
};

}  // namespace weir::bench
