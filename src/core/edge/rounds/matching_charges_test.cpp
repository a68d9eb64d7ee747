#include "core/edge/rounds/matching_charges.h"

#include <gtest/gtest.h>

#include "core/edge/sessions/metrics.h"

namespace weir {
namespace {

TEST(MatchingCharges, TheFasterTheFeedTheLessWorkForAnEventIsOrdinary) {
  Context context{.clock = {.now = Instant{1h}}};
  context.clock.housekeeping = true;
  MatchingCharges charges(context);
  const auto after_a_second_of = [&](std::uint64_t events) {
    context.clock.now += 1s;
    context.telemetry.counters[metric::events_pulled] += events;
    charges.charge_tenants();
    return charges.most_ordinary_work();
  };
  EXPECT_NEAR(after_a_second_of(100'000), 5000, 1) << "that is half of its one thread";
  EXPECT_EQ(after_a_second_of(5'000'000), 2000u);
  EXPECT_EQ(after_a_second_of(0), MatchingWork::kMostOrdinaryWork);
}

}  // namespace
}  // namespace weir
