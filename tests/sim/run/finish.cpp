#include "core/cluster/settings.h"
#include "core/flow/settings.h"
#include "core/log/settings.h"
#include "core/transit/stream/settings.h"
#include "tests/sim/nodes/status.h"
#include "tests/sim/run/plan.h"
#include "tests/sim/run/rounds.h"

namespace weir::sim {
namespace {

/// With no fault left, the first status check must find nothing stalled. A log may still be moving.
void expect_no_false_alarm(Run& run) {
  using About = admin::Problem::About;
  // A write that began to crawl before its disk's fault ended crawls to its end, and an alarm about that is true. The
  // drives are asked too, since a broker may not have judged such a write slow yet.
  run.await("status", [&] {
    const auto is_crawling = [](Machine* machine) { return machine->drive().has_slowed_flush(); };
    const bool is_slow = std::ranges::any_of(run.cluster.machines(), is_crawling);
    return is_slow || run.cluster.report().totals["disk_slow"] ? "a disk is still slow after its fault ended" : "";
  });
  // So is one about a broker that lags, until it has seen for a moment that it no longer does.
  if (run.cluster.report().totals["broker_slow"]) run.world.run_for(2 * run.heartbeat_timeout);
  // An alarm about witnesses is true too, until a broker that was left out for its disk is a witness again and the
  // others have heard.
  if (!run.cluster.why_witnesses_are_unsettled().empty() &&
      run.await("status", [&] { return run.cluster.why_witnesses_are_unsettled(); }))
    run.world.run_for(run.heartbeat_timeout);
  // An alarm about a full broker is true too, until it has freed the room after trimming and the others have heard.
  const auto still_full = [&] { return run.cluster.report().totals["disk_nearly_full"] ? "a broker stays full" : ""; };
  if (has_little_room(run.cluster.plan()) && run.await("status", still_full))
    run.world.run_for(run.cluster.plan().settings[setting::failback_delay] + run.heartbeat_timeout);
  run.await("status", [&] {
    const bool has_lost_a_broker = run.cluster.has_lost_a_broker();
    std::string passing;
    for (const admin::Problem& problem : status_of(run.cluster, 6s).problems) {
      if (problem.about == About::risk && has_lost_a_broker) continue;  // It may have been the third.
      if (problem.about == About::finding || problem.about == About::risk)
        run.stuck = {"status", "a false alarm: " + problem.text};
      passing = problem.text;
    }
    return run.stuck ? "" : passing;
  });
}

/// A subscribe waits while its disk is full, and so do the session's later changes. If stored filters have filled it,
/// only an operator can help.
bool changes_must_await_room(Run& run) {
  const History& history = run.cluster.history();
  return run.cluster.plan().disk_bytes && run.world.counts().contains("broker.change_awaits_room") &&
         !check_changes_answered(history, history.latest).empty() && run.filters_fill_a_broker(run.cluster.report());
}

/// Events that are sent to an exhausted stream are promised an answer only once there is room. If stored filters have
/// taken all the room, that is after they have been removed.
bool only_events_await_room(Run& run) {
  const History& history = run.cluster.history();
  for (const Violation& violation : check_all(history, true))
    if (violation.promise != "progress") return false;
  return run.waiting_publishers_were_told_to_await_room(history.latest);
}

std::uint64_t takeovers_in(const Run& run) {
  const auto found = run.world.counts().find("broker.took_over");
  return found == run.world.counts().end() ? 0 : found->second;
}

std::string untrimmed(Run& run) {
  const ClusterReport report = run.cluster.report();
  std::uint64_t largest_snapshot = report.largest_directory_copy;
  for (const auto& [log, copies] : report.logs)
    for (const ClusterReport::Copy& copy : copies) {
      if (copy.entries_kept) return fmt::format("{} keeps {} entries of {}", copy.broker, copy.entries_kept, log);
      largest_snapshot = std::max(largest_snapshot, copy.snapshot_bytes);
    }
  // A log writes a new snapshot only to free 64 times as much, and only whole segments are freed.
  const std::uint64_t allowed = 64 * largest_snapshot / run.cluster.plan().settings[setting::segment_bytes] + 2;
  for (Machine* machine : run.cluster.machines())
    if (const std::size_t kept = machine->drive().segment_count(); kept > allowed)
      return fmt::format("{} keeps {} segments, where {} would do", machine->name(), kept, allowed);
  return {};
}

}  // namespace

/// Stops the workload. Every owed event must then arrive, and once the subscriptions are removed the summaries must
/// drain and the logs be trimmed.
void finish(Run& run, bool has_broken_link) {
  run.workload.set_running(false);
  run.world.note("nemesis", "FINISHES");
  const auto settled = [&] {
    run.workload.revive();
    const Violations found = check_all(run.cluster.history(), true);
    return found.empty() ? "" : found[0].detail;
  };
  bool has_settled = run.await("progress", settled);
  run.stuck.reset();  // The checkers will report the same with more detail.
  if (!has_settled && changes_must_await_room(run)) {
    run.world.note("nemesis", "LENDS ROOM");
    for (Machine* machine : run.cluster.machines()) machine->drive().make_roomy();
    has_settled = run.await("progress", settled);
    run.stuck.reset();
    if (!has_settled) return;
    for (Machine* machine : run.cluster.machines()) machine->drive().set_capacity(*run.cluster.plan().disk_bytes);
  }
  if (!has_settled && !only_events_await_room(run)) return;

  run.await("progress", [&] {
    run.workload.revive();
    return run.workload.unsubscribe_all() ? "subscriptions remain" : "";
  });
  if (!has_settled) run.await("progress", settled);
  run.await("summaries_drain", [&] {
    const std::uint64_t entries = run.cluster.report().totals.at("summary_entries");
    return entries == 0 ? "" : fmt::format("{} remain", entries);
  });
  run.await_copies_apart();
  if (const Duration keep = run.cluster.plan().settings[setting::keep]; keep > 0s) {
    constexpr Duration kMostThatAClockWasAhead = 24h;
    for (Machine* machine : run.cluster.machines()) machine->time_of_day_error = kMostThatAClockWasAhead + keep;
    // Values from a clock that was ahead expire only now, and `keep` covers their leaves too.
    if (std::ranges::any_of(run.cluster.history().events, &Publication::expires)) {
      run.world.run_for(10s);
      for (Machine* machine : run.cluster.machines()) machine->time_of_day_error += 2 * keep;
    }
    // Streams look that often for what `keep` no longer covers. A late failback makes a new primary, which looks at
    // once, then writes entries of its own, and looks again only after as long.
    const std::uint64_t takeovers = takeovers_in(run);
    run.world.run_for(keep / 64);
    if (takeovers_in(run) != takeovers) run.world.run_for(keep / 64);
  }
  run.await("logs_trimmed", [&] { return untrimmed(run); });
  if (has_broken_link) {
    run.nemesis.heal();
    run.world.run_for(3s);  // Until the link is back, an alarm about it is true.
  }
  expect_no_false_alarm(run);
}

}  // namespace weir::sim
