#include <gmock/gmock.h>

#include "tests/sim/check/checkers.h"

namespace weir::sim {
namespace {

/// One key has the levels 6 and 7, then a snapshot is taken of "level >= 5", and then come 8, 1 and 9.
class KeyChecker : public testing::Test {
 protected:
  KeyChecker() {
    publish(6);
    publish(7);
    const LogicalTime sent = history.now();
    const Change& change = process.changes.emplace_back(
        Change{{sent, history.now()}, ChangeOp::subscribe, 1, {{Clause{.at_least = 5}}}, false, {true, true}});
    process.snapshots.push_back({&change, {receipt(1)}, Code::ok});
    for (const double level : {8, 1, 9}) publish(level);
    process.receipts.push_back(receipt(2));
    process.leaves.push_back({history.now(), "feed", 4, "oak", {1}});
    process.receipts.push_back(receipt(4));
  }
  void publish(double level) {
    const std::uint64_t serial = history.events.size();
    const LogicalTime sent = history.now();
    history.events.push_back({{sent, history.now()}, serial, "feed", 0, {"oak", level}, Code::ok, serial + 1, true});
  }
  Receipt receipt(std::uint64_t serial) { return {history.now(), "feed", serial + 1, serial, true, {1}}; }
  std::set<std::string> broken() const {
    std::set<std::string> promises;
    for (const Violation& violation : check_keys(history, /*finished=*/true)) promises.insert(violation.promise);
    return promises;
  }

  History history;
  SessionIncarnation& process = history.sessions.emplace_back().incarnations.emplace_back();
};

TEST_F(KeyChecker, PassesARightHistory) { EXPECT_THAT(broken(), testing::IsEmpty()); }

TEST_F(KeyChecker, CatchesAStaleRowAMissingOneAndOneThatAnEventRepeats) {
  for (const auto& rows : std::vector<std::vector<Receipt>>{{receipt(0)}, {}, {receipt(2)}}) {
    process.snapshots[0].rows = rows;
    EXPECT_THAT(broken(), testing::ElementsAre("snapshot"));
  }
}

TEST_F(KeyChecker, CatchesAGapAfterTheSnapshot) {
  process.receipts.erase(process.receipts.begin());
  EXPECT_THAT(broken(), testing::ElementsAre("snapshot"));
}

TEST_F(KeyChecker, CatchesAFalseLeaveAndAMissingOne) {
  process.leaves[0].number = 3;
  EXPECT_THAT(broken(), testing::ElementsAre("leaves"));
  process.leaves.clear();
  EXPECT_THAT(broken(), testing::ElementsAre("leaves"));
}

TEST_F(KeyChecker, CatchesAValueThatExpiresTooSoonOrNever) {
  history.events[4].expires = true;
  EXPECT_THAT(broken(), testing::ElementsAre("expiry"));
  process.leaves.push_back({history.now(), "feed", 6, "oak", {1}});
  history.events[4].old_enough = history.now();
  EXPECT_THAT(broken(), testing::ElementsAre("expiry"));
  process.leaves.back().at = history.now();
  EXPECT_THAT(broken(), testing::IsEmpty());
}

TEST_F(KeyChecker, CatchesAValueThatOutlivesItsName) {
  const LogicalTime sent = history.now();
  history.deletions["feed"].push_back({sent, history.now()});
  EXPECT_THAT(broken(), testing::ElementsAre("expiry"));
  process.leaves.push_back({history.now(), "feed", 6, "oak", {1}});
  EXPECT_THAT(broken(), testing::IsEmpty());
}

TEST_F(KeyChecker, CatchesAMissingLastValue) {
  process.receipts.pop_back();
  EXPECT_THAT(broken(), testing::ElementsAre("last_value"));
}

}  // namespace
}  // namespace weir::sim
