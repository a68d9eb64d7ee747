#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <vector>

#include "base/keyed_hash.h"
#include "matching/filter/term.h"
#include "matching/summary/box.h"
#include "matching/summary/distinct_counter.h"

namespace weir::summary {

/// One value of one axis, under which boxes are filed. With no axis it is a tile (see tile_of()).
struct CellKey {
  AxisId axis = kNoAxis;
  Key key = 0;

  friend bool operator==(CellKey, CellKey) = default;
  std::size_t hash() const { return keyed_hash(key, axis); }
};

/// A view of an array of keys, which need not be aligned.
struct KeySpan {
  Bytes bytes;

  std::size_t size() const { return bytes.size() / sizeof(Key); }
  void for_each(auto visit) const {
    for (std::size_t at = 0; at < bytes.size(); at += sizeof(Key)) visit(load<Key>(bytes.data() + at));
  }
};

/// A Constraint whose dimension has been given a number.
struct AxisConstraint {
  AxisId axis;
  KeySpan keys;
  Interval interval;

  bool is_set() const { return keys.size() > 0; }
};
using AxisConstraints = boost::container::small_vector<AxisConstraint, 8>;

/// A term as a summary stores it: the values of its key, and a box. Together they admit all that the term does.
struct Approximation {
  AxisId key_axis = kNoAxis;  ///< Stays kNoAxis if no set in the term can serve as a key.
  KeySpan keys;               ///< Points into the term.
  Box box;                    ///< A numeric key is here as well, as a range, so that a box with no key can cover it.
};

/// Numbers the dimensions that a summary's members use, and keeps statistics on them to choose keys and to estimate the
/// size of a box. Each summary owns one.
///
/// A term's key is the set that admits the smallest share of the values that members name on its dimension. A dimension
/// with too many values to list is not used as a key: its numbers merge into ranges and its strings are left out. Nor
/// is a dimension with a handful of values, if another has many. A filter on it alone is broad, and stored without a
/// key it can cover members under any key.
class Axes {
 public:
  explicit Axes(std::size_t max_keys) : max_keys_(max_keys) {}

  /// Splits a term into a key and a box, and adds its values to the statistics.
  Approximation approximate(const AxisConstraints& term);
  Approximation approximate(const Term& term);
  /// Turns a key value and a box back into a term, reusing the memory of `term`.
  void render(CellKey key, const Box& box, Term& term) const;

  /// A guess at how much traffic a box admits, good only for comparing boxes.
  double extent(const Box& box) const;
  /// The same for its one-sided ranges alone, as a multiple of what typical ones would admit.
  double leniency(const Box& box) const;
  /// Whether each side admits about half of its axis or more, as all positive numbers do.
  bool is_wide(const Box& box) const;
  /// About how many values members name on an axis. At least 1.
  double values(AxisId axis) const { return at(axis).values; }
  const Dimension& dimension(AxisId axis) const { return at(axis).dimension; }
  /// Returns the dimension's id, adding it if it is new, or kNoAxis if the table is full.
  AxisId intern(Bytes attribute, Facet facet, std::uint8_t length);
  bool is_full() const;
  /// How often it has chosen which axes are keys, each time by sorting them all.
  std::uint64_t choices_of_keys() const { return choices_of_keys_; }

  /// Counts of values can fall only across these two calls. Between them, every member must be passed to approximate().
  void begin_recount();
  /// Whether any count has moved since begin_recount, so that terms may now choose other keys.
  bool end_recount();
  /// Says that an entry still uses these axes.
  void keep(CellKey key, const Box& box);
  /// If the table is crowded, frees the ids that have not been interned, approximated or kept since begin_recount().
  void free_unused();

 private:
  struct Axis {
    Dimension dimension;
    /// Follows the counter in steps, so that small changes do not make terms choose other keys.
    double values = 1;
    bool is_key = true;
    std::vector<Key> listed;  ///< The first values met, which Side::choices refers to.
    double scale = 1;         ///< The typical size of a bound.
    double exponents = 0;
    std::int64_t bounds = 0;
    DistinctCounter counter;
    bool is_used = true;  ///< Since begin_recount().
    bool is_free = false;
  };

  Axis& at(AxisId axis) { return axes_[axis / 2]; }
  const Axis& at(AxisId axis) const { return axes_[axis / 2]; }
  void count(Axis& axis, KeySpan keys);
  void follow_counter(Axis& axis);
  void choose_keys();
  bool is_weak(const Axis& axis) const;
  void add_side(Box& box, const AxisConstraint& constraint);
  double extent(AxisId axis, const Side& side) const;

  std::size_t max_keys_;
  std::vector<Axis> axes_;
  std::map<Dimension, AxisId> ids_;
  std::vector<std::size_t> free_;  ///< Places in `axes_`.
  double finest_key_ = 1;          ///< The most values on any axis that is a key.
  double values_since_choice_ = 0;
  std::uint64_t choices_of_keys_ = 0;
  bool counts_moved_ = false;
};

}  // namespace weir::summary
