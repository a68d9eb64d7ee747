#include "tests/sim/run/rounds.h"

namespace weir::sim {

void retire(Run& run) {
  Machine& machine = run.any_machine();
  int ended = run.nemesis.drains_ended(machine.name());
  // An earlier burst of faults may have left others draining, and its roles need somewhere to go.
  for (Machine* each : run.cluster.machines())
    if (!run.set_state(*each, each == &machine ? "draining" : "active")) return;
  const auto emptied = [&] {
    // The nemesis's order to end a brief drain may arrive late and undo ours. Only then is our order repeated.
    const ClusterReport report = run.cluster.report();
    if (ended < run.nemesis.drains_ended(machine.name()) && !report.draining.contains(machine.name())) {
      ++ended;
      run.set_state(machine, "draining");
    }
    return report.why_not_drained(machine.name());
  };
  if (!run.await("drain", emptied) || !run.set_state(machine, "retired")) return;
  machine.crash(run.any_crash());
  machine.gone = true;
  run.nemesis.fault_burst(true);
}

}  // namespace weir::sim
