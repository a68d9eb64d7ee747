#include "tests/sim/run/rounds.h"

namespace weir::sim {

/// Any number of disks fail every read for a while, and some of their brokers restart meanwhile.
void fail_reads(Run& run) {
  Random& random = run.world.random("round.read_errors");
  run.begin("read_errors");
  for (Machine* machine : run.cluster.machines()) {
    if (random.percent(30)) continue;
    run.world.note(machine->name(), "DISK FAILS TO READ");
    machine->drive().fail_reads(true);
    if (random.percent(50)) machine->crash(run.any_crash());
    machine->start();
  }
  if (random.percent(50)) run.nemesis.fault_burst(true);
  run.world.run_for(random.scaled(10ms, 8s));
  for (Machine* machine : run.cluster.machines()) machine->drive().fail_reads(false);
  run.world.run_for(200ms);  // Each broker that has exited starts again.
}

}  // namespace weir::sim
