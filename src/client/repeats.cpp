#include "client/repeats.h"

namespace weir::client {

std::uint32_t Repeats::add_row(const Key& key, Bytes publisher) {
  const auto row = static_cast<std::uint32_t>(names_.size());
  if (2 * (names_.size() + 1) > slots_.size()) {
    slots_.assign(std::max<std::size_t>(2 * slots_.size(), 4), {});
    mask_ = slots_.size() - 1;
    for (std::uint32_t known = 0; known < row; ++known) place(Key::of(names_[known]), known);
  }
  place(key, row);
  names_.emplace_back(publisher);
  cells_.resize(names_.size() * width_);
  return row;
}

void Repeats::place(const Key& key, std::uint32_t row) {
  std::size_t at = key.hash();
  while (slots_[at & mask_].size != 0) ++at;
  slots_[at & mask_] = {key.head, key.tail, key.size, row};
}

void Repeats::lay_out(std::size_t width) {
  std::vector<std::uint64_t> wider(names_.size() * width);
  for (std::size_t row = 0; row < names_.size(); ++row)
    std::copy_n(cells_.begin() + row * width_, width_, wider.begin() + row * width);
  cells_ = std::move(wider), width_ = width;
}

void Repeats::clear_column(std::uint32_t column) {
  for (std::uint32_t row = 0; column < width_ && row < names_.size(); ++row) cells(row)[column] = 0;
}

}  // namespace weir::client
