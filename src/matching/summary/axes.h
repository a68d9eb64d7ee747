#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <vector>

#include "matching/filter/term.h"
#include "matching/summary/box.h"
#include "matching/summary/distinct_counter.h"

namespace weir::summary {

/// One value of one axis, under which boxes are filed. With no axis it is a tile (see tile_of()).
struct CellKey {
  AxisId axis = kNoAxis;
  Key key = 0;

  friend bool operator==(CellKey, CellKey) = default;
  friend std::size_t hash_value(CellKey cell) { return cell.key + cell.axis * 0x9e3779b97f4a7c15; }
};

/// Keys that lie anywhere in memory.
struct KeyRun {
  Bytes bytes;

  std::size_t size() const { return bytes.size() / sizeof(Key); }
  void for_each(auto visit) const {
    for (std::size_t at = 0; at < bytes.size(); at += sizeof(Key)) visit(load<Key>(bytes.data() + at));
  }
};

/// A Constraint whose dimension has been given a number.
struct Demand {
  AxisId axis;
  KeyRun keys;
  Interval interval;

  bool is_set() const { return keys.size() > 0; }
};
using Demands = boost::container::small_vector<Demand, 8>;

/// A term as a summary sees it: the values of its key, and a box. Together they admit all that the term does.
struct Sketch {
  AxisId key_axis = kNoAxis;  ///< Stays so if no set in the term can serve as a key.
  KeyRun keys;                ///< Points into the term.
  Box box;                    ///< A numeric key is here as well, as a range, so that a box with no key can cover it.
};

/// What a summary has learnt about dimensions from its members: which make good keys, and how large a box is.
///
/// A term's key is the set that admits the smallest share of the values that members name on its dimension. A
/// dimension with too many values to list is no key at all: there, numbers merge into ranges and strings are left out.
/// Nor is one with a handful of values beside another with many: a filter on it alone is broad, and filed as such it
/// can cover members under any key.
class Axes {
 public:
  explicit Axes(std::size_t max_keys) : max_keys_(max_keys) {}

  /// Also learns from the term.
  Sketch sketch(const Demands& term);
  Sketch sketch(const Term& term);
  /// The reverse, reusing the memory of `term`.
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
  /// kNoAxis if the table is full.
  AxisId intern(Bytes attribute, Facet facet, std::uint8_t length);

  /// Counts only rise, except across these two calls, between which every member must be sketched again.
  void begin_recount();
  /// Whether any count has moved since begin_recount, so that terms may now choose other keys.
  bool end_recount();

 private:
  struct Axis {
    Dimension dimension;
    double values = 1;  ///< Follows the counter in steps, so that keys are not chosen anew for every wobble.
    bool is_key = true;
    std::vector<Key> listed;  ///< The first values met, which Side::choices refers to.
    double scale = 1;         ///< The typical size of a bound.
    double exponents = 0;
    std::int64_t bounds = 0;
    DistinctCounter counter;
  };

  Axis& at(AxisId axis) { return axes_[axis / 2]; }
  const Axis& at(AxisId axis) const { return axes_[axis / 2]; }
  void count(Axis& axis, KeyRun keys);
  void follow_counter(Axis& axis);
  void choose_keys();
  bool is_weak(const Axis& axis) const;
  void add_side(Box& box, const Demand& demand);
  double extent(AxisId axis, const Side& side) const;

  std::size_t max_keys_;
  std::vector<Axis> axes_;
  std::map<Dimension, AxisId> ids_;
  double finest_key_ = 1;  ///< The most values on any axis that is a key.
  bool counts_moved_ = false;
};

}  // namespace weir::summary
