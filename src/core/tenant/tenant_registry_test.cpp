#include "core/tenant/tenant_registry.h"

#include <gmock/gmock.h>

#include <deque>

#include "core/tenant/credential.h"
#include "protocol/directory_value.h"

namespace weir {
namespace {

using testing::ElementsAre;

/// Answers only when told to, and its watch reports only what the test passes to `tell`.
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

class TenantRegistryTest : public testing::Test {
 protected:
  TenantRegistryTest() { directory_.answer(); }

  void store(const Tenant& tenant) {
    directory_.values["tenants/acme"] = {encode_directory_value(tenant), ++directory_.revision};
  }
  Code check(const std::string& credential) {
    Code code = Code::io_error;
    tenants_.check(credential, [&](Result<Account*> account) { code = account ? Code::ok : account.error().code; });
    directory_.answer();
    return code;
  }

  const std::string operator_ = new_credential(kOperator), acme_ = new_credential("acme");
  SlowDirectory directory_;
  Accounts accounts_;
  std::vector<std::string> calls_;
  TenantRegistry tenants_{directory_, accounts_, hash_of(operator_),
                          [&](Account&, const Tenant&) { calls_.push_back("changed"); }};
};

TEST_F(TenantRegistryTest, ANewCredentialWorksBeforeTheWatchTellsOfIt) {
  EXPECT_EQ(check(acme_), Code::unauthenticated);
  store({{hash_of(acme_)}});
  EXPECT_EQ(check(acme_), Code::ok);
}

TEST_F(TenantRegistryTest, AnAmendmentKeepsUnknownFieldsAndNeverReplacesAnUnreadableRecord) {
  const auto update = [this] {
    Code code = Code::io_error;
    const auto edit = [](Tenant& tenant) {
      tenant.rights.publish = true;
      return Error{};
    };
    tenants_.update("acme", edit, [&](Error error) { code = error.code; });
    directory_.answer();
    return code;
  };
  const std::string field_15 = "\x78\x01";
  store({{hash_of(acme_)}});
  Directory::Value& stored = directory_.values["tenants/acme"];
  stored.bytes += field_15;
  EXPECT_EQ(update(), Code::ok);
  EXPECT_TRUE(decode_directory_value<Tenant>(stored.bytes)->rights.publish);
  EXPECT_TRUE(stored.bytes.ends_with(field_15));

  stored = {"of another format", ++directory_.revision};
  EXPECT_EQ(update(), Code::unavailable);
  EXPECT_EQ(stored.bytes, "of another format");
}

TEST_F(TenantRegistryTest, WithoutTheDirectoryKnownCredentialsWorkAndOthersAreNotJudged) {
  directory_.reachable = false;
  EXPECT_EQ(check(operator_), Code::ok);
  EXPECT_EQ(check(acme_), Code::unavailable);
}

TEST_F(TenantRegistryTest, ALateReportDoesNotUndoARevocation) {
  store({{hash_of(acme_)}});
  const Directory::Value old = directory_.values["tenants/acme"];
  store({});
  directory_.tell("tenants/acme", directory_.values["tenants/acme"]);
  directory_.tell("tenants/acme", old);
  EXPECT_EQ(tenants_.recognise(acme_), nullptr);
}

TEST_F(TenantRegistryTest, AnswersAnUpdateBeforeItCanDisconnectTheCaller) {
  store({{hash_of(acme_)}});
  tenants_.update(
      "acme",
      [](Tenant& tenant) {
        tenant.hashes.clear();
        return Error{};
      },
      [&](const Error& error) { calls_.emplace_back(name_of(error.code)); });
  directory_.answer(1);
  directory_.tell("tenants/acme", directory_.values["tenants/acme"]);
  directory_.answer();
  EXPECT_THAT(calls_, ElementsAre("ok", "changed"));
}

TEST_F(TenantRegistryTest, UnknownCredentialsCanGiveTheDirectoryOnlySoMuchWork) {
  for (int attempt = 0; attempt < 1000; ++attempt) tenants_.check(new_credential("acme"), [](auto) {});
  EXPECT_LT(directory_.answers.size(), 100u);
  EXPECT_EQ(check(operator_), Code::ok);
}

TEST(Account, ASecondsWorthOfChangesMayComeAtOnceHoweverLongTheWait) {
  Account account{.tenant{.quotas{.changes_per_second = 100}}};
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
  Account account{.tenant{.quotas{.publishing{.events = 100, .bytes = 10'000}}}};
  const Instant now = Instant() + 1h;
  account.spend_on_publishing(100, 500, now);
  EXPECT_EQ(account.publishing.allowed_at(), now);
  account.spend_on_publishing(1, 30'000, now);
  EXPECT_EQ(account.publishing.allowed_at(), now + 3s);
}

}  // namespace
}  // namespace weir
