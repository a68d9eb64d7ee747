#pragma once

#include "core/cluster/settings.h"
#include "tests/sim/check/checkers.h"
#include "tests/sim/world/world.h"

namespace weir::sim {

struct RunOptions {
  std::uint64_t seed = 0;
  Trace trace = Trace::nothing;
  PlantedBugs planted;
  bool has_small_disks = false;
  bool forks_etcd = false;   ///< In every round.
  bool loses_sites = false;  ///< In half of the rounds.
  bool uses_keys = false;    ///< Clients also use keys, sequence numbers, snapshots, leaves, conflation and replay.
  bool has_days = false;     ///< All that, and epochs of sequence numbers, keys that expire and deleted names.
};

struct Outcome {
  Violations violations;
  std::map<std::string, std::uint64_t> counts;
  std::uint64_t digest = 0;
};

/// Makes a cluster and its clients from the seed, puts them through a few rounds of faults, and judges what they saw.
Outcome run(const RunOptions& options);

}  // namespace weir::sim
