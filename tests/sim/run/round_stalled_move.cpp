#include "tests/sim/run/rounds.h"

namespace weir::sim {

/// Logs begin to move, and etcd goes while one broker's swaps are on their way. That broker may not live to hear.
void stalled_move(Run& run) {
  Random& random = run.world.random("round.stalled_move");
  // A heartbeat timeout left over from the last round may yet start a failover, which is not promised to finish
  // without etcd.
  run.world.run_for(2 * run.heartbeat_timeout);
  if (!run.recover()) return;
  Machine &leaving = run.any_machine(), &proposer = run.any_machine();
  if (!run.set_state(leaving, "draining")) return;
  Etcd& etcd = run.cluster.etcd();
  etcd.hold_swaps(proposer.host());
  run.world.run_for(random.scaled(run.heartbeat_timeout / 8, 4 * run.heartbeat_timeout));
  etcd.set_down(true);
  for (auto resets = random.between(1, 4); resets > 0; --resets) {
    run.world.run_for(random.scaled(1ms, run.heartbeat_timeout));
    run.nemesis.reset_links_between_brokers();
  }
  run.expect_progress("with etcd down in the middle of a move");
  if (random.percent(40)) {
    proposer.crash(run.any_crash());
    proposer.gone = true;
    run.world.run_for(random.scaled(1ms, 3 * run.heartbeat_timeout));
  }
  etcd.set_down(false);
  run.world.run_for(random.scaled(10us, run.heartbeat_timeout));
  etcd.let_swaps_through();
  run.set_state(leaving, "active");
}

}  // namespace weir::sim
