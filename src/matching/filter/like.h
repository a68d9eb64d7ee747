#pragma once

#include "base/buffer.h"

namespace weir {

/// In a compiled LIKE pattern the wildcards are two bytes that UTF-8 never uses, so nothing needs escaping.
inline constexpr char kAnyRun = '\xff', kAnyCharacter = '\xfe';
inline constexpr Bytes kWildcards = "\xff\xfe";

inline bool has_wildcard(Bytes pattern) {
  return pattern.find(kAnyRun) != Bytes::npos || pattern.find(kAnyCharacter) != Bytes::npos;
}

/// Where `sought`, which is not empty, first occurs in the text, or npos. It takes time in proportion to their lengths.
std::size_t find_bytes(Bytes text, Bytes sought);

/// Takes time in proportion to the length of the text, times search_words() of the longest piece between two kAnyRun.
bool like(Bytes text, Bytes pattern);

/// How many machine words of state it takes to search for a piece of a pattern that has kAnyCharacter in it.
inline std::size_t search_words(Bytes piece) { return (piece.size() + 63) / 64; }

/// The work of like() for each byte of the text. Only the pieces between two kAnyRun are searched for, and together
/// they read the text once.
std::size_t scans_for(Bytes pattern);

}  // namespace weir
