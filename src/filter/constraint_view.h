#pragma once

#include "base/buffer.h"
#include "filter/term.h"

namespace weir {

/// A Constraint read in place, so that a filter can be tested while it stays encoded.
struct ConstraintView {
  Bytes attribute;
  Facet facet = Facet::number;
  std::uint8_t length = 0;
  Bytes keys;
  Interval interval;

  static ConstraintView of(const Constraint& constraint);
  static ConstraintView read(Reader& in);
  void encode(Buffer& out) const;

  /// `value` is the attribute's, if the event has it.
  bool holds(const std::optional<Value>& value) const;
  bool admits(Key key) const;
};

/// As decode_term(), without the checks, for bytes that this process encoded.
void read_term(Reader& in, Term& term);

}  // namespace weir
