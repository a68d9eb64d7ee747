#pragma once

#include <algorithm>

#include "base/offset.h"

namespace weir {

/// How far a stream has to be trimmed for the sake of a broker that holds it. All is zero while there is ample room.
struct Shortage {
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  Offset trim_soon = 0;            ///< Keeping the entries up to here takes more than half of what the broker may keep.
  Offset trim_now = 0;             ///< Keeping those up to here takes more than all of it.
  std::uint32_t used_percent = 0;  ///< Of what the broker may keep.

  friend bool operator==(const Shortage&, const Shortage&) = default;
};

/// What satisfies both holders of a stream.
inline Shortage worse_of(const Shortage& one, const Shortage& other) {
  return {std::max(one.trim_soon, other.trim_soon), std::max(one.trim_now, other.trim_now),
          std::max(one.used_percent, other.used_percent)};
}

}  // namespace weir
