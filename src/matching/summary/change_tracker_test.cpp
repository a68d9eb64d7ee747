#include "matching/summary/change_tracker.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace weir::summary {
namespace {

class ChangeTrackerTest : public testing::Test {
 protected:
  /// Reads like "+0 +2 -1 ".
  std::string changes() {
    std::string told;
    tracker.take_changes(
        render, [&](EntryId id, const Term&) { told += fmt::format("+{} ", id); },
        [&](EntryId id) { told += fmt::format("-{} ", id); });
    return told;
  }

  void open_and_send(int count) {
    while (count-- > 0) tracker.open(0);
    changes();
  }

  SummaryEntry term;
  ChangeTracker::Render render = [this](ChangeTracker::Owner, EntryId) -> const SummaryEntry& { return term; };
  ChangeTracker tracker;
};

TEST_F(ChangeTrackerTest, ReportsWideningsThenNarrowingsThenDropsEachOnce) {
  open_and_send(3);
  tracker.close(0);
  EXPECT_EQ(tracker.narrow(tracker.narrow(1)), 1u);
  EXPECT_EQ(tracker.widen(tracker.widen(2)), 2u);
  EXPECT_EQ(changes(), "+2 +1 -0 ");
  EXPECT_EQ(changes(), "");
}

TEST_F(ChangeTrackerTest, MovesAnEntryThatBothGrowsAndShrinksToANewId) {
  open_and_send(2);
  EXPECT_EQ(tracker.narrow(tracker.widen(0)), 2u);
  EXPECT_EQ(tracker.widen(tracker.narrow(1)), 3u);
  EXPECT_EQ(changes(), "+2 +3 -0 -1 ");
}

TEST_F(ChangeTrackerTest, UsesAnIdAgainOnlyOnceItsDropIsReported) {
  open_and_send(1);
  tracker.close(0);
  EXPECT_EQ(tracker.open(0), 1u);
  changes();
  EXPECT_EQ(tracker.open(0), 0u);
}

TEST_F(ChangeTrackerTest, DropsAShortLivedEntryOnlyIfAReceiverWasShownIt) {
  tracker.close(tracker.open(0));
  EXPECT_EQ(changes(), "");

  const EntryId id = tracker.open(0);
  tracker.for_each_entry(render, [](EntryId, const Term&) {});
  tracker.close(id);
  EXPECT_EQ(changes(), "-0 ");
}

TEST_F(ChangeTrackerTest, SaysNothingOfAWithheldEntryUntilItIsReleased) {
  const EntryId id = tracker.widen(tracker.open_withheld(0));
  tracker.for_each_entry(render, [](EntryId, const Term&) { ADD_FAILURE(); });
  EXPECT_EQ(changes(), "");
  tracker.release(id);
  EXPECT_EQ(changes(), "+0 ");
}

}  // namespace
}  // namespace weir::summary
