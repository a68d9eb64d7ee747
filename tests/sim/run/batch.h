#pragma once

#include "tests/sim/run/run.h"

namespace weir::sim {

struct BatchOptions {
  std::uint64_t first_seed = 1, last_seed = 1;
  unsigned jobs = 1;
  unsigned stop_after_failures = 20;
  bool twice = false;  ///< Runs each seed again, and fails it unless every byte sent is the same.
  PlantedBugs planted;
  bool has_small_disks = false;
  bool forks_etcd = false;
  bool loses_sites = false, uses_keys = false, has_days = false;
};

struct BatchResult {
  struct Count {
    std::uint64_t times = 0, seeds = 0;
  };

  std::uint64_t seeds = 0;
  std::map<std::uint64_t, Violation> failures;  ///< The first of each seed that failed.
  std::map<std::string, Count> counts;
};

/// Gives each seed a process of its own, so that a broken invariant or an endless loop is one more failure to report.
BatchResult run_batch(const BatchOptions& options,
                      const std::function<void(std::uint64_t, const Violation&)>& on_failure);

}  // namespace weir::sim
