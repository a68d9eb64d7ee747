#include "tests/sim/run/rounds.h"

namespace weir::sim {

/// Kills one broker for ever. Its partners must stay up until they have new ones, since a second crash before then
/// needs an operator.
void kill_for_good(Run& run) {
  Random& random = run.world.random("round.dead_for_good");
  Machine& machine = run.any_machine();
  machine.crash(run.any_crash());
  machine.gone = true;
  if (random.percent(50))
    run.nemesis.fault_burst(false);
  else
    run.world.run_for(run.heartbeat_timeout);
}

}  // namespace weir::sim
