#include "core/broker/clients/name_limits.h"

#include "core/broker/clients/settings.h"

namespace weir {
namespace {

const Resource& resource_of(wire::Role role) { return role == wire::Role::publisher ? kPublishers : kSessions; }

}  // namespace

Error NameLimits::check_new_name(Account* account, wire::Role role, LogId log) {
  const Settings& settings = context_.settings;
  if (role == wire::Role::subscriber) {
    if (const auto* shed = context_.tenants.shedder.find(tenant_of(account)))
      return {shed->stage == LoadShedder::Stage::unloaded ? Code::unavailable : Code::quota_exceeded, shed->reason()};
    if (counts_.sessions() >= settings[setting::max_sessions])
      return {Code::quota_exceeded, "this broker has all the sessions that its setting max_sessions allows"};
  } else if (counts_.publishers_in(log) >= settings[setting::max_publishers]) {
    return {Code::quota_exceeded, "this stream has all the names that the setting max_publishers allows"};
  }
  if (!account) return {};
  if (role == wire::Role::publisher) account->here.publishers = counts_.publishers_of(*account);
  return counts_.check_quota(*account, resource_of(role));
}

/// A publisher's binding outlasts its process, and is written before its stream learns the name. Counting only the
/// names in streams would therefore let a tenant fill the directory, so the bindings that this process wrote
/// in vain are counted too.
Error NameLimits::check_new_binding(Account* account, wire::Role role, LogId log) {
  if (account && role == wire::Role::publisher) {
    const std::uint64_t most = account->tenant.quotas.most.publishers;
    if (most && account->publishers_bound >= most) return account->refusal(kPublishers);
  }
  return check_new_name(account, role, log);
}

bool NameLimits::must_await_reservation(Account* account, wire::Role role) {
  if (!account) return false;
  if (role == wire::Role::publisher) account->here.publishers = counts_.publishers_of(*account);
  return counts_.check_quota(*account, resource_of(role)).code == Code::ok &&
         !context_.tenants.accounts.reserve(*account, resource_of(role), 1);
}

bool NameLimits::may_be_out_of_date(const Account* account, wire::Role role, const Error& refusal) {
  const Resource& resource = resource_of(role);
  if (!account || refusal.message != account->refusal(resource).message) return false;
  const std::uint64_t most = account->tenant.quotas.most.*resource.amount;
  return account->usage_here().*resource.amount < most &&
         (role == wire::Role::subscriber || account->publishers_bound < most);
}

Error NameLimits::check_freeing(const Account* account) const {
  const std::uint64_t quota = account ? account->tenant.quotas.most.sessions : 0;
  const auto freed = names_freed_.find(account);
  if (freed == names_freed_.end() || freed->second < (quota ? quota : context_.settings[setting::max_sessions]))
    return {};
  return {Code::quota_exceeded, "too many unknown sessions have been deleted; open this one with `create` instead"};
}

bool NameLimits::allow_reopening(Account* account, const wire::Open& open) {
  if (!account || account->spend_on_reopening(resource_of(open.role), open.advertisement.size(), context_.clock.now))
    return true;
  context_.telemetry.notice("reopening_throttled", account->name);
  return false;
}

bool NameLimits::allow_advertising(const Account* account, const wire::Open& open) {
  if (!account || open.advertisement.empty() || account->time.has_time_for_advertisements(context_.clock.now))
    return true;
  context_.telemetry.notice("reopening_throttled", account->name);
  return false;
}

void NameLimits::recount_if_changed() {
  Accounts& accounts = context_.tenants.accounts;
  std::uint64_t tenants_ever = 0;
  for (const auto& [name, account] : accounts) tenants_ever += 1 + account.tenant.deletions;
  const std::uint64_t fingerprint = counts_.fingerprint(tenants_ever);
  if (fingerprint == fingerprint_at_count_) return;
  fingerprint_at_count_ = fingerprint;
  counts_.recount_sessions();
  for (auto& [name, account] : accounts) account.here.publishers = counts_.publishers_of(account);
}

}  // namespace weir
