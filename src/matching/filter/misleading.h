#pragma once

// Characters and numbers that would give a selector another meaning than its reader sees.

#include <algorithm>
#include <cmath>
#include <compare>
#include <optional>
#include <string>

#include "base/buffer.h"

namespace weir {

/// An offered selector is refused if it misleads. A stored one was accepted once, and keeps the meaning that it had.
/// A stored restriction is also read as it was `meant`, and accepts only what both readings do.
enum class SelectorOrigin { offered, stored, meant };

struct MisleadingCharacter {
  std::size_t place;
  std::string problem;
};

/// Finds the first in a name, or in the text between quotes. Whatever can be seen may be written between quotes.
std::optional<MisleadingCharacter> find_misleading_character(Bytes text, bool is_quoted);

/// The text without its invisible characters, and with a plain space for every other kind.
std::string as_it_looks(Bytes text);

/// Whether the first or last character is invisible, or is a space other than those of ASCII.
bool has_unseen_end(Bytes text);

/// The name with Latin letters in place of Cyrillic, Greek and wide ones that look alike, and without curly quotes.
std::string plain_name_like(Bytes name);

/// Whether the decimal number `written` says more than `nearest`, the double that it is read as, can keep.
bool loses_digits(Bytes written, double nearest);
/// The same, but only if digits before the point may be among them.
bool loses_whole_digits(Bytes written, double nearest);

/// The digits of a decimal number, from the first that is not zero to the last.
std::string significant_digits(Bytes number);
/// Compares numbers exactly, given that they are read as the same large double. Neither text may have a point between
/// its digits, or an exponent.
std::strong_ordering compare_close_decimals(Bytes one, Bytes other, double nearest);

inline constexpr double kEdgeOfIntegers = 0x1p63;
/// Untyped text of this kind means just those digits, while any other may be a double that was printed. The limit
/// on its length, which the largest double is within, bounds the time that a comparison takes.
inline bool is_written_whole(Bytes number) {
  return number.size() <= 320 && std::ranges::none_of(number, [](char c) { return c == '.' || (c | 0x20) == 'e'; });
}

/// Whether identifiers of 64 to 128 bits are rounded to this double, when untyped text is read as a number.
inline bool stands_for_many_identifiers(double number) {
  return std::abs(number) > kEdgeOfIntegers && std::abs(number) <= 0x1p128;
}

}  // namespace weir
