#pragma once

#include <map>

#include "base/time.h"
#include "core/broker/clients/settings.h"
#include "core/cluster/broker_load.h"
#include "core/cluster/cluster_view.h"

namespace weir {

/// Decides whether a new session or publisher should go to a less busy broker of this one's site. The NameResolver owns
/// it. Only a clear difference counts, so that sessions stay where their clients dialled if those have spread them.
class LoadBalancer {
 public:
  /// This broker's running totals, and what it has now.
  struct Reading {
    bool takes_sessions = false;
    std::uint64_t sessions = 0, deliveries = 0, events = 0;
    /// See Layout. All of its site waits for such a broker, so it counts as the busiest even before the feed starts.
    std::optional<std::uint32_t> dedicated_lane = {};
  };
  using Loads = std::map<BrokerId, BrokerLoad>;

  LoadBalancer(const Settings& settings, const ClusterView& cluster) : settings_(settings), cluster_(cluster) {}

  /// Call it at each heartbeat, with the loads of the linked brokers of this site. Returns this broker's own.
  BrokerLoad update(Reading own, Loads others, Instant now);

  /// Counts a session that may be new. Returns whether this broker seems to be clearly busier than another.
  bool add_session();
  /// Returns the broker for a session that has been counted, which may be this one. If it is to be another, it is
  /// `preferred` if that will do. The `later` sessions that have been counted since then are left out, because the
  /// others' loads are too old to show theirs.
  BrokerId place_session(BrokerId preferred, std::uint64_t later = 0);
  /// Whether that broker's streams take clearly more events than those of `other`. It is false if either is unknown.
  bool has_busier_streams(BrokerId broker, BrokerId other) const;

 private:
  BrokerId least_busy() const;
  BrokerId next_in_rotation();
  bool is_clearly_more(const BrokerLoad& load, const BrokerLoad& other) const;
  bool is_clearly_busier_than(BrokerId other, std::uint64_t left_out = 0) const;
  const BrokerLoad* load_of(BrokerId broker) const;

  const Settings& settings_;
  const ClusterView& cluster_;
  BrokerLoad own_;
  Loads others_;
  /// The sessions that were lately sent to each, and that its last heartbeat may not have counted.
  std::map<BrokerId, std::uint64_t> sent_;
  Reading last_reading_;
  std::size_t rotation_ = 0;
  Instant read_at_ = kNever;
};

}  // namespace weir
