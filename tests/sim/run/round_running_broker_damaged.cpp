#include "tests/sim/nodes/journal_contents.h"
#include "tests/sim/run/rounds.h"

namespace weir::sim {

/// A running broker's records are damaged, or its files deleted. It must find that out by itself.
void damage_running_broker(Run& run) {
  Random& random = run.world.random("round.running_broker_damaged");
  run.begin("running_broker_damaged");
  Machine& machine = run.any_machine();
  Drive& drive = machine.drive();
  const std::vector<StoredRecord> records = records_on(drive);
  const bool deletes = random.percent(40);
  std::set<std::uint64_t> segments;
  for (auto times = random.scaled(1, 30); times > 0 && !records.empty(); --times) {
    const StoredRecord& record = random.pick(records);
    if (!segments.insert(record.location.segment).second) continue;
    run.world.note(machine.name(), "DISK {} segment {}", deletes ? "LOSES" : "SPOILS", record.location.segment);
    if (deletes)
      drive.delete_file(record.location.segment);
    else
      spoil(drive, record, random);
  }
  const BrokerProcess* process = &machine.process();
  if (random.percent(30)) run.nemesis.fault_burst(true);
  run.nemesis.heal();
  run.world.run_for(2s);  // The folder is listed once a second.
  run.await("repair", [&] {
    const auto is_there = [&](std::uint64_t segment) { return drive.files().contains(segment); };
    const bool has_restarted = &machine.process() != process;
    return has_restarted || std::ranges::none_of(segments, is_there) ? "" : machine.name() + " keeps a damaged segment";
  });
}

}  // namespace weir::sim
