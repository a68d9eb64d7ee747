#include "tests/sim/run/rounds.h"

namespace weir::sim {

/// The brokers lose power one at a time, so logs are caught at every stage of failing over. One disk is damaged too.
void cut_power_in_turn(Run& run) {
  Random& random = run.world.random("round.power_cut_in_turn");
  run.begin("power_cut_in_turn");
  std::vector<Machine*> machines = run.cluster.machines();
  for (Machine* machine : machines)
    if (random.percent(30)) machine->drive().set_slow(random.scaled(10ms, run.heartbeat_timeout));
  for (std::size_t cut = 0; cut < machines.size(); ++cut) {
    std::swap(machines[cut], machines[cut + random.below(machines.size() - cut)]);
    // The others learn at once that a broker has gone if its process dies first, as in a hasty shutdown.
    machines[cut]->crash(run.any_crash());
    machines[cut]->drive().set_slow({});
    run.world.run_for(random.percent(40) ? random.scaled(100us, 50ms)
                                         : run.heartbeat_timeout * random.between(0, 30) / 20);
  }
  const auto is_over = std::make_shared<bool>();
  for (Machine* machine : machines)
    run.world.after(random.scaled(1ms, 2 * run.heartbeat_timeout), [=] {
      if (!*is_over) machine->start();
    });
  damage_disk(run);
  *is_over = true;
  for (Machine* machine : machines) machine->start();
}

}  // namespace weir::sim
