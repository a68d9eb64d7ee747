#include "core/transit/stream/keep_limit.h"

#include "core/transit/stream/settings.h"

namespace weir {

void KeepLimit::work() {
  if (context_.settings[setting::keep] == 0s) return;
  if (search_ || context_.clock.housekeeping) find_what_is_too_old();
  if (context_.clock.housekeeping) find_what_lacks_room();
}

Offset KeepLimit::trim_limit() const {
  return context_.settings[setting::keep] == 0s ? ~Offset{0} : std::max(too_old_, without_room_);
}

/// Trimming cannot be undone, so an event must be too old by the clocks of both holders.
void KeepLimit::find_what_is_too_old() {
  constexpr std::int64_t kWorkInATurn = 62'500;
  const Duration keep = context_.settings[setting::keep];
  if (!search_) {
    const std::optional<Duration> now = replica_.earliest_time_of_day();
    if (!now || context_.clock.now < next_search_) return;
    const auto& table = static_cast<const PublisherTable&>(replica_.state_machine());
    const wire::EventTime oldest = (*now - keep) / 1ns;
    Offset through = replica_.local_log().head();
    // The events of a slow clock must not take younger ones with them. A time that has yet to come was wrong itself.
    for (const PublisherTable::TimeFell& fall : table.falls())
      if (fall.from >= oldest && fall.from * 1ns <= *now + keep) through = std::min(through, fall.at - 1);
    search_.emplace(replica_, oldest, through);
  }
  std::int64_t budget = kWorkInATurn;
  LocalLog& log = replica_.local_log();
  if (!log.is_complete() || search_->run(log, budget) != LogSearch::Progress::done) return;
  too_old_ = search_->start_of_replay(log);
  oldest_time_ = search_->first_time();
  search_.reset();
  next_search_ = context_.clock.now + std::clamp<Duration>(keep / 64, 1s, 1min);
}

void KeepLimit::find_what_lacks_room() {
  // A holder that is only restarting comes back with its copy.
  constexpr Duration kPatienceWithABackup = 20s;
  const LocalLog& log = replica_.local_log();
  without_room_ = replica_.shortage().trim_unowed;
  const std::optional<std::uint64_t> room = replica_.room_of_stuck_backup();
  if (!room) backup_had_room_at_ = context_.clock.now;
  if (room && context_.clock.now - backup_had_room_at_ > kPatienceWithABackup)
    without_room_ = std::max(without_room_, log.trim_to_fit(*room / 2));
  if (without_room_ <= std::max(too_old_, log.trimmed()) || context_.clock.now < next_notice_) return;
  next_notice_ = context_.clock.now + 1min;
  context_.telemetry.notice("keep_cut_short", context_.cluster.membership.name_of(replica_.id()));
}

}  // namespace weir
