#pragma once

#include <optional>

#include "matching/filter/term.h"

namespace weir {

/// Of the terms that it is shown, keeps the one that comes nearest to accepting an event, so that a person can see why
/// the event did not get through. A miss on a range counts as nearer than a miss on a set of values.
class Nearest {
 public:
  /// Compared in this order.
  struct Distance {
    std::size_t sets = 0, ranges = 0;  ///< How many of each are missed.
    double gap = 0;                    ///< To the ranges, each relative to the size of the numbers involved.
    friend auto operator<=>(const Distance&, const Distance&) = default;
  };

  explicit Nearest(EventView event) : event_(event) {}

  /// Returns whether this is the nearest so far.
  bool consider(const Term& term);

  /// Empty until a term has been considered.
  const std::optional<Term>& term() const { return term_; }
  Distance distance() const { return distance_; }
  bool accepts() const { return term_ && distance_ == Distance{}; }
  /// The constraints of term() that the event does not meet.
  Term unmet() const;

 private:
  EventView event_;
  std::optional<Term> term_;
  Distance distance_;
};

}  // namespace weir
