#include "client/dedup_table.h"

namespace weir::client {

std::uint32_t DedupTable::add_row(Key key, Bytes publisher) {
  const std::uint32_t row = rows_++;
  if (2 * rows_ > slots_.size()) {
    const std::vector<Slot> known = std::exchange(slots_, std::vector<Slot>(std::max(2 * slots_.size(), kLeastSlots)));
    mask_ = slots_.size() - 1;
    for (const Slot& slot : known)
      if (slot.rest != 0) place(slot);
  }
  place({key.head, key.tail, key.rest, row});
  if (publisher.size() > kLongestExact) {
    long_names_.resize(rows_);
    long_names_[row] = publisher;
  }
  cells_.resize(rows_ * width_);
  return row;
}

void DedupTable::place(const Slot& slot) {
  std::size_t at = Key{slot.head, slot.tail, slot.rest}.hash();
  while (slots_[at & mask_].rest != 0) ++at;
  slots_[at & mask_] = slot;
}

void DedupTable::lay_out(std::size_t width) {
  std::vector<std::uint64_t> wider(rows_ * width);
  for (std::size_t row = 0; row < rows_; ++row)
    std::copy_n(cells_.begin() + row * width_, width_, wider.begin() + row * width);
  cells_ = std::move(wider);
  width_ = width;
}

bool DedupTable::is_column_clear(std::uint32_t column) const {
  for (std::uint32_t row = 0; column < width_ && row < rows_; ++row)
    if (cells_[row * width_ + column] != 0) return false;
  return true;
}

void DedupTable::clear_column(std::uint32_t column) {
  for (std::uint32_t row = 0; column < width_ && row < rows_; ++row) cells_[row * width_ + column] = 0;
}

}  // namespace weir::client
