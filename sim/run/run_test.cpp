#include <gmock/gmock.h>

#include <thread>

#include "sim/run/batch.h"

namespace weir::sim {
namespace {

BatchOptions seeds(std::uint64_t first, std::uint64_t last) {
  return {first, last, std::clamp(std::thread::hardware_concurrency(), 1u, 8u)};
}

void fail(std::uint64_t seed, const Violation& violation) {
  ADD_FAILURE() << "weir_sim --seed " << seed << " breaks " << violation.promise << ": " << violation.detail;
}

TEST(Simulation, KeepsEveryPromise) {
  const Tally tally = run_batch(seeds(1, 200), fail);
  EXPECT_GT(tally.counts.at("checked.owed_deliveries").times, 10'000);
}

TEST(Simulation, RepeatsItselfToTheByte) {
  BatchOptions options = seeds(201, 220);
  options.twice = true;
  run_batch(options, fail);
}

/// The promise that the first seed to fail breaks.
std::string caught(PlantedBugs planted) {
  BatchOptions options = seeds(1, 5000);
  options.planted = planted;
  options.stop_after_failures = 1;
  const Tally tally = run_batch(options, [](std::uint64_t, const Violation&) {});
  return tally.failures.empty() ? "none" : tally.failures.begin()->second.promise;
}

TEST(PlantedBug, AcknowledgingACoveredChangeLocallyLosesAnEvent) {
  EXPECT_EQ(caught({.acknowledge_covered_change_locally = true}), "no_loss");
}

TEST(PlantedBug, NarrowingBeforeTheSwapLosesAnEvent) { EXPECT_EQ(caught({.narrow_before_swap = true}), "no_loss"); }

TEST(PlantedBug, AnsweringAFenceWithoutTheBackupLosesAnEvent) {
  EXPECT_EQ(caught({.answer_fence_without_backup = true}), "no_loss");
}

TEST(PlantedBug, AcknowledgingWithOneCopyLosesAnEvent) {
  // If the lost entry is the one that records a name, its client is told of that before any event is missed.
  EXPECT_THAT(caught({.acknowledge_with_one_copy = true}), testing::AnyOf("no_loss", "answers"));
}

}  // namespace
}  // namespace weir::sim
