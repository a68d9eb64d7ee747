#pragma once

#include <deque>
#include <map>
#include <set>

#include "gateway/service/pool.h"
#include "gateway/service/time_share.h"
#include "gateway/stomp/adopted_sends.h"
#include "gateway/stomp/send_order.h"
#include "weir/error.h"

namespace weir::gateway {

/// The gateway's resources that one connection uses, or all of a tenant's connections.
struct Usage {
  std::size_t descriptors = 0;
  std::size_t kept_bytes = 0;        ///< For connections and subscriptions, for as long as they last.
  std::size_t buffered_bytes = 0;    ///< On their way to or from the cluster.
  std::size_t idle_connections = 0;  ///< See ProtocolHandler::is_idle().
};

/// The interface through which Tenants charges, slows and ends a connection.
class ChargedConnection {
 public:
  virtual ~ChargedConnection() = default;
  /// Called when the tenant's buffers become full, and when they have drained.
  virtual void wake() = 0;
  /// The connection must end, and must be charged for no buffers by the time that this returns.
  virtual void shed(const Error& why) = 0;

  Usage usage;
};

/// One tenant's use of the gateway. Without security there is only one.
struct TenantState {
  std::string name;
  Usage usage;
  std::size_t reported_idle_connections = 0;
  std::set<ChargedConnection*> connections;
  Instant full_since = kNever;  ///< Set while its buffers are full.
  TimeShare time;
  stomp::SendOrder send_order;
  stomp::AdoptedSends::Table adopters;

  /// Publishers' names are reused, because each counts against the tenant's quota. So no more are made than the tenant
  /// has had in use at once.
  std::size_t names_made = 0;
  std::deque<std::string> spare_names;

  bool are_buffers_full() const { return full_since != kNever; }
};

/// Adds up what each tenant's STOMP connections hold, and keeps each tenant and the whole gateway within bounds. The
/// gateway's thread owns it. It does no I/O and has no clock.
///
/// Descriptors and kept memory are refused when there is no room. Buffers cannot be, since their size is known only
/// once they have been filled. Instead a tenant whose buffers are full is slowed until they have drained. Its largest
/// connections are ended only if that has not happened after a while and no heavier tenant is to blame, or if the whole
/// gateway is far over its limit.
class Tenants {
 public:
  /// How long a tenant's buffers may stay full before its largest connections are ended.
  static constexpr Duration kTimeout = 5s;

  /// Half of `most_bytes` is for what is kept. Tenants are slowed within a quarter, and the last quarter is for what is
  /// already on its way by then.
  Tenants(std::size_t most_descriptors, std::size_t most_bytes, bool is_secure);

  /// The reference is valid for the life of the gateway.
  TenantState& named(const std::string& name);
  std::map<std::string, TenantState>& all() { return tenants_; }

  /// Returns an error if the tenant may not use this much more.
  Error check_room(const TenantState& tenant, std::size_t descriptors, std::size_t kept_bytes) const;
  bool has_buffers_to_spare(const TenantState& tenant, std::size_t spare) const;
  /// Records the current usage of one of the tenant's connections.
  void charge(TenantState& tenant, ChargedConnection& connection, const Usage& usage, Instant now);
  /// Resumes tenants whose buffers have drained, and sheds connections if it must. Returns when it is next due.
  Instant review(Instant now);

  std::size_t descriptors() const { return descriptors_.used(); }
  std::size_t bytes() const { return kept_.used() + buffered_.used(); }

 private:
  void slow(TenantState& tenant, Instant now);
  void shed_from(TenantState& tenant);

  Pool descriptors_, kept_, buffered_;
  std::map<std::string, TenantState> tenants_;
  Instant next_review_ = kNever;
};

}  // namespace weir::gateway
