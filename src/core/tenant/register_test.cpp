#include "core/tenant/register.h"

#include <gmock/gmock.h>

#include <deque>

#include "base/codec.h"
#include "core/tenant/credential.h"

namespace weir {
namespace {

using testing::ElementsAre;

/// Answers only when told to, and its watch speaks only when told to.
struct SlowDirectory : Directory {
  void get(std::string key, Done done) override {
    answers.push_back([=, this] { done({reachable, false, values[key]}); });
  }
  void swap(std::string key, Revision expected, std::string bytes, Done done) override {
    const bool swapped = values[key].revision == expected;
    if (swapped) values[key] = {bytes, ++revision};
    answers.push_back([=, value = values[key]] { done({true, swapped, value}); });
  }
  void watch(std::string, std::function<void(const std::string&, const Value&)> changed) override { tell = changed; }

  void answer(std::size_t most = 1000) {
    for (; most > 0 && !answers.empty(); --most, answers.pop_front()) answers.front()();
  }

  bool reachable = true;
  Revision revision = 0;
  std::map<std::string, Value> values;
  std::deque<std::function<void()>> answers;
  std::function<void(const std::string&, const Value&)> tell;
};

class RegisterTest : public testing::Test {
 protected:
  RegisterTest() { directory_.answer(); }

  void store(const Firm& firm) { directory_.values["firms/acme"] = {encoded(firm), ++directory_.revision}; }
  Code check(const std::string& credential) {
    Code code = Code::io_error;
    firms_.check(credential, [&](Result<Account*> account) { code = account ? Code::ok : account.error().code; });
    directory_.answer();
    return code;
  }

  const std::string operator_ = new_credential(kOperator), acme_ = new_credential("acme");
  SlowDirectory directory_;
  Accounts accounts_;
  std::vector<std::string> news_;
  Register firms_{directory_, accounts_, hash_of(operator_),
                  [&](Account&, const Firm&) { news_.push_back("changed"); }};
};

TEST_F(RegisterTest, ANewCredentialWorksBeforeTheWatchTellsOfIt) {
  EXPECT_EQ(check(acme_), Code::unauthenticated);
  store({{hash_of(acme_)}});
  EXPECT_EQ(check(acme_), Code::ok);
}

TEST_F(RegisterTest, WithoutTheDirectoryKnownCredentialsWorkAndOthersAreNotJudged) {
  directory_.reachable = false;
  EXPECT_EQ(check(operator_), Code::ok);
  EXPECT_EQ(check(acme_), Code::unavailable);
}

TEST_F(RegisterTest, ALateReportDoesNotUndoARevocation) {
  store({{hash_of(acme_)}});
  const Directory::Value old = directory_.values["firms/acme"];
  store({});
  directory_.tell("firms/acme", directory_.values["firms/acme"]);
  directory_.tell("firms/acme", old);
  EXPECT_EQ(firms_.recognise(acme_), nullptr);
}

TEST_F(RegisterTest, WhoeverMakesAChangeHearsOfItBeforeItCanCutThemOff) {
  store({{hash_of(acme_)}});
  firms_.amend(
      "acme", [](Firm& firm) { return firm.hashes.clear(), Error{}; },
      [&](const Error& error) { news_.emplace_back(name_of(error.code)); });
  directory_.answer(1);
  directory_.tell("firms/acme", directory_.values["firms/acme"]);
  directory_.answer();
  EXPECT_THAT(news_, ElementsAre("ok", "changed"));
}

TEST_F(RegisterTest, StrangersCanGiveTheDirectoryOnlySoMuchWork) {
  for (int stranger = 0; stranger < 1000; ++stranger) firms_.check(new_credential("acme"), [](auto) {});
  EXPECT_LT(directory_.answers.size(), 100u);
  EXPECT_EQ(check(operator_), Code::ok);
}

TEST(Account, ASecondsWorthOfChangesMayComeAtOnceHoweverLongTheWait) {
  Account account{.firm{.quotas{.changes_per_second = 100}}};
  const auto spend_all = [&](Duration at) {
    int spent = 0;
    while (account.spend_change(Instant() + at)) ++spent;
    return spent;
  };
  EXPECT_EQ(spend_all(1h), 100);
  EXPECT_EQ(spend_all(1h + 250ms), 25);
  EXPECT_EQ(spend_all(2h), 100);
}

TEST(Account, PublishingCostsWhicheverIsMoreOfEventsAndBytes) {
  Account account{.firm{.quotas{.publishing{.events = 100, .bytes = 10'000}}}};
  const Instant now = Instant() + 1h;
  account.spend_on_publishing(100, 500, now);
  EXPECT_EQ(account.publishing.solvent_at(), now);
  account.spend_on_publishing(1, 30'000, now);
  EXPECT_EQ(account.publishing.solvent_at(), now + 3s);
}

}  // namespace
}  // namespace weir
