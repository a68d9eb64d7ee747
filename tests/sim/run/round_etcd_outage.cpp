#include "tests/sim/run/rounds.h"

namespace weir::sim {

void etcd_outage(Run& run) {
  run.cluster.etcd().set_down(true);
  run.expect_progress("with only etcd down");
  run.cluster.etcd().set_down(false);
}

}  // namespace weir::sim
