#include "tests/sim/run/rounds.h"

namespace weir::sim {

/// While one link stays broken, clients are answered and every log comes to have two copies that can talk.
void broken_link(Run& run) {
  run.begin("broken_link");
  run.nemesis.break_one_link();
  run.expect_progress("with one link broken");
  run.recover();
}

}  // namespace weir::sim
