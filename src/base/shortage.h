#pragma once

#include <algorithm>

#include "base/offset.h"

namespace weir {

/// Says how far a stream must be trimmed because a broker that holds it is running out of space. Every field is zero
/// while there is ample room.
struct Shortage {
  static constexpr int kFieldNumbers[] = {1, 3, 4};
  Offset trim_soon = 0;            ///< Keeping the entries up to here takes more than half of what the broker may keep.
  std::uint32_t used_percent = 0;  ///< Of what the broker may keep.
  Offset trim_unowed = 0;          ///< Up to here, `keep` has to give way.

  friend bool operator==(const Shortage&, const Shortage&) = default;
};

/// Combines the shortages of a stream's primary and backup, so that trimming for the result satisfies both.
inline Shortage worse_of(const Shortage& one, const Shortage& other) {
  return {std::max(one.trim_soon, other.trim_soon), std::max(one.used_percent, other.used_percent),
          std::max(one.trim_unowed, other.trim_unowed)};
}

}  // namespace weir
