#include "core/cluster/settings.h"
#include "tests/sim/run/rounds.h"

namespace weir::sim {

/// The brokers are split in two, and clients reach both sides. One side has etcd, and takes logs over. Then etcd goes
/// back to before that, and only the other side can reach it.
void lose_takeovers(Run& run) {
  Random& random = run.world.random("round.takeovers_lost");
  run.begin("takeovers_lost");
  std::vector<Host*> first, second;
  for (Machine* machine : run.cluster.machines()) second.push_back(&machine->host());
  for (auto moved = random.between(2, std::ssize(second) - 2); moved > 0; --moved) {
    first.push_back(random.pick(second));
    std::erase(second, first.back());
    run.world.note(first.back()->name, "IS ON THE FIRST SIDE");
  }
  Etcd& etcd = run.cluster.etcd();
  const auto take_a_turn = [&] {
    if (random.percent(30)) run.workload.add_names();
    run.world.run_for(random.between(run.heartbeat_timeout, 6 * run.heartbeat_timeout) +
                      run.cluster.plan().settings[setting::failback_delay]);
  };
  run.cluster.cut(first, second);
  run.cluster.cut(second, {&etcd.host()});
  etcd.back_up();
  etcd.set_flaky(random.one_of({0, 0, 10}));
  take_a_turn();

  run.world.note("nemesis", "etcd IS RESTORED");
  etcd.set_flaky(0);
  run.cluster.cut(first, {&etcd.host()});
  etcd.restore();
  run.cluster.heal(second, {&etcd.host()});
  take_a_turn();

  run.cluster.heal(first, second);
  run.cluster.heal(first, {&etcd.host()});
  if (random.percent(30)) {
    run.nemesis.fault_burst(true);
    run.nemesis.heal();
  }
  run.await_use_of_etcd();
}

}  // namespace weir::sim
