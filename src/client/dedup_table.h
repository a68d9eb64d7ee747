#pragma once

#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/keyed_hash.h"
#include "base/prefetch.h"
#include "protocol/publication.h"

namespace weir::client {

/// The highest event number that each session has had from each publisher, by which duplicates are recognised. It has a
/// row for each series of a publisher, and a column for each session. The Inbox owns it.
///
/// Rows are found through a hand-written hash table, because a library's cannot prefetch a key.
class DedupTable {
 public:
  /// Prefetches what is needed to find any row, unless that is more than so many bytes.
  void prefetch_rows(std::size_t most_bytes) const {
    if (const std::size_t bytes = slots_.size() * sizeof(Slot); bytes <= most_bytes) prefetch(slots_.data(), bytes);
  }
  /// Where the row for this event begins among the cells. Adds the row if need be.
  std::size_t first_cell_of(Bytes publisher, std::uint64_t number) {
    const Key key = Key::of(publisher, number);
    for (std::size_t at = key.hash();; ++at) {
      const Slot& slot = slots_[at & mask_];
      if (slot.head == key.head && slot.tail == key.tail && slot.rest == key.rest &&
          (publisher.size() <= kLongestExact || long_names_[slot.row] == publisher))
        return slot.row * width_;
      if (slot.rest == 0) return add_row(key, publisher) * width_;
    }
  }

  /// Makes sure that there are at least that many columns.
  void widen(std::size_t columns) {
    if (columns > width_) lay_out(columns + columns / 8);
  }
  /// Valid until a row or a column is added.
  std::uint64_t* cells() { return cells_.data(); }

  bool is_column_clear(std::uint32_t column) const;
  void clear_column(std::uint32_t column);
  void clear() { *this = {}; }

  /// Roughly the memory that it takes.
  std::size_t bytes() const {
    constexpr std::size_t kBytesOfALongName = 96;
    return slots_.size() * sizeof(Slot) + cells_.size() * sizeof(std::uint64_t) +
           long_names_.size() * kBytesOfALongName;
  }

 private:
  static constexpr std::size_t kLongestExact = 17, kLeastSlots = 16;

  /// A publisher's name in a fixed size. It is exact for names no longer than a pseudonym, and a hash for others.
  struct Key {
    std::uint64_t head, tail;
    std::uint32_t rest;  ///< The size, the middle byte and the series.

    static Key of(Bytes name, std::uint64_t number);
    std::size_t hash() const { return keyed_hash(head, tail) >> 32; }
  };

  struct Slot {
    std::uint64_t head = 0, tail = 0;
    std::uint32_t rest = 0;  ///< Zero marks a free slot, since no name is empty.
    std::uint32_t row = 0;
  };

  [[gnu::noinline]] std::uint32_t add_row(Key key, Bytes publisher);
  void place(const Slot& slot);
  void lay_out(std::size_t width);

  std::vector<Slot> slots_ = std::vector<Slot>(1);
  std::vector<std::uint64_t> cells_;
  std::size_t mask_ = 0, width_ = 0;
  std::uint32_t rows_ = 0;
  std::vector<std::string> long_names_;  ///< By row, up to the last row that has a long name.
};

inline DedupTable::Key DedupTable::Key::of(Bytes name, std::uint64_t number) {
  const char *const first = name.data(), *const end = first + name.size();
  const std::size_t size = name.size();
  std::uint32_t rest = static_cast<std::uint8_t>(size) | std::uint32_t{wire::series_of(number)} << 16;
  if (size > kLongestExact) return {keyed_hash(name), 0, rest};
  if (size >= 8) {
    rest |= static_cast<std::uint8_t>(name[size / 2]) << 8;
    return {load<std::uint64_t>(first), load<std::uint64_t>(end - 8), rest};
  }
  if (size >= 4) return {load<std::uint32_t>(first), load<std::uint32_t>(end - 4), rest};
  std::uint64_t head = 0;
  for (const char character : name) head = head << 8 | static_cast<std::uint8_t>(character);
  return {head, 0, rest};
}

}  // namespace weir::client
