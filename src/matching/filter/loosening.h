#pragma once

// Subscribers put their own constants into expressions, so an index cannot have a dimension for each expression that it
// meets. A test on such an expression is loosened into bounds on expressions that many filters share. The bounds allow
// for all rounding, so they never miss, and the filter's remainder makes the exact test. A test that no bounds would
// fit closely gets none, and is left to the trees of matching/constants.

#include <boost/container/small_vector.hpp>
#include <span>

#include "matching/filter/program.h"
#include "matching/filter/small_bytes.h"
#include "matching/filter/term.h"

namespace weir {

/// Whether the expression may be a dimension as it is: it is short, and any constants in it are ones that many filters
/// would have alike, as in `100 * (price - open) / open`.
bool is_shared_expression(Bytes expression);

/// The nearest doubles of all the numbers that pass a test are in this.
Interval reach_of(const Step& test);

/// The test that an expression's value is in an interval.
struct RangeTest {
  Bytes expression;
  Interval interval;
};

struct LooseBound {
  SmallBytes attribute;
  Interval interval;
  /// These describe the rare events for which the bound does not hold, such as those whose divisor is not positive.
  /// The attribute is empty if there are none.
  SmallBytes exceptional_attribute;
  Interval exceptional_interval;

  bool has_exception() const { return exceptional_attribute.size() > 0; }
};
using LooseBounds = boost::container::small_vector<LooseBound, 4>;

/// An event that passes all the tests meets each bound, or else that bound's exception. Those that have none come
/// first. Tests are loosened together because a band's width decides how much slack its ends may have.
LooseBounds loosen(std::span<const RangeTest> tests);

/// Whether a constraint on the attribute looks like one of those exceptions, and so is likely to pass no event.
/// Their intervals are few.
bool is_exception(Bytes attribute, Interval interval);

}  // namespace weir
