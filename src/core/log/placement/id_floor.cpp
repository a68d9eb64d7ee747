#include "core/log/placement/id_floor.h"

#include <algorithm>

#include "protocol/publication.h"

namespace weir {
namespace {
// A floor that is ahead of the time of day falls back at a restore. So it takes the long step, of 275 s, only if the
// clock is over a minute behind an earlier floor. The short step takes a second to catch up with.
constexpr std::uint64_t kShortStep = std::uint64_t{1} << 30, kLongStep = std::uint64_t{1} << 38;
constexpr std::uint64_t kToleratedSkew = std::uint64_t{1} << 36;
/// In the year 2116. It leaves room for IDs to rise within a signed 64-bit number.
constexpr std::int64_t kLatestTime = std::int64_t{1} << 62;
}  // namespace

std::uint64_t next_id_floor(const Placement& placement, std::uint64_t highest, std::chrono::nanoseconds time_of_day) {
  const std::uint64_t now = std::clamp<std::int64_t>(time_of_day.count(), 0, kLatestTime);
  // Before placements had a floor, IDs jumped to this.
  const std::uint64_t counted =
      (std::uint64_t{placement.reset_count} << wire::kBitsWithinSeries) + placement.recovery_count * kLongStep;
  const bool is_clock_behind = now + kToleratedSkew < highest;
  return std::max({now, counted, is_clock_behind ? highest + kLongStep : placement.id_floor + kShortStep});
}

}  // namespace weir
