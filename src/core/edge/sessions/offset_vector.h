#pragma once

#include <algorithm>
#include <boost/smart_ptr/local_shared_ptr.hpp>
#include <boost/smart_ptr/make_local_shared.hpp>
#include <vector>

#include "base/offset.h"

namespace weir {

using Offsets = std::vector<Offset>;

/// A line across all streams: one offset for each. Immutable, since many sessions share one.
using OffsetVector = boost::local_shared_ptr<const Offsets>;

inline OffsetVector offset_vector_at(Offsets offsets) { return boost::make_local_shared<Offsets>(std::move(offsets)); }

inline void lower(Offsets& offsets, const Offsets& bound) {
  for (std::size_t stream = 0; stream < std::min(offsets.size(), bound.size()); ++stream)
    offsets[stream] = std::min(offsets[stream], bound[stream]);
}

inline void raise(Offsets& offsets, const Offsets& bound) {
  for (std::size_t stream = 0; stream < std::min(offsets.size(), bound.size()); ++stream)
    offsets[stream] = std::max(offsets[stream], bound[stream]);
}

/// Whether `offset_vector` is short of `other` on any stream.
inline bool is_short_of(const Offsets& offset_vector, const Offsets& other) {
  return !std::ranges::equal(offset_vector, other, std::greater_equal<>{});
}

}  // namespace weir
