#pragma once

#include <cstdint>

namespace weir {

/// Names one entry of a log: the epoch in the high bits, and a count of entries in the low ones.
///
/// Only an epoch's primary makes its positions, and each epoch starts above all earlier ones. So when a tail is lost in
/// a power cut its positions are skipped, never used again, and "everything after p" keeps its meaning for any cursor.
using Position = std::uint64_t;
using Epoch = std::uint64_t;

inline constexpr int kPositionCountBits = 40;

constexpr Epoch epoch_of(Position position) { return position >> kPositionCountBits; }
constexpr std::uint64_t count_of(Position position) { return position & ((Position{1} << kPositionCountBits) - 1); }
constexpr Position position_at(Epoch epoch, std::uint64_t count) { return epoch << kPositionCountBits | count; }

/// No log comes near the end of either part. A number from the network that does is refused, or it might soon overflow.
constexpr bool is_plausible_epoch(Epoch epoch) { return epoch < epoch_of(~Position{0}) - 65'536; }
constexpr bool is_plausible(Position position) {
  return is_plausible_epoch(epoch_of(position)) && count_of(position) < count_of(~Position{0}) - (1 << 30);
}

}  // namespace weir
