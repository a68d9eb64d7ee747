#include <gtest/gtest.h>

#include <boost/json.hpp>

#include "bench/generator/measure/report.h"

namespace weir::bench {
namespace {

TEST(Histogram, APercentileIsNeverLowAndAtMostABucketHigh) {
  for (Micros latency = 0; latency < 1000 * kSecond; latency += 1 + latency / 50) {
    Histogram histogram;
    histogram.record(latency);
    histogram.record(2000 * kSecond);
    ASSERT_GE(histogram.percentile(50), latency);
    ASSERT_LE(histogram.percentile(50), latency + std::max<Micros>(32, latency / 32));
  }
}

Outcome shard(int index, Micros latency, int deliveries) {
  Outcome outcome{.run = "r", .shard_count = 2, .shards = {{.index = index, .connections = 3}}};
  for (int i = 0; i < deliveries; ++i) {
    outcome.tally.by_sites[2].record(latency);
    outcome.tally.by_second[index].record(latency);
  }
  return *from_file(to_file(outcome));
}

TEST(Merge, TakesPercentilesOverAllShardsDeliveries) {
  const auto whole = merge({shard(1, 40'000, 5), shard(0, 1'000, 995)});
  ASSERT_TRUE(whole && whole->all_right());
  const auto report = boost::json::parse(report_as_json(*whole));
  const auto figure = [&](const char* path) { return report.at_pointer(path).to_number<double>(); };
  EXPECT_EQ(figure("/connections"), 6);
  EXPECT_EQ(figure("/delivery_ms/p99"), 1.024);
  EXPECT_EQ(figure("/delivery_ms/worst_second_p99"), 40);
  EXPECT_EQ(figure("/delivery_ms_by_sites/0-2/max"), 40);
}

TEST(Merge, FailsARunWithAShardAbsentOrAnythingWrong) {
  EXPECT_FALSE(merge({shard(0, 1, 1)})->all_right());
  Outcome failing = shard(1, 1, 1);
  failing.tally.findings.note(Wrong::missing, "one");
  EXPECT_FALSE(merge({shard(0, 1, 1), *from_file(to_file(failing))})->all_right());
}

TEST(Merge, RefusesFilesThatDoNotBelongTogether) {
  Outcome other_run = shard(1, 1, 1);
  other_run.run = "other";
  EXPECT_FALSE(merge({shard(0, 1, 1), other_run}));
  EXPECT_FALSE(merge({shard(0, 1, 1), shard(0, 1, 1)}));
  EXPECT_FALSE(from_file("{\"run\": 3}"));
}

}  // namespace
}  // namespace weir::bench
