#include "core/edge/retention/fault_timer.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

/// A session whose streams gain 100 entries a round.
class AFaultTimer : public testing::Test {
 protected:
  enum class Who { nobody, client, absent_client };

  AFaultTimer() { pass(1, Who::nobody, 100); }

  void pass(int rounds, Who at_fault, std::uint64_t read_each_round) {
    for (; rounds > 0; --rounds) {
      backlog_ += 100;
      backlog_ -= std::min(backlog_, read_each_round);
      timer.add({.length = 1s,
                 .was_present = at_fault != Who::absent_client,
                 .was_at_fault = at_fault != Who::nobody,
                 .unconfirmed = backlog_,
                 .unsent = backlog_,
                 .has_advanced = read_each_round > 0,
                 .lag = 10ms * Duration::rep(backlog_)});
    }
  }

  FaultTimer timer;

 private:
  std::uint64_t backlog_ = 0;
};

TEST_F(AFaultTimer, CountsAnAbsenceOnlyOnceTheNextRoundHasConfirmedIt) {
  pass(5, Who::absent_client, 0);
  EXPECT_EQ(timer.away(), 5s);
  EXPECT_EQ(timer.proven(), 4s);
}

TEST_F(AFaultTimer, StandsStillWhileTheClusterIsAtFault) {
  pass(3, Who::client, 0);
  pass(100, Who::nobody, 0);
  EXPECT_EQ(timer.behind(), 3s);
  EXPECT_EQ(timer.proven(), 0s);
}

TEST_F(AFaultTimer, DoesNotChargeForWorkingOffWhatAnOutageLeft) {
  pass(100, Who::nobody, 0);
  pass(500, Who::client, 110);
  EXPECT_EQ(timer.behind(), 0s);
}

TEST_F(AFaultTimer, ChargesForLosingGroundAfterAnOutage) {
  pass(100, Who::nobody, 0);
  pass(20, Who::client, 90);
  EXPECT_EQ(timer.behind(), 20s);
}

TEST_F(AFaultTimer, NeverChargesMoreThanTheLag) {
  pass(100, Who::client, 90);
  EXPECT_EQ(timer.behind(), 10s);
}

TEST_F(AFaultTimer, IsNotClearedByAVisitThatReadsOnlyALittle) {
  pass(50, Who::absent_client, 0);
  pass(1, Who::nobody, 200);
  EXPECT_EQ(timer.away(), 0s);
  EXPECT_EQ(timer.behind(), 49s);
  pass(1, Who::nobody, 5000);
  EXPECT_EQ(timer.behind(), 0s);
}

}  // namespace
}  // namespace weir
