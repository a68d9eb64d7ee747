#include "tests/sim/run/rounds.h"

namespace weir::sim {

/// The brokers are restarted with the other value of `copies`, without waiting for each other, and a burst follows
/// while the logs move. Does nothing, and returns false, if a broker is dead for good, since that one keeps its vote.
bool switch_copies(Run& run) {
  Random& random = run.world.random("round.copies_switched");
  if (run.cluster.has_lost_a_broker() || run.sites_left() < 3) return false;
  run.begin("copies_switched");
  run.cluster.set_copies(asks_for_two_sites(run.cluster.plan().settings) ? "one-site" : "two-sites");
  for (Machine* machine : run.cluster.machines()) {
    machine->crash(run.any_crash());
    machine->start();
    run.world.run_for(random.scaled(1ms, 3 * run.heartbeat_timeout));
  }
  run.nemesis.fault_burst(true);
  return true;
}

}  // namespace weir::sim
