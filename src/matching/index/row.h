#pragma once

// Everything in a tree is a row of words, and an event has one word for each column. A column is of one of two kinds.
//
// In a column of *bounds*, an event passes if its word is at least the row's. The words are floats, as integers that
// sort alike. An upper bound is stored negated, and compared with the negated value. Rounding never swaps two numbers,
// so only a tie is undecided, and only then does a search read the residual that restores a bound's double.
//
// In a column of *masks*, an event's word has one bit set, for the bin of its value, and it passes if the row's has too.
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

/// How many doubles lie between a float and the bound that it stands for.
using Residual = std::int32_t;

inline double restored(Word word, Residual residual) {
  return std::bit_cast<double>(std::bit_cast<std::int64_t>(number_in(word)) + residual);
}

struct ExactRow {
  Row words{};
  std::array<Residual, kMaxColumns> residuals{};

  /// False if the bound is beyond the range of floats, and had to be lowered.
  bool set_bound(std::size_t column, double bound) {
    const Word word = word_of(bound);
    const auto residual = std::bit_cast<std::int64_t>(bound + 0.0) - std::bit_cast<std::int64_t>(number_in(word));
    const bool fits = residual == static_cast<Residual>(residual);
    words[column] = fits ? word : word - 1;
    residuals[column] = fits ? residual : 0;
    return fits;
  }
};

/// How many columns of each kind the rows of a tree have.
struct Width {
  std::uint8_t bounds = 0, columns = 0;

  Word unused(std::size_t column) const { return column < bounds ? kUnusedBound : kUnusedMask; }
  /// The word that passes every event that either of these does.
  Word unite(std::size_t column, Word a, Word b) const { return column >= bounds ? a | b : a < b ? a : b; }
};

}  // namespace weir::match
