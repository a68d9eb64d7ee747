#pragma once

#include <memory>

#include "base/buffer.h"

namespace weir {

/// As store_bytes(), without calling memcpy() for a few bytes.
[[gnu::always_inline]] inline char* store_short_bytes(char* to, Bytes bytes) {
  const std::size_t size = bytes.size();
  const auto both_ends = [&]<class Word>(Word) {
    store(to, load<Word>(bytes.data()));
    store(to + size - sizeof(Word), load<Word>(bytes.data() + size - sizeof(Word)));
  };
  if (size >= 16) return store_bytes(to, bytes);
  if (size >= 8)
    both_ends(std::uint64_t{});
  else if (size >= 4)
    both_ends(std::uint32_t{});
  else if (size >= 2)
    both_ends(std::uint16_t{});
  else if (size == 1)
    *to = bytes[0];
  return to + size;
}

/// Some pieces, joined. Compiling a selector makes dozens of these, so one of a usual size needs no heap.
class SmallBytes {
 public:
  SmallBytes() {}
  template <std::convertible_to<Bytes>... Pieces>
  static SmallBytes join(const Pieces&... pieces) {
    SmallBytes joined;
    joined.size_ = (Bytes(pieces).size() + ...);
    if (joined.size_ > sizeof in_place_) joined.heap_ = std::make_unique_for_overwrite<char[]>(joined.size_);
    char* to = joined.heap_ ? joined.heap_.get() : joined.in_place_;
    ((to = store_short_bytes(to, pieces)), ...);
    return joined;
  }

  SmallBytes(SmallBytes&& other) noexcept { *this = std::move(other); }
  SmallBytes& operator=(SmallBytes&& other) noexcept {
    heap_ = std::move(other.heap_);
    size_ = std::exchange(other.size_, 0);
    if (size_ > 0) std::memcpy(in_place_, other.in_place_, sizeof in_place_);
    return *this;
  }

  operator Bytes() const { return {heap_ ? heap_.get() : in_place_, size_}; }
  std::size_t size() const { return size_; }

 private:
  std::unique_ptr<char[]> heap_;
  std::size_t size_ = 0;
  char in_place_[64];
};

}  // namespace weir
