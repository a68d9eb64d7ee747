#include "tests/sim/nodes/status.h"
#include "tests/sim/run/rounds.h"

namespace weir::sim {

/// Hangs a disk or cuts a link in one direction, and leaves it so. Status may call the cluster healthy only if
/// clients are answered all the same.
bool test_status(Run& run) {
  Random& random = run.world.random("round.status");
  run.begin("status");
  Machine &one = run.any_machine(), &other = run.any_machine();
  const bool hangs_disk = &one == &other;
  if (hangs_disk) {
    run.world.note(one.name(), "DISK HANGS");
    one.drive().set_slow(1h);
  } else {
    run.world.note(one.name(), "CANNOT SEND TO {}", other.name());
    run.cluster.network().cut(one.host(), other.host());
  }
  run.world.run_for(random.scaled(1ms, 3 * run.heartbeat_timeout));
  run.await("status", [&, sent_by = run.cluster.history().latest] {
    const bool is_healthy = status_of(run.cluster, run.heartbeat_timeout).healthy();
    run.world.count(is_healthy ? "status.healthy_despite_a_fault" : "status.not_healthy");
    const Violations late = check_answered(run.cluster.history(), sent_by);
    return is_healthy && !late.empty() ? "status says healthy, but there is " + late[0].detail : "";
  });
  if (hangs_disk) {
    one.crash(Crash::killed);
    one.drive().set_slow({});
    one.start();
  } else {
    run.cluster.network().heal(one.host(), other.host());
  }
  return run.recover();
}

}  // namespace weir::sim
