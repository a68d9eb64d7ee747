#include "tests/sim/run/rounds.h"

namespace weir::sim {

void damage_disk(Run& run) {
  Random& random = run.world.random("round.damaged_disk");
  Machine& machine = run.any_machine();
  const auto damage = static_cast<Damage>(random.below(5));
  constexpr std::string_view kNames[] = {"emptied", "rolled_back", "truncated", "bits_flipped", "segment_missing"};
  machine.crash(run.any_crash());
  machine.drive().damage(damage);
  // Whatever state it is in, one disk of copies must raise no alarm.
  if (run.world.random("round.damaged_disk.copied").percent(50)) machine.drive().copy_files();
  run.world.count(fmt::format("fault.disk_{}", kNames[raw(damage)]));
  run.world.note(machine.name(), "DISK {}", kNames[raw(damage)]);
  const auto restart = [&machine, done = std::make_shared<bool>()] {
    if (!std::exchange(*done, true)) machine.start();
  };
  run.world.after(random.scaled(1ms, 3 * run.heartbeat_timeout), restart);
  run.nemesis.fault_burst(true);
  restart();
}

}  // namespace weir::sim
