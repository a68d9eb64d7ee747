#include "tests/sim/run/rounds.h"

namespace weir::sim {

/// A host loses its power and the disks of all its brokers, and returns empty or never. Does nothing, and returns
/// false, if the cluster has no other host.
bool lose_host(Run& run) {
  Random& random = run.world.random("round.host_lost");
  if (!run.await_copies_apart()) return false;
  run.begin("host_lost");
  const std::vector<Machine*> lost = run.cluster.on_host_of(run.any_machine());
  const bool is_for_good =
      run.cluster.machines().size() >= lost.size() + 2 && run.has_spare_broker() && random.percent(40);
  std::set<std::string> hosts;
  for (const Machine* machine : run.cluster.machines()) hosts.insert(machine->member().machine);
  run.has_lost_one_of_two_hosts |= is_for_good && hosts.size() == 2;
  for (Machine* machine : lost) {
    machine->crash(Crash::power_cut);
    machine->drive().damage(Damage::emptied);
    machine->gone = is_for_good;
  }
  if (is_for_good) {
    run.nemesis.fault_burst(false);  // As when one broker is dead for good.
    return true;
  }
  run.world.run_for(random.scaled(1ms, 3 * run.heartbeat_timeout));
  for (Machine* machine : lost) machine->start();
  run.nemesis.fault_burst(true);
  return true;
}

}  // namespace weir::sim
