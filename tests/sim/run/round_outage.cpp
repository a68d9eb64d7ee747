#include "tests/sim/run/rounds.h"

namespace weir::sim {

/// One broker is silent for as long as it takes the rest to carry on without it.
void outage(Run& run) {
  Random& random = run.world.random("round.outage");
  Machine& machine = run.any_machine();
  const std::vector<Host*> others = run.cluster.hosts_other_than(machine.host());
  const bool paused = random.percent(50);
  run.world.note(machine.name(), "{}", paused ? "IS PAUSED" : "IS CUT OFF");
  if (paused)
    machine.process().pause();
  else
    run.cluster.cut({&machine.host()}, others);
  run.expect_progress("with one broker silent");
  if (paused)
    machine.process().resume();
  else
    run.cluster.heal({&machine.host()}, others);
  run.world.run_for(random.scaled(1ms, run.heartbeat_timeout));
}

}  // namespace weir::sim
