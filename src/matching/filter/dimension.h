#pragma once

// Every test that a selector can make is turned into "this key is in a set" or "this number is in an interval", on
// some view of an attribute. Covering, merging and indexing then need to know those two forms and nothing else.

#include <bit>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "weir/event.h"

namespace weir {

/// A value in eight bytes. Equal values have equal keys. Unequal ones rarely do: only strings of more than seven
/// bytes, which are hashed, and integers beyond 2^53, which are rounded.
using Key = std::uint64_t;

/// The aspect of an attribute that a constraint tests. Each comment ends with the kinds of constraint that it allows.
enum class Facet : std::uint8_t {
  number,    ///< An integer or a double, as the nearest double. Sets or intervals.
  text,      ///< A whole string. Sets.
  boolean,   ///< Key 0 or 1. Sets.
  presence,  ///< Key 1 if the attribute is there and 0 if not. Sets.
  prefix,    ///< The first `length` bytes of a string. Sets.
  suffix,    ///< The last `length` bytes of a string. Sets.
  infix,     ///< Each run of `length` bytes in a string: the one facet that has many keys in one event. Sets.
  order,     ///< The six bytes of a string that follow the first `length`, as a number that sorts alike. Intervals.
};

inline bool can_have_value(Type type, Facet facet) {
  if (facet == Facet::presence) return true;
  if (facet == Facet::number) return type == Type::integer || type == Type::real;
  return type == (facet == Facet::boolean ? Type::boolean : Type::string);
}

/// One view of one attribute. An event that lacks the attribute, or holds another type, has no value there.
/// One attribute can have a value both as a string and as a number or boolean (weir/event.h).
struct Dimension {
  std::string attribute;  ///< A name, or an expression (expression.h).
  Facet facet = Facet::number;
  std::uint8_t length = 0;

  friend auto operator<=>(const Dimension&, const Dimension&) = default;
};

inline constexpr std::size_t kMaxPlainKeyBytes = 7, kOrderBytes = 6;

/// Adding zero turns -0 into 0.
inline Key number_key(double number) { return std::bit_cast<Key>(number + 0.0); }
inline double number_of(Key key) { return std::bit_cast<double>(key); }

Key hashed_key(Bytes text);
/// The key of a short string equals the cell that an event holds for it. The loads overlap, to avoid a loop over the
/// bytes.
inline Key text_key(Bytes text) {
  const std::size_t size = text.size();
  if (size > kMaxPlainKeyBytes) return hashed_key(text);
  const auto part = [&]<class Word>(Word, std::size_t at) { return Key{load<Word>(text.data() + at)} << 8 * at; };
  const Key key = size << event_format::kTopByte;
  if (size >= 4) return key | part(std::uint32_t{}, 0) | part(std::uint32_t{}, size - 4);
  return size == 0 ? key
                   : key | part(std::uint8_t{}, 0) | part(std::uint8_t{}, size / 2) | part(std::uint8_t{}, size - 1);
}
/// The string that a key stands for, read from `key` itself, unless it was hashed.
std::optional<Bytes> text_of(const Key& key);

/// Where a string lies on Facet::order.
double text_order(Bytes text, std::size_t skipped);

/// The key of a present value, on any facet but Facet::infix. On Facet::order it is a number's key.
std::optional<Key> key_of(const Value& value, Facet facet, std::size_t length);

}  // namespace weir
