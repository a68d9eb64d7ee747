#pragma once

#include "matching/filter/dimension.h"

namespace weir::match {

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
