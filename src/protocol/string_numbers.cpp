#include "protocol/string_numbers.h"

namespace weir::wire {

std::uint64_t StringNumbers::look_up(Bytes text) {
  if (const auto found = numbers_.find(text); found != numbers_.end()) return found->second;
  numbers_.emplace(text, ++last_number_);
  bytes_ += text.size() + sizeof(Table::value_type);
  return last_number_;
}

void StringNumbers::forget_if_large() {
  constexpr std::size_t kLargeBytes = 256 << 10;
  if (bytes_ <= kLargeBytes) return;
  numbers_ = Table();
  bytes_ = 0;
}

}  // namespace weir::wire
