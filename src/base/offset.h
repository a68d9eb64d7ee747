#pragma once

#include <cstdint>

namespace weir {

/// Names one entry of a log: the epoch in the high bits, and a count of entries in the low ones.
///
/// Only an epoch's primary assigns its offsets, and each epoch starts above all earlier ones. So when a tail is lost in
/// a power cut its offsets are skipped, never used again, and "everything after this offset" keeps its meaning for
/// every reader.
using Offset = std::uint64_t;
using Epoch = std::uint64_t;

inline constexpr int kOffsetCountBits = 40;

constexpr Epoch epoch_of(Offset offset) { return offset >> kOffsetCountBits; }
constexpr std::uint64_t count_of(Offset offset) { return offset & ((Offset{1} << kOffsetCountBits) - 1); }
constexpr Offset offset_at(Epoch epoch, std::uint64_t count) { return epoch << kOffsetCountBits | count; }

/// No real log comes near the largest epoch or count. A number from the network that does is refused, because it might
/// soon overflow.
constexpr bool is_plausible_epoch(Epoch epoch) { return epoch < epoch_of(~Offset{0}) - 65'536; }
constexpr bool is_plausible(Offset offset) {
  return is_plausible_epoch(epoch_of(offset)) && count_of(offset) < count_of(~Offset{0}) - (1 << 30);
}

}  // namespace weir
