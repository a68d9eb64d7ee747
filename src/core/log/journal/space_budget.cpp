#include "core/log/journal/space_budget.h"

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>
#include <utility>

#include "core/cluster/settings.h"
#include "core/log/settings.h"

namespace weir {
namespace {

/// The margin holds the growth of this many ticks.
constexpr std::size_t kTicksOfMargin = 60;
/// Within this many ticks the disk reports the space of a removed segment, and logs begin to move off a full disk.
constexpr std::size_t kTicksToSettle = 3;
/// A segment is sparse once one part in so many is gaps. So at most three bytes are copied for each that is freed.
constexpr std::uint64_t kPartsForOneGap = 4;
/// Events that nobody is owed may take so much of the room. When one of three brokers is lost, the others need half as
/// much again.
constexpr std::uint64_t kPercentForUnowed = 60;
/// Some file systems report no limit at all, and the sums here must not overflow.
constexpr std::uint64_t kLargestDisk = std::uint64_t{1} << 56;

std::uint64_t less_or_zero(std::uint64_t amount, std::uint64_t taken) { return amount - std::min(amount, taken); }

}  // namespace

SpaceBudget::SpaceBudget(const Settings& settings)
    : settings_(settings), disk_credit_(kTicksToSettle), retention_credit_(kTicksToSettle) {}

void SpaceBudget::add_record(std::uint64_t segment, std::uint64_t bytes, bool is_growth) {
  segments_.try_emplace(segments_.end(), segment)->second.bytes += bytes;
  bytes_ += bytes;
  ++records_;
  disk_credit_.on_written(bytes);
  retention_credit_.on_written(bytes);
  if (is_growth) grown_ += bytes;
}

void SpaceBudget::charge_growth(LogId log, std::uint64_t bytes) {
  if (!readings_.empty()) readings_.front().growth_until_next[log] += bytes;
}

std::uint64_t SpaceBudget::recent_growth_of(LogId log) const {
  std::uint64_t bytes = 0;
  for (const Reading& reading : readings_)
    if (const auto found = reading.growth_until_next.find(log); found != reading.growth_until_next.end())
      bytes += found->second;
  return bytes;
}

void SpaceBudget::add_gap(std::uint64_t number, std::uint64_t bytes) {
  Segment& segment = segments_.at(number);
  segment.gap_bytes = std::min(segment.gap_bytes + bytes, segment.bytes);
}

void SpaceBudget::add_replaced(std::uint64_t segment, std::uint64_t bytes) {
  // Otherwise its release makes it a gap at once.
  if (segment != 0 && !was_written_while_full(segment)) segments_.at(segment).replaced_bytes += bytes;
}

void SpaceBudget::remove_segment(std::uint64_t segment) {
  const auto removed = segments_.extract(segment);
  if (!removed) return;
  bytes_ -= removed.mapped().bytes;
  removed_ += removed.mapped().bytes;
}

void SpaceBudget::note_rewrite(LogId log, Rewritten rewritten, Spare before) {
  // A snapshot replaces the last one and the entries since then.
  retention_credit_.on_part(log, rewritten.bytes, before.in_retention);
  // A disk must not run out if other logs keep those entries' segments in use. So what the snapshot has grown by does
  // count there, and twice, since room will be kept to write it again.
  const std::uint64_t growth = std::min(less_or_zero(rewritten.bytes, rewritten.old_bytes), rewritten.in_latest_part);
  disk_credit_.on_part(log, std::min(rewritten.bytes, rewritten.old_bytes), less_or_zero(before.on_disk, 2 * growth));
}

std::uint64_t SpaceBudget::most_index_bytes() const {
  if (settings_[setting::log_index_bytes] != 0) return settings_[setting::log_index_bytes];
  return settings_[setting::memory_limit] != 0 ? settings_[setting::memory_limit] / 6 : kLargestDisk;
}

std::uint64_t SpaceBudget::most_records() const {
  return std::max<std::uint64_t>(most_index_bytes() / kIndexBytesPerRecord * 9 / 10, 1);
}

std::uint64_t SpaceBudget::room_on_disk(std::uint64_t free_bytes) const {
  return less_or_zero(bytes_ + std::min(free_bytes, kLargestDisk), settings_[setting::disk_reserve_bytes]);
}

std::uint64_t SpaceBudget::room(std::uint64_t free_bytes) const {
  return std::min(room_on_disk(free_bytes), settings_[setting::retention_bytes]);
}

SpaceBudget::Spare SpaceBudget::spare_by_limit(std::uint64_t free_bytes) const {
  const std::uint64_t room = less_or_zero(room_on_disk(free_bytes), free_bytes == 0 ? shortfall_ : 0);
  return {disk_credit_.spare_of(room, bytes_), retention_credit_.spare_of(settings_[setting::retention_bytes], bytes_)};
}

std::uint64_t SpaceBudget::spare_bytes(std::uint64_t free_bytes) const {
  if (index_bytes() >= most_index_bytes()) return 0;
  const Spare spare = spare_by_limit(free_bytes);
  return std::min(spare.on_disk, spare.in_retention);
}

std::uint64_t SpaceBudget::last_of_reserve() const {
  return std::min(settings_[setting::disk_reserve_bytes] / 4, 4 * settings_[setting::segment_bytes]);
}

std::uint64_t SpaceBudget::room_for_history(std::uint64_t free_bytes) const {
  free_bytes = std::min(free_bytes, kLargestDisk);
  // A holder that returns to a full cluster lacks only a little, which may therefore come out of the reserve.
  const std::uint64_t a_little =
      std::min(settings_[setting::disk_reserve_bytes] / 2, less_or_zero(free_bytes, last_of_reserve()));
  return std::max(less_or_zero(free_bytes, settings_[setting::disk_reserve_bytes]), a_little);
}

void SpaceBudget::note_free_bytes(std::uint64_t free_bytes) {
  const bool had_room = std::exchange(has_room_, spare_bytes(free_bytes) > 0);
  if (has_room_) return bytes_when_full_.reset();
  if (had_room && !segments_.empty()) segment_when_full_ = segments_.rbegin()->first;
  bytes_when_full_ = std::min(bytes_when_full_.value_or(bytes_), bytes_);
}

bool SpaceBudget::is_exhausted(std::uint64_t free_bytes) const {
  if (spare_bytes(free_bytes) > 0) return false;
  // Refusals may take a third of what was free when the broker became full, and at most a third of the reserve. The
  // next snapshots may need as much again.
  const std::uint64_t taken = less_or_zero(bytes_, bytes_when_full_.value_or(bytes_));
  // What an earlier process took is not known, so one that started full stops sooner.
  const std::uint64_t least_free = segment_when_full_ == 0 ? 2 * last_of_reserve() : last_of_reserve();
  return free_bytes < least_free || taken > std::min(free_bytes / 2, settings_[setting::disk_reserve_bytes] / 3);
}

std::uint64_t SpaceBudget::room_to_plan_for() const {
  const auto recent_end = readings_.begin() + std::min<std::size_t>(kTicksToSettle + 1, readings_.size());
  const std::uint64_t latest = readings_.front().room;
  const std::uint64_t best = std::ranges::max_element(readings_.begin(), recent_end, {}, &Reading::room)->room;
  // Publishes are refused already, so it is worth waiting a moment to see whether the logs move away before any session
  // is named as the cause.
  if (latest <= bytes_) return best;
  return std::min(best, latest + removed_ - std::prev(recent_end)->removed);
}

void SpaceBudget::assess(std::uint64_t free_bytes, const std::map<std::uint64_t, std::uint64_t>& live_records,
                         std::uint64_t unclaimed_bytes) {
  ++assessments_;
  disk_credit_.on_tick();
  retention_credit_.on_tick();
  readings_.push_front({room(free_bytes), grown_, removed_});
  if (readings_.size() > kTicksOfMargin + 1) readings_.pop_back();
  const std::uint64_t room = room_to_plan_for();

  assessment_ = {};
  remove_unowed_ = 0;
  // Something else has filled the disk, and no trimming would make it fit for use.
  if (room < 2 * settings_[setting::segment_bytes]) return;
  const std::uint64_t margin = std::clamp(recent_growth(), room / 10, room / 2);
  const std::uint64_t most_bytes = room - margin;
  const auto percent_of_budget = [&](std::uint64_t bytes, std::uint64_t records) {
    return std::max(100 * bytes / most_bytes, 100 * records / most_records());
  };
  assessment_.used_percent = std::min<std::uint64_t>(percent_of_budget(bytes_, records_), 1000);
  if (assessment_.used_percent < 50) return;

  // The room that is kept for snapshots may be borrowed, since none is begun unless it fits.
  const std::uint64_t room_for_copies = std::max(free_bytes, unclaimed_bytes);
  std::uint64_t bytes = 0, records = 0;
  for (const auto& [number, segment] : boost::adaptors::reverse(segments_)) {
    const auto live = live_records.find(number);
    if (live == live_records.end()) continue;  // It is about to be removed.
    const bool is_being_written = number == segments_.rbegin()->first;
    const std::uint64_t gap_bytes =
        std::min(segment.gap_bytes + (bytes_when_full_ ? segment.replaced_bytes : 0), segment.bytes);
    // The copies may take half of what is free. On a disk that they filled, nothing could be flushed, and so none
    // removed.
    const bool can_be_copied = segment.bytes - gap_bytes <= room_for_copies / (2 * kSegmentsCleanedAtOnce);
    const bool is_sparse = !is_being_written && can_be_copied && gap_bytes * kPartsForOneGap >= segment.bytes;
    if (is_sparse) assessment_.sparse.push_back(number);
    bytes += segment.bytes - (is_sparse ? gap_bytes : 0);
    records += live->second;
    const std::uint64_t percent = is_being_written ? 0 : percent_of_budget(bytes, records);
    if (percent >= 50 && !assessment_.remove_soon) assessment_.remove_soon = number;
    if (percent >= 100 && !assessment_.remove_now) assessment_.remove_now = number;
    const bool leaves_too_little = std::max(100 * bytes / room, 100 * records / most_records()) >= kPercentForUnowed;
    if (!remove_unowed_ && (percent >= 100 || (leaves_too_little && !is_being_written))) remove_unowed_ = number;
  }
  std::ranges::reverse(assessment_.sparse);
}

}  // namespace weir
