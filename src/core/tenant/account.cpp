#include "core/tenant/account.h"

#include "core/tenant/credential.h"

namespace weir {
namespace {

/// This is time enough for a failover, and for the new primary to report what it has taken over.
constexpr int kTimeoutsToSettle = 8;
/// A second failure may delay that failover.
constexpr int kMostTimeoutsToRemember = 2 * kTimeoutsToSettle;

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

std::string Account::other_publisher_name(std::string_view own_name) const {
  return tenant.rights.public_names ? pseudonym(tenant.pseudonym_key, session_name(own_name)) : std::string(own_name);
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

void Account::note_moved_usage(const Usage& before) {
  for (EarlierCount& count : earlier_elsewhere) {
    for (const Resource& resource : kResources) {
      const std::uint64_t total = count.usage.*resource.amount + before.*resource.amount;
      count.usage.*resource.amount = total - std::min(total, usage_here().*resource.amount);
    }
  }
}

void Accounts::unsettle(Instant now, Duration heartbeat_timeout) {
  const Instant forgotten_at = now + kMostTimeoutsToRemember * heartbeat_timeout;
  for (auto& [name, account] : *this) {
    auto& counts = account.earlier_elsewhere;
    std::erase_if(counts, [&](const auto& count) { return now >= std::min(unsettled_until, count.forgotten_at); });
    // Counts that are close in time share an entry, so that there are few.
    if (counts.empty() || counts.back().forgotten_at + heartbeat_timeout <= forgotten_at)
      counts.push_back({{}, forgotten_at});
    Usage& latest = counts.back().usage;
    for (const Resource& resource : kResources)
      latest.*resource.amount = std::max(latest.*resource.amount, reported_elsewhere(account, resource, now));
    latest.connections = 0;  // Those of a dead broker must be made again.
    // The others may have lost sight of it, or its usage may be moving to them.
    has_unreported_usage |= account.reservation.release();
  }
  unsettled_until = now + kTimeoutsToSettle * heartbeat_timeout;
}

std::uint64_t Accounts::reported_elsewhere(const Account& account, const Resource& resource, Instant now) const {
  return now < double_counted_until ? 0 : account.elsewhere.*resource.amount;
}

bool Accounts::has_room(const Account& account, const Resource& resource, std::uint64_t more, Instant now) const {
  const std::uint64_t most = account.tenant.quotas.most.*resource.amount;
  // What is only remembered of a silent broker may have died with it. It makes a request wait, in available_here().
  const std::uint64_t elsewhere = reported_elsewhere(account, resource, now);
  return most == 0 || account.usage_here().*resource.amount + elsewhere + more <= most;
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

Usage Accounts::available_here(const Account& account, Instant now) const {
  Usage available = account.tenant.quotas.most;
  for (const Resource& resource : kResources) {
    // What may be counted twice is no reason to refuse a request, but is one to make it wait.
    std::uint64_t taken = account.elsewhere.*resource.amount;
    for (const Account::EarlierCount& count : account.earlier_elsewhere)
      if (now < std::min(unsettled_until, count.forgotten_at)) taken = std::max(taken, count.usage.*resource.amount);
    taken += account.tally_elsewhere.reserved.*resource.amount;
    available.*resource.amount -= std::min(available.*resource.amount, taken);
  }
  return available;
}

}  // namespace weir
