#pragma once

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
  static ConstraintView read(Reader& in);
  void encode(Buffer& out) const;

  /// The attribute's value, if the event has one of the type that the facet needs.
  std::optional<Value> value_in(const EventView& event) const;
  bool holds_in(const EventView& event) const { return holds(value_in(event)); }
  bool holds(const std::optional<Value>& value) const;
  bool admits(Key key) const;
};

/// As decode_term(), without the checks, for bytes that this process encoded.
void read_term(Reader& in, Term& term);

}  // namespace weir
