#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "matching/index/condition.h"
#include "matching/index/node.h"

namespace weir::match {

/// One way in which a table divides events and terms among its buckets.
struct Cut {
  enum class Kind : std::uint8_t {
    /// A bucket for each exception of loosened arithmetic, which few events enter. It is a table's only cut.
    gate,
    /// These make the table's buckets into R-trees, whose boxes have sides for both bounds, or for one.
    band,
    low,
    high,
    /// A bucket for each value. A term has a row under each value of its set.
    set,
    /// A bucket for each cell of 2^level places. A term has a row in each cell that its band touches.
    grid,
  };
  /// A row tests where in its cell an event lies, with this many bits. No level is lower.
  static constexpr unsigned kBitsInACell = 8;

  Feature feature;
  Kind kind = Kind::set;
  std::uint8_t level = 0;

  /// The one that puts a range in the boxes.
  static Cut boxing(const Condition& range) {
    return {range.feature, range.is_band() ? Kind::band : range.has_low() ? Kind::low : Kind::high};
  }
  /// Whether an event's value on it is part of its key.
  bool is_hashed() const { return kind >= Kind::set; }
  std::size_t sides() const { return kind == Kind::band ? 2 : kind == Kind::low || kind == Kind::high; }

  bool takes(const Condition& condition) const {
    if (condition.feature != feature) return false;
    if (kind == Kind::gate) return condition.is_exception;
    if (sides() == 1) return condition.has_low() == (kind == Kind::low) && condition.has_high() == (kind == Kind::high);
    return kind == Kind::set ? condition.can_be_key() : condition.is_band();
  }
  /// The condition of the term that it takes, if any.
  const Condition* find_in(Conditions term) const {
    for (const Condition* condition : term)
      if (takes(*condition)) return condition;
    return nullptr;
  }
  std::uint64_t copies_of(const Condition& taken) const {
    if (kind == Kind::grid) return (taken.last >> level) - (taken.first >> level) + 1;
    return kind == Kind::set ? taken.size() : 1;
  }
};

inline constexpr std::size_t kMaxHashedCuts = 7;
/// The last is for Placer::with_room_for().
inline constexpr std::size_t kMaxCuts = kMaxHashedCuts + kMaxSides + 1;
/// What defines a table. Each is on a different feature, and at most one on an infix.
using Cuts = boost::container::static_vector<Cut, kMaxCuts>;

std::size_t sides_of(const Cuts& cuts);
/// Whether only whole values go in the key. Then the key and all but one of them determine that one.
bool has_only_sets(const Cuts& cuts);
/// It does not depend on their order.
std::uint64_t hash_of(const Cuts& cuts);
/// Bloom filters of their features. A term can fit the cuts only if it has all of their bits.
std::uint64_t features_of(const Cuts& cuts);
std::uint64_t features_of(Conditions term);
inline const Cut* cut_taking(const Cuts& cuts, const Condition& condition) {
  for (const Cut& cut : cuts)
    if (cut.takes(condition)) return &cut;
  return nullptr;
}

/// Of the events that reach a row in such a table, about what share would pass its test of the condition.
float share_within(const Cuts& cuts, const Condition& condition);
/// For each of a row's tests, its condition or null.
using Tested = std::array<const Condition*, Row::kTests>;
/// The conditions that rule out most of the events that reach the term's rows, the best first.
Tested most_selective(const Cuts& cuts, Conditions term);

/// Counts the rows that a table's cuts make of one term.
struct Copies {
  /// One set may have any size, but cuts may multiply a term's rows only up to this many.
  static constexpr double kMost = 64;

  double rows = 1, largest_set = 1;
  double exposure = 1;  ///< How often events meet them, compared with other terms in the same table.

  /// There is nothing if the term lacks a condition for some cut, or would have too many rows.
  static std::optional<Copies> of(Conditions term, const Cuts& cuts);
  /// Rises steeply before there are too many, because rows take memory as well as time.
  double weight() const {
    const double excess = std::min((rows - largest_set) * 3 / kMost, 30.0);
    return std::min(rows, 1e6) * (1 + excess * excess);
  }
};

}  // namespace weir::match
