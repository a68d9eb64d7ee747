#pragma once

#include <array>
#include <bit>
#include <cstdint>

namespace weir::match {

inline constexpr std::size_t kGroupSize = 128;

/// A subset of the group of events being matched.
struct EventSet {
  static EventSet first(std::size_t count) {
    EventSet set;
    for (std::size_t word = 0; 64 * word < count; ++word)
      set.words[word] = count - 64 * word >= 64 ? ~0ull : (1ull << count % 64) - 1;
    return set;
  }

  void operator|=(const EventSet& other) {
    for (std::size_t word = 0; word < words.size(); ++word) words[word] |= other.words[word];
  }
  [[gnu::always_inline]] void for_each(auto visit) const {
    for (std::size_t word = 0; word < words.size(); ++word)
      for (std::uint64_t bits = words[word]; bits; bits &= bits - 1) visit(64 * word + std::countr_zero(bits));
  }

  std::array<std::uint64_t, kGroupSize / 64> words{};
};

}  // namespace weir::match
