#pragma once

// The one hash for every table whose keys a client can choose. It has a secret that is drawn when the process starts,
// so nobody can work out keys that collide. Its values must therefore never be stored, or sent to another process.

#include <array>
#include <cstdint>

#include "base/buffer.h"

namespace weir {
namespace keyed_hash_detail {

using Secret = std::array<std::uint64_t, 24>;
Secret draw_secret();
inline Secret secret = draw_secret();

/// Multiplies two words, and folds the upper half of the product into the lower.
inline std::uint64_t fold(std::uint64_t one, std::uint64_t other) {
  const __uint128_t product = static_cast<__uint128_t>(one) * other;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
}

}  // namespace keyed_hash_detail

inline std::uint64_t keyed_hash(std::uint64_t first, std::uint64_t second = 0) {
  using keyed_hash_detail::fold, keyed_hash_detail::secret;
  return fold(fold(first ^ secret[0], second ^ secret[1]) ^ secret[2], secret[3] | 1);
}

std::uint64_t keyed_hash(Bytes bytes);

/// For hash tables whose keys are integers or strings, or have a member `hash()` that calls keyed_hash().
struct KeyedHash {
  using is_transparent = void;
  using is_avalanching = void;

  std::size_t operator()(std::uint64_t number) const { return keyed_hash(number); }
  std::size_t operator()(Bytes text) const { return keyed_hash(text); }
  template <class Key>
  auto operator()(const Key& key) const -> decltype(key.hash()) {
    return key.hash();
  }
};

/// Replaces the secret with one that follows from the seed, so that the simulator and the tests repeat themselves
/// exactly. No table may hold a key at the time.
void set_hash_secret(std::uint64_t seed);

}  // namespace weir
