#include "core/cluster/settings.h"
#include "core/directory/keys.h"
#include "protocol/directory_value.h"
#include "tests/sim/run/rounds.h"

namespace weir::sim {
namespace {

/// Otherwise each half of the witnesses may confirm alone, and etcd is all that decides between them.
bool confirmations_share_a_witness(const Etcd& etcd) {
  const auto root = decode_directory_value<directory::Root>(etcd.keys().at(directory::Root::kKey).bytes);
  const auto& groups = root->witnesses.current.groups;
  return groups.size() == 1 && groups[0].size() % 2 == 1 && root->witnesses.former.empty();
}

}  // namespace

/// Forks etcd, and lets its two branches lead in turn while logs fail over and clients use new names. Some brokers talk
/// to a member on the branch that does not lead. At the end one branch is left, and no fault.
void fork_etcd(Run& run) {
  run.begin("etcd_forks");
  Random& random = run.world.random("round.etcd_forks");
  Cluster& cluster = run.cluster;
  World& world = cluster.world();
  Etcd& etcd = cluster.etcd();
  const Duration timeout = cluster.plan().settings[setting::heartbeat_timeout];
  const bool both_take_writes = confirmations_share_a_witness(etcd) && random.percent(50);
  world.note("nemesis", "etcd FORKS, and {}",
             both_take_writes ? "both branches take writes" : "one branch takes writes");
  etcd.fork(both_take_writes);

  std::vector<Host*> first, second;
  for (Machine* machine : cluster.machines()) (random.percent(50) ? first : second).push_back(&machine->host());
  for (const Host* host : first) world.note(host->name, "IS ON THE FIRST SIDE");
  if (random.percent(60)) cluster.cut(first, second);

  // Either each side stays with one branch, or brokers change members at random.
  const bool has_a_branch_each = random.percent(60);
  const unsigned strays = random.one_of({0, 30});
  const Duration longest_turn = random.one_of<Duration>({10ms, timeout / 4, 3 * timeout});
  bool first_leads = true, is_over = false;
  std::function<void(std::uint64_t)> take_turns = [&](std::uint64_t turns) {
    for (Host* host : first) etcd.set_on_other_branch(*host, has_a_branch_each ? !first_leads : random.percent(strays));
    for (Host* host : second) etcd.set_on_other_branch(*host, has_a_branch_each ? first_leads : random.percent(strays));
    world.after(random.scaled(1ms, longest_turn), [&, turns] {
      world.note("nemesis", "etcd SWITCHES BRANCHES");
      etcd.switch_branches();
      first_leads = !first_leads;
      is_over = turns == 1;
      if (!is_over) take_turns(turns - 1);
    });
  };
  // Half of the rounds begin to alternate at about the time when the two sides take each other's logs over.
  world.after(random.percent(50) ? Duration{} : random.between(timeout / 2, timeout),
              [&] { take_turns(random.between(1, 12)); });
  run.workload.add_names();
  if (random.percent(50)) run.nemesis.fault_burst(true);
  while (!is_over) {
    if (random.percent(20)) run.workload.usurp_one();
    world.run_for(longest_turn);
  }

  etcd.end_fork();
  if (random.percent(50)) world.run_for(random.scaled(1ms, 4 * timeout));
  cluster.heal(first, second);
  run.nemesis.heal();
  run.await_use_of_etcd();
}

}  // namespace weir::sim
