#include <gtest/gtest.h>

#include "bench/generator/oracle/predicate.h"
#include "bench/generator/workload/shape.h"

namespace weir::bench {
namespace {

TEST(RandomLoad, HasTheFanOutThatWasAskedFor) {
  // A fan-out that is a hundred times the usual one can be measured on a small sample.
  constexpr double kFanOut = 2'000;
  constexpr int kFilters = 20'000, kEvents = 50'000, kEventsForAFilter = 200;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    const Shape shape = *random_shape(seed, kFanOut);
    const std::size_t columns = shape.columns.size();
    std::vector<Datum> events(kEvents * columns);
    Random random(seed);
    for (int i = 0; i < kEvents; ++i)
      shape.write_event(random, 20 * kSecond + i * kMillisecond / 4, std::span(events).subspan(i * columns, columns));
    double matches = 0;
    for (int filter = 0; filter < kFilters; ++filter) {
      std::string selector;
      shape.write_filter(Random(seed, filter), random.below(20 * kSecond), selector);
      const auto predicate = Predicate::parse(selector, shape.columns);
      ASSERT_TRUE(predicate) << selector;
      for (int i = random.below(kEvents - kEventsForAFilter), end = i + kEventsForAFilter; i < end; ++i)
        matches += predicate->accepts(Row(events).subspan(i * columns, columns));
    }
    EXPECT_NEAR(matches / kEventsForAFilter / kFilters * 2e6, kFanOut, kFanOut / 2) << shape.description;
  }
}

TEST(RandomLoad, IsDecidedByItsSeed) {
  EXPECT_EQ(random_shape(5, 20)->description, random_shape(5, 20)->description);
  EXPECT_NE(random_shape(5, 20)->columns, random_shape(6, 20)->columns);
}

TEST(RandomLoad, HasTheCountsAndRatesOfItsRecipe) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    const Workload workload = *make_workload({.shape = "random", .seed = seed, .seconds = 5, .scale = 0.02});
    double standing = 0, changes = 0, events = 0;
    PlannedChange change;
    for (const SubscriberPlan& plan : workload.subscribers)
      for (const auto source = plan.changes(); source->due() < workload.length; source->take(change))
        ++(source->due() == kStanding ? standing : changes);
    std::vector<Datum> row(workload.columns.size());
    for (const PublisherPlan& plan : workload.publishers)
      for (const auto source = plan.events(); source->due() < workload.length; source->take(row)) ++events;
    EXPECT_EQ(standing, 40'000);
    EXPECT_NEAR(changes, 15'000, 700);
    EXPECT_NEAR(events, 50'000, 1'000);
  }
}

}  // namespace
}  // namespace weir::bench
