#pragma once

#include <random>

#include "core/cluster/cluster_view.h"
#include "core/cluster/name_listing.h"
#include "core/cluster/restores.h"
#include "core/cluster/settings.h"
#include "core/cluster/telemetry.h"
#include "core/cluster/tenancy.h"
#include "core/cluster/turn_clock.h"
#include "ports/state_lock.h"
#include "ports/workers.h"

namespace weir {

/// Everything that the parts of one broker share. The Broker owns it, and it outlives all of them. It must not be
/// copied. A class that needs only one or two of its members takes those, so that its constructor shows what it depends
/// on.
struct Context {
  Settings settings;
  TurnClock clock;
  ClusterView cluster;
  Tenancy tenants{.failback_delay = settings[setting::failback_delay]};
  Telemetry telemetry{.clock = clock};
  std::mt19937_64 random;
  Workers& workers = InlineWorkers::without_a_clock();
  WorkClock* work_clock = nullptr;                                         ///< See BrokerOptions.
  std::function<Instant()> read_boot_clock = {};                           ///< See BrokerOptions.
  std::function<Duration()> read_time_of_day = [] { return Duration{}; };  ///< See BrokerOptions.
  /// The newest generation of the directory that is complete, or into which this broker has written all the names in
  /// its logs. It is zero until etcd is first rebuilt. Only the Guard and its Rebuild set it.
  std::uint64_t names_listed_in = 0;
  NameListing listing = {};
  Restores restores{cluster, listing};
  Turn turn = Turn::whole;    ///< That of the thread which holds the lock.
  StateLock* lock = nullptr;  ///< See BrokerOptions.

  /// Runs heavy work of the edge while the transit thread is free to take turns, and returns its result. The task may
  /// use what the edge owns, the session groups' tables, `settings`, `workers` and `work_clock`. It must not use the
  /// rest of this, the network, links or flows. Afterwards `clock.now` may be later. Calls must not be nested.
  template <class Task>
  auto unlocked(const Task& task) const {
    const Unlocked guard(turn == Turn::shard ? lock : nullptr);
    return task();
  }

  /// Without security all clients count as one tenant, so that tenant is allowed more.
  std::uint64_t most_pending_bytes() const { return settings[setting::pending_bytes] * (tenants.is_secure() ? 1 : 8); }
};

}  // namespace weir
