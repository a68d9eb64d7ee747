#pragma once

#include <string>

#include "matching/filter/filter.h"

namespace weir {

/// A selector that other filters are confined to. A default one confines nothing.
class Bound {
 public:
  /// An empty selector gives the default.
  static Result<Bound> parse(Bytes selector);

  bool accepts(EventView event) const { return program_.empty() || filter_.accepts(event); }

  /// The filter that accepts what both `selector` and this bound do. The two are joined as programs and not as text,
  /// so no selector can break out, and errors point into the caller's own words.
  Result<Filter> confine(Bytes selector) const;

 private:
  Filter filter_;
  std::string program_;
  std::vector<Term> exact_terms_;  ///< None if its terms accept more than it does.
};

}  // namespace weir
