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
  if (line.waiting_since == kNever || line.holder != holder.rank) line.waiting_since = now;
  line.holder = holder.rank;
  line.waiting.try_emplace(rank, Asked{now}).first->second.last = now;
  std::erase_if(line.waiting,
                [&](const auto& entry) { return entry.first <= holder.rank || now - entry.second.last >= kSilence; });
  if (line.waiting.size() > kMostWaiting) line.waiting.erase(std::prev(line.waiting.end()));

  const auto& [next, asked] = *line.waiting.begin();
  const bool may_have_overtaken = rank != holder.rank + 1 && now - asked.first < kShortestWait;
  const bool is_holder_finishing = now < holder.active_until && now - line.waiting_since < kLongestWait;
  return next == rank && !may_have_overtaken && !is_holder_finishing;
}

void Handovers::expire(Instant now) {
  const auto is_silent = [now](const auto& entry) { return now - entry.second.last >= kSilence; };
  std::erase_if(lines_, [&](const auto& entry) { return std::ranges::all_of(entry.second.waiting, is_silent); });
}

}  // namespace weir
