#pragma once

// Subscribers put their own constants into expressions, so an index cannot have a dimension for each expression that it
// meets. A test on such an expression is loosened into bounds on expressions that many filters share. The bounds allow
// for all rounding, so they never miss, and the filter's remainder makes the exact test.

#include <vector>

#include "matching/filter/term.h"

namespace weir {

/// Whether the expression may be a dimension as it is: it is short, and any constants in it are ones that many filters
/// would have alike, as in `100 * (price - open) / open`.
bool is_shared_expression(Bytes expression);

/// An event that passes the test meets all the bounds, or else one of the exceptions.
struct Loosening {
  std::vector<Constraint> bounds;
  /// These describe the rare events for which the bounds do not hold, such as those whose divisor is not positive.
  std::vector<Constraint> exceptions;
};

/// Loosens the test that the expression's value is in `interval`. There are no bounds if nothing useful is known.
Loosening loosen(Bytes expression, Interval interval);

/// Whether a constraint on the attribute looks like one of those exceptions, and so is likely to pass no event.
/// Their intervals are few.
bool is_exception(Bytes attribute, Interval interval);

}  // namespace weir
