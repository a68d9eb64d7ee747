#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/tenant/memory_reservation.h"
#include "core/tenant/quota_reservation.h"
#include "core/tenant/rate_limiter.h"
#include "core/tenant/shared_time.h"
#include "core/tenant/tenant.h"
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
  Restriction entitlement;
  std::shared_ptr<const EarlierEntitlements> earlier_entitlements;  ///< Null if there are none.

  Usage here;       ///< As last counted, and raised for all that has been allowed since.
  Usage elsewhere;  ///< At all other brokers, a moment ago.
  /// What was elsewhere when the counts were unsettled, allowing for the logs that have since come and gone here.
  struct EarlierCount {
    Usage usage;
    Instant forgotten_at;  ///< Even if failures go on. Otherwise requests would wait for as long as they do.
  };
  std::vector<EarlierCount> earlier_elsewhere;  ///< The oldest is first.
  QuotaReservation reservation;
  Tally tally_elsewhere;
  FatalSessions fatal_sessions;            ///< Of the groups that this broker leads.
  std::optional<Instant> quarantine_ends;  ///< It is kNever while there are grounds. See review_quarantine().
  /// What `tenant.fatal_sessions` should be, if that is wrong about a group that this broker leads.
  std::optional<std::vector<FatalSession>> fatal_sessions_to_record;
  std::uint64_t idle_connections = 0;  ///< The part of `here.connections` that the STOMP gateway has reported.
  RateLimiter changes, publishing;
  RateLimiter matching;  ///< Of this broker's time for matching its filters.
  /// Of this broker's time for compiling and indexing its filters, and for compiling its advertisements.
  TimeMeter loading, advertising;
  Instant reloading_until;  ///< Until then, `loading` is used up by loads that the cluster has caused.
  RecentWork recent_work;   ///< Of both those kinds. See SharedTime.
  /// Its filters have made every session here fall behind, so until then its work in replays is charged to `matching`.
  Instant pays_for_replays_until;
  double shares_matching_with = 1;  ///< Until then, it earns time for matching so many times more slowly.
  Instant matching_charged_at;      ///< When that slowing was last applied.
  Work prepaid_for_replays = 0;     ///< What it has already been charged for events that were left to a replay.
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
  std::uint64_t publishers_bound = 0;  ///< How many bindings this process has written for its publishers.

  RateLimiter questions;  ///< About its sessions, unless it may administer.
  struct {
    std::uint64_t events = 0, bytes = 0;
  } delivered;  ///< By this process.

  /// What counts against its quotas at this broker.
  Usage usage_here() const;

  /// A log has come or gone, and has changed usage_here() from that. The total stays as it was.
  void note_moved_usage(const Usage& before);

  /// The name under which the cluster keeps one of the tenant's sessions: TENANT/NAME.
  std::string session_name(std::string_view own_name) const { return name + '/' + std::string(own_name); }
  /// The name under which the cluster keeps one of its publishers, and which subscribers see in event IDs.
  Result<std::string> publisher_name(std::string_view own_name) const;
  /// The name that it would have if the right to public names were given or taken away.
  std::string other_publisher_name(std::string_view own_name) const;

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

  /// Whether `matching` and `loading` apply. An operator who lifts the quota on work lifts these too.
  bool has_time_quota() const { return tenant.quotas.most.filter_work != 0; }
  /// Each of those two limiters allows a quarter of the broker's time, and so a burst of a quarter of a second.
  static Duration price_of_work(Work work) { return 4ns * Duration::rep(work); }
};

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

  bool has_room(const Account& account, const Resource& resource, std::uint64_t more, Instant now) const;
  std::uint64_t reported_elsewhere(const Account& account, const Resource& resource, Instant now) const;
  /// Whether the room is reserved for this broker, so that no other can be taking it too.
  bool is_reserved(const Account& account, const Resource& resource, std::uint64_t more) const;
  /// The same, but if it is not, it is asked for. The request must then wait while the reservation is pending.
  bool reserve(Account& account, const Resource& resource, std::uint64_t more);
  /// What the quotas leave for this broker, beside what the others use or have reserved.
  Usage available_here(const Account& account, Instant now) const;
  /// Call it before taking in counts that may be too low.
  void unsettle(Instant now, Duration heartbeat_timeout);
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

  /// When a log moves to this broker, its former primary may go on counting its sessions and publishers until this
  /// time. Meanwhile only Account::earlier_elsewhere is believed.
  Instant double_counted_until;
  /// Until then, usage elsewhere may seem to have fallen only because a link has broken or a log has moved.
  Instant unsettled_until;
  bool needs_reservations = false;  ///< A UsageAggregator grants them.
  bool has_new_wants = false;       ///< Some reservation wants more than the other brokers have been asked for.
  bool has_moved_a_log = false;     ///< Since the other brokers were last told of this one's usage.
  /// More than one tenant is connected to the cluster, with sessions or publishers. A tenant that is alone can delay
  /// nobody else, so it is not held to a share of a broker's time.
  bool has_several_in_use = false;
  RateLimiter questions;              ///< Those of all tenants together.
  SharedTime shared_time;             ///< `loading` and `advertising` are charged through it.
  std::uint64_t widened_records = 0;  ///< How many records with widenings have been read.
  bool has_unreported_usage = false;  ///< Some quota or usage has changed since the other brokers were last told.
  std::uint64_t pending_bytes = 0, queued_event_bytes = 0,
                checkpoint_bytes = 0;  ///< Used in a cluster without security.
};

}  // namespace weir
