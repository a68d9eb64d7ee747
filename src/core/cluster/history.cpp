#include "core/cluster/history.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <numeric>
#include <utility>

namespace weir {

constexpr std::uint64_t kRelocationBits = 0xff;
constexpr std::uint64_t kMostApartNs = std::chrono::nanoseconds(std::chrono::hours(24)).count();

std::uint64_t LogStart::id_above(std::uint64_t least, std::uint32_t relocations) {
  return (least | kRelocationBits) + 1 + std::min<std::uint64_t>(relocations, kRelocationBits);
}

bool WholeRestore::is_near(std::uint64_t id) const {
  return start != 0 && id > std::midpoint(start_before, start) && id + kMostApartNs > start;
}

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

/// The time alone would not do, since a machine that has just been restored may well have a slow clock.
bool LogHistory::is_of_a_copy(LogPosition position) const {
  const std::uint64_t latest = latest_id();
  return position.start > latest && (position.start & kRelocationBits) > (latest & kRelocationBits);
}

const LogStart* LogHistory::start_that_lacks(LogPosition position) const {
  if (is_of_a_copy(position)) return nullptr;
  const auto is_later = [&](const LogStart& start) { return start.id > position.start; };
  const auto next = std::ranges::find_if(starts_, is_later);
  // The earlier starts are not known any more, and the recovery has told everybody of what it gave up.
  if (std::ranges::any_of(next, starts_.end(), &LogStart::is_afresh)) return nullptr;
  if (position.start == 0 || std::ranges::count(starts_, position.start, &LogStart::id) > 0)
    return next != starts_.end() && position.offset > next->previous ? &*next : nullptr;
  if (next != starts_.end()) return &*next;
  return starts_.empty() ? nullptr : &starts_.back();  // A clock has been wrong.
}

std::optional<LogStart> LogHistory::break_widened_by(LogPosition position) const {
  for (LogStart start : starts_) {
    if (!start.is_break() || position <= start.lost.after || position.start >= start.lost.id) continue;
    start.last_seen = std::exchange(start.lost, {}).last_seen;
    start.is_lone = false;
    return start;
  }
  return std::nullopt;
}

bool LogHistory::has_break_after(Offset offset) const {
  return std::ranges::any_of(starts_, [&](const LogStart& start) { return start.is_break() && start.first > offset; });
}

WholeRestore LogHistory::possible_restore() const {
  const LogStart* const latest = latest_break();
  if (!latest || !latest->must_be_reported()) return {};
  return {latest->id, latest == starts_.data() ? 0 : std::prev(latest)->id, latest->last_seen};
}

const LogStart* LogHistory::after(const WholeRestore& restore) const {
  if (restore.start == 0 || starts_.empty()) return nullptr;
  if (const auto known = std::ranges::find(starts_, restore.start, &LogStart::follows); known != starts_.end())
    return &*known;
  const auto first = std::ranges::find_if(starts_, [&](const LogStart& start) { return restore.is_near(start.id); });
  if (first == starts_.end()) return restore.may_precede(starts_.back()) ? &starts_.back() : nullptr;
  const auto distance = [&](const LogStart& start) {
    return std::max(start.id, restore.start) - std::min(start.id, restore.start);
  };
  auto start = std::ranges::min_element(first, starts_.end(), {}, distance);
  // The nearest may be from just before the backup, if this log is the one that started late.
  while (start->id < restore.start && std::next(start) != starts_.end() &&
         std::next(start)->last_seen <= restore.last_seen)
    ++start;
  return &*start;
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

}  // namespace weir
