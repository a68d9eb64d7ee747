#pragma once

#include <optional>

#include "matching/filter/term.h"

namespace weir {

/// Finds, among the terms that it is given, the one that comes nearest to accepting an event, so that `weir explain`
/// can show why the event did not get through. A miss on a range counts as nearer than a miss on a set of values. The
/// event's bytes must outlive it.
class Nearest {
 public:
  /// Compared in this order.
  struct Distance {
    std::size_t sets = 0, ranges = 0;  ///< How many of each are missed.
    /// The sum of the distances to the missed ranges, each relative to the size of the numbers involved.
    double gap = 0;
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
  /// A sentence for each of those that the event's value cannot meet, because of its type.
  std::vector<std::string> wrong_types() const;

 private:
  EventView event_;
  std::optional<Term> term_;
  Distance distance_;
};

}  // namespace weir
