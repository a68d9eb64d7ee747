#pragma once

// Subscribers put their own constants into expressions, so an index cannot have a dimension for each expression that it
// meets. A test on such an expression is loosened into bounds on expressions that many filters share. The bounds allow
// for all rounding, so they never miss, and the filter's remainder makes the exact test.

#include <optional>
#include <span>
#include <vector>

#include "matching/filter/term.h"

namespace weir {

/// Whether the expression may be a dimension as it is: it is short, and any constants in it are ones that many filters
/// would have alike, as in `100 * (price - open) / open`.
bool is_shared_expression(Bytes expression);

/// The test that an expression's value is in an interval.
struct RangeTest {
  Bytes expression;
  Interval interval;
};

struct LooseBound {
  Constraint bound;
  /// Describes the rare events for which the bound does not hold, such as those whose divisor is not positive.
  std::optional<Constraint> exception;
};

/// An event that passes all the tests meets each bound, or else that bound's exception. Those that have none come
/// first. Tests are loosened together because a band's width decides how much slack its ends may have.
std::vector<LooseBound> loosen(std::span<const RangeTest> tests);

/// Whether a constraint on the attribute looks like one of those exceptions, and so is likely to pass no event.
/// Their intervals are few.
bool is_exception(Bytes attribute, Interval interval);

}  // namespace weir
