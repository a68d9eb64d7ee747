#pragma once

#include <algorithm>
#include <limits>
#include <memory>
#include <vector>

#include "base/offset.h"
#include "base/prefetch.h"

namespace weir {

using Offsets = std::vector<Offset>;

/// One offset for each stream. It is immutable, since many sessions share one.
using OffsetVector = std::shared_ptr<const Offsets>;

inline OffsetVector offset_vector_at(Offsets offsets) { return std::make_shared<Offsets>(std::move(offsets)); }

/// Fetches the count of references, which offset_vector_at() puts just before the offsets.
inline void prefetch_references(const OffsetVector& offsets) {
  if (offsets) prefetch_to_write(reinterpret_cast<const char*>(offsets.get()) - 1);
}

/// Stands in a session's offsets for a stream that has lost events which the session may have been owed. It is beyond
/// every event, so the session is sent nothing from after the gap. It is never logged, but older records may have it.
inline constexpr Offset kStoppedAtGap = std::numeric_limits<Offset>::max();
/// The same for a stream that has lost nothing, but whose next events may fall under a change that has been lost, or
/// follow events that another stream has lost.
inline constexpr Offset kStoppedInDoubt = kStoppedAtGap - 1;

inline bool is_stop(Offset offset) { return offset >= kStoppedInDoubt; }
inline bool has_gap(const OffsetVector& offsets) { return offsets && std::ranges::any_of(*offsets, is_stop); }

/// Replaces each stop with that stream's offset in `substitutes`.
inline OffsetVector without_gaps(Offsets offsets, const Offsets& substitutes) {
  for (std::size_t stream = 0; stream < offsets.size(); ++stream)
    if (is_stop(offsets[stream])) offsets[stream] = substitutes[stream];
  return offset_vector_at(std::move(offsets));
}

/// Lowers each offset that is above its bound.
inline void lower(Offsets& offsets, const Offsets& bound) {
  for (std::size_t stream = 0; stream < std::min(offsets.size(), bound.size()); ++stream)
    offsets[stream] = std::min(offsets[stream], bound[stream]);
}

/// Raises each offset that is below its bound.
inline void raise(Offsets& offsets, const Offsets& bound) {
  for (std::size_t stream = 0; stream < std::min(offsets.size(), bound.size()); ++stream)
    offsets[stream] = std::max(offsets[stream], bound[stream]);
}

/// Whether `offsets` is below `other` on any stream.
inline bool is_short_of(const Offsets& offsets, const Offsets& other) {
  return !std::ranges::equal(offsets, other, std::greater_equal<>{});
}

}  // namespace weir
