#include "core/tenant/directory_limiter.h"

#include <gmock/gmock.h>

namespace weir {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Notes the keys that it is sent, and answers only when told to.
struct RecordingDirectory : Directory {
  void get(std::string key, Done done) override {
    keys.push_back(std::move(key));
    unanswered.push_back(std::move(done));
  }
  void swap(std::string key, Revision, std::string, Done done) override { get(std::move(key), std::move(done)); }
  void watch(std::string, std::function<void(const std::string&, const Value&)>) override {}

  void answer_one(bool reached = true) {
    const Done done = std::move(unanswered.front());
    unanswered.pop_front();
    done({.reached = reached});
  }

  std::vector<std::string> keys;
  std::deque<Done> unanswered;
};

class DirectoryLimiterTest : public testing::Test {
 protected:
  Account* tenant(const std::string& name, std::uint64_t per_second) {
    accounts[name] = {.name = name, .tenant{.quotas{.lookups_per_second = per_second}}};
    return &accounts[name];
  }
  void ask(Account* account, int count, const std::string& key = "key") {
    const auto done = [this](const Directory::Answer& answer) {
      answered += answer.reached;
      failed += !answer.reached;
    };
    while (count-- > 0) limiter.submit(account, {.key = key, .is_wanted = [this] { return is_wanted; }, .done = done});
  }
  /// Answers all that can be sent without time passing, and returns when more can be.
  Instant drain() {
    Instant due = limiter.work();
    for (; !directory.unanswered.empty(); due = limiter.work()) directory.answer_one();
    return due;
  }

  RecordingDirectory directory;
  Accounts accounts;
  Instant now = Instant() + 1h;
  DirectoryLimiter limiter{directory, accounts, now};
  int answered = 0, failed = 0;
  bool is_wanted = true;
};

TEST_F(DirectoryLimiterTest, ANewTenantOpensAllItsSessionsWithoutWaitingForItsQuota) {
  ask(tenant("acme", kDefaultQuotas.lookups_per_second), kDefaultQuotas.most.sessions);
  EXPECT_EQ(drain(), kNever);
  EXPECT_EQ(answered, kDefaultQuotas.most.sessions);
}

TEST_F(DirectoryLimiterTest, BeyondItsBurstATenantIsSlowedToItsQuota) {
  ask(tenant("acme", 10), 500);
  EXPECT_EQ(drain(), now + 100ms);
  EXPECT_EQ(answered, 201);
  now += 5s;
  drain();
  EXPECT_EQ(answered, 251);
  EXPECT_EQ(failed, 0);
}

TEST_F(DirectoryLimiterTest, OnlyATenantWithAMinutesWorthWaitingIsRefused) {
  Account *const acme = tenant("acme", 10), *const rival = tenant("rival", 10);
  ask(acme, DirectoryLimiter::kMostInFlightForATenant + 599);
  EXPECT_EQ(limiter.check_backlog(acme).code, Code::ok);
  ask(acme, 1);
  EXPECT_EQ(limiter.check_backlog(acme).code, Code::quota_exceeded);
  EXPECT_THAT(limiter.check_backlog(acme).message, HasSubstr("at most 10 names a second"));
  EXPECT_EQ(limiter.check_backlog(rival).code, Code::ok);
}

TEST_F(DirectoryLimiterTest, FewAreInFlightAndTenantsTakeTurnsForTheNextPlace) {
  ask(tenant("house", 0), 10'000, "house");
  ask(tenant("acme", 10), 2, "acme");
  limiter.work();
  EXPECT_EQ(directory.unanswered.size(), DirectoryLimiter::kMostInFlight);
  directory.keys.clear();
  for (int n = 0; n < 5; ++n) {
    directory.answer_one();
    limiter.work();
  }
  EXPECT_THAT(directory.keys, ElementsAre("house", "acme", "house", "acme", "house"));
}

TEST_F(DirectoryLimiterTest, KeysAreDeletedEvenForATenantThatIsOverItsQuota) {
  Account* const acme = tenant("acme", 1);
  ask(acme, 50);
  drain();
  limiter.erase(acme, "old", 7);
  limiter.work();
  EXPECT_EQ(directory.keys.back(), "old");
}

TEST_F(DirectoryLimiterTest, WhatNobodyWantsAnyMoreIsNeitherSentNorCharged) {
  Account* const acme = tenant("acme", 1);
  ask(acme, 50);
  drain();
  is_wanted = false;
  EXPECT_EQ(drain(), kNever);
  EXPECT_EQ(answered, 21);
  EXPECT_EQ(failed, 29);
  EXPECT_EQ(acme->lookups.take_unreported_ns(), 21'000'000'000u);
}

TEST_F(DirectoryLimiterTest, WhenTheDirectoryFailsThoseThatHaveWaitedLongFailTooButDeletionsStay) {
  ask(nullptr, 2 * DirectoryLimiter::kMostInFlight);
  limiter.erase(nullptr, "old", 7);
  now += DirectoryLimiter::kQueueTimeout;
  directory.answer_one(/*reached=*/false);
  limiter.work();
  EXPECT_EQ(failed, 1 + DirectoryLimiter::kMostInFlight);
  EXPECT_EQ(directory.keys.back(), "old");
}

TEST_F(DirectoryLimiterTest, ReadsForRedirectsAndUnknownCredentialsHaveAllowancesOfTheirOwn) {
  Account* const acme = tenant("acme", 10);
  ask(acme, 500);
  drain();
  int placements = 0, credentials = 0;
  for (int n = 0; n < 10'000; ++n) {
    placements += limiter.allow_placement_read(acme);
    credentials += limiter.allow_credential_check();
  }
  EXPECT_EQ(placements, 201);
  EXPECT_EQ(credentials, 201);
}

}  // namespace
}  // namespace weir
