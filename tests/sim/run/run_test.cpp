#include <gmock/gmock.h>

#include <thread>

#include "tests/sim/run/batch.h"

namespace weir::sim {
namespace {

BatchOptions seeds(std::uint64_t first, std::uint64_t last) {
  return {first, last, std::clamp(std::thread::hardware_concurrency(), 1u, 8u)};
}

void fail(std::uint64_t seed, const Violation& violation) {
  ADD_FAILURE() << "weir_sim --seed " << seed << " breaks " << violation.promise << ": " << violation.detail;
}

TEST(Simulation, KeepsEveryPromise) {
  const BatchResult result = run_batch(seeds(1, 200), fail);
  EXPECT_GT(result.counts.at("checked.owed_deliveries").times, 10'000);
}

TEST(Simulation, KeepsEveryPromiseWhileEtcdIsForked) {
  BatchOptions options = seeds(1, 40);
  options.forks_etcd = true;
  EXPECT_GT(run_batch(options, fail).counts.at("round.etcd_forks").times, 40);
}

TEST(Simulation, ABrokerThatHasJustRebuiltAForkedEtcdIsNotTakenToHaveMissedARestore) {
  BatchOptions options = seeds(910'245, 910'245);
  options.forks_etcd = true;
  EXPECT_FALSE(run_batch(options, fail).counts.contains("broker.folder_missed_a_restore"));
}

TEST(Simulation, ABrokerWithAnEmptiedDiskIsNotTakenToHaveMissedARestore) {
  EXPECT_FALSE(run_batch(seeds(1'320'528, 1'320'528), fail).counts.contains("broker.folder_missed_a_restore"));
}

TEST(Simulation, KeepsEveryPromiseWhileSitesAreLost) {
  BatchOptions options = seeds(1, 80);
  options.loses_sites = true;
  EXPECT_GT(run_batch(options, fail).counts.at("round.site_lost.two_sites").times, 40);
}

TEST(Simulation, RepeatsNothingToASessionThatFellBehindWithAChangeOpenAndThenClosed) {
  EXPECT_EQ(run_batch(seeds(38153637, 38153637), fail).seeds, 1);
}

TEST(Simulation, RepeatsItselfToTheByte) {
  BatchOptions options = seeds(201, 220);
  options.twice = true;
  run_batch(options, fail);
}

class PlantedBug : public testing::Test {
#ifdef WEIR_SANITIZED
  void SetUp() override { GTEST_SKIP() << "the search passes over every crash, a sanitizer's report included"; }
#endif
};

/// A planted bug may break other promises first, so this looks on until it finds a loss.
bool loses_an_event(PlantedBugs planted) {
  BatchOptions options = seeds(1, 5000);
  options.planted = planted;
  options.stop_after_failures = 1;
  bool lost = false;
  const auto judge = [&](std::uint64_t, const Violation& violation) { lost |= violation.promise == "no_loss"; };
  while (!lost && options.first_seed <= options.last_seed) options.first_seed += run_batch(options, judge).seeds;
  return lost;
}

TEST_F(PlantedBug, AcknowledgingACoveredChangeLocallyLosesAnEvent) {
  EXPECT_TRUE(loses_an_event({.acknowledge_covered_change_locally = true}));
}

TEST_F(PlantedBug, NarrowingBeforeTheSwapLosesAnEvent) { EXPECT_TRUE(loses_an_event({.narrow_before_swap = true})); }

TEST_F(PlantedBug, AnsweringAFenceWithoutTheBackupLosesAnEvent) {
  EXPECT_TRUE(loses_an_event({.answer_fence_without_backup = true}));
}

TEST_F(PlantedBug, AcknowledgingWithOneCopyLosesAnEvent) {
  EXPECT_TRUE(loses_an_event({.acknowledge_with_one_copy = true}));
}

TEST_F(PlantedBug, ConfirmingAWriteToEtcdWithoutTheWitnessesLosesAnEvent) {
  EXPECT_TRUE(loses_an_event({.confirm_writes_alone = true}));
}

}  // namespace
}  // namespace weir::sim
