#pragma once

#include <array>
#include <cstdint>

namespace weir::match {

inline constexpr std::size_t kSampledEvents = 1024;

/// A subset of the events in a Sample.
struct SampledEvents {
  static constexpr std::size_t kWords = kSampledEvents / 64;

  static SampledEvents all() {
    SampledEvents events;
    events.words.fill(~0ull);
    return events;
  }

  void add(std::size_t event) { words[event / 64] |= 1ull << event % 64; }
  void remove(std::size_t event) { words[event / 64] &= ~(1ull << event % 64); }
  void operator&=(const SampledEvents& other) {
    for (std::size_t i = 0; i < kWords; ++i) words[i] &= other.words[i];
  }
  void operator|=(const SampledEvents& other) {
    for (std::size_t i = 0; i < kWords; ++i) words[i] |= other.words[i];
  }
  void operator-=(const SampledEvents& other) {
    for (std::size_t i = 0; i < kWords; ++i) words[i] &= ~other.words[i];
  }

  std::array<std::uint64_t, kWords> words{};
};

}  // namespace weir::match
