#pragma once

#include "core/cluster/settings.h"
#include "tests/sim/check/checkers.h"
#include "tests/sim/run/nemesis.h"

namespace weir::sim {

/// How long anything that is promised to happen may take. Far above any time-out, so that only being stuck exceeds it.
constexpr Duration kPatience = 30s;

/// The run of one seed: a cluster, its workload, and a few rounds of faults. Each round begins with the cluster fully
/// replicated. That keeps a run within what is promised: a round may destroy one broker or its disk, and none of the
/// faults that it adds loses saved data.
class Run {
 public:
  Run(World& its_world, ClusterPlan plan, bool uses_keys = false, bool has_days = false)
      : world(its_world), cluster(world, std::move(plan)), workload(cluster, uses_keys, has_days) {}

  Machine& any_machine() { return *world.random("run.machine").pick(cluster.machines()); }
  Crash any_crash() { return world.random("run.crash").one_of({Crash::killed, Crash::power_cut}); }

  /// How many sites have a broker that is not gone.
  std::size_t sites_left();
  /// Whether every log can have two holders without any one broker.
  bool has_spare_broker() {
    return asks_for_two_sites(cluster.plan().settings) ? sites_left() >= 3 : cluster.machines().size() >= 3;
  }

  void begin(std::string_view round);
  /// Waits until `obstacle` returns an empty string. Returns false if this wait, or an earlier one, timed out.
  bool await(std::string_view promise, const std::function<std::string()>& obstacle);
  bool recover();
  void expect_progress(std::string_view when);
  /// Waits until the cluster is fully replicated and any one host may be lost. Returns false if there is only one host,
  /// or if stored filters have left no room to separate the copies. The end of a run, when no filters are left, also
  /// waits for this.
  bool await_copies_apart();
  /// Makes every broker use etcd, as `weir status` would. Until a broker next does so, it cannot know that etcd has
  /// gone back.
  void await_use_of_etcd();
  bool set_state(Machine& machine, std::string_view state);
  /// A snapshot is on the disk twice while it is being replaced, so filters need only half of the room to fill it.
  bool filters_fill_a_broker(const ClusterReport& report) const;
  bool waiting_publishers_were_told_to_await_room(LogicalTime sent_by);

  World& world;
  Cluster cluster;
  const Duration heartbeat_timeout = cluster.plan().settings[setting::heartbeat_timeout];
  Workload workload;
  Nemesis nemesis{cluster, workload};
  std::optional<Violation> stuck;  ///< The wait that timed out, after which no more rounds are played.
  bool has_lost_one_of_two_hosts = false;

 private:
  /// A rebuild of etcd waits for every broker, until an operator names those that are dead for good. Status also asks
  /// for that if half of the witnesses have gone and contact with etcd was interrupted before they were replaced. That
  /// is allowed only if one of two hosts was lost, or a further witness has lost its disk.
  void give_up_dead_brokers(const ClusterReport& report);
  /// Whether each log with both copies on one host fits on no other, because of its own filters or those stored there.
  bool filters_keep_copies_together(const ClusterReport& report);
  bool events_may_await_room();
  /// Whether the only publishers that are waiting were told to, and the brokers may not free what has filled them.
  bool events_must_wait(LogicalTime sent_by);
};

}  // namespace weir::sim
