#pragma once

#include <array>
#include <bit>
#include <cmath>
#include <cstdint>

#include "base/keyed_hash.h"

namespace weir::summary {

/// Estimates how many different keys it was shown, to within about 7%, in constant space (HyperLogLog).
class DistinctCounter {
 public:
  /// Whether the estimate changed.
  bool add(std::uint64_t key) {
    const std::uint64_t hash = keyed_hash(key);
    const auto rank = static_cast<std::uint8_t>(std::countl_zero(hash | kRegisters) + 1);
    std::uint8_t& held = registers_[hash % kRegisters];
    if (rank <= held) return false;
    unused_ -= held == 0;
    sum_ += std::ldexp(1.0, -rank) - std::ldexp(1.0, -held);
    held = rank;
    return true;
  }

  double estimate() const {
    const double harmonic = 0.718 * kRegisters * kRegisters / sum_;
    if (harmonic > 2.5 * kRegisters || unused_ == 0) return harmonic;
    return kRegisters * std::log(double{kRegisters} / unused_);
  }

 private:
  static constexpr unsigned kRegisters = 256;

  std::array<std::uint8_t, kRegisters> registers_{};
  unsigned unused_ = kRegisters;
  double sum_ = kRegisters;
};

}  // namespace weir::summary
