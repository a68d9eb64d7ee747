#pragma once

// The versions of the two protocols that this build speaks. schema/README.md says which changes need a new version.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>

namespace weir::wire {

using ProtocolVersion = std::uint32_t;

/// All versions from `oldest` to `newest`.
struct VersionRange {
  ProtocolVersion oldest = 0, newest = 0;

  /// "version 1" or "versions 1 to 3".
  std::string text() const {
    if (oldest == newest) return "version " + std::to_string(oldest);
    return "versions " + std::to_string(oldest) + " to " + std::to_string(newest);
  }

  friend bool operator==(const VersionRange&, const VersionRange&) = default;
};

inline constexpr VersionRange kClientVersions{2, 2};
inline constexpr VersionRange kPeerVersions{5, 5};

/// The version that two parties use: the highest that both speak. Each can work it out from the two ranges.
constexpr std::optional<ProtocolVersion> highest_common(VersionRange one, VersionRange other) {
  const ProtocolVersion highest = std::min(one.newest, other.newest);
  if (highest < std::max(one.oldest, other.oldest)) return std::nullopt;
  return highest;
}

}  // namespace weir::wire
