#pragma once

#include <string>

#include "matching/filter/filter.h"
#include "matching/filter/implication.h"

namespace weir {

/// A selector that limits what other filters may accept. A tenant's account holds its entitlement as one. It does not
/// change once parsed, copies share their memory, and a default one limits nothing.
class Restriction {
 public:
  /// An empty selector gives the default, which limits nothing. A stored one that has invisible characters accepts only
  /// what it would accept both with them and without.
  static Result<Restriction> parse(Bytes selector, SelectorOrigin origin = SelectorOrigin::offered);

  bool accepts(EventView event) const { return !parts_ || parts_->filter.accepts(event); }

  /// Compiles a filter that accepts only what both `selector` and this restriction do. The two are joined as programs
  /// and not as text, so that no selector can escape the restriction, and errors point into the caller's own text.
  Result<Filter> confine(Bytes selector, SelectorOrigin origin = SelectorOrigin::offered) const;
  /// The same, but the filter refers to the restriction instead of having a copy. It stays small however large that is,
  /// but no index or summary can use the restriction to rule events out.
  Result<Filter> confine_by_reference(Bytes selector, SelectorOrigin origin) const;

  /// True only if it accepts every event that `other` does. It may err toward false.
  bool covers(const Restriction& other) const;
  /// Whether one is a copy of the other.
  bool operator==(const Restriction&) const = default;

 private:
  bool covers(const std::vector<Term>& terms) const;
  Result<Filter> confine(Bytes selector, SelectorOrigin origin, bool may_copy) const;

  struct Parts {
    explicit Parts(Bytes compiled);

    Filter filter;
    Filter holder;  ///< Of `program`, as its remainder.
    Bytes program = holder.remainder();
    Conclusion conclusion{program};
    std::vector<Term> exact_terms;  ///< Empty if the terms accept more than the filter does.
  };

  std::shared_ptr<const Parts> parts_;
};

}  // namespace weir
