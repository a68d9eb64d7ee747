#include "matching/summary/ledger.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace weir::summary {
namespace {

class LedgerTest : public testing::Test {
 protected:
  /// Reads like "+0 +2 -1 ".
  std::string changes() {
    std::string told;
    ledger.take_changes(
        render, [&](EntryId id, const Term&) { told += fmt::format("+{} ", id); },
        [&](EntryId id) { told += fmt::format("-{} ", id); });
    return told;
  }

  void open_and_send(int count) {
    while (count-- > 0) ledger.open(0);
    changes();
  }

  Term term;
  Ledger::Render render = [this](Ledger::Owner, EntryId) -> const Term& { return term; };
  Ledger ledger;
};

TEST_F(LedgerTest, ReportsWideningsThenNarrowingsThenDropsEachOnce) {
  open_and_send(3);
  ledger.close(0);
  EXPECT_EQ(ledger.narrow(ledger.narrow(1)), 1u);
  EXPECT_EQ(ledger.widen(ledger.widen(2)), 2u);
  EXPECT_EQ(changes(), "+2 +1 -0 ");
  EXPECT_EQ(changes(), "");
}

TEST_F(LedgerTest, MovesAnEntryThatBothGrowsAndShrinksToANewId) {
  open_and_send(2);
  EXPECT_EQ(ledger.narrow(ledger.widen(0)), 2u);
  EXPECT_EQ(ledger.widen(ledger.narrow(1)), 3u);
  EXPECT_EQ(changes(), "+2 +3 -0 -1 ");
}

TEST_F(LedgerTest, UsesAnIdAgainOnlyOnceItsDropIsReported) {
  open_and_send(1);
  ledger.close(0);
  EXPECT_EQ(ledger.open(0), 1u);
  changes();
  EXPECT_EQ(ledger.open(0), 0u);
}

TEST_F(LedgerTest, DropsAShortLivedEntryOnlyIfAReceiverWasShownIt) {
  ledger.close(ledger.open(0));
  EXPECT_EQ(changes(), "");

  const EntryId id = ledger.open(0);
  ledger.for_each_entry(render, [](EntryId, const Term&) {});
  ledger.close(id);
  EXPECT_EQ(changes(), "-0 ");
}

TEST_F(LedgerTest, SaysNothingOfAWithheldEntryUntilItIsReleased) {
  const EntryId id = ledger.widen(ledger.open_withheld(0));
  ledger.for_each_entry(render, [](EntryId, const Term&) { ADD_FAILURE(); });
  EXPECT_EQ(changes(), "");
  ledger.release(id);
  EXPECT_EQ(changes(), "+0 ");
}

}  // namespace
}  // namespace weir::summary
