#include "core/tenant/account.h"

#include "core/tenant/credential.h"

namespace weir {
namespace {

/// This is time enough for a failover, and for the new primary to report what it has taken over.
constexpr int kTimeoutsToSettle = 8;

}  // namespace

Usage Account::usage_here() const {
  Usage usage = here;
  usage.filter_bytes -= std::min(usage.filter_bytes, departing_bytes);
  return usage;
}

Result<std::string> Account::publisher_name(std::string_view own_name) const {
  if (!tenant.rights.public_names) return pseudonym(tenant.pseudonym_key, session_name(own_name));
  if (own_name.starts_with(kPseudonymMark)) return Error{Code::invalid_name, "a public name cannot start with ~"};
  return std::string(own_name);
}

bool Account::spend_change(Instant now) {
  if (tenant.quotas.changes_per_second == 0) return true;
  const Duration price = RateLimiter::price_of(1, tenant.quotas.changes_per_second);
  if (changes.allowed_at() + price > now) return false;
  changes.charge_and_report(price, now);
  return true;
}

void Account::spend_on_publishing(std::uint64_t events, std::uint64_t bytes, Instant now) {
  const Quotas::Publishing& most = tenant.quotas.publishing;
  publishing.charge_and_report(
      std::max(RateLimiter::price_of(events, most.events), RateLimiter::price_of(bytes, most.bytes)), now);
}

bool Account::spend_on_reopening(const Resource& kind, std::size_t advertisement_bytes, Instant now) {
  constexpr std::uint64_t kLeastPerSecond = 1000;
  constexpr std::size_t kBytesThatCostAnOpen = 256;
  constexpr Duration kBurst = 5s;
  const std::uint64_t most = tenant.quotas.most.*kind.amount;
  if (most == 0) return true;
  if (reopening.allowed_at(kBurst) > now) return false;
  reopening.charge(
      RateLimiter::price_of(1 + advertisement_bytes / kBytesThatCostAnOpen, std::max(most, kLeastPerSecond)), now);
  return true;
}

Error Account::refusal(const Resource& resource) const {
  const std::string most = std::to_string(tenant.quotas.most.*resource.amount);
  return {Code::quota_exceeded, name + " may have at most " + most + ' ' + std::string(resource.noun)};
}

void Account::review_quarantine(Instant now, Duration heartbeat_timeout) {
  if (has_grounds_for_quarantine())
    quarantine_ends = kNever;
  else if (quarantine_ends == kNever)
    quarantine_ends = now + kTimeoutsToSettle * heartbeat_timeout;
  else if (quarantine_ends && now >= *quarantine_ends)
    quarantine_ends.reset();
}

Error Account::reason_for_quarantine() const {
  return {Code::unavailable,
          "brokers have crashed or hung in the filters of several of this tenant's sessions, so none of its sessions "
          "is served until those that are in quarantine are deleted"};
}

Usage Account::available_here() const {
  Usage available = tenant.quotas.most;
  for (const Resource& resource : kResources) {
    const auto amount = resource.amount;
    available.*amount -= std::min(available.*amount, elsewhere.*amount + tally_elsewhere.reserved.*amount);
  }
  return available;
}

/// A reservation is a ceiling on this broker's usage, so it does not outlast a change in what that usage covers.
void Accounts::note_leading(LogId log, bool is_leading) {
  if (is_leading)
    logs_here += LogSum::of(log);
  else
    logs_here -= LogSum::of(log);
  has_lost_a_log |= !is_leading;
  has_unreported_usage = true;
  for (auto& [name, account] : *this) account.reservation.release();
}

/// Counts that do not have each log once may have one twice, so they refuse nothing. Connections belong to no log.
bool Accounts::has_room(const Account& account, const Resource& resource, std::uint64_t more) const {
  const bool is_exact = resource.amount == kConnections.amount || logs_here + logs_elsewhere == all_logs;
  return account.has_room_here(resource, more + (is_exact ? account.elsewhere.*resource.amount : 0));
}

bool Accounts::awaits_census(Account& account, const Resource& resource, std::uint64_t more, Instant arrived) {
  if (!needs_reservations || arrived <= census_at || !account.has_room_here(resource, more)) return false;
  account.reservation.await_census();
  wants_census = true;
  return true;
}

bool Accounts::is_reserved(const Account& account, const Resource& resource, std::uint64_t more) const {
  return !needs_reservations || more == 0 || account.tenant.quotas.most.*resource.amount == 0 ||
         account.reservation.covers(resource, account.usage_here().*resource.amount + more);
}

bool Accounts::reserve(Account& account, const Resource& resource, std::uint64_t more) {
  if (is_reserved(account, resource, more)) return true;
  account.reservation.want(resource, account.usage_here().*resource.amount + more);
  has_new_wants = true;
  return false;
}

}  // namespace weir
