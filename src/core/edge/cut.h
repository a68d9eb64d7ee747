#pragma once

#include <algorithm>
#include <boost/smart_ptr/local_shared_ptr.hpp>
#include <boost/smart_ptr/make_local_shared.hpp>
#include <vector>

#include "base/position.h"

namespace weir {

using Positions = std::vector<Position>;

/// A line across all streams: one position for each. Immutable, since many sessions share one.
using Cut = boost::local_shared_ptr<const Positions>;

inline Cut cut_at(Positions positions) { return boost::make_local_shared<Positions>(std::move(positions)); }

inline void lower(Positions& positions, const Positions& bound) {
  for (std::size_t stream = 0; stream < std::min(positions.size(), bound.size()); ++stream)
    positions[stream] = std::min(positions[stream], bound[stream]);
}

inline void raise(Positions& positions, const Positions& bound) {
  for (std::size_t stream = 0; stream < std::min(positions.size(), bound.size()); ++stream)
    positions[stream] = std::max(positions[stream], bound[stream]);
}

/// Whether `cut` is short of `other` on any stream.
inline bool is_short_of(const Positions& cut, const Positions& other) {
  return !std::ranges::equal(cut, other, std::greater_equal<>{});
}

}  // namespace weir
