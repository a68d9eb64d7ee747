#include "core/tenant/tenant_registry.h"

#include "base/check.h"
#include "core/tenant/credential.h"
#include "protocol/directory_value.h"

namespace weir {
namespace {

const std::string kPrefix = "tenants/";
/// Anyone can offer a wrong credential, so this bounds the work that strangers can give the directory.
constexpr std::size_t kMostChecks = 16;

const Error kUnreachable{Code::unavailable, "etcd did not answer"};
/// The same for a tenant that does not exist, so that it tells nothing of which do.
const Error kUnknown{Code::unauthenticated, "the credential is wrong, or has been revoked"};

}  // namespace

TenantRegistry::TenantRegistry(Directory& directory, Accounts& accounts, std::string operator_hash,
                               OnChanged on_changed, MayCheck may_check)
    : directory_(directory),
      accounts_(accounts),
      operator_hash_(std::move(operator_hash)),
      on_changed_(std::move(on_changed)),
      may_check_(std::move(may_check)) {
  WEIR_CHECK(!operator_hash_.empty());
  directory_.watch(kPrefix, [this](const std::string& key, const Directory::Value& value) {
    adopt(key.substr(kPrefix.size()), value);
  });
  refresh(std::string(kOperator), [](bool) {});  // Now, since the operator is needed most when the directory is down.
}

void TenantRegistry::adopt(const std::string& name, const Directory::Value& value) {
  Account* known = accounts_.named(name);
  if (known ? value.revision <= known->revision : value.revision == 0 && name != kOperator) return;
  // That the operator has no record is worth keeping too: it lets the operator in while etcd is being rebuilt.
  directory_.remember(kPrefix + name, value);
  // A change may cut off the very caller who made it, and the watch may tell of it before the write's own answer does.
  for (Write& write : writes_)
    if (write.done && write.bytes == value.bytes) std::exchange(write.done, nullptr)({});
  // A record that cannot be understood lets nobody in.
  Tenant tenant = value.revision
                      ? read_directory_value<Tenant>(directory_, kPrefix + name, value.bytes).value_or(Tenant{})
                      : Tenant{{operator_hash_}, operator_hash_, {true, true, true, true}};
  auto entitlement = Bound::parse(tenant.entitlement);
  if (!entitlement) tenant.hashes.clear();

  Account& account = accounts_[name];
  accounts_.have_news = true;
  account.name = name;
  account.revision = value.revision;
  account.record = value.bytes;
  if (entitlement) account.entitlement = std::move(*entitlement);
  const Tenant before = std::exchange(account.tenant, std::move(tenant));
  // A debt that was run up at a low rate could outlast any rise.
  if (account.tenant.quotas.publishing != before.quotas.publishing) account.publishing = {};
  if (account.tenant.quotas.lookups_per_second != before.quotas.lookups_per_second)
    account.lookups = account.placement_reads = {};
  if (known) on_changed_(account, before);
}

Account* TenantRegistry::recognise(std::string_view credential) {
  Account* account = accounts_.named(tenant_of(credential));
  const auto is_match = [&](const std::string& hash) { return matches(credential, hash); };
  return account && std::ranges::any_of(account->tenant.hashes, is_match) ? account : nullptr;
}

void TenantRegistry::check(std::string credential, Verdict verdict) {
  if (Account* account = recognise(credential)) return verdict(account);
  if (credential.empty()) return verdict(Error{Code::unauthenticated, "this cluster needs a credential"});
  const std::string tenant(tenant_of(credential));
  if (tenant.empty()) return verdict(kUnknown);
  if (checks_ == kMostChecks || !may_check_())
    return verdict(Error{Code::unavailable, "too many credentials are being checked"});
  ++checks_;
  refresh(tenant, [this, credential = std::move(credential), verdict = std::move(verdict)](bool reached) {
    WEIR_CHECK(checks_ > 0 && checks_ <= kMostChecks);
    --checks_;
    if (Account* account = recognise(credential)) return verdict(account);
    verdict(reached ? kUnknown : kUnreachable);
  });
}

void TenantRegistry::refresh(const std::string& tenant, std::function<void(bool)> done) {
  directory_.get(kPrefix + tenant, [this, tenant, done = std::move(done)](const Directory::Answer& answer) {
    if (answer.reached) adopt(tenant, answer.value);
    done(answer.reached);
  });
}

void TenantRegistry::amend(const std::string& name, Amendment amendment, std::function<void(Error)> done) {
  refresh(name, [=, this](bool reached) {
    if (!reached) return done(kUnreachable);
    const Account* account = accounts_.named(name);
    const Bytes record = account ? Bytes(account->record) : Bytes{};
    if (!record.empty() && !decode_directory_value<Tenant>(record))
      return done({Code::unavailable, "this broker cannot read the tenant's record, so it will not replace it"});
    Tenant tenant = account ? account->tenant : Tenant{};
    if (Error error = amendment(tenant); error.code != Code::ok) return done(error);
    if (const auto parsed = Bound::parse(tenant.entitlement); !parsed) return done(parsed.error());
    tenant.entitlement_version += account && tenant.entitlement != account->tenant.entitlement;
    const auto write = writes_.insert(writes_.end(), {encode_directory_value(tenant, record), done});
    const auto on_answer = [=, this](const Directory::Answer& answer) {
      if (answer.reached) adopt(name, answer.value);
      const bool is_owed = write->done != nullptr;
      writes_.erase(write);
      if (!is_owed) return;
      if (!answer.reached) return done(kUnreachable);
      answer.swapped ? done({}) : amend(name, amendment, done);
    };
    directory_.swap(kPrefix + name, account ? account->revision : 0, write->bytes, on_answer);
  });
}

}  // namespace weir
