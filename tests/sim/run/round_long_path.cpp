#include "tests/sim/run/rounds.h"

namespace weir::sim {

void long_path(Run& run) {
  run.begin("long_path");
  run.nemesis.lengthen_paths();
  run.expect_progress("with a long path");
  run.recover();
}

}  // namespace weir::sim
