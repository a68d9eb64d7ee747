#include "core/transit/stream/handovers.h"

#include <algorithm>

namespace weir {
namespace {
/// Beyond this many the latest are not remembered, but they still wait.
constexpr std::size_t kMostWaiting = 64;
}  // namespace

bool Handovers::may_take(std::string_view name, wire::Rank rank, const Holder& holder, Instant now) {
  if (rank <= holder.rank) return true;
  Line& line = lines_[std::string(name)];
  line.waiting.try_emplace(rank, Asked{now}).first->second.last = now;
  std::erase_if(line.waiting,
                [&](const auto& entry) { return entry.first <= holder.rank || now - entry.second.last >= kSilence; });
  if (line.waiting.size() > kMostWaiting) line.waiting.erase(std::prev(line.waiting.end()));

  const auto& [next, asked] = *line.waiting.begin();
  const bool may_have_overtaken =
      rank != holder.rank + 1 && now - std::max(asked.first, line.holder_left_at) < kShortestWait;
  return next == rank && !may_have_overtaken &&
         now >= std::max({holder.active_until, line.holder_returns_by, all_return_by_});
}

void Handovers::on_holder_left(std::string_view name, bool will_return, Instant now) {
  Line& line = lines_[std::string(name)];
  line.holder_left_at = now;
  line.holder_returns_by = will_return ? now + kReturnTime : now;
}

void Handovers::expire(Instant now) {
  const auto is_silent = [now](const auto& entry) { return now - entry.second.last >= kSilence; };
  std::erase_if(lines_, [&](const auto& entry) {
    const Line& line = entry.second;
    return now >= line.holder_left_at + kReturnTime && std::ranges::all_of(line.waiting, is_silent);
  });
}

}  // namespace weir
