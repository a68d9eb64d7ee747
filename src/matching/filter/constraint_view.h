#pragma once

#include <tuple>

#include "base/buffer.h"
#include "matching/filter/term.h"

namespace weir {

/// A Constraint that is read in place, so that a filter can be tested while it stays encoded. It points into the bytes
/// or the Constraint that it was made from, which must outlive it.
struct ConstraintView {
  Bytes attribute;
  Facet facet = Facet::number;
  std::uint8_t length = 0;
  Bytes keys;
  Interval interval;

  static ConstraintView of(const Constraint& constraint);
  [[gnu::always_inline]] static ConstraintView read(Reader& in);
  void encode(Buffer& out) const;

  std::size_t key_count() const { return keys.size() / sizeof(Key); }
  /// The order is that of Dimension.
  std::strong_ordering compare_dimensions(const ConstraintView& other) const {
    if (attribute.front() != other.attribute.front())
      return static_cast<std::uint8_t>(attribute.front()) <=> static_cast<std::uint8_t>(other.attribute.front());
    return std::tie(attribute, facet, length) <=> std::tie(other.attribute, other.facet, other.length);
  }

  /// The attribute's value, if the event has one of the type that the facet needs.
  std::optional<Value> value_in(const EventView& event) const;
  bool holds_in(const EventView& event) const;
  bool holds(const std::optional<Value>& value) const;
  bool admits(Key key) const;

  // These are part of the encoding, which term_codec.cpp describes.
  static constexpr std::uint8_t kFacetMask = 7, kIsSet = 8, kHasLow = 16, kHasHigh = 32;
  bool has_length() const { return facet >= Facet::prefix; }
};

inline ConstraintView ConstraintView::read(Reader& in) {
  ConstraintView view{in.bytes(in.fixed<std::uint8_t>())};
  const auto form = in.fixed<std::uint8_t>();
  view.facet = static_cast<Facet>(form & kFacetMask);
  if (view.has_length()) view.length = in.fixed<std::uint8_t>();
  if (form & kIsSet) {
    const std::uint64_t count = in.varint();
    if (count == 0 || count > in.rest().size()) in.fail();
    view.keys = in.bytes(count * sizeof(Key));
  } else {
    if (form & kHasLow) view.interval.low = in.fixed<double>();
    if (form & kHasHigh) view.interval.high = in.fixed<double>();
  }
  return view;
}

/// Sorts the keys of a set and removes repeats. Returns their new end.
Key* sort_keys(Key* first, Key* end);

/// The double just above or below a finite number.
inline double next_double(double number, bool is_above) {
  if (number == 0) return std::bit_cast<double>(std::uint64_t{!is_above} << 63 | 1);
  return std::bit_cast<double>(std::bit_cast<std::int64_t>(number) + ((number > 0) == is_above ? 1 : -1));
}

/// As decode_term(), without the checks, for bytes that this process encoded.
void read_term(Reader& in, Term& term);

}  // namespace weir
