#pragma once

#include "base/buffer.h"

namespace weir {

/// Compares two short strings that are nearly always equal. For a few dozen bytes, calling memcmp() costs more than the
/// comparison itself.
inline bool same_bytes(Bytes left, Bytes right) {
  const std::size_t size = left.size();
  if (size != right.size()) return false;
  const auto difference_in = [&]<class Word>(Word) {
    const auto at = [&](std::size_t offset) {
      return load<Word>(left.data() + offset) ^ load<Word>(right.data() + offset);
    };
    Word difference = at(size - sizeof(Word));
    for (std::size_t offset = 0; offset + sizeof(Word) < size; offset += sizeof(Word)) difference |= at(offset);
    return difference;
  };
  if (size >= 4) return size >= 8 ? !difference_in(std::uint64_t{}) : !difference_in(std::uint32_t{});
  return size == 0 || !difference_in(std::uint8_t{});
}

}  // namespace weir
