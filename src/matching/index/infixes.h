#pragma once

#include "matching/filter/dimension.h"
#include "matching/index/key_table.h"
#include "matching/pieces/sieve.h"

namespace weir::match {

/// The last step in making a key, if the table is cut by an infix. The infix's hash can be read back from the result,
/// so that the table's Sieve can follow its keys.
inline std::uint64_t join_infix(std::uint64_t key, Key infix) {
  const std::uint32_t low = join(key, infix);
  return std::uint64_t{Sieve::hash_of(infix) ^ std::uint32_t(keyed_hash(low))} << 32 | low;
}
inline Sieve::Hash infix_in(std::uint64_t key) { return key >> 32 ^ keyed_hash(std::uint32_t(key)); }

/// Calls visit(key) for each run of `length` bytes in the text.
[[gnu::always_inline]] inline void for_each_infix(Bytes text, std::size_t length, auto visit) {
  if (length > kMaxPlainKeyBytes) {
    for (std::size_t at = 0; at + length <= text.size(); ++at) visit(hashed_key({&text[at], length}));
    return;
  }
  // A key is its bytes and its length, so the next follows from it by dropping a byte and taking one more.
  Key bytes = text_key(text.substr(0, length - 1)) << 8;
  for (std::size_t last = length - 1; last < text.size(); ++last) {
    bytes = bytes >> 8 | Key{static_cast<std::uint8_t>(text[last])} << 8 * (length - 1);
    visit(bytes | Key{length} << event_format::kTopByte);
  }
}

}  // namespace weir::match
