#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "base/offset.h"
#include "base/time.h"
#include "core/tenant/usage.h"

namespace weir {

/// This tenant exists from the start, with every right and the credential that `weir plan` made.
inline constexpr std::string_view kOperator = "operator";

struct Rights {
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5};
  bool publish = false, subscribe = false, administer = false;
  /// Its publishers' names appear as they are in event IDs, and so are shared with all tenants that have this right.
  bool public_names = false;
  bool monitor = false;

  bool may_monitor() const { return monitor || administer; }
  bool operator==(const Rights&) const = default;
};

/// The sessions that a credential may use. With no pattern that is all of its tenant's.
struct SessionScope {
  static constexpr int kFieldNumbers[] = {1};
  std::vector<std::string> patterns;  ///< Each is a name, or the start of one followed by an asterisk.

  bool has(std::string_view session) const;
  /// A generated name is random, and is listed for no scope, so only its own client knows it.
  bool allows(std::string_view session) const;
  /// Any other right would reach beyond the scope.
  Rights limit(const Rights& of_tenant) const {
    return patterns.empty() ? of_tenant : Rights{.subscribe = of_tenant.subscribe};
  }
};

/// What a credential was issued with. None of it ever changes.
struct CredentialTerms {
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4};
  std::string hash, label;
  std::int64_t expires_unix = 0;  ///< In seconds. Zero means never.
  SessionScope scope;

  static const CredentialTerms& none();
  bool has_expired(Duration time_of_day) const { return expires_unix != 0 && time_of_day / 1s >= expires_unix; }
};

/// A tenant's limits. Each applies to the whole cluster, and zero means no limit.
struct Quotas {
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5};
  Usage most;
  std::uint64_t changes_per_second = 0;
  /// How long a session may be away or behind. A limit keeps this tenant's absent subscribers from filling the disks;
  /// this gain has no measured figure. There is none by default, because ending a session drops acknowledged events.
  /// Set it for a tenant that must not be able to stop all publishing (journal/retention.md).
  std::uint64_t lag_seconds = 0;
  /// How much it may publish in a second.
  struct Publishing {
    static constexpr int kFieldNumbers[] = {1, 2};
    std::uint64_t events = 0, bytes = 0;
    bool operator==(const Publishing&) const = default;
  } publishing;
  /// Reads and writes of etcd, to find, create or delete the names of its sessions and publishers.
  std::uint64_t lookups_per_second = 0;

  bool limits_publishing() const { return publishing != Publishing{}; }
};

/// A new tenant's quotas. They are far more than a typical tenant needs, and far less than a broker can serve.
/// The limits on subscriptions and on the rates of changes and publishing are off, since no one figure suits every
/// tenant, and memory and time are bounded without them. They hold a tenant to what was agreed with it, a gain that
/// was not measured. Set them where there is such an agreement (journal/tenants.md and journal/security.md).
inline constexpr Quotas kDefaultQuotas{.most = {.connections = 1000,
                                                .sessions = 1000,
                                                .filter_bytes = 1'000'000'000,
                                                .publishers = 10'000,
                                                .filter_work = 2'000'000},
                                       .lookups_per_second = 200};

/// An entitlement that was replaced by one which may admit further events.
struct Widening {
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  std::string before;
  std::vector<Offset> at;          ///< For each stream, the last offset to which it applies.
  std::uint64_t next_version = 0;  ///< Of the one that replaced it. Format 5 has zero, and no gaps between versions.
};

/// A session that is in quarantine for a crash or a hang.
struct FatalSession {
  static constexpr int kFieldNumbers[] = {1, 2};
  std::uint32_t group = 0;
  std::uint64_t number = 0;

  auto operator<=>(const FatalSession&) const = default;
};

/// What the directory holds about a tenant.
struct Tenant {
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 13, 14, 20, 21, 22, 23};
  std::vector<std::string> hashes;  ///< Of its credentials, oldest first. None once it is revoked.
  std::string pseudonym_key;        ///< Never changes, since event IDs depend on it.
  Rights rights;
  Quotas quotas;
  std::string entitlement;                ///< A selector. If it is empty, the tenant may see every event.
  std::uint64_t entitlement_version = 0;  ///< Rises whenever that changes.
  std::vector<std::string> revoked_ids;   ///< Of the credentials that were revoked last, oldest first.
  bool is_deleted = false;  ///< The record stays, so that its revision and `entitlement_version` only ever rise.
  std::uint64_t widenings_in_a_row = 0;  ///< So many of the last changes of entitlement were widenings.
  std::vector<Widening> widenings;       ///< Oldest first. A change that ends the sessions keeps them too.
  std::uint64_t deletions = 0;           ///< How many tenants of this name have been deleted.
  std::uint64_t added_after = 0;         ///< The directory's revision at which the last one of its name was deleted.
  /// Those for which it is in quarantine, in order. Only a group's primary adds or removes that group's.
  std::vector<FatalSession> fatal_sessions;
  /// Publishers' names whose last values without an owner were dropped with a deleted tenant of this name.
  std::vector<std::string> ownerless_dropped;
  /// The latest restore of the cluster after which the operator has vouched for this record. See Restores::timeline().
  std::uint64_t confirmed_timeline = 0;
  std::vector<CredentialTerms> credential_terms;  ///< For those of `hashes` that have any.
  std::string publish_filter;                     ///< A selector for what it may publish, in the entitlement's place.

  const CredentialTerms& terms_of(std::string_view hash) const {
    const auto found = std::ranges::find(credential_terms, hash, &CredentialTerms::hash);
    return found == credential_terms.end() ? CredentialTerms::none() : *found;
  }
  const std::string& publishable() const { return publish_filter.empty() ? entitlement : publish_filter; }

  /// Whether a session whose name was bound at that revision is an earlier tenant's. Zero means an unknown revision.
  bool is_newer_than(std::uint64_t binding) const { return binding != 0 && binding < added_after; }
  /// Whether the entitlement may have become narrower since that version.
  bool has_narrowed_since(std::uint64_t version) const { return version + widenings_in_a_row < entitlement_version; }
};

}  // namespace weir
