#pragma once

#include <cstdint>

namespace weir {

/// SplitMix64: eight bytes of state, and the same draws everywhere. It is not for secrets.
class SplitMix {
 public:
  static constexpr std::uint64_t kStep = 0x9e3779b97f4a7c15;

  static constexpr std::uint64_t scramble(std::uint64_t bits) {
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

  explicit SplitMix(std::uint64_t seed) : state_(seed) {}

  std::uint64_t next() { return scramble(state_ += kStep); }

 private:
  std::uint64_t state_;
};

}  // namespace weir
