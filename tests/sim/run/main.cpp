#include <CLI/CLI.hpp>
#include <thread>

#include "base/keyed_hash.h"
#include "tests/sim/run/batch.h"

using namespace weir;
using namespace weir::sim;

namespace {

const std::map<std::string, bool PlantedBugs::*> kPlantable = {
    {"acknowledge_covered_change_locally", &PlantedBugs::acknowledge_covered_change_locally},
    {"narrow_before_swap", &PlantedBugs::narrow_before_swap},
    {"answer_fence_without_backup", &PlantedBugs::answer_fence_without_backup},
    {"acknowledge_with_one_copy", &PlantedBugs::acknowledge_with_one_copy},
    {"use_etcd_without_polling", &PlantedBugs::use_etcd_without_polling},
    {"confirm_writes_alone", &PlantedBugs::confirm_writes_alone},
};

void print_failure(std::uint64_t seed, const Violation& violation) {
  fmt::print("seed {} breaks {}: {}\n", seed, violation.promise, violation.detail);
  std::fflush(stdout);
}

int run_one(const RunOptions& options) {
  const Outcome outcome = run(options);
  for (const Violation& violation : outcome.violations) print_failure(options.seed, violation);
  fmt::print("seed {} {}, digest {:016x}\n", options.seed, outcome.violations.empty() ? "passes" : "fails",
             outcome.digest);
  return !outcome.violations.empty();
}

int run_many(const BatchOptions& options, bool show_counts) {
  const BatchResult result = run_batch(options, print_failure);
  if (show_counts) {
    fmt::print("{:<44}{:>14}{:>10}\n", "reached", "times", "seeds");
    for (const auto& [name, count] : result.counts) fmt::print("{:<44}{:>14}{:>10}\n", name, count.times, count.seeds);
  }
  fmt::print("{} seeds run, {} failed\n", result.seeds, result.failures.size());
  return !result.failures.empty();
}

}  // namespace

int main(int argc, char** argv) {
  set_hash_secret(1);
  CLI::App app("Runs Weir's brokers and clients under seeded faults, and checks every promise.", "weir_sim");
  app.footer("Examples:\n  weir_sim --seeds 1..1000 --counts\n  weir_sim --seed 42 --trace | less");
  BatchOptions batch{.jobs = std::max(1u, std::thread::hardware_concurrency())};
  std::optional<std::uint64_t> seed;
  std::string seeds = "1..100", planted;
  bool trace = false, frames = false, counts = false;
  auto* one = app.add_option("--seed", seed, "Run this seed alone, in this process");
  app.add_flag("--trace", trace, "Print its faults, the brokers' notices and the clients' history")->needs(one);
  app.add_flag("--frames", frames, "Print every frame and report too")->needs(one);
  app.add_option("--seeds", seeds, "Run the seeds FIRST..LAST")->excludes(one)->capture_default_str();
  app.add_option("-j,--jobs", batch.jobs, "Seeds to run at once")->check(CLI::PositiveNumber);
  app.add_option("--stop-after", batch.stop_after_failures, "Failures to stop at")->capture_default_str();
  app.add_flag("--twice", batch.twice, "Run each seed twice, and fail it if the runs differ");
  app.add_flag("--small-disks", batch.has_small_disks, "Give every seed disks that really fill, and not one in ten");
  app.add_flag("--forks", batch.forks_etcd, "Fork etcd in every round");
  app.add_flag("--sites", batch.loses_sites,
               "Use three sites, mostly with copies in two, and lose one in half the rounds");
  app.add_flag("--keys", batch.uses_keys, "Use keys, sequence numbers, snapshots, leaves, conflation and replay too");
  app.add_flag("--days", batch.has_days,
               "As --keys, with epochs of sequence numbers, keys that expire and deleted names");
  app.add_flag("--counts", counts, "Print how often each fault and rare path was reached");
  app.add_option("--plant", planted, "Turn on a known bug")->check(CLI::IsMember(kPlantable));
  CLI11_PARSE(app, argc, argv);

  if (!planted.empty()) batch.planted.*kPlantable.at(planted) = true;
  if (seed)
    return run_one({*seed,
                    frames  ? Trace::frames
                    : trace ? Trace::story
                            : Trace::nothing,
                    batch.planted, batch.has_small_disks, batch.forks_etcd, batch.loses_sites, batch.uses_keys,
                    batch.has_days});
  if (std::sscanf(seeds.c_str(), "%lu..%lu", &batch.first_seed, &batch.last_seed) != 2)
    return app.exit(CLI::ValidationError("--seeds", "expected FIRST..LAST"));
  return run_many(batch, counts);
}
