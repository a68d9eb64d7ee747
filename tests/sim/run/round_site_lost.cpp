#include "tests/sim/run/rounds.h"

namespace weir::sim {
namespace {

/// The site's brokers stop, or are cut off, until the function that is returned is called.
std::function<void()> take_away(Run& run, const std::vector<Machine*>& lost, bool may_lose_disks) {
  Random& random = run.world.random("round.site_lost.how");
  const auto how = random.below(may_lose_disks ? 4 : 3);
  if (how == 0) {
    std::vector<Host*> inside, outside;
    for (Machine* machine : lost) inside.push_back(&machine->host());
    for (Host& host : run.cluster.network().hosts())
      if (std::ranges::count(inside, &host) == 0) outside.push_back(&host);
    run.world.note("nemesis", "the site IS CUT OFF");
    run.cluster.cut(inside, outside);
    return [&run, inside, outside] { run.cluster.heal(inside, outside); };
  }
  if (how == 1) {
    run.world.note("nemesis", "the site IS PAUSED");
    for (Machine* machine : lost) machine->process().pause();
    return [lost] {
      for (Machine* machine : lost) machine->process().resume();
    };
  }
  for (Machine* machine : lost) {
    machine->crash(Crash::power_cut);
    if (how == 3) machine->drive().damage(random.one_of({Damage::emptied, Damage::rolled_back}));
    if (how == 3 && run.world.random("round.site_lost.copied").percent(50)) machine->drive().copy_files();
  }
  return [lost] {
    for (Machine* machine : lost) machine->start();
  };
}

}  // namespace

/// All brokers of one site go at once, with their witnesses, and etcd holds an election. If copies are kept in two
/// sites, the others must carry on unaided, and the site may lose its disks or never return. Its clients stay, and must
/// move. Does nothing, and returns false, unless three sites are in service.
bool lose_site(Run& run) {
  Random& random = run.world.random("round.site_lost");
  const bool must_carry_on = asks_for_two_sites(run.cluster.plan().settings);
  if (run.sites_left() < 3 || (must_carry_on && !run.await_copies_apart())) return false;
  // A brief drain may not have ended yet, and may have taken the last broker of a site out of service.
  if (!run.cluster.report().draining.empty()) return false;
  run.begin(must_carry_on ? "site_lost.two_sites" : "site_lost.one_site");
  std::vector<Machine*> lost = run.cluster.machines();
  std::erase_if(lost, [site = run.any_machine().member().site](Machine* one) { return one->member().site != site; });
  run.world.note("nemesis", "SITE {} IS LOST", lost[0]->member().site);

  const bool is_for_good = must_carry_on && random.percent(25);
  std::function<void()> bring_back = [] {};
  if (!is_for_good) bring_back = take_away(run, lost, /*may_lose_disks=*/must_carry_on);
  for (Machine* machine : is_for_good ? lost : std::vector<Machine*>{}) {
    machine->crash(Crash::power_cut);
    machine->gone = true;
  }
  if (random.percent(50)) {
    run.cluster.etcd().set_down(true);
    run.world.run_for(random.scaled(10ms, 800ms));
    run.cluster.etcd().set_down(false);
  }
  if (must_carry_on && (is_for_good || random.percent(70)))
    run.expect_progress("with one site lost");
  else
    run.world.run_for(random.scaled(1ms, 5 * run.heartbeat_timeout));
  bring_back();
  run.world.run_for(random.scaled(1ms, run.heartbeat_timeout));
  return true;
}

}  // namespace weir::sim
