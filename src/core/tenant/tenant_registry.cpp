#include "core/tenant/tenant_registry.h"

#include "base/check.h"
#include "core/tenant/credential.h"
#include "ports/name_keys.h"
#include "protocol/directory_value.h"

namespace weir {
namespace {

const std::string kPrefix(kTenantKeys), kOperatorName(kOperator);
constexpr Duration kBetweenReads = 1s;
/// Anyone can offer a wrong credential, so this bounds the work that unauthenticated clients can give the directory.
constexpr std::size_t kMostChecks = 16;

const Error kUnreachable{Code::unavailable, "etcd did not answer"};
/// A tenant that does not exist gets the same error, so that nobody can find out which tenants do.
const Error kUnknown{Code::unauthenticated, "the credential is wrong, or has been revoked"};
const Error kMalformed{
    Code::unauthenticated,
    "the credential is wrong: it is not TENANT.SECRET, so it may have been cut short, or have quotes around it"};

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
    apply_record(key.substr(kPrefix.size()), value);
  });
  // Read the operator's record at once, because operators need access most when the directory is down.
  refresh(kOperatorName, [](bool) {});
}

void TenantRegistry::do_housekeeping(Instant now) {
  record_fatal_sessions(now);
  if (has_learnt_of_all_ || now < next_read_) return;
  next_read_ = kNever;
  const auto done = [this, now](bool reached) { next_read_ = reached ? now : now + kBetweenReads; };
  if (knows_operator()) return learn_of_all(done);
  refresh(kOperatorName, done);
}

/// A revoked tenant's record is left alone, because its deletion stops if anything else changes that.
void TenantRegistry::record_fatal_sessions(Instant now) {
  if (now < next_fatal_write_) return;
  const auto found = std::ranges::find_if(accounts_, [](const auto& entry) {
    const Account& account = entry.second;
    return account.fatal_sessions_to_record && account.revision != 0 && !account.tenant.hashes.empty();
  });
  if (found == accounts_.end()) return;
  const auto edit = [&account = found->second](Tenant& tenant) -> Error {
    if (!account.fatal_sessions_to_record || tenant.hashes.empty()) return {Code::conflict, "the record has changed"};
    tenant.fatal_sessions = *account.fatal_sessions_to_record;
    return {};
  };
  next_fatal_write_ = kNever;
  update(found->first, edit, [this, now](const Error&) { next_fatal_write_ = now + kBetweenReads; });
}

void TenantRegistry::learn_of_all(std::function<void(bool)> done) {
  if (!knows_operator()) return done(false);
  directory_.catch_up(kPrefix, [this, done = std::move(done)](bool reached) {
    has_learnt_of_all_ |= reached;
    done(reached);
  });
}

void TenantRegistry::apply_record(const std::string& name, const Directory::Value& value) {
  const Account* known = accounts_.named(name);
  // The first answer about the operator counts even if there is no record.
  const bool is_news = known ? value.revision > known->revision : value.revision != 0 || name == kOperator;
  if (is_news) set_record(name, value);
}

void TenantRegistry::set_record(const std::string& name, const Directory::Value& value) {
  const bool known = accounts_.named(name) != nullptr;
  // A change may disconnect the client that made it, and the watch may report it before the write is answered. So that
  // client is answered first.
  for (Write& write : writes_)
    if (write.done && write.bytes == value.bytes) std::exchange(write.done, nullptr)({});
  // A record that cannot be understood lets nobody in.
  Tenant tenant = value.revision
                      ? read_directory_value<Tenant>(directory_, kPrefix + name, value.bytes).value_or(Tenant{})
                      : Tenant{{operator_hash_}, operator_hash_, {true, true, true, true}};
  auto entitlement = Restriction::parse(tenant.entitlement, SelectorOrigin::stored);
  auto publishable =
      tenant.publish_filter.empty() ? entitlement : Restriction::parse(tenant.publish_filter, SelectorOrigin::stored);
  if (!entitlement || !publishable) tenant.hashes.clear();

  Account& account = accounts_[name];
  accounts_.has_unreported_usage = true;
  account.name = name;
  account.revision = value.revision;
  account.record = value.bytes;
  account.fatal_sessions_to_record.reset();
  if (entitlement && tenant.entitlement != account.tenant.entitlement) account.entitlement = std::move(*entitlement);
  if (publishable) account.publishable = std::move(*publishable);
  account.earlier_entitlements =
      tenant.widenings.empty() ? nullptr : std::make_shared<const EarlierEntitlements>(tenant);
  if (account.earlier_entitlements) ++accounts_.widened_records;
  const Tenant before = std::exchange(account.tenant, std::move(tenant));
  // Reset a limiter whose quota has changed, or charges made at a low rate would go on applying after it was raised.
  if (account.tenant.quotas.publishing != before.quotas.publishing) account.publishing = {};
  if (account.tenant.quotas.lookups_per_second != before.quotas.lookups_per_second)
    account.lookups = account.placement_reads = account.second_steps = {};
  if (account.tenant.quotas.most != before.quotas.most) account.reservation.on_new_quotas();
  if (account.tenant.deletions != before.deletions) account.publishers_bound = 0;
  if (known) on_changed_(account, before);
}

Account* TenantRegistry::recognise(std::string_view credential) {
  Account* account = accounts_.named(tenant_of(credential));
  const auto is_match = [&](const std::string& hash) { return matches(credential, hash); };
  return account && std::ranges::any_of(account->tenant.hashes, is_match) ? account : nullptr;
}

void TenantRegistry::check(std::string credential, OnChecked done) {
  if (Account* account = recognise(credential)) return done(account);
  if (credential.empty()) return done(Error{Code::unauthenticated, "this cluster needs a credential"});
  const std::string tenant(tenant_of(credential));
  if (tenant.empty()) return done(kMalformed);
  // Nobody can get in to ask for a report, so the refusal says what this broker waits for.
  if (const std::string trouble = knows_operator() ? "" : directory_.trouble(); !trouble.empty())
    return done(Error{Code::unavailable, "this broker admits nobody until it can use etcd: " + trouble});
  if (checks_ == kMostChecks || !may_check_())
    return done(Error{Code::unavailable, "too many credentials are being checked"});
  ++checks_;
  refresh(tenant, [this, credential = std::move(credential), done = std::move(done)](bool reached) {
    WEIR_CHECK(checks_ > 0 && checks_ <= kMostChecks);
    --checks_;
    if (Account* account = recognise(credential)) return done(account);
    done(reached ? kUnknown : kUnreachable);
  });
}

void TenantRegistry::refresh(const std::string& tenant, std::function<void(bool)> done) {
  directory_.get(kPrefix + tenant, [this, tenant, done = std::move(done)](const Directory::Answer& answer) {
    if (answer.reached) apply_record(tenant, answer.value);
    done(answer.reached);
  });
}

void TenantRegistry::update(const std::string& name, Edit edit, std::function<void(Error)> done,
                            const std::vector<Offset>& offsets) {
  refresh(name, [=, this](bool reached) {
    if (!reached) return done(kUnreachable);
    const Account* account = accounts_.named(name);
    const Bytes record = account ? Bytes(account->record) : Bytes{};
    if (!record.empty() && !decode_directory_value<Tenant>(record))
      return done({Code::unavailable, "this broker cannot read the tenant's record, so it will not replace it"});
    Tenant tenant = account ? account->tenant : Tenant{};
    if (Error error = edit(tenant); error.code != Code::ok) return done(error);
    const SelectorOrigin origin =
        account && tenant.entitlement == account->tenant.entitlement ? SelectorOrigin::stored : SelectorOrigin::offered;
    if (const auto parsed = Restriction::parse(tenant.entitlement, origin); !parsed) return done(parsed.error());
    if (account && !account->tenant.is_deleted && tenant.entitlement != account->tenant.entitlement)
      if (Error error = note_new_entitlement(tenant, account->tenant.entitlement, offsets); error.code != Code::ok)
        return done(error);
    const auto write = writes_.insert(writes_.end(), {encode_directory_value(tenant, record), done});
    const auto on_answer = [=, this](const Directory::Answer& answer) {
      if (answer.reached) apply_record(name, answer.value);
      const bool is_unanswered = write->done != nullptr;
      writes_.erase(write);
      if (!is_unanswered) return;
      if (!answer.reached) return done({Code::unavailable, directory_.why_unreached()});
      if (answer.swapped) return done({});
      update(name, edit, done, offsets);
    };
    directory_.swap(kPrefix + name, account ? account->revision : 0, write->bytes, on_answer);
  });
}

}  // namespace weir
