#include "tests/sim/run/rounds.h"

namespace weir::sim {

/// A broker is dead or frozen, and is replaced. If it is frozen, its successor may get its address. Then the old one
/// boots or wakes, and must exit.
void replace_broker(Run& run) {
  Random& random = run.world.random("round.replaced");
  run.begin("replaced");
  Machine& old = run.any_machine();
  const bool is_frozen = random.percent(60);
  run.world.note(old.name(), "{} AND IS REPLACED", is_frozen ? "FREEZES" : "DIES");
  if (is_frozen)
    old.process().pause();
  else
    old.crash(run.any_crash());
  run.world.run_for(random.scaled(1ms, 3 * run.heartbeat_timeout));
  Machine& successor = run.cluster.replace(old, /*keeps_address=*/is_frozen && random.percent(50));
  const auto has_enrolled = [&] {
    const std::string reply = run.cluster.ask(successor, R"({"op":"membership","cached":true})");
    return reply.find("members") == reply.npos ? "the replacement has not enrolled" : "";
  };
  if (!run.await("replacement", has_enrolled)) return;
  run.world.run_for(random.scaled(10us, 3 * run.heartbeat_timeout));
  if (random.percent(40) && !run.recover()) return;
  run.world.note(old.name(), "THE OLD ONE RETURNS");
  if (is_frozen)
    old.process().resume();
  else
    old.start();
  if (random.percent(50)) {
    run.nemesis.fault_burst(true);
    run.nemesis.heal();
  }
  run.await("replacement", [&] { return old.up() ? "the broker that was replaced is still running" : ""; });
}

}  // namespace weir::sim
