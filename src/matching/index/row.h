#pragma once

// Everything in a tree is a row of words, and an event has one word for each column. A column is of one of two kinds.
//
// In a column of *bounds*, an event passes if its word is at least the row's. A number's word is its place on a Scale,
// rounded to a float, as an integer that sorts alike. An upper bound is stored negated, and compared with the negated
// value. None of that swaps two numbers, so only a tie is undecided, and only then does a search read the bound itself.
//
// In a column of *masks*, an event's word has one bit set, for the bin of its value, and it passes if the row's has
// too.
//
// Bounds come first in a row. The row for a subtree has the least of the bounds below it, and the union of the masks.

#include <array>
#include <bit>
#include <cstdint>

namespace weir::match {

inline constexpr std::size_t kMaxColumns = 12;

using Word = std::int32_t;
using Row = std::array<Word, kMaxColumns>;

/// These lie below every float.
inline constexpr Word kNoBound = INT32_MIN, kAbsentWord = kNoBound + 1, kAnyNumber = kNoBound + 2;
/// No event passes these, so a search need not know how many slots of a node are in use.
inline constexpr Word kUnusedBound = INT32_MAX, kUnusedMask = 0;
inline constexpr Word kEveryBin = -1;

/// Turns the bits of a float into its word, and a word back into those bits.
inline Word flip(Word bits) { return bits ^ (bits >> 31 & INT32_MAX); }
/// Adding zero turns -0 into 0.
inline Word word_of(double number) { return flip(std::bit_cast<Word>(static_cast<float>(number + 0.0))); }
inline double number_in(Word word) { return std::bit_cast<float>(flip(word)); }

struct ExactRow {
  Row words{};
  std::array<double, kMaxColumns> bounds{};  ///< As the filter has them, but negated if they are upper bounds.
};

/// How many columns of each kind the rows of a tree have.
struct Width {
  std::uint8_t bounds = 0, columns = 0;

  Word unused(std::size_t column) const { return column < bounds ? kUnusedBound : kUnusedMask; }
  /// The word that passes every event that either of these does.
  Word unite(std::size_t column, Word a, Word b) const { return column >= bounds ? a | b : a < b ? a : b; }
};

}  // namespace weir::match
