#include "core/transit/stream/takeover_recorder.h"

#include <gtest/gtest.h>

#include "tests/support/test_primary.h"

namespace weir {
namespace {

class TakeoverRecorderTest : public testing::Test, protected TestPrimary {
 protected:
  static constexpr LogId kGroup{3};

  Replica& replica = *primary.replica;
  const PublisherTable& table = static_cast<const PublisherTable&>(replica.state_machine());
  Takeovers takeovers;
  TakeoverRecorder recorder{takeovers, replica, table};
};

TEST_F(TakeoverRecorderTest, FencesWaitFromTheNewsUntilItsNoteIsSaved) {
  EXPECT_TRUE(recorder.are_all_saved());
  takeovers.note(kGroup, 10);
  EXPECT_FALSE(recorder.are_all_saved());
  EXPECT_TRUE(recorder.record());
  EXPECT_FALSE(recorder.record());
  EXPECT_FALSE(recorder.are_all_saved());
  run_for(50ms);
  EXPECT_TRUE(recorder.are_all_saved());
}

TEST_F(TakeoverRecorderTest, ALaterPrimaryKnowsWhatIsLoggedAndWaitsForItWithoutLoggingItAgain) {
  takeovers.note(kGroup, 10);
  recorder.record();
  Takeovers of_successor;
  TakeoverRecorder successor{of_successor, replica, table};
  EXPECT_EQ(of_successor.revision_of(kGroup), 10u);
  EXPECT_FALSE(successor.record());
  EXPECT_FALSE(successor.are_all_saved());
  run_for(50ms);
  EXPECT_TRUE(successor.are_all_saved());
}

}  // namespace
}  // namespace weir
