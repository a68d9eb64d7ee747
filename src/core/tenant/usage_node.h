#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/keyed_hash.h"
#include "core/tenant/fatal_sessions.h"
#include "core/tenant/log_sum.h"
#include "core/tenant/rate_limiter.h"
#include "core/tenant/usage.h"

namespace weir {

/// What is added up for each tenant besides its usage.
struct Tally {
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5};
  Usage reserved;                   ///< What QuotaReservations hold beyond the usage, and what is out of sight.
  std::uint64_t brokers_short = 0;  ///< How many have asked for room that others had reserved.
  FatalSessions fatal_sessions;
  LogSum logs = {};  ///< Those that the counts cover. Only the reading named UsageNode::kLogs has it.
  Usage kept = {};   ///< The part of `reserved` that is out of sight.

  void operator+=(const Tally& other) {
    reserved += other.reserved;
    brokers_short += other.brokers_short;
    fatal_sessions += other.fatal_sessions;
    logs += other.logs;
    kept += other.kept;
  }
  void operator-=(const Tally& other) {
    reserved -= other.reserved;
    brokers_short -= other.brokers_short;
    fatal_sessions -= other.fatal_sessions;
    logs -= other.logs;
    kept -= other.kept;
  }
  bool operator==(const Tally&) const = default;
};

/// What a tenant is using on one side of a link.
struct Reading {
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4};
  std::string tenant;
  Usage usage;
  Spending spent;  ///< Since the last reading.
  Tally tally = {};
};

/// A node of the tree that adds up tenants' usage. The UsageAggregator owns it. A side is the node's parent, one of its
/// children, or the broker's own accounts. Each side is sent the sum of all the other sides, so its own usage never
/// comes back to it. Only changes are sent.
class UsageNode {
 public:
  using SideId = std::uint64_t;
  /// Stands in a reading in place of a tenant's name. No tenant has it.
  static constexpr const char* kLogs = "";

  /// Adds a side, forgetting whatever it had reported before. It is sent every total with the next updates.
  void join(SideId side);
  /// Removes a side, and subtracts the usage that it had reported.
  void leave(SideId side);
  void receive(SideId side, const std::vector<Reading>& readings);
  /// The logs that all sides' counts cover.
  LogSum logs() const;

  /// Call it before a side's logs go out of sight. What it has reported then stays reserved, so that nobody takes it.
  void keep_reserved(SideId side);
  /// Releases all that was kept since the counts last covered just the logs that they cover now, or everything if they
  /// cover `all`.
  void review_kept(LogSum all);
  void release_kept(std::size_t first_layer = 0);

  bool has_updates() const { return has_new_side_ || !changed_.empty(); }
  void send_updates(const std::function<void(SideId, std::vector<Reading>)>& send);

 private:
  struct Sum {
    Usage usage;
    Spending spent;  ///< Not passed on yet.
    Tally tally;
  };
  struct Total {
    std::string tenant;
    Sum sum;
    bool has_changed = false;
  };
  struct Exchanged {
    Sum received;
    Usage sent;
    Tally sent_tally;
  };
  struct Side {
    std::vector<Exchanged> tenants;  ///< As in `totals_`, though it may be shorter.
    bool is_new = true;
  };

  /// What one side had when it went. What that side was itself keeping is in the first, which lasts until no log is
  /// missing.
  struct Layer {
    std::optional<LogSum> logs_before;
    std::map<std::size_t, Usage> by_tenant;
  };

  void keep(Layer& layer, std::size_t tenant, const Usage& usage);
  void note_change(std::size_t tenant);
  void add_update(std::vector<Reading>& updates, Side& side, std::size_t tenant) const;

  std::map<SideId, Side> sides_;
  std::vector<Total> totals_;
  boost::unordered_flat_map<std::string, std::size_t, KeyedHash> by_name_;  ///< Places in `totals_`.
  std::vector<std::size_t> changed_;
  std::vector<Layer> kept_;
  bool has_new_side_ = false;
};

}  // namespace weir
