#include "tests/sim/run/rounds.h"

namespace weir::sim {
namespace {

/// Buffers are so small that sessions fall behind in most seeds, and a replay matches its events again.
constexpr std::uint64_t kMostMatchingsAtAnEdge = 4;

}  // namespace

/// Gives every edge several times what it can write, and checks that an event costs little more for that.
bool overload_edges(Run& run) {
  constexpr std::int64_t kEvents = 600, kPayloadBytes = 1000;
  Random& random = run.world.random("round.overload_edges");
  run.begin("overloaded_edges");
  ClusterReport before = run.cluster.report();
  const Duration lasts = random.between(1s, 3s);
  const Duration time_for_a_byte = lasts / (kEvents * kPayloadBytes) * random.between(1, 3);
  for (Machine* machine : run.cluster.machines()) machine->process().set_writing_time(time_for_a_byte);
  run.workload.flood_all(kEvents, kPayloadBytes, lasts);
  const bool has_faults = random.percent(33);
  run.world.run_for(lasts / 2);
  if (has_faults) run.nemesis.fault_burst(true);
  run.world.run_for(lasts);
  run.nemesis.heal();
  for (Machine* machine : run.cluster.machines()) machine->process().set_writing_time({});
  if (has_faults) return run.recover();

  ClusterReport after = run.cluster.report();
  const auto since = [&](const char* total) {
    return after.totals[total] - std::min(after.totals[total], before.totals[total]);
  };
  const std::uint64_t matchings = since("events_pulled") + since("events_replayed");
  const std::uint64_t once = (since("events_published") + kEvents) * run.cluster.machines().size();
  run.world.count("round.events_held_back", since("events_held_back"));
  if (matchings > kMostMatchingsAtAnEdge * once)
    run.stuck = {"work in an overload",
                 fmt::format("edges matched {} events, where {} would have done", matchings, once)};
  return run.recover();
}

}  // namespace weir::sim
