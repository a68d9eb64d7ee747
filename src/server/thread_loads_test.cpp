#include "server/thread_loads.h"

#include <gmock/gmock.h>

#include <boost/json/serialize.hpp>

namespace weir::server {
namespace {

using testing::HasSubstr;

/// The report after a second in which the threads had these times.
boost::json::object report_after(const ThreadLoads::Times& times, std::uint64_t behind_ms, Duration in_rounds = {}) {
  ThreadLoads loads;
  ThreadLoads::Times at_first = times;
  for (auto& [thread, its] : at_first) its.ran = its.queued = {};
  loads.take_sample(Instant(1h), at_first, {});
  loads.take_sample(Instant(1h + 1s), times, in_rounds);
  boost::json::object report{{"warnings", boost::json::array()}, {"gauges", {{"behind_ms", behind_ms}}}};
  loads.add_to(report);
  return report;
}

std::string warnings_after(const ThreadLoads::Times& times, std::uint64_t behind_ms) {
  return boost::json::serialize(report_after(times, behind_ms).at("warnings"));
}

TEST(ThreadLoads, WorkersCountByTheirMeanAndOthersByTheBusiest) {
  const ThreadLoads::Times times{{gettid(), {"weir", 300ms, 100ms}},
                                 {-1, {"weir-worker", 900ms}},
                                 {-2, {"weir-worker", 100ms}},
                                 {-3, {"weir-accept", 600ms}},
                                 {-4, {"weir-accept", 0ms}}};
  EXPECT_EQ(boost::json::serialize(report_after(times, 0).at("threads")),
            R"([{"kind":"handshakes","busy_percent":60,"queued_percent":0},)"
            R"({"kind":"workers","busy_percent":50,"queued_percent":0},)"
            R"({"kind":"loop","busy_percent":40,"queued_percent":10}])");
}

TEST(ThreadLoads, WarnsOfABusyThreadOnlyIfEventsAreLateOrItIsFull) {
  EXPECT_EQ(warnings_after({{-1, {"weir-worker", 800ms}}}, 20), "[]");
  EXPECT_EQ(warnings_after({{-1, {"weir-worker", 300ms}}}, 2000), "[]") << "the cause is elsewhere";
  EXPECT_THAT(
      warnings_after({{-1, {"weir-worker", 800ms}}}, 2000),
      HasSubstr("limited by its workers (80% busy), and its deliveries are 2000 ms behind; give it more cores"));
  EXPECT_THAT(warnings_after({{gettid(), {"weir", 990ms}}}, 0), HasSubstr("limited by its loop (99% busy)"));
  EXPECT_THAT(warnings_after({{gettid(), {"weir", 400ms, 500ms}}}, 900), HasSubstr("50% of the time went on waiting"));
}

TEST(ThreadLoads, WorkersAreTheLimitIfRoundsFillTheTimeThoughMostAreIdle) {
  const ThreadLoads::Times times{
      {gettid(), {"weir", 500ms}}, {-1, {"weir-worker", 300ms}}, {-2, {"weir-worker", 300ms}}};
  EXPECT_THAT(boost::json::serialize(report_after(times, 2000, /*in_rounds=*/900ms).at("warnings")),
              HasSubstr("limited by its workers (90% busy), and its deliveries are 2000 ms behind; add brokers"));
}

TEST(ThreadLoads, TheKernelKnowsThisThread) { EXPECT_TRUE(os::read_thread_times().contains(gettid())); }

}  // namespace
}  // namespace weir::server
