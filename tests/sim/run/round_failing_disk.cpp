#include "tests/sim/run/rounds.h"

namespace weir::sim {

/// One disk hangs or crawls for as long as it takes the rest to carry on without it. Its broker stays up.
void failing_disk(Run& run) {
  Random& random = run.world.random("round.failing_disk");
  run.begin("failing_disk");
  Machine& machine = run.any_machine();
  Drive& drive = machine.drive();
  const bool writes_fail = random.percent(85), crawls = writes_fail && random.percent(30);
  const bool reads_hang = !writes_fail || random.percent(50);
  run.world.note(machine.name(), "DISK FAILS: writes {}, reads {}", crawls ? "crawl" : (writes_fail ? "hang" : "work"),
                 reads_hang ? "hang" : "work");
  // A disk that merely crawls may keep its logs while the other disks are still in doubt after an earlier round.
  ClusterReport before = run.cluster.report();
  const bool must_lose_logs =
      writes_fail && (!crawls || before.totals["disk_slow"] + before.totals["disk_recovering"] == 0);
  drive.hang_writes(writes_fail && !crawls);
  drive.set_crawling(crawls ? random.between(1s, Duration(3s)) : 0s);
  drive.hang_reads(reads_hang);

  run.expect_progress("with one disk failing");
  // A stream does not leave a crawling disk for a full one. It is excused only if the others had too little time
  // with room for it to move.
  constexpr Duration kTimeToMove = 10s;
  const Duration excuses_from = run.world.now() + kPatience;
  std::map<std::string, Duration> time_with_room;
  Duration last_look = run.world.now();
  run.await("failing_disk", [&]() -> std::string {
    const ClusterReport report = run.cluster.report();
    const Duration since_last_look = run.world.now() - std::exchange(last_look, run.world.now());
    std::string obstacle;
    for (const auto& [log, copies] : report.logs) {
      if (!report.has_no_room_for(log)) time_with_room[log] += since_last_look;
      const bool may_stay =
          crawls && log.starts_with("stream-") && run.world.now() > excuses_from && time_with_room[log] < kTimeToMove;
      for (const ClusterReport::Copy& copy : copies)
        if (must_lose_logs && copy.broker == machine.name() && copy.role != "spare" &&
            !(may_stay && copy.role == "backup"))
          obstacle = fmt::format("{} is still the {} of {}", copy.broker, copy.role, log);
    }
    return obstacle;
  });
  drive.hang_writes(false);
  drive.set_crawling({});
  drive.hang_reads(false);
}

}  // namespace weir::sim
