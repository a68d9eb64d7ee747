#include "tests/sim/nodes/journal_contents.h"
#include "tests/sim/run/rounds.h"

namespace weir::sim {

/// Both holders of a log stop, and return with bad records. No entry is damaged on both disks.
void damage_both_holders(Run& run) {
  Random& random = run.world.random("round.both_holders_damaged");
  const ClusterReport report = run.cluster.report();
  const ClusterReport::Copy* primary = report.find(random.pick(report.logs).first, "primary");
  if (!primary) return;
  run.begin("both_holders_damaged");
  const std::array holders{&run.cluster.machine(primary->broker), &run.cluster.machine(primary->partner)};
  for (Machine* holder : holders) holder->crash(run.any_crash());
  std::set<std::pair<LogId, Offset>> spoiled;
  for (Machine* holder : holders) {
    std::vector<StoredRecord> records = records_on(holder->drive());
    std::erase_if(records, [](const StoredRecord& record) { return !record.is_entry(); });
    for (auto times = random.between(1, 6); times > 0 && !records.empty(); --times) {
      // The newest records matter most, and most of the old ones have been trimmed.
      const StoredRecord& record = records[records.size() - random.scaled(std::size_t{1}, records.size())];
      if (!spoiled.emplace(record.log, record.offset).second) continue;
      run.world.note(holder->name(), "DISK SPOILS entry {} of log {}", record.offset, raw(record.log));
      spoil(holder->drive(), record, random);
    }
  }
  for (Machine* holder : holders) {
    run.world.run_for(random.scaled(1ms, 2 * run.heartbeat_timeout));
    holder->start();
  }
  if (random.percent(50)) run.nemesis.fault_burst(true);
}

}  // namespace weir::sim
