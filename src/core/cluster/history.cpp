#include "core/cluster/history.h"

#include <algorithm>
#include <functional>

namespace weir {

void LogHistory::note(const LogStart& start) {
  const auto place = std::ranges::lower_bound(starts_, start.first, {}, &LogStart::first);
  if (place != starts_.end() && place->first == start.first)
    *place = start;
  else
    starts_.insert(place, start);
}

std::uint64_t LogHistory::latest_id() const {
  return starts_.empty() ? 0 : std::ranges::max(starts_, {}, &LogStart::id).id;
}

const LogStart* LogHistory::at(Offset first) const {
  const auto found = std::ranges::lower_bound(starts_, first, {}, &LogStart::first);
  return found != starts_.end() && found->first == first ? &*found : nullptr;
}

const LogStart* LogHistory::found_at(Offset entry) const {
  const auto found = std::ranges::find(starts_, entry, &LogStart::found_at);
  return found != starts_.end() ? &*found : nullptr;
}

const LogStart* LogHistory::start_that_lacks(LogPosition position) const {
  const auto is_later = [&](const LogStart& start) { return start.id > position.start; };
  const auto next = std::ranges::find_if(starts_, is_later);
  // The earlier starts are not known any more, and the recovery has told everybody of what it gave up.
  if (std::ranges::any_of(next, starts_.end(), &LogStart::is_afresh)) return nullptr;
  if (position.start == 0 || std::ranges::count(starts_, position.start, &LogStart::id) > 0)
    return next != starts_.end() && position.offset > next->previous ? &*next : nullptr;
  if (next != starts_.end()) return &*next;
  return starts_.empty() ? nullptr : &starts_.back();  // A clock has been wrong.
}

/// A break by hearsay explains no position, since what was heard may be of an earlier restore. A lone break explains
/// only those that the start which it lost may have had: any other may have been lost before, along with everything.
std::optional<LogStart> LogHistory::proved_by(LogPosition position) const {
  const LogStart* const lacking = start_that_lacks(position);
  for (const LogStart& start : starts_) {
    const bool is_lacking = &start == lacking;
    const bool was_lost_before =
        position.start < start.lost.id &&
        (position > start.lost.after || (is_lacking && position.start != start.lost.after.start));
    const bool is_newly_proved = is_lacking && (!start.is_break() || start.is_inferred);
    if (!is_newly_proved && !(start.is_break() && start.is_lone && was_lost_before)) continue;
    LogStart proved = start;
    if (!start.is_break()) proved.loss = LogStart::Loss::last_entries;
    proved.is_inferred = false;
    proved.is_lone &= !was_lost_before;
    return proved;
  }
  return std::nullopt;
}

LogStart LogHistory::recorded_at(Offset entry, LogStart proved) const {
  const LogStart* const known = at(proved.first);
  if (known && known->is_break())
    proved.proved_at = entry;
  else
    proved.found_at = entry;
  return proved;
}

bool LogHistory::has_break_after(Offset offset) const {
  return std::ranges::any_of(starts_, [&](const LogStart& start) { return start.is_break() && start.first > offset; });
}

const LogStart* LogHistory::latest_break() const {
  const auto found = std::find_if(starts_.rbegin(), starts_.rend(), std::mem_fn(&LogStart::is_break));
  return found != starts_.rend() && found->id != 0 ? &*found : nullptr;
}

LogStart::Loss LogHistory::loss_since(std::uint64_t id) const {
  LogStart::Loss worst = LogStart::Loss::none;
  for (const LogStart& start : starts_)
    if (start.id > id) worst = std::max(worst, start.loss);
  return worst;
}

bool LogHistory::voids_filters_since(std::uint64_t id) const {
  return std::ranges::any_of(
      starts_, [id](const LogStart& start) { return start.id > id && start.is_break() && start.voids_filters; });
}

}  // namespace weir
