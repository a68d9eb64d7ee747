#include "core/broker/break_announcer.h"

namespace weir {

void BreakAnnouncer::work() {
  for (const auto& [log, replica] : logs_.replicas())
    if (replica->is_leading()) context_.restores.hear_from(replica->state_machine().history(), replica->committed());
  if (!context_.clock.housekeeping) return;
  tell_of_running_streams();
  if (!directory_.rebuild()) report();
}

/// By this another log's start finds that it is lone.
void BreakAnnouncer::tell_of_running_streams() {
  std::uint64_t oldest_run = 0;
  for (const auto& [log, replica] : logs_.replicas()) {
    if (!replica->is_leading() || !context_.cluster.membership.is_stream(log)) continue;
    const std::uint64_t run = replica->placement().start.number + 1;
    if (oldest_run == 0 || run < oldest_run) oldest_run = run;
  }
  gossip_.set_oldest_run(oldest_run);
}

void BreakAnnouncer::report() {
  const Restores& restores = context_.restores;
  const KnownWrite& newest = directory_.local_copy().header().newest;
  const std::uint64_t now =
      std::max(directory::revision_of(newest.generation, newest.write.revision), context_.cluster.membership_revision);
  if (restores.is_timeline_unreported())
    return membership_watcher_.report([&](Membership& next) { restores.report_timeline(next, now); });
  for (const auto& [log, replica] : logs_.replicas()) {
    if (!replica->is_leading()) continue;
    const std::uint64_t start =
        restores.unreported_break(log, replica->state_machine().history(), replica->committed());
    if (start != 0)
      return membership_watcher_.report(
          [&, id = log](Membership& next) { Restores::report_break(next, id, start, now); });
  }
}

}  // namespace weir
