#pragma once

#include <compare>
#include <span>

#include "base/buffer.h"
#include "matching/filter/term.h"

namespace weir::match {

/// Stands for a name in one Index. See Catalog.
using AttributeId = std::uint32_t;

/// What a condition tests, without its values. Terms that have the same features are stored alike.
struct Feature {
  AttributeId attribute = 0;
  Facet facet = Facet::number;
  std::uint8_t length = 0;
  std::uint16_t is_set = false;  ///< Otherwise it is an interval.

  std::uint64_t bits() const { return std::bit_cast<std::uint64_t>(*this); }
  bool operator==(Feature other) const { return bits() == other.bits(); }
  auto operator<=>(Feature other) const { return bits() <=> other.bits(); }

  /// A string has many infixes, and a column has room for one value.
  bool can_be_column() const { return facet != Facet::infix; }
};

/// One test of a term: a Constraint, or a NOT IN from the filter's remainder. It points into what it was read from.
struct Condition {
  Feature feature;
  bool is_negated = false;  ///< The event must have a value, and it must be none of the keys.
  Bytes keys;
  Interval interval;

  std::size_t size() const { return keys.size() / sizeof(Key); }
  Key key(std::size_t index) const { return load<Key>(keys.data() + index * sizeof(Key)); }
  bool has_low() const { return interval.low != Interval{}.low; }
  bool has_high() const { return interval.high != Interval{}.high; }

  /// Stands for the feature, and which bounds the condition has.
  std::uint64_t kind() const { return feature.bits() | std::uint64_t{2u * has_low() + has_high()} << 56; }

  /// Whether a hash table can find the events that pass it. It never holds events that lack the attribute.
  bool can_be_key() const { return feature.is_set && !is_negated && feature.facet != Facet::presence; }
  /// Whether only an event that has the attribute can pass it.
  bool needs_attribute() const { return feature.facet != Facet::presence || key(0) != 0; }
};

using Conditions = std::span<const Condition>;

inline const Condition* key_condition(Conditions term, Feature feature) {
  for (const Condition& condition : term)
    if (condition.feature == feature && condition.can_be_key()) return &condition;
  return nullptr;
}

}  // namespace weir::match
