#include "tests/sim/run/rounds.h"

namespace weir::sim {

/// Overloads one application. The next round then finds its sessions at any stage of falling behind or catching up.
bool overload(Run& run) {
  Random& random = run.world.random("round.overload");
  run.begin("overloaded");
  run.workload.overload_one();
  run.world.run_for(random.scaled(100ms, 4s));
  return run.recover();
}

}  // namespace weir::sim
