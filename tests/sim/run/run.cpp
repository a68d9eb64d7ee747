#include "tests/sim/run/run.h"

#include "core/edge/sessions/settings.h"
#include "core/transit/stream/settings.h"
#include "tests/sim/run/plan.h"
#include "tests/sim/run/rounds.h"

namespace weir::sim {
namespace {

void play_round(Run& run) {
  run.workload.note_idle_applications();
  for (Machine* machine : run.cluster.machines())
    if (run.world.random("run.disk_backup").percent(40)) machine->drive().back_up();
  if (run.world.random("run.etcd_backup").percent(40)) run.cluster.etcd().back_up();
  if (run.world.random("run.etcd_goes_back").percent(10)) {
    run.begin("etcd_goes_back");
    return etcd_goes_back(run);
  }
  if (run.world.random("run.takeovers_lost").percent(6) && run.cluster.machines().size() >= 4)
    return lose_takeovers(run);
  const bool spare_broker = run.has_spare_broker();
  if (run.world.random("run.broken_link").percent(8) && spare_broker) return broken_link(run);
  if (run.world.random("run.long_path").percent(6)) return long_path(run);
  if (!run.cluster.plan().brokers_on_host.empty() && run.world.random("run.host_lost").percent(30) && lose_host(run))
    return;
  if (run.world.random("run.both_holders_damaged").percent(6)) return damage_both_holders(run);
  if (run.world.random("run.running_broker_damaged").percent(5)) return damage_running_broker(run);
  if (run.world.random("run.read_errors").percent(4)) return fail_reads(run);
  if (run.world.random("run.power_cut_in_turn").percent(8)) return cut_power_in_turn(run);
  const auto draw = run.world.random("run.other_round").below(100);
  if (draw < 20) {
    run.begin("damaged_disk");
    damage_disk(run);
    return;
  }
  if (draw < 30 && spare_broker) {
    run.begin("dead_for_good");
    kill_for_good(run);
    return;
  }
  if (draw < 38 && spare_broker) {
    run.begin("outage");
    outage(run);
    return;
  }
  if (draw < 43 && spare_broker) {
    run.begin("retire");
    retire(run);
    return;
  }
  if (draw < 48) {
    run.begin("etcd_outage");
    etcd_outage(run);
    return;
  }
  if (draw < 53 && spare_broker) {
    run.begin("split_brain");
    run.nemesis.split_brain();
    return;
  }
  if (draw >= 92 && spare_broker) {
    run.begin("stalled_move");
    stalled_move(run);
    return;
  }
  if (draw >= 84 && spare_broker) return failing_disk(run);
  if (draw >= 60 && draw < 67) return replace_broker(run);
  if (draw < 60) {
    run.begin("join");
    run.cluster.join(run.world.random("run.site_to_join").below(run.cluster.plan().shape.sites));
  }
  run.nemesis.fault_burst(true);
}

bool play_round_of_sites(Run& run) {
  if (run.world.random("run.copies_switched").percent(10)) return switch_copies(run);
  return !run.world.random("run.site_lost").percent(50) && lose_site(run);
}

Violations play(Run& run, const RunOptions& options) {
  run.cluster.history().disk_was_full = has_little_room(run.cluster.plan());
  run.workload.set_running(true);
  // Some clusters get faults while they are still forming.
  if (run.world.random("run.faults_while_forming").percent(10)) {
    run.nemesis.fault_burst(true);
    run.nemesis.heal();
  }
  for (auto rounds = run.world.random("run.rounds").between(1, 5); rounds > 0 && run.recover(); --rounds) {
    run.workload.add_replaying_session();
    run.world.run_for(run.world.random("run.pause").scaled(10ms, 500ms));
    if (!run.recover()) break;
    run.has_lost_one_of_two_hosts = false;  // The witnesses have been replaced, so the operator has no more to do.
    if (run.world.random("run.overload").percent(12) && !overload(run)) break;
    if (run.world.random("run.overload_edges").percent(8) && !overload_edges(run)) break;
    if (run.world.random("run.status").percent(15) && !test_status(run)) break;
    if (run.world.random("run.silent_client")
            .percent(run.cluster.plan().settings[setting::session_limit] != kNoTimeLimit ? 25 : 1) &&
        !play_silent_client(run))
      break;
    if (options.forks_etcd)
      fork_etcd(run);
    else if (!options.loses_sites || !play_round_of_sites(run))
      play_round(run);
    // Half of the runs end with no traffic, so that no later event can reveal a gap that a broker has missed.
    if (rounds == 1 && run.world.random("run.ends_quietly").percent(50)) run.workload.set_running(false);
    run.nemesis.heal();
  }
  // Summaries must drain and logs be trimmed in spite of a broken link, too.
  const bool breaks_link =
      run.world.random("run.ends_with_broken_link").percent(10) && run.has_spare_broker() && run.recover();
  if (breaks_link) broken_link(run);
  if (!run.stuck && run.recover()) finish(run, breaks_link);

  History& history = run.cluster.history();
  Violations found = check_all(history, !run.stuck);
  if (run.stuck) found.push_back(*run.stuck);
  run.world.count("checked.events", history.events.size());
  run.world.count("checked.owed_deliveries", found.empty() ? count_owed(history) : 0);
  run.world.count("checked.simulated_ms", run.world.now() / 1ms);
  return found;
}

}  // namespace

Outcome run(const RunOptions& options) {
  World world(options.seed, options.trace);
  ClusterPlan plan = draw_plan(world, /*has_three_sites=*/options.loses_sites);
  plan.settings.planted = options.planted;
  if (options.has_small_disks) shrink_disks(world, plan);
  const bool uses_keys = options.uses_keys || options.has_days;
  if (uses_keys && world.random("run.keep").percent(40) && !has_little_room(plan)) plan.settings[setting::keep] = 1h;
  world.note("plan", "{}", describe(plan));
  for (const auto& sizes : plan.brokers_on_host)
    world.note("plan", "a site's hosts have {} brokers in turn", fmt::join(sizes, ", "));
  Run state(world, std::move(plan), uses_keys, options.has_days);
  Violations violations = play(state, options);
  return {std::move(violations), world.counts(), world.digest()};
}

}  // namespace weir::sim
