#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/prefetch.h"

namespace weir::client {

/// The highest number that each session has had from each publisher: a row for a publisher, a column for a session.
///
/// The table is too large for the cache, and is hardly ever read: an event above all in its row is new to everyone.
/// Its cells are fetched in the background and written a little later, before anything can look at them.
class Repeats {
 public:
  struct Row {
    std::uint64_t top = 0;  ///< No cell is higher.
    std::vector<std::uint64_t> cells;
  };

  /// Valid until the next call.
  Row& row_of(Bytes publisher, std::size_t columns);

  bool has_had(const Row& row, std::uint32_t column, std::uint64_t number) {
    return settle(), number <= row.cells[column];
  }
  /// `number` is higher than any that this column has had in this row.
  void note(Row& row, std::uint32_t column, std::uint64_t number) {
    if (noted_ == notes_.size()) settle();
    prefetch(&row.cells[column]);
    notes_[noted_++] = {&row.cells[column], number};
    row.top = std::max(row.top, number);
  }
  /// Writes what was noted. No answer depends on when.
  void settle() {
    for (std::size_t index = 0; index < noted_; ++index) *notes_[index].cell = notes_[index].number;
    noted_ = 0;
  }

  void clear_column(std::uint32_t column);
  void clear() { noted_ = 0, rows_.clear(); }

 private:
  struct Hash : std::hash<Bytes> {
    using is_transparent = void;
    using is_avalanching = void;
  };
  struct Note {
    std::uint64_t* cell;
    std::uint64_t number;
  };

  boost::unordered_flat_map<std::string, Row, Hash, std::equal_to<>> rows_;
  std::size_t noted_ = 0;
  std::array<Note, 32> notes_;
};

}  // namespace weir::client
