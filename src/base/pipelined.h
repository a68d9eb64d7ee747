#pragma once

#include <algorithm>
#include <cstddef>

namespace weir {

/// Takes each item through the stages in order, with each stage a few items behind the one before. So a stage can
/// prefetch what the next will read, and the cache misses overlap with each other and with the last stage's work.
///
/// The last stage sees the items in order, and should be the only one that changes anything. Items that it appends are
/// not visited.
template <class Items, class... Stages>
void for_each_pipelined(Items&& items, Stages&&... stages) {
  // A prefetch that misses the TLB holds the processor up, and only those that follow it closely overlap with it.
  constexpr std::ptrdiff_t kStride = 32;
  const std::ptrdiff_t count = items.size();
  if (count == 0) return;
  for (std::ptrdiff_t head = 0; head < count + kStride * std::ptrdiff_t{sizeof...(stages) - 1}; head += kStride) {
    std::ptrdiff_t first = head;
    const auto run = [&](auto& stage) {
      if (first >= 0)
        for (std::ptrdiff_t at = first; at < std::min(first + kStride, count); ++at) stage(items[at]);
      first -= kStride;
    };
    (run(stages), ...);
  }
}

}  // namespace weir
