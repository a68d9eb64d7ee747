#pragma once

namespace weir {

/// Shortcuts that each break a promise. The simulator turns them on to prove that its checkers notice.
/// No configuration file can. They are off because they are bugs, and whatever speed they gain was not measured. Turn
/// one on, with `weir_sim --plant NAME`, after changing a checker (journal/bugs-found-by-simulation.md, and
/// journal/etcd-going-back.md for the last two).
struct PlantedBugs {
  bool acknowledge_covered_change_locally = false;
  bool narrow_before_swap = false;
  bool answer_fence_without_backup = false;
  bool acknowledge_with_one_copy = false;
  bool use_etcd_without_polling = false;
  bool confirm_writes_alone = false;
};

}  // namespace weir
