#pragma once

#include <bit>
#include <span>
#include <vector>

#include "matching/index/bit_tests.h"
#include "matching/index/event_reader.h"

namespace weir::match {

/// Works out every test of a BitTests for one group of events. Its time is in proportion to the columns that the events
/// have values for, and hardly depends on how many tests those hold. Each thread that matches has its own.
class Bitmaps {
 public:
  static constexpr std::size_t kMostEvents = 512;

  explicit Bitmaps(const BitTests& tests) : tests_(tests) {}

  /// Each reader but the last has read kGroupSize events. Only the first `events` are looked at.
  void fill(std::span<const EventReader> readers, std::size_t events);
  /// Call it after each fill().
  void clear();

  std::size_t events() const { return events_; }
  /// The size of each bitmap, which is 1, 2, 4 or 8.
  std::size_t words() const { return words_; }
  std::span<const std::uint64_t> operator[](Bitmap bitmap) const { return {bits_ + bitmap * words_, words_}; }
  /// Calls visit(bitmap) for each that has an event.
  void for_each_in_use(auto visit) const {
    for (std::size_t at = 0; at < marks_.size(); ++at)
      for (std::uint64_t rest = marks_[at]; rest; rest &= rest - 1) visit(Bitmap(64 * at + std::countr_zero(rest)));
  }

 private:
  struct alignas(64) Line {
    std::uint64_t words[8];
  };
  /// The events of one reader, and where in the group they begin.
  struct Part {
    const EventReader& reader;
    std::size_t first, count;
  };

  std::uint64_t* of(Bitmap bitmap) { return bits_ + bitmap * words_; }
  void mark(Bitmap bitmap) { marks_[bitmap / 64] |= std::uint64_t{1} << bitmap % 64; }
  bool is_marked(Bitmap bitmap) const { return marks_[bitmap / 64] >> bitmap % 64 & 1; }
  void set(Bitmap bitmap, std::size_t event) {
    of(bitmap)[event / 64] |= std::uint64_t{1} << event % 64;
    mark(bitmap);
  }
  void set(BitPair bitmaps, std::size_t event) {
    set(bitmaps.first, event);
    if (!bitmaps.is_one()) set(bitmaps.second, event);
  }

  void fill(const BitColumn& column, Part part);
  /// Lists the events that have a value for the column, unless the last one had the same.
  void list_present(const BitColumn& column, Part part);
  void fill_presence(const BitColumn& column, Part part);
  void fill_by_key(const BitColumn& column, Part part, auto key_of);
  void fill_by_text(const BitColumn& column, Part part);
  void fill_by_pieces(const BitColumn& column, Part part);
  void fill_by_edges(const BitColumn& column, Part part);
  template <std::size_t kWords>
  void finish();

  const BitTests& tests_;
  std::vector<Line> lines_;  ///< They are all zero between groups.
  std::uint64_t* bits_ = nullptr;
  std::size_t events_ = 0, words_ = 1;
  std::vector<std::uint64_t> marks_;  ///< A bit for each bitmap that has an event.

  std::vector<const BitColumn*> with_edges_;

  const Key* listed_from_ = nullptr;
  std::size_t listed_ = 0;
  std::array<std::uint8_t, kGroupSize> present_;
  std::array<Key, kGroupSize> keys_;  ///< Of those.
};

}  // namespace weir::match
