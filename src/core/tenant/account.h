#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/tenant/memory_reservation.h"
#include "core/tenant/quota_reservation.h"
#include "core/tenant/rate_limiter.h"
#include "core/tenant/tenant.h"
#include "core/tenant/time_account.h"
#include "core/tenant/usage_node.h"
#include "core/tenant/widenings.h"
#include "matching/filter/restriction.h"

namespace weir {

/// One broker's copy of a tenant's record, with the tenant's usage and rate limiters. Accounts owns it.
struct Account {
  std::string name;
  Tenant tenant;
  std::uint64_t revision = 0;
  std::string record;  ///< `tenant` as the directory holds it, with any fields that only a newer broker knows.
  Restriction entitlement, publishable;
  std::shared_ptr<const EarlierEntitlements> earlier_entitlements;  ///< Null if there are none.

  Usage here;       ///< As last counted, and raised for all that has been allowed since.
  Usage elsewhere;  ///< At all other brokers, a moment ago.
  QuotaReservation reservation;
  Tally tally_elsewhere;
  FatalSessions fatal_sessions;            ///< Of the groups that this broker leads.
  std::optional<Instant> quarantine_ends;  ///< It is kNever while there are grounds. See review_quarantine().
  /// What `tenant.fatal_sessions` should be, if that is wrong about a group that this broker leads.
  std::optional<std::vector<FatalSession>> fatal_sessions_to_record;
  std::uint64_t idle_connections = 0;  ///< The part of `here.connections` that the STOMP gateway has reported.
  RateLimiter changes, publishing;
  TimeAccount time;
  Instant reloading_until;  ///< Until then, `time` is used up by loads that the cluster has caused.
  /// Both use the quota of lookups. They are separate so that a backlog of new names cannot slow the tenant's failover.
  RateLimiter lookups, placement_reads;
  RateLimiter second_steps;              ///< See DirectoryLimiter::Operation::is_second_step.
  RateLimiter reopening;                 ///< Of names that are held here. Other brokers are not told of it.
  std::uint64_t queued_event_bytes = 0;  ///< That it has published, and that wait here for a stream to take them.
  std::uint64_t pending_bytes = 0;       ///< Of its requests that are being held here.
  std::uint64_t checkpoint_bytes = 0;    ///< Of the checkpoints that its clients have not confirmed.
  std::uint64_t summary_bytes = 0;       ///< What its filters here count for in summaries. Part of `here.filter_bytes`.
  /// The part of `here.filter_bytes` that is counted twice: in the records of sessions that have stopped, and in
  /// `summary_bytes` until their filters have all been retired.
  std::uint64_t departing_bytes = 0;
  std::uint64_t loaded_bytes = 0;      ///< The cost of its filters that are compiled here.
  std::uint64_t form_terms = 0;        ///< Of the different forms among its filters here. See FormCounts.
  std::uint64_t publishers_bound = 0;  ///< The bindings that this process has written, and that no stream has taken.

  RateLimiter questions;  ///< About its sessions, unless it may administer.
  struct {
    std::uint64_t events = 0, bytes = 0;
  } delivered;  ///< By this process.
  struct {
    std::uint64_t nanoseconds = 0, checks = 0, matches = 0;
  } matched;  ///< By this process, as estimated from samples.

  /// What counts against its quotas at this broker.
  Usage usage_here() const;
  /// What the quotas leave for this broker, beside what the others use or have reserved.
  Usage available_here() const;
  /// Whether this broker's own usage leaves room for so much more.
  bool has_room_here(const Resource& resource, std::uint64_t more) const {
    const std::uint64_t most = tenant.quotas.most.*resource.amount;
    return most == 0 || usage_here().*resource.amount + more <= most;
  }

  /// The name under which the cluster keeps one of the tenant's sessions: TENANT/NAME.
  std::string session_name(std::string_view own_name) const { return name + '/' + std::string(own_name); }
  /// The name under which the cluster keeps one of its publishers, and which subscribers see in event IDs.
  Result<std::string> publisher_name(std::string_view own_name) const;

  /// Why it may not publish an event that `publishable` rejects.
  Error refusal_to_publish() const {
    return {Code::forbidden, tenant.publish_filter.empty() ? "the event is outside the tenant's entitlement"
                                                           : "the event is outside what the tenant may publish"};
  }

  /// Takes one change from the quota, if there is one to take. A second's worth may come at once.
  bool spend_change(Instant now);
  /// Charges for the number of the events or for their size, whichever costs more. It never refuses.
  void spend_on_publishing(std::uint64_t events, std::uint64_t bytes, Instant now);
  /// Charges for reopening one of its sessions or publishers, or returns false if it has done that too often. Each
  /// second it may reopen as many names as its quota lets it have, so a failover never reaches the limit.
  bool spend_on_reopening(const Resource& kind, std::size_t advertisement_bytes, Instant now);
  /// The error for a request that would exceed the quota on `resource`.
  Error refusal(const Resource& resource) const;

  /// One fatal session may be an accident. A second suggests that more have the same filter, and each would cost a
  /// broker. None of the tenant's sessions is served then.
  bool has_grounds_for_quarantine() const {
    FatalSessions all = fatal_sessions;
    all += tally_elsewhere.fatal_sessions;
    // A revoked tenant's record is not kept up to date.
    return all.has_several() || (tenant.fatal_sessions.size() > 1 && !tenant.hashes.empty());
  }
  bool is_in_quarantine() const { return quarantine_ends || has_grounds_for_quarantine(); }
  /// Nobody reports a fatal session while its group moves, so a quarantine outlasts its grounds by a failover's time.
  void review_quarantine(Instant now, Duration heartbeat_timeout);
  Error reason_for_quarantine() const;

  /// Whether it is held to `time`. An operator who lifts the quota on work lifts that too.
  bool has_time_quota() const { return tenant.quotas.most.filter_work != 0; }
};

inline const Error kCredentialExpired{Code::unauthenticated, "the credential has expired"};
inline const Error kOutOfScope{Code::forbidden,
                               "this credential may only subscribe, and only in the sessions that it was issued for"};

/// Without security there is no account, and all clients count as the tenant whose name is empty.
inline const std::string& tenant_of(const Account* account) {
  static const std::string kEverybody;
  return account ? account->name : kEverybody;
}

/// Every tenant's account, by name. Tenancy owns it, and it is empty in a cluster without security. No account is ever
/// removed, so pointers to them stay valid.
struct Accounts : std::map<std::string, Account, std::less<>> {
  Accounts() = default;

  Account* named(std::string_view tenant) {
    const auto found = find(tenant);
    return found == end() ? nullptr : &found->second;
  }
  Account* owner_of(std::string_view session) {
    return empty() ? nullptr : named(session.substr(0, session.find('/')));
  }

  /// If this is false the request is refused. Otherwise it still needs a reservation.
  bool has_room(const Account& account, const Resource& resource, std::uint64_t more) const;
  /// For a request that came at that time and has no room. Returns true if other brokers may have freed some before
  /// that, and asks for their counts. The request must then wait for the next round of the tenant's reservation.
  bool awaits_census(Account& account, const Resource& resource, std::uint64_t more, Instant arrived);
  /// Whether the room is reserved for this broker, so that no other can be taking it too.
  bool is_reserved(const Account& account, const Resource& resource, std::uint64_t more) const;
  /// The same, but if it is not, it is asked for. The request must then wait while the reservation is pending.
  bool reserve(Account& account, const Resource& resource, std::uint64_t more);
  /// Call it when this broker has begun or ceased to lead the log, and the accounts show that.
  void note_leading(LogId log, bool is_leading);
  /// Without security there is no account, and all clients count as one tenant.
  std::uint64_t& pending_bytes_of(Account* account) { return account ? account->pending_bytes : pending_bytes; }
  std::uint64_t& queued_event_bytes_of(Account* account) {
    return account ? account->queued_event_bytes : queued_event_bytes;
  }
  std::uint64_t& checkpoint_bytes_of(Account* account) {
    return account ? account->checkpoint_bytes : checkpoint_bytes;
  }
  /// All three of those together.
  std::uint64_t request_bytes_of(const Account* account) const {
    return account ? account->pending_bytes + account->queued_event_bytes + account->checkpoint_bytes
                   : pending_bytes + queued_event_bytes + checkpoint_bytes;
  }

  LogSum all_logs, logs_here, logs_elsewhere;  ///< The cluster's, and those whose usage `here` and `elsewhere` have.
  /// `elsewhere` shows all the room that had been freed by then. A UsageAggregator renews it if `wants_census` is set.
  Instant census_at;
  bool wants_census = false;
  bool needs_reservations = false;  ///< A UsageAggregator grants them.
  bool has_new_wants = false;       ///< Some reservation wants more than the other brokers have been asked for.
  bool has_lost_a_log = false;      ///< Since the other brokers were last told of this one's usage.
  /// More than one tenant is connected to the cluster, with sessions or publishers. A tenant that is alone can delay
  /// nobody else, so it is not held to a share of a broker's time.
  bool has_several_in_use = false;
  bool do_several_publish = false;    ///< More than one of those has publishers.
  RateLimiter questions;              ///< Those of all tenants together.
  SharedTime shared_time;             ///< Compiling and indexing are charged through it.
  std::uint64_t widened_records = 0;  ///< How many records with widenings have been read.
  bool has_unreported_usage = false;  ///< Some quota or usage has changed since the other brokers were last told.
  std::uint64_t pending_bytes = 0, queued_event_bytes = 0,
                checkpoint_bytes = 0;  ///< Used in a cluster without security.
};

}  // namespace weir
