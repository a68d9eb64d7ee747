#include "bench/generator/bench.h"

#include <gmock/gmock.h>

#include <future>

#include "bench/generator/fake_broker.h"
#include "bench/generator/shards/shard_group.h"

namespace weir::bench {
namespace {

using Fault = FakeBroker::Fault;
using Counts = std::map<std::string, std::uint64_t>;

class Bench : public testing::Test {
 protected:
  Options small_run(const FakeBroker& broker) {
    return {.recipe = {.seed = 5,
                       .seconds = 0.5,
                       .subscribers = 12,
                       .subscriptions = 60,
                       .events = 2'000,
                       .changes = 200,
                       .fanout = 5'000,
                       .recorders = 1},
            .brokers = {broker.address()},
            .threads = 2,
            .quiet = true,
            .interrupts = &interrupts_};
  }

  static Counts wrong_in(const Result<Outcome>& outcome) {
    if (!outcome) return {{outcome.error().message, 1}};
    Counts wrong;
    for (std::size_t kind = 0; kind < kWrongNames.size(); ++kind)
      if (const auto count = outcome->tally.findings.counts[kind]) wrong[kWrongNames[kind]] = count;
    EXPECT_EQ(outcome->all_right(), wrong.empty());
    return wrong;
  }

  Counts wrong_with(Fault fault) { return wrong_in(run(small_run(FakeBroker(fault)))); }

  /// Each of three shards has one site's publishers, and the first has all the subscribers.
  Result<Outcome> run_in_shards(Fault fault) {
    const FakeBroker broker(fault);
    Options options = small_run(broker);
    options.shard_count = 3;
    options.reference_port = ShardGroup::Listeners::open("127.0.0.1", 0)->stream.port();
    std::vector<std::future<Result<Outcome>>> shards;
    for (; options.shard < options.shard_count; ++options.shard)
      shards.push_back(std::async(std::launch::async, run, options));
    std::vector<Outcome> parts;
    for (auto& shard : shards)
      if (auto part = shard.get()) parts.push_back(*from_file(to_file(*part)));
    return merge(std::move(parts));
  }

  std::atomic<int> interrupts_ = 0;
};

TEST_F(Bench, FindsNothingWrongWithAFaultlessBrokerAndCleansUp) {
  FakeBroker broker(Fault::none);
  const auto outcome = run(small_run(broker));
  ASSERT_EQ(wrong_in(outcome), Counts());
  EXPECT_EQ(outcome->tally.subscriptions, 61);
  EXPECT_GT(outcome->tally.events_acked, 800);
  EXPECT_GE(outcome->tally.findings.owed, outcome->tally.events_acked);
  EXPECT_EQ(broker.stop_and_count_sessions(), 0);
}

TEST_F(Bench, CatchesADroppedEvent) { EXPECT_EQ(wrong_with(Fault::drop), (Counts{{"missing", 1}})); }
TEST_F(Bench, CatchesARepeatedEvent) { EXPECT_EQ(wrong_with(Fault::repeat), (Counts{{"duplicate", 1}})); }
TEST_F(Bench, CatchesAReorderedEvent) { EXPECT_EQ(wrong_with(Fault::reorder), (Counts{{"out_of_order", 1}})); }
TEST_F(Bench, CatchesAnAlteredEvent) { EXPECT_EQ(wrong_with(Fault::alter), (Counts{{"altered", 1}})); }

TEST_F(Bench, CatchesAnUnwantedEvent) {
  const FakeBroker broker(Fault::unwanted);
  Options options = small_run(broker);
  options.recipe.recorders = 2;  // So that there is something which the victim does not want.
  EXPECT_EQ(wrong_in(run(options)), (Counts{{"unwanted", 1}}));
}

TEST_F(Bench, ShardsAuditEachOthersEvents) {
  const auto outcome = run_in_shards(Fault::none);
  ASSERT_EQ(wrong_in(outcome), Counts());
  EXPECT_GT(outcome->tally.events_acked, 800);
  EXPECT_GE(outcome->tally.findings.owed, outcome->tally.events_acked);
  EXPECT_EQ(wrong_in(run_in_shards(Fault::drop)), (Counts{{"missing", 1}}));
}

}  // namespace
}  // namespace weir::bench
