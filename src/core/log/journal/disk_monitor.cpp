#include "core/log/journal/disk_monitor.h"

#include <limits>

namespace weir {
namespace {

using State = DiskHealth::State;

// These two are multiples of the setting `slow_disk`.
constexpr int kMostOverdue = 5, kBetweenTestWrites = 10;
constexpr int kDrainsSlowerBy = 4;
/// As a multiple of the first. A disk that stays healthy for this long starts again with a clean record.
constexpr int kLongestProbation = 128;

}  // namespace

void DiskMonitor::Stopwatch::advance(Duration passed) {
  if (current)
    waited += passed;
  else
    idle += passed;
}

void DiskMonitor::Stopwatch::switch_to(Request request) {
  if (request == current) return;
  if (current) previous = waited;
  current = request;
  waited = idle = {};
}

void DiskMonitor::observe(Instant now, Request flush, Request read) {
  const Duration gap = now - observed_at_, passed = std::min(gap, slow_disk_ / 2);
  observed_at_ = now;
  flushes_.advance(flushes_.current ? passed : gap);
  reads_.advance(reads_.current ? passed : gap);

  const Duration late = std::clamp(std::max(flushes_.waited, reads_.waited) - slow_disk_, Duration{}, passed);
  overdue_ += late - (passed - late) / kDrainsSlowerBy;
  overdue_ = std::clamp(overdue_, Duration{}, kMostOverdue * slow_disk_);

  flushes_.switch_to(flush);
  reads_.switch_to(read);
  // Test writes keep the time of a flush up to date. Reads are rare, and an old one says nothing about the disk now.
  if (reads_.idle > kBetweenTestWrites * slow_disk_) reads_.previous = {};
  judge(now);
}

void DiskMonitor::judge(Instant now) {
  if (state_ != State::slow && overdue_ == kMostOverdue * slow_disk_) {
    const Duration longest = kLongestProbation * first_probation_;
    const bool is_relapse = now - probation_ends_ < longest;
    probation_ = is_relapse ? std::clamp(2 * probation_, first_probation_, longest) : first_probation_;
    state_ = State::slow;
  } else if (state_ == State::slow && overdue_ == Duration{}) {
    probation_ends_ = now + probation_;
    state_ = State::recovering;
  } else if (state_ == State::recovering && now >= probation_ends_ && overdue_ == Duration{}) {
    state_ = State::healthy;
  }
}

DiskHealth DiskMonitor::health() const {
  const Duration latency = std::max({flushes_.waited, flushes_.previous, reads_.waited, reads_.previous});
  const std::int64_t most_ms = std::numeric_limits<std::uint32_t>::max();
  return {state_, static_cast<std::uint32_t>(std::min<std::int64_t>(latency / 1ms, most_ms))};
}

bool DiskMonitor::wants_test_write() const {
  // After an overdue request the disk is kept busy, or an idle one that crawls would never add up enough to be slow.
  // The same goes for a flush that the PaceMonitor may hold against it.
  const bool is_in_doubt = overdue_ > Duration{} || flushes_.previous >= slow_disk_ / 2;
  const Duration spacing = is_in_doubt ? slow_disk_ / 4 : kBetweenTestWrites * slow_disk_;
  return flushes_.current == 0 && flushes_.idle >= spacing;
}

}  // namespace weir
