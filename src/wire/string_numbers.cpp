#include "wire/string_numbers.h"

#include <xxhash.h>

namespace weir::wire {

// Clients choose the strings. The seed is an address, which differs between processes, so they cannot make them
// collide.
std::size_t StringNumbers::Hash::operator()(Bytes text) const {
  static const char anchor = 0;
  return XXH3_64bits_withSeed(text.data(), text.size(), reinterpret_cast<std::uintptr_t>(&anchor));
}

StringNumbers& StringNumbers::operator=(StringNumbers&& other) noexcept {
  numbers_.swap(other.numbers_);
  std::swap(last_, other.last_);
  std::swap(last_number_, other.last_number_);
  std::swap(bytes_, other.bytes_);
  return *this;
}

void StringNumbers::look_up(Bytes text) {
  auto found = numbers_.find(text);
  if (found == numbers_.end()) {
    found = numbers_.emplace(text, ++last_number_).first;
    bytes_ += text.size() + sizeof(Table::value_type);
  }
  last_ = &*found;
}

void StringNumbers::forget() {
  numbers_ = Table();
  last_ = nullptr;
  bytes_ = 0;
}

}  // namespace weir::wire
