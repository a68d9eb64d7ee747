#pragma once

// Opening or deleting a name is a compare-and-swap, so that a request which was held up in the network cannot undo
// what has happened since it was sent. docs/internals/wire.md describes the exchange.

#include <cstdint>

#include "base/split_mix.h"

namespace weir::wire {

/// Stands for one process's tenure of a publisher's or a session's name. The low half changes whenever the name passes
/// to another process. The high half is drawn when the name is created, and so tells its lives apart.
using Claim = std::uint64_t;

/// No claim is given. An Open that says so is refused.
inline constexpr Claim kNoClaim = 0;
/// The claim of a name that does not exist.
inline constexpr Claim kUnclaimed = 1;

inline constexpr Claim kLifeBits = 0xffff'ffff'0000'0000;

constexpr bool is_held(Claim claim) { return claim > kUnclaimed; }

/// Whether the name was deleted and created again between the two claims.
constexpr bool are_of_different_lives(Claim one, Claim other) {
  return is_held(one) && is_held(other) && (one & kLifeBits) != (other & kLifeBits);
}

/// The low half counts the name's holders in its top bits, and is otherwise random. Once that count has run out,
/// it is all random for the rest of the name's life, and has this bit.
inline constexpr Claim kIsUncounted = 2;
inline constexpr int kBitsBelowCount = 18;
inline constexpr Claim kCountBits = ~kLifeBits >> kBitsBelowCount << kBitsBelowCount;

constexpr bool is_counted(Claim claim) { return is_held(claim) && (claim & kIsUncounted) == 0; }

/// Whether it is the claim of the process that created the name.
constexpr bool is_first(Claim claim) { return is_counted(claim) && (claim & kCountBits) >> kBitsBelowCount == 1; }

/// Whether the one claim is known to have been given after the other, in the same life.
constexpr bool is_later(Claim one, Claim other) {
  return is_held(one) && is_counted(other) && !are_of_different_lives(one, other) &&
         (!is_counted(one) || (one & kCountBits) > (other & kCountBits));
}

/// Whether the two were given to different processes as the same holder of one life, which no one history does.
constexpr bool are_rivals(Claim one, Claim other) {
  return is_counted(one) && is_counted(other) && one != other && ((one ^ other) & (kLifeBits | kCountBits)) == 0;
}

/// Returns the claim of the next process to hold a name.
template <class Random>
Claim next_claim(Claim present, Random& random) {
  // Clients see claims, so two draws are mixed to hide the state of the generator.
  Claim drawn = SplitMix::scramble(random());
  drawn ^= random();
  if (!is_held(present))
    present = drawn & kLifeBits;
  else if (!is_counted(present) || (present & kCountBits) == kCountBits)
    return (present & kLifeBits) | (drawn & ~kLifeBits) | kIsUncounted;
  const Claim counted = (present & (kLifeBits | kCountBits)) + (Claim{1} << kBitsBelowCount);
  return counted | (drawn & ~(kLifeBits | kCountBits | kIsUncounted));
}

}  // namespace weir::wire
