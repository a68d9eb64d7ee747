#include "core/cluster/restores.h"

#include <gtest/gtest.h>

#include "core/cluster/token_cipher.h"

namespace weir {
namespace {

using Loss = LogStart::Loss;

class RestoresTest : public testing::Test {
 protected:
  /// Adds a start in the next epoch, which went on from the fifth entry of the last.
  void add(LogStart start) {
    const Epoch epoch = history.starts().size() + 1;
    start.previous = offset_at(epoch, 5);
    start.first = offset_at(epoch + 1, 6);
    history.note(start);
  }
  void show(LogPosition position, Offset recorded_at) {
    if (const auto proved = history.proved_by(position)) history.note(history.recorded_at(recorded_at, *proved));
  }

  Context context;
  Membership& membership = context.cluster.membership;
  Restores& restores = context.restores;
  LogHistory history;
  const Offset later = offset_at(9, 100);
};

TEST_F(RestoresTest, ABreakByHearsayBeginsATimelineOnlyOnceAReceiptHasProvedItAndThatIsSaved) {
  add({.id = 200, .loss = Loss::since_backup, .is_inferred = true});
  restores.hear_from(history, later);
  EXPECT_EQ(restores.timeline(), 0u);
  show({0, offset_at(1, 6)}, later + 1);
  restores.hear_from(history, later);
  EXPECT_EQ(restores.timeline(), 0u);
  restores.hear_from(history, later + 1);
  EXPECT_EQ(restores.timeline(), 200u);
}

TEST_F(RestoresTest, ALoneBreakExplainsOnlyWhatTheStartThatItLostMayHaveHad) {
  add({.id = 300, .loss = Loss::last_entries, .is_lone = true, .lost = {200, {100, offset_at(2, 9)}}});
  EXPECT_FALSE(history.proved_by({0, offset_at(1, 5)}));
  EXPECT_FALSE(history.proved_by({100, offset_at(2, 9)}));
  EXPECT_FALSE(history.proved_by({200, offset_at(3, 10)}));
  EXPECT_FALSE(history.proved_by({100, offset_at(2, 10)}).value().is_lone);
  EXPECT_FALSE(history.proved_by({0, offset_at(1, 6)}).value().is_lone);
}

TEST_F(RestoresTest, ALaterBreakThatIsLoneOrByHearsayDoesNotHideAnEarlierOne) {
  add({.id = 100, .loss = Loss::since_backup});
  add({.id = 200, .loss = Loss::since_backup, .is_lone = true});
  add({.id = 300, .loss = Loss::since_backup, .is_inferred = true});
  restores.hear_from(history, later);
  EXPECT_EQ(restores.timeline(), 100u);
}

TEST_F(RestoresTest, AnUpgradeDoesNotTellAgainOfWhatTheLastReleaseHadJudged) {
  add({.id = 10});
  add({.id = 990, .last_seen = 1});
  add({.id = 5000, .loss = Loss::last_entries, .last_seen = 3});
  add({.id = 9000, .last_seen = 4});
  membership.old_restore = {1000, 1};
  membership.old_lone_breaks = {5003};
  restores.hear_from(history, later);
  EXPECT_EQ(restores.timeline(), 1000u);
  EXPECT_FALSE(restores.is_timeline_unreported());
  EXPECT_EQ(restores.start_after_restore(history)->id, 990u);
  restores.hear_of(1001);
  EXPECT_EQ(restores.start_after_restore(history)->id, 9000u);
}

TEST_F(RestoresTest, ABranchReadsTheTokensOfItsAncestorsAndOfNobodyElse) {
  const TokenCipher cipher(context, "test");
  const auto token_of = [&](std::vector<std::uint64_t> branches) {
    membership.branches = std::move(branches);
    return cipher.encrypt(std::array<std::uint64_t, 1>{7});
  };
  const std::string original = token_of({}), sibling = token_of({3}), child = token_of({1, 2, 4});
  const std::string parent = token_of({1}), own = token_of({1, 2});
  std::array<std::uint64_t, 1> read{};
  for (const std::string& token : {original, parent, own}) {
    EXPECT_TRUE(cipher.decrypt(token, read));
    EXPECT_EQ(std::exchange(read[0], 0), 7u);
    EXPECT_FALSE(cipher.is_of_another_branch(token, 1));
  }
  for (const std::string& token : {sibling, child}) {
    EXPECT_FALSE(cipher.decrypt(token, read));
    EXPECT_TRUE(cipher.is_of_another_branch(token, 1));
    EXPECT_FALSE(cipher.decrypt(token.substr(sizeof(std::uint64_t)), read));
  }
}

}  // namespace
}  // namespace weir
