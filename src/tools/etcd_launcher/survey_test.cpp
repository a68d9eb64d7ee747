#include "tools/etcd_launcher/survey.h"

#include <gmock/gmock.h>

namespace weir::launcher {
namespace {

using enum Presence;
using testing::HasSubstr;
using testing::Optional;

std::optional<Duration> wait_with(std::vector<Presence> others) { return Survey{others}.wait_before_founding(); }

TEST(Founding, NeedsAMajorityWithNoDataAndWaitsLongerIfSomeAreMissing) {
  EXPECT_FALSE(wait_with({unreachable, unreachable}));
  EXPECT_FALSE(wait_with({empty, unreachable, unreachable, unreachable}));
  EXPECT_TRUE(wait_with({empty, empty, unreachable, unreachable}));
  EXPECT_LT(wait_with({empty, empty}).value(), wait_with({empty, unreachable}).value());
}

TEST(Founding, IsRuledOutByAnyMemberWithData) {
  EXPECT_FALSE(wait_with({empty, has_data}));
  EXPECT_FALSE(wait_with({empty, damaged}));
  EXPECT_FALSE(wait_with({empty, empty, empty, has_data}));
}

TEST(Founding, TakesTheTokenOfTheMemberWhoseNameSortsFirst) {
  Survey survey{.others = {empty, empty}, .first_empty = "b"};
  EXPECT_TRUE(survey.is_our_turn_to_propose("a"));
  EXPECT_FALSE(survey.is_our_turn_to_propose("c"));
  survey.proposal = {.from = "b", .our_id = 7};
  EXPECT_FALSE(survey.is_our_turn_to_propose("a"));
  EXPECT_FALSE(survey.has_rival_proposal("c", 7));
  EXPECT_TRUE(survey.has_rival_proposal("c", 8));
  EXPECT_FALSE(survey.has_rival_proposal("a", 8));
}

/// Two members that start together may both be replaying their logs, and then each looks like a founder.
TEST(Founding, NeverDisplacesALogThatALeaderHasWrittenTo) {
  const Survey survey{.others = {empty, empty}, .proposal = Proposal{.from = "a", .our_id = 7}};
  EXPECT_TRUE(survey.must_give_way("b", {.member = 8, .index = 3, .term = 1, .commit = 3}));
  EXPECT_FALSE(survey.must_give_way("b", {.member = 8, .index = 900, .term = 5, .commit = 900}));
  EXPECT_FALSE(survey.must_give_way("b", {.member = 8, .index = 4, .term = 2, .commit = 3}));
}

TEST(AnElection, IsAwaitedOnlyIfTheOthersCanHoldOne) {
  EXPECT_TRUE((Survey{{has_data, has_data}}.others_can_elect()));
  EXPECT_FALSE((Survey{{has_data, empty}}.others_can_elect()));
  EXPECT_FALSE((Survey{{has_data}}.others_can_elect()));
}

TEST(ALog, MayBeBehindButNeitherOlderThanItWasNorAhead) {
  const Leader leader{
      .term = 5, .commit = 100, .last_index = 102, .members = {{.id = 7, .peer_url = "us", .match = 90}}};
  const auto flaw = [&](const LogEnd& log) { return flaw_in(log, leader, "us"); };
  EXPECT_FALSE(flaw({.member = 7, .index = 90, .term = 5, .commit = 88}));
  EXPECT_FALSE(flaw({.member = 7, .index = 110, .term = 4, .commit = 95}));  // A former leader's uncommitted entries.
  EXPECT_THAT(flaw({.member = 7, .index = 89, .term = 5, .commit = 88}), Optional(HasSubstr("had saved up to 90")));
  EXPECT_THAT(flaw({.member = 8, .index = 90, .term = 5, .commit = 88}), Optional(HasSubstr("present member")));
  EXPECT_THAT(flaw({.member = 7, .index = 101, .term = 4, .commit = 101}), Optional(HasSubstr("has lost")));
  EXPECT_THAT(flaw({.member = 7, .index = 95, .term = 6, .commit = 90}), Optional(HasSubstr("has lost")));
  EXPECT_THAT(flaw({.member = 7, .index = 103, .term = 5, .commit = 90}), Optional(HasSubstr("has lost")));
}

}  // namespace
}  // namespace weir::launcher
