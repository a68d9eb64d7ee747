#pragma once

#include <map>

#include "core/tenant/memory_reservation.h"
#include "core/tenant/meter.h"
#include "core/tenant/tenant.h"
#include "matching/filter/bound.h"

namespace weir {

/// A tenant as one broker knows it, and what it is using there.
struct Account {
  std::string name;
  Tenant tenant;
  std::uint64_t revision = 0;
  std::string record;  ///< `tenant` as the directory holds it, with any fields that only a newer broker knows.
  Bound entitlement;

  Usage here;       ///< As last counted, and raised for all that has been allowed since.
  Usage elsewhere;  ///< At all other brokers, a moment ago.
  Meter changes, publishing;
  Meter matching, loading;  ///< Of this broker's time: for matching its filters, and for compiling and indexing them.
  Meter indexing;  ///< Paces the step of a change that puts its filter into the index, at the rate of `loading`.
  /// Both run at its quota of lookups. They are apart so that a backlog of new names does not slow its own failover.
  Meter lookups, placement_reads;
  Meter reopening;                       ///< Of names that are held here. Other brokers are not told of it.
  std::uint64_t queued_event_bytes = 0;  ///< That it has published, and that wait here for a stream to take them.
  std::uint64_t pending_bytes = 0;       ///< Of its requests that are being held here.
  std::uint64_t summary_bytes = 0;       ///< What its filters here count for in summaries. Part of `here.filter_bytes`.
  std::uint64_t publishers_bound = 0;    ///< By this process.

  /// The name under which the cluster keeps one of the tenant's sessions: TENANT/NAME.
  std::string session_name(std::string_view own_name) const { return name + '/' + std::string(own_name); }
  /// The name under which the cluster keeps one of its publishers, and which subscribers see in event IDs.
  Result<std::string> publisher_name(std::string_view own_name) const;

  /// Takes one change from the quota, if there is one to take. A second's worth may come at once.
  bool spend_change(Instant now);
  /// Never refuses. The events cost whichever is more, their number or their size.
  void spend_on_publishing(std::uint64_t events, std::uint64_t bytes, Instant now);
  /// Pays for opening again one of its sessions or publishers, or returns false if it has done that too often. The rate
  /// is all the names of that kind that it may have, each second, so a failover never comes near it.
  bool spend_on_reopening(const Resource& kind, std::size_t advertisement_bytes, Instant now);
  Error refusal(const Resource& resource) const;

  /// Whether `matching` and `loading` apply. An operator who lifts the quota on work lifts these too.
  bool has_time_quota() const { return tenant.quotas.most.filter_work != 0; }
  /// On each of those meters a tenant may have a quarter of the time, and so a quarter of a second at once.
  static Duration price_of_work(Work work) { return 4ns * Duration::rep(work); }
};

/// Without security there is no account, and all clients count as the tenant whose name is empty.
inline const std::string& tenant_of(const Account* account) {
  static const std::string kEverybody;
  return account ? account->name : kEverybody;
}

/// Empty in a cluster without security. No account is ever removed, so pointers to them stay good.
struct Accounts : std::map<std::string, Account, std::less<>> {
  Account* named(std::string_view tenant) {
    const auto found = find(tenant);
    return found == end() ? nullptr : &found->second;
  }
  Account* owner_of(std::string_view session) {
    return empty() ? nullptr : named(session.substr(0, session.find('/')));
  }

  bool has_room(const Account& account, const Resource& resource, std::uint64_t more, Instant now) const;
  /// Without security there is no account, and all clients count as one tenant.
  std::uint64_t& pending_bytes_of(Account* account) { return account ? account->pending_bytes : pending_bytes; }
  std::uint64_t& queued_event_bytes_of(Account* account) {
    return account ? account->queued_event_bytes : queued_event_bytes;
  }
  /// Both of those together.
  std::uint64_t request_bytes_of(const Account* account) const {
    return account ? account->pending_bytes + account->queued_event_bytes : pending_bytes + queued_event_bytes;
  }

  /// A log has just come to this broker, and what it holds may still be counted where it was. Until then the two
  /// counts are kept apart, since it is better to allow too much than to refuse wrongly.
  Instant in_doubt_until;
  /// More than one tenant is connected to the cluster, with sessions or publishers. A tenant that is alone can delay
  /// nobody else, so it is not held to a share of a broker's time.
  bool has_several_in_use = false;
  bool have_news = false;  ///< Some quota or usage has changed since the other brokers were last told.
  std::uint64_t pending_bytes = 0, queued_event_bytes = 0;
};

}  // namespace weir
