#pragma once

#include "tests/sim/nodes/app.h"
#include "tests/sim/nodes/cluster_report.h"
#include "tests/sim/nodes/init_command.h"
#include "tests/sim/nodes/machine.h"

namespace weir::sim {

struct ClusterPlan {
  std::vector<std::uint32_t> brokers_in_site;
  Shape shape;
  Settings settings;
  SimNetwork::Conditions network;
  Duration flush_time = 1ms;
  std::string operator_hash;  ///< Unless it is empty, the cluster has tenants, and clients need credentials.
  /// For each site, how many brokers its first host has, its second, and so on, starting over when the list runs out.
  /// The brokers of a site that is not listed have a host each.
  std::vector<std::vector<std::uint32_t>> brokers_on_host;
  SimWorkers::Conditions workers;
  std::optional<std::uint64_t> disk_bytes;  ///< The size of every broker's disk, if that is small enough to matter.
};

/// A simulated cluster. It owns the network, etcd, the brokers' machines, the applications and their history. Brokers
/// are named by site (a1, a2, b1 and so on), and the constructor starts them all, and `weir init`.
class Cluster {
 public:
  Cluster(World& world, ClusterPlan plan);

  World& world() { return world_; }
  const ClusterPlan& plan() const { return plan_; }
  SimNetwork& network() { return network_; }
  Etcd& etcd() { return etcd_; }
  History& history() { return history_; }

  /// The machines that are not gone.
  std::vector<Machine*> machines();
  /// The names of the machines that are gone and have not been replaced.
  std::vector<std::string> dead_for_good() const;
  bool has_lost_a_broker() const { return !dead_for_good().empty(); }
  Machine& machine(std::string_view name);
  /// The machines that are not gone and share a host with `machine`, itself included.
  std::vector<Machine*> on_host_of(const Machine& machine);
  /// Starts a broker that the membership does not have yet.
  Machine& join(std::uint32_t site);
  /// Starts a machine with that one's name, an empty disk and, as a rule, a new address. The old one is left as it is.
  Machine& replace(Machine& old, bool keeps_address = false);

  /// Changes that setting for every machine's next start.
  void set_copies(std::string_view copies);

  /// Starts `weir init`.
  InitCommand& init(std::set<std::string> without = {}) {
    return inits_.emplace_back(network_, etcd_, std::move(without));
  }
  /// Starts an application that knows every founder's address, and tries `first` first.
  App& start_app(Host& host, Machine& first);
  SessionLife& new_session(std::string name) { return history_.sessions.emplace_back(SessionLife{std::move(name)}); }

  /// Empty if no witness that etcd names is gone, and no other choice of witnesses would tolerate more failures.
  std::string why_witnesses_are_unsettled();
  /// Whether etcd's present generation has that key.
  bool has_in_directory(const std::string& key) const;

  // ---- These let time pass ----

  /// Sends the broker an admin request. Returns its reply, or nothing if it does not answer.
  std::string ask(Machine& machine, std::string json);
  ClusterReport report();

  /// These cut, or heal, both directions between each host of one side and each host of the other.
  void cut(const std::vector<Host*>& one, const std::vector<Host*>& other);
  void heal(const std::vector<Host*>& one, const std::vector<Host*>& other);
  std::vector<Host*> hosts_other_than(const Host& host);

  /// Is called with each notice of each broker, inside that broker's turn.
  std::function<void(Machine& machine, std::string_view what)> on_notice;

 private:
  Member next_member(std::uint32_t site);
  std::string host_for(std::uint32_t site, std::uint32_t number) const;
  Machine& add_machine(const Member& member);

  World& world_;
  ClusterPlan plan_;
  SimNetwork network_;
  Etcd etcd_;
  History history_;
  Membership founders_;
  std::map<std::uint32_t, int> named_in_site_;
  std::deque<Machine> machines_;
  std::deque<App> apps_;
  std::deque<InitCommand> inits_;
};

}  // namespace weir::sim
