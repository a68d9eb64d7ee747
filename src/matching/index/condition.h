#pragma once

#include <compare>
#include <span>

#include "base/buffer.h"
#include "base/split_mix.h"
#include "matching/filter/number.h"
#include "matching/filter/term.h"
#include "matching/index/row.h"
#include "matching/index/scale.h"

namespace weir::match {

class Axis;

/// Stands for a name in one Index. See Catalog.
using AttributeId = std::uint32_t;

/// What an event has on a feature where it has no value. As a number it is NaN.
inline constexpr Key kAbsentKey = ~Key{0};

/// Costs that are estimated without the event take a string to be this long.
inline constexpr std::size_t kUsualStringBytes = 32;

/// What a condition tests, without its values.
struct Feature {
  AttributeId attribute = 0;
  Facet facet = Facet::number;
  std::uint8_t length = 0;
  std::uint16_t is_set = false;  ///< Otherwise it is an interval.

  /// Terms have numbers as doubles, which cannot tell large identifiers apart. The keys of this feature can.
  static Feature of_integers(AttributeId attribute) { return {attribute, Facet::number, 1, true}; }
  bool is_of_integers() const { return facet == Facet::number && length == 1; }

  std::uint64_t bits() const { return std::bit_cast<std::uint64_t>(*this); }
  /// For a Bloom filter of one word.
  std::uint64_t one_bit() const { return std::uint64_t{1} << (bits() * SplitMix::kStep >> 58); }
  bool operator==(Feature other) const { return bits() == other.bits(); }
  auto operator<=>(Feature other) const { return bits() <=> other.bits(); }
};

inline constexpr Key kKeyOfZero = 0x7e57'ab1e'5eed'c0de;
/// A number's key on Feature::of_integers(). One unlikely integer has none, and nor has a fraction.
inline Key integer_key(Number number) {
  const double real = number.real();
  if (!number.is_integer && !(real >= -0x1p63 && real < 0x1p63 && double(std::int64_t(real)) == real))
    return kAbsentKey;
  return (number.is_integer ? number.bits : Key(std::int64_t(real))) ^ kKeyOfZero;
}
inline std::int64_t integer_of(Key key) { return std::int64_t(key ^ kKeyOfZero); }

/// One test of a term: a Constraint, or a list from the filter's remainder. It points into what it was read from.
struct Condition {
  Feature feature;
  Bytes keys;
  Interval interval;
  bool is_negated = false;    ///< The event must have a value, and it must be none of the keys.
  bool is_exception = false;  ///< See weir::is_exception().
  bool is_implied = false;    ///< The filter's remainder or its rows' keys decide it, so a check need not.

  // These are set by Axis::locate().
  Test test;
  bool is_test_exact = false;
  float share = 1;  ///< Of all events, about how many pass the test.
  Axis* axis = nullptr;
  Place first = 0, last = 0;  ///< Of the interval.

  std::size_t size() const { return keys.size() / sizeof(Key); }
  Key key(std::size_t index) const { return load<Key>(keys.data() + index * sizeof(Key)); }
  bool has_low() const { return interval.low != Interval{}.low; }
  bool has_high() const { return interval.high != Interval{}.high; }
  bool is_band() const { return has_low() && has_high(); }
  /// Whether a hash table can find the events that pass it. It never holds events that lack the attribute.
  bool can_be_key() const { return feature.is_set && !is_negated && feature.facet != Facet::presence; }
  /// The same cuts take two conditions on a feature if this is the same. It is zero if none does.
  unsigned shape() const { return has_low() + 2 * has_high() + 4 * can_be_key() + 8 * is_exception; }
  static constexpr unsigned kShapes = 16;
};

/// A term. The terms of a filter share the conditions that they have in common.
using Conditions = std::span<const Condition* const>;

}  // namespace weir::match
