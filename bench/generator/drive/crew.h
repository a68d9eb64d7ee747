#pragma once

#include <deque>
#include <thread>

#include "bench/generator/drive/placement.h"
#include "bench/generator/drive/stage.h"

namespace weir::bench {

/// The load threads of one process. They start at once, and follow the stage's phases.
class Crew {
 public:
  Crew(Stage& stage, const Placement& placement, std::size_t threads);
  /// Ends the stage and waits for them.
  ~Crew();

  bool finished(Phase phase) const;

 private:
  Stage& stage_;
  std::deque<std::atomic<int>> phases_finished_;
  std::vector<std::jthread> threads_;
};

}  // namespace weir::bench
