#include "tools/etcd_launcher/comparison.h"

#include <gtest/gtest.h>

namespace weir::launcher {
namespace {

using enum LogComparison::Step;
using enum Presence;

/// One of the members a, b and c. Its log has the given entries from index 1 on, and all are committed.
struct Starter {
  Starter(char name, const std::vector<std::uint64_t>& entries) {
    config.self.name = {name};
    for (const char other : {'a', 'b', 'c'})
      if (other != name) config.others.push_back({{other}});
    for (const std::uint64_t entry : entries) log.fingerprints[++log.commit] = entry;
    log.index = log.commit;
  }

  /// Adds so many entries of that term, which are not committed.
  void append(std::uint64_t term, int count) {
    log.term = term;
    while (count-- > 0) log.fingerprints[++log.index] = term << 32;
  }

  /// Reads the notices of those that wait. The rest of the members are as `rest` says.
  LogComparison::Step look(const std::vector<const Starter*>& waiting, Presence rest = unreachable) {
    Survey survey{.others = {rest, rest}};
    for (const Starter* starter : waiting) {
      const std::size_t other = starter->config.self.name == config.others[0].name ? 0 : 1;
      survey.others[other] = comparing;
      survey.notices[other] = starter->comparison.notice();
    }
    return comparison.consider(survey);
  }

  /// Answers that member's notice, as this one does while its etcd runs.
  void send_to(Starter& starter) {
    look({&starter});
    starter.comparison.receive(comparison.notice());
  }

  Config config;
  LogEnd log;
  LogComparison comparison{config, log};
};

TEST(LogComparison, AMemberThatIsAloneWaits) { EXPECT_EQ(Starter('a', {1}).look({}), await_others); }

TEST(LogComparison, AMemberJoinsOneThatRunsAndLetsTwoElectALeader) {
  Starter a('a', {1, 2}), b('b', {1}), c('c', {1, 2, 3});
  EXPECT_EQ(a.comparison.consider({.others = {empty, unreachable}}), start);
  EXPECT_EQ(a.comparison.consider({.others = {has_data, unreachable}}), await_verdict);
  b.send_to(a);
  EXPECT_EQ(a.comparison.consider({.others = {has_data, unreachable}}), start);
  c.send_to(a);
  EXPECT_EQ(a.look({}, has_data), await_election);
}

TEST(LogComparison, AMemberDoesNotJoinOneThatRunsWithAForkedLog) {
  for (const auto& forked : std::vector<std::vector<std::uint64_t>>{{1, 7}, {1, 7, 8}, {1, 7, 8, 9}}) {
    Starter a('a', forked), b('b', {1, 2, 3});
    b.send_to(a);
    EXPECT_EQ(a.comparison.consider({.others = {has_data, unreachable}}), stay_apart);
  }
}

/// Raft would elect b for its later term, and a would seem to acknowledge its entries.
TEST(LogComparison, SeesAForkThatOnlyOneHasCommitted) {
  for (const int uncommitted : {1, 2, 3}) {
    Starter a('a', {1, 2, 3}), b('b', {1});
    b.append(9, uncommitted);
    b.send_to(a);
    EXPECT_EQ(a.comparison.consider({.others = {has_data, unreachable}}), stay_apart);
  }
}

TEST(LogComparison, SeesThatForkWhicheverOfTheTwoIsStarting) {
  Starter a('a', {1, 2, 3}), b('b', {1});
  b.append(9, 1);
  a.send_to(b);
  EXPECT_EQ(b.comparison.consider({.others = {has_data, unreachable}}), stay_apart);
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(a.look({&b}), stay_apart);
    EXPECT_EQ(b.look({&a}), stay_apart);
  }
}

TEST(LogComparison, EntriesThatADeposedLeaderNeverCommittedAreNoFork) {
  Starter a('a', {1}), b('b', {1});
  b.append(2, 5);
  a.append(3, 2);
  a.log.commit = a.log.index;
  b.send_to(a);
  EXPECT_EQ(a.comparison.consider({.others = {has_data, unreachable}}), start);
}

TEST(LogComparison, ALongerLogThatHasCommittedLessIsNoFork) {
  Starter a('a', {1, 2, 3}), b('b', {1, 2, 3});
  b.log.commit = 1;
  b.append(9, 1);
  b.send_to(a);
  EXPECT_EQ(a.comparison.consider({.others = {has_data, unreachable}}), start);
}

/// If a has heard of a term after b's, that term's leader may have committed those entries, and both logs are sound.
TEST(LogComparison, SeesAForkThatOnlyOneOfFiveHasCommitted) {
  for (const auto& [latest_term, step] : {std::pair{8, stay_apart}, {10, await_others}}) {
    Starter a('a', {1, 2, 3}), b('b', {1});
    for (Starter* starter : {&a, &b}) starter->config.others.insert(starter->config.others.end(), {{"d"}, {"e"}});
    a.log.latest_term = latest_term;
    b.append(9, 1);
    b.send_to(a);
    EXPECT_EQ(a.comparison.consider({.others = {has_data, unreachable, unreachable, unreachable}}), step);
  }
}

TEST(LogComparison, OnlyOneOfTwoForkedMembersCountsOnAThirdThatIsBehindBoth) {
  Starter a('a', {1, 7}), b('b', {1, 2, 3}), c('c', {1});
  for (int round = 0; round < 3; ++round) {
    a.look({&b, &c});
    EXPECT_NE(b.look({&a, &c}), start);
    c.look({&a, &b});
  }
  EXPECT_EQ(a.look({&b, &c}), start);
  EXPECT_EQ(c.look({&a, &b}), start);
  EXPECT_EQ(b.look({}, has_data), stay_apart);
}

TEST(LogComparison, OneOfTwoThatLackWhatTheThirdHasCommittedStartsLast) {
  Starter a('a', {1}), b('b', {1, 2}), c('c', {1, 2, 3});
  for (int round = 0; round < 2; ++round) {
    c.look({&a, &b});
    b.look({&a, &c});
    a.look({&b, &c});
  }
  EXPECT_EQ(a.look({&b, &c}), start);
  EXPECT_EQ(c.look({&a, &b}), start);
  EXPECT_EQ(b.look({&a, &c}), await_election);
  EXPECT_EQ(a.look({&c}, has_data), await_election) << "b has started before it saw c";
}

TEST(LogComparison, NobodyStartsLastIfAMajorityHasAllThatIsCommitted) {
  Starter a('a', {1, 2, 3}), b('b', {1}), c('c', {1, 2, 3});
  a.log.commit = 1;
  for (int round = 0; round < 2; ++round) {
    c.look({&a, &b});
    b.look({&a, &c});
    a.look({&b, &c});
  }
  EXPECT_EQ(a.look({&b, &c}), start);
  EXPECT_EQ(b.look({&a, &c}), start);
  EXPECT_EQ(c.look({&a, &b}), start);
}

/// Going back to wait for another minute could keep the trials from ever running at the same time.
TEST(LogComparison, ATrialThatBeganWithoutAMajorityIsNotPutInDoubt) {
  Starter a('a', {1, 7}), b('b', {1, 2}), c('c', {1, 2});
  for (int round = 0; round < 2; ++round) {
    a.look({&b, &c});
    b.look({&a, &c});
    c.look({&a, &b});
  }
  const Survey survey{.notices = {{1, c.comparison.notice()}}};
  EXPECT_FALSE(a.comparison.is_in_doubt(survey));
  EXPECT_TRUE(b.comparison.is_in_doubt(survey));
  EXPECT_FALSE(b.comparison.is_in_doubt({}));
}

/// Two sound members whose etcds are slow to start would otherwise end their trials by turns, for ever.
TEST(LogComparison, ATrialIsNotPutInDoubtWhileItsPartnersEtcdMayBeStarting) {
  Starter a('a', {1, 7}), b('b', {1, 2}), c('c', {1, 2});
  for (int round = 0; round < 2; ++round) {
    a.look({&b, &c});
    b.look({&a, &c});
    c.look({&a, &b});
  }
  Survey survey{.others = {Presence::comparing, Presence::unreachable}, .notices = {{0, a.comparison.notice()}}};
  EXPECT_FALSE(b.comparison.is_in_doubt(survey));
  survey.others[1] = Presence::has_data;
  EXPECT_TRUE(b.comparison.is_in_doubt(survey));
}

TEST(LogComparison, AllGiveUpTheirDataIfAllThreeHaveForked) {
  Starter a('a', {1, 2}), b('b', {1, 3}), c('c', {1, 4});
  for (int round = 0; round < 2; ++round) {
    a.look({&b, &c});
    b.look({&a, &c});
    c.look({&a, &b});
  }
  EXPECT_EQ(c.look({&a, &b}), give_up_data);
  EXPECT_EQ(b.look({&a}, empty), give_up_data);
  EXPECT_EQ(a.look({&b}, unreachable), stay_apart);
}

TEST(LogComparison, ALogThatIsOnlyBehindAgreesAndNeitherStartsBeforeTheOtherKnows) {
  Starter a('a', {1, 2, 3}), b('b', {1, 2});
  EXPECT_EQ(b.look({&a}), await_verdict);
  EXPECT_EQ(a.look({&b}), await_verdict);
  EXPECT_EQ(b.look({&a}), start);
  EXPECT_EQ(a.look({&b}), start);
}

TEST(LogComparison, AMemberThatReadsNoNoticesDoesNotHoldUpAMajority) {
  Starter a('a', {1, 2}), b('b', {1, 2}), deaf('c', {1, 2});
  EXPECT_EQ(a.look({&b, &deaf}), await_verdict);
  EXPECT_EQ(b.look({&a, &deaf}), await_the_rest);
  EXPECT_EQ(a.look({&b, &deaf}), await_the_rest);
  EXPECT_EQ(a.look({&deaf}, has_data), await_the_rest);
  EXPECT_EQ(a.look({&deaf}, unreachable), await_verdict);
}

TEST(LogComparison, AnEntryThatIsNoLongerKeptShowsNoFork) {
  Starter a('a', {1, 7, 8}), b('b', {1, 2});
  a.log.fingerprints.erase(2);
  a.look({&b});
  EXPECT_EQ(b.look({&a}), start);
}

TEST(LogComparison, AForkedMemberStaysOutWhileTheOthersStartAndRestart) {
  for (const auto& forked : std::vector<std::vector<std::uint64_t>>{{1, 7}, {1, 7, 8}, {1, 7, 8, 9}}) {
    Starter a('a', forked), b('b', {1, 2, 3}), c('c', {1, 2, 3});
    a.look({&b});
    EXPECT_NE(b.look({&a}), start);
    EXPECT_EQ(a.look({&b}), stay_apart);
    EXPECT_EQ(b.look({&a}), stay_apart);

    c.look({&a, &b});
    a.look({&b, &c});
    EXPECT_EQ(b.look({&a, &c}), start);
    b.send_to(c);
    EXPECT_EQ(c.look({&a}, has_data), start);
    EXPECT_EQ(a.look({&c}, has_data), stay_apart);
    EXPECT_EQ(a.look({}, has_data), stay_apart);
    EXPECT_EQ(a.look({}, unreachable), stay_apart);
  }
}

}  // namespace
}  // namespace weir::launcher
