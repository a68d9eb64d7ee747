#include "core/edge/progress/delivery_reporter.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

class DeliveryReporterTest : public testing::Test {
 protected:
  DeliveryReporterTest() {
    member.name = "member";
    reporter.is_due(offset_vector_at({head}));
  }

  /// In each interval so many samples are for `member`'s subscriptions to that publisher. Returns the last report.
  flow::Delivered work_for(Duration time, const std::string& publisher, std::size_t count, Duration lateness = {}) {
    std::vector<flow::Delivered> reports;
    for (const Instant end = clock.now + time; clock.now < end;) {
      clock.now += flow::Delivered::kInterval;
      ++head;
      std::vector<WorkSample> samples(count, {0, publisher, &member});
      reports =
          reporter.report({.delivered = offset_vector_at({head}), .received = {head}, .lateness = lateness}, samples);
    }
    return reports.at(0);
  }

  Account member;
  TurnClock clock;
  DeliveryReporter reporter{clock};
  Offset head = 1;
};

TEST_F(DeliveryReporterTest, HoldsATenantsBacklogAgainstItsPublishersOnlyWhileTheirEventsAreTheCause) {
  EXPECT_EQ(work_for(1s, "member/orders", 100).tenant, "member");
  EXPECT_EQ(reporter.tenant_that_overloads_itself(), &member);
  for (const char* feed : {"exchange/prices", "prices"}) {
    EXPECT_EQ(work_for(1s, feed, 100).tenant, "member") << "it must still not slow anybody else";
    EXPECT_EQ(reporter.tenant_that_overloads_itself(), nullptr);
  }
}

TEST_F(DeliveryReporterTest, AnEdgeWhoseEventsQueueIsFullyLoadedWhateverItHasDoneBefore) {
  work_for(2s, "prices", 300);
  EXPECT_NEAR(work_for(2s, "prices", 100).load_percent, 33, 3);
  EXPECT_EQ(work_for(20ms, "prices", 100, /*lateness=*/80ms).load_percent, 100u);
}

TEST_F(DeliveryReporterTest, SaysHowMuchOfTheTimeItWasBusy) {
  EXPECT_EQ(work_for(1s, "prices", 100).busy_permille, 250u);
}

}  // namespace
}  // namespace weir
