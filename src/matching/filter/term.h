#pragma once

#include <boost/container/small_vector.hpp>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "matching/filter/dimension.h"
#include "weir/event.h"

namespace weir {

/// A range of numbers that includes both ends. `x > 5` starts at the double that follows 5.
struct Interval {
  static constexpr double kInfinity = std::numeric_limits<double>::infinity();

  double low = -kInfinity, high = kInfinity;

  bool contains(double number) const { return low <= number && number <= high; }
  bool contains(Interval other) const { return low <= other.low && other.high <= high; }
  friend bool operator==(Interval, Interval) = default;
};

/// The values of a set, ascending as integers and without repeats.
using Keys = boost::container::small_vector<Key, 2>;

/// Requires that an event has a value on a dimension, and that it is one of `keys` or, if there are none, in
/// `interval`.
struct Constraint {
  Dimension dimension;
  Keys keys;
  Interval interval;  ///< Left at its default in a set.

  bool is_set() const { return !keys.empty(); }
  friend bool operator==(const Constraint&, const Constraint&) = default;
};

/// A conjunction: it accepts an event if all of its constraints hold. With none, it accepts every event.
struct Term {
  std::vector<Constraint> constraints;  ///< Ascending by dimension, at most one on each.

  /// Puts a constraint in its place, replacing any on the same dimension, and sorts its keys.
  Term& set(Constraint constraint);
  const Constraint* find(const Dimension& dimension) const;
  bool accepts(EventView event) const;

  friend bool operator==(const Term&, const Term&) = default;
};

/// True only if `wide` accepts every event that `narrow` does. May err toward false.
bool covers(const Term& wide, const Term& narrow);

/// False only if no event is accepted by both. May err toward true.
bool overlaps(const Term& a, const Term& b);

/// False only if `term` overlaps none of `regions`. Its work is in proportion to the size of `term`, however large the
/// regions are: if that is not enough to tell, it is true.
bool may_overlap_any(std::span<const Term> regions, const Term& term);

/// A term that covers both: their shared dimensions, with sets united and intervals stretched.
Term hull(const Term& a, const Term& b);

/// Writes a term for people to read, much like a selector. A hashed string shows as #1f0c...
/// `remainder` is that of the term's filter, which has the whole of each array's member that the term has a part of.
std::string to_text(const Term& term, Bytes remainder = {});

void encode_term(Buffer& out, const Term& term);

/// Reads one term from untrusted bytes, reusing the memory of `term`. If they are malformed, fails `in` and is false.
bool decode_term(Reader& in, Term& term);

}  // namespace weir
