#include "admin/status/overview.h"

#include <gtest/gtest.h>

#include <boost/json/parse.hpp>

namespace weir::admin {
namespace {

Health cluster_of(std::initializer_list<std::string_view> reports) {
  Health health;
  for (const std::string_view text : reports) {
    const boost::json::value report = boost::json::parse(text);
    health.brokers.push_back({.name = std::string(report.at("broker").as_string())});
    health.brokers.back().take_report(report);
  }
  return health;
}

TEST(Overview, EachBrokersRateIsByItsOwnClock) {
  const Overview overview =
      Overview::between(cluster_of({R"({"broker":"a","uptime_ms":1000,"counters":{"changes":10}})",
                                    R"({"broker":"b","uptime_ms":50000,"counters":{"changes":0}})"}),
                        cluster_of({R"({"broker":"a","uptime_ms":3000,"counters":{"changes":110}})",
                                    R"({"broker":"b","uptime_ms":50500,"counters":{"changes":100}})"}));
  EXPECT_EQ(overview.brokers[0].figures.changes, 50);
  EXPECT_EQ(overview.total.changes, 250);
}

TEST(Overview, ARestartedBrokerHasNoRatesButKeepsItsGauges) {
  const Overview overview = Overview::between(
      cluster_of({R"({"broker":"a","incarnation":"1","uptime_ms":100,"counters":{"changes":1}})"}),
      cluster_of(
          {R"({"broker":"a","incarnation":"2","uptime_ms":900,"counters":{"changes":9},"gauges":{"sessions":4}})"}));
  EXPECT_FALSE(overview.has_rates);
  EXPECT_EQ(overview.total.changes, 0);
  EXPECT_EQ(overview.total.sessions, 4);
}

TEST(Overview, PercentilesAreOfTheIntervalAloneAndOfAllBrokersTogether) {
  // Bucket 36 is 1.024 to 1.28 ms, and 48 is 8.192 to 10.24.
  const Overview overview = Overview::between(
      cluster_of({R"({"broker":"a","uptime_ms":1,"timings":{"change":{"first":48,"counts":[5000]}}})",
                  R"({"broker":"b","uptime_ms":1})"}),
      cluster_of({R"({"broker":"a","uptime_ms":2,"timings":{"change":{"first":48,"counts":[5002]}}})",
                  R"({"broker":"b","uptime_ms":2,"timings":{"change":{"first":36,"counts":[98]}}})"}));
  EXPECT_NEAR(*overview.total.change.p50_ms, 1.15, 0.01);
  EXPECT_NEAR(*overview.total.change.p99_ms, 9.216, 0.01);
  EXPECT_FALSE(overview.total.publish.p99_ms);
}

TEST(Overview, ALinkAddsUpItsFlowsEvenWhenOneIsReplaced) {
  const Overview overview =
      Overview::between(cluster_of({R"({"broker":"a","uptime_ms":0,"links":[{"peer":"b","flow":1,"forwarded":900},
                                                         {"peer":"b","flow":2,"forwarded":10}]})"}),
                        cluster_of({R"({"broker":"a","uptime_ms":1000,"links":[{"peer":"b","flow":3,"forwarded":5},
                                                            {"peer":"b","flow":2,"forwarded":30}]})"}));
  ASSERT_EQ(overview.links.size(), 1u);
  EXPECT_EQ(overview.links[0].forwarded, 25);
}

TEST(Overview, AStreamIsDescribedByItsNewestEpoch) {
  const Overview overview = Overview::between(
      {}, cluster_of({R"({"broker":"b","logs":[{"log":"stream-0","role":"primary","epoch":2,"partner":"c"}]})",
                      R"({"broker":"a","logs":[{"log":"stream-0","role":"primary","epoch":1,"partner":"b"}]})"}));
  ASSERT_EQ(overview.streams.size(), 1u);
  EXPECT_EQ(overview.streams[0].primary, "b");
  EXPECT_EQ(overview.streams[0].backup, "c");
}

}  // namespace
}  // namespace weir::admin
