#pragma once

#include "tests/sim/run/workload.h"

namespace weir::sim {

/// Injects random faults into a cluster. None of them loses saved data, so any number may overlap, and each ends after
/// a while. A run uses only some of the kinds, since a fault that is always on hides the bugs that need it off.
class Nemesis {
 public:
  Nemesis(Cluster& cluster, Workload& workload);

  /// Injects up to twenty faults, and lets time pass between them. Without `crashes`, no broker's process dies.
  void fault_burst(bool crashes);
  /// Partitions a stream's primary, and some other hosts, from its backup and from etcd, for several heartbeat
  /// timeouts.
  void split_brain();
  void reset_links_between_brokers();
  /// Breaks one link until `heal`: between two brokers, most often one that is in use, or from a client to its broker.
  void break_one_link();
  /// Moves a site, a broker, the clients or etcd up to a second's round trip away from the rest, until `heal`.
  void lengthen_paths();
  /// Ends every fault now.
  void heal();
  /// How many orders to end a brief drain of this broker have been answered. One may be on its way long after `heal`.
  int drains_ended(const std::string& broker) { return drains_ended_[broker]; }

 private:
  using Undo = std::function<void()>;
  struct Kind {
    std::string_view name;
    Undo (Nemesis::*inject)();
    int weight;
    bool crashes = false;
  };

  Random& random(std::string_view choice) { return world_.random(fmt::format("nemesis.{}", choice)); }
  const Kind& any_kind();
  void inject(const Kind& kind);
  void undo_later(Undo undo);
  void undo_after(Duration lasts, Undo undo);
  void inject_soon(Machine& machine);
  Machine& victim();
  Workload::ClientHost& client_host() { return random("client_host").pick(workload_.client_hosts()); }
  Undo cut(std::vector<Host*> one, std::vector<Host*> other);

  Undo crash_broker();
  Undo power_cut();
  Undo pause_broker();
  Undo starve_broker();
  Undo isolate_broker();
  Undo cut_pair();
  Undo cut_site();
  Undo cut_anyhow();
  Undo stall_links();
  Undo cut_client();
  Undo strand_opens();
  Undo reset_connections();
  Undo delay_host();
  Undo jump_clock();
  Undo skew_clock();
  Undo slow_writes();
  Undo slow_disk();
  Undo hung_disk();
  Undo crawling_disk();
  Undo all_disks_stall();
  Undo full_disk();
  Undo short_of_memory();
  Undo back_up_disk();
  Undo etcd_down();
  Undo etcd_flaky();
  Undo etcd_slow();
  Undo etcd_late_swaps();
  Undo rebuild_etcd();
  Undo restart_broker();
  Undo kill_app();
  Undo pause_app();
  Undo stop_reading();
  Undo stop_confirming();
  Undo reopen_name();
  Undo usurp_name();
  Undo erase_session();
  Undo drain_briefly();

  bool has_a_stream(const Drive& drive) const;

  Cluster& cluster_;
  Workload& workload_;
  World& world_;
  std::vector<Kind> kinds_;  ///< Those that this run uses.
  std::deque<Undo> undos_;
  std::map<std::string, int> drains_ended_;
  bool is_in_burst_ = false, crashes_ = false;
  int timed_faults_ = 0;
  Machine* marked_ = nullptr;
};

}  // namespace weir::sim
