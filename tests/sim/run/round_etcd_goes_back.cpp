#include "tests/sim/run/rounds.h"

namespace weir::sim {

/// etcd loses its latest writes, or all of them, in the middle of a burst of faults. Some brokers may have missed
/// those writes, and they come back at the same moment.
void etcd_goes_back(Run& run) {
  Random& random = run.world.random("round.etcd_goes_back");
  Etcd& etcd = run.cluster.etcd();
  std::vector<Host*> absent;
  for (Machine* machine : run.cluster.machines())
    if (2 * (absent.size() + 1) < run.cluster.machines().size() && random.percent(30))
      absent.push_back(&machine->host());
  std::vector<Host*> present = run.cluster.hosts_other_than(etcd.host());
  std::erase_if(present, [&](Host* host) { return std::ranges::count(absent, host) > 0; });
  present.push_back(&etcd.host());
  run.cluster.cut(absent, present);
  if (random.percent(50)) etcd.back_up();
  run.workload.add_names();
  if (random.percent(25))
    damage_disk(run);
  else
    run.nemesis.fault_burst(true);

  for (auto losses = random.one_of({1, 1, 1, 2}); losses > 0; --losses) {
    const bool is_wiped = random.percent(30);
    run.world.note("nemesis", "etcd {}", is_wiped ? "IS WIPED" : "IS RESTORED");
    if (is_wiped)
      etcd.lose_data();
    else
      etcd.restore();
    for (auto tries = random.below(4); tries > 0; --tries) run.workload.usurp_one();
    if (absent.empty() || random.percent(50)) {
      run.world.run_for(random.scaled(1ms, 4 * run.heartbeat_timeout));
      continue;
    }
    // Those that know least reach etcd well before they reach the others.
    run.cluster.heal(absent, {&etcd.host()});
    run.world.run_for(random.scaled(1ms, 4 * run.heartbeat_timeout));
    run.cluster.cut(absent, {&etcd.host()});
  }
  run.cluster.heal(absent, present);
  run.nemesis.fault_burst(true);
  run.nemesis.heal();
  run.await_use_of_etcd();
}

}  // namespace weir::sim
