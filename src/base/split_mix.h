#pragma once

#include <cstdint>

namespace weir {

/// The SplitMix64 random number generator. It has eight bytes of state, gives the same sequence on every platform, and
/// must not be used for secrets.
class SplitMix {
 public:
  static constexpr std::uint64_t kStep = 0x9e3779b97f4a7c15;

  static constexpr std::uint64_t scramble(std::uint64_t bits) {
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

  explicit SplitMix(std::uint64_t seed) : state_(seed) {}

  std::uint64_t next() {
    state_ += kStep;
    return scramble(state_);
  }

 private:
  std::uint64_t state_;
};

}  // namespace weir
