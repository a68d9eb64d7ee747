#pragma once

#include <bit>
#include <cstdint>
#include <vector>

#include "base/split_mix.h"

namespace weir::match {

/// Tells which of a series of numbers have come before. None may be zero.
class Repeats {
 public:
  /// Begins a series of at most so many.
  void begin(std::size_t most) {
    bits_ = std::bit_width(most) + 1;
    slots_.clear();
  }
  bool has_come(std::uint64_t number) {
    if (slots_.empty()) slots_.resize(std::size_t{1} << bits_);
    std::size_t at = number * SplitMix::kStep >> (64 - bits_);
    while (slots_[at] != 0 && slots_[at] != number) at = (at + 1) & (slots_.size() - 1);
    return std::exchange(slots_[at], number) == number;
  }

 private:
  std::vector<std::uint64_t> slots_;
  unsigned bits_ = 1;
};

}  // namespace weir::match
