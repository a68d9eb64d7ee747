#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "matching/filter/term.h"
#include "matching/index/ballot.h"
#include "matching/index/hurdle.h"
#include "matching/index/key_table.h"
#include "matching/index/matches.h"
#include "matching/index/odds.h"

namespace weir::match {

/// Estimates how many different keys it has been shown, from the smallest hashes among them.
class CardinalityEstimator {
 public:
  CardinalityEstimator() { least_.fill(UINT32_MAX); }
  void observe(Key key);
  double estimate() const;
  /// Whether it has been shown keys often enough for a low estimate to mean that there are few.
  bool is_reliable() const { return observed_ >= 256; }

 private:
  std::array<std::uint32_t, 16> least_;
  std::uint64_t observed_ = 0;
};

/// Where each of a group of events lies on an axis. NaN, which passes no bound, for one that has no value there.
struct alignas(64) Positions {
  std::array<float, Matches::kMaxEvents> rounded;
  std::array<double, Matches::kMaxEvents> exact;

  void set(std::size_t event, double position) {
    exact[event] = position;
    rounded[event] = static_cast<float>(position);
  }

  static const Positions kNowhere, kZero, kBeyondAll;
};

/// The index at which a Screen keeps an event's position on an axis. The negated position follows it. Index zero passes
/// every bound.
using ScreenIndex = std::uint8_t;
inline constexpr std::size_t kScreenValues = 256;
using ScreenIndexes = std::array<ScreenIndex, kBoxColumns>;

struct Layout;

/// Indexes Catalog::absent_positions(). The first two stand for a spare column and for one that every event passes.
using AxisId = std::uint32_t;
inline constexpr AxisId kSpareAxis = 0, kPassingAxis = 1;

/// A dimension that some filter in the index uses.
struct Axis {
  Axis(Dimension dimension, double origin, Pool& pool) : origin(origin), keyed(pool), dimension(std::move(dimension)) {}
  ~Axis() { unkeyed.destroy(); }

  const Positions* absent() const {
    return dimension.facet == Facet::presence ? &Positions::kZero : &Positions::kNowhere;
  }

  AxisId id = 0;
  double origin;                 ///< What numbers are measured from. See Catalog::origin_for().
  ScreenIndex screen_index = 0;  ///< Stays zero if there were none left, or if even an absent attribute has a position.
  /// These decide whether to run two tests before a key lookup: the bounding boxes of the layouts in `anchored`, and
  /// the Bloom filter of `keyed`.
  Hurdle box_test, sieve;
  std::vector<const Layout*> anchored;
  std::size_t layouts = 0;
  std::size_t placing_layouts = 0;  ///< How many of the layouts use it for bounds.
  Bucket unkeyed;                   ///< Rows that have no set to anchor them, but need some value on this axis.
  KeyTable keyed;                   ///< Rows anchored at one key of this axis.
  Dimension dimension;
  CardinalityEstimator cardinality;
  std::unique_ptr<Ballot> ballot;  ///< Exists while some layout has a column of its ticks.
};

/// Records that a run of the events being matched have an attribute, and at which index.
struct Occurrence {
  std::uint8_t first, end;
  Type type;
  std::uint16_t index;
};

/// A name that some filter in the index uses.
struct Attribute {
  std::vector<std::unique_ptr<Axis>> axes;
  std::uint64_t serial;
};

/// How one constraint of a term is held.
enum class Role : std::uint8_t {
  key,          ///< Its keys choose the buckets.
  band,         ///< Two columns.
  lower_bound,  ///< One column.
  upper_bound,  ///< One column, negated.
  required,     ///< One column that any value passes.
  ticked,       ///< One column of Ticks, which is tested only in leaves.
  unindexed,    ///< It has no column, so the filter itself must be run.
};

struct Use {
  const Dimension* dimension;
  Role role;
  double origin = 0;
};

/// A way of laying rows out, shared by all terms that put the same dimensions to the same uses.
struct Layout {
  /// For each column, where to find the events' values, and what to multiply them by. Spare columns hold zeros.
  std::array<AxisId, kMaxColumns> positions;
  Row signs;
  BoundingBox box = {kInfinity, kInfinity, kInfinity, kInfinity};  ///< Encloses every row that the layout ever held.
  Geometry geometry;
  bool has_residuals = false;  ///< Whether any bound that it ever held was not exactly a float.
  LayoutId id = 0;
  Axis* anchor = nullptr;  ///< Null if an event with no attributes at all could match.
  bool keyed = false;
  std::size_t trees = 0;

  std::vector<Axis*> axes;                  ///< For each Use.
  std::vector<Role> roles;                  ///< Likewise.
  std::vector<std::uint8_t> first_columns;  ///< Likewise.
  std::vector<const Ballot*> ballots;       ///< For the last columns.
  std::string signature;
};

/// Owns the attributes, axes and layouts that one Index uses. Names come from clients, so each is forgotten with
/// the last row that needs it, or memory would grow without limit.
class Catalog {
 public:
  explicit Catalog(Pool& pool);
  ~Catalog() { everywhere_.destroy(); }

  Layout& layout(std::span<const Use> uses);
  /// Origins multiply the layouts of one form of filter, and each layout has trees of its own, so only so many layouts
  /// may have any. If this is false, set the origins to zero. Matching is just as exact without them.
  bool has_room_for(std::span<const Use> uses);
  Layout& operator[](LayoutId id) const { return *layouts_[id]; }
  ScreenIndexes screen_indexes(LayoutId id) const { return screen_indexes_[id]; }
  /// For a layout that has no trees left.
  void forget(Layout& layout);

  /// Null for an expression, since no event holds one.
  Attribute* attribute(Bytes name) const;
  std::span<const Attribute* const> expressions() const { return expressions_; }
  Axis* find(const Dimension& dimension, double origin = 0) const;

  /// Floats cannot tell apart narrow bands far from zero, such as spans of time. Those get an axis of their own that
  /// is measured from somewhere near them. For any other band this is zero.
  double origin_for(const Dimension& dimension, Interval band) const;

  /// The axes that have ballots, in the order in which they got them.
  std::span<Axis* const> balloted() const { return balloted_; }

  /// Rows that need no attribute to be present.
  Bucket& everywhere() { return everywhere_; }
  const Bucket& everywhere() const { return everywhere_; }

  /// By AxisId, where events lie that have no value on the axis.
  const std::vector<const Positions*>& absent_positions() const { return absent_; }
  /// Null if the number is not in use.
  Axis* axis(AxisId id) { return axes_[id]; }

  /// Changes whenever an axis comes or goes.
  std::uint64_t version() const { return version_; }

 private:
  static constexpr std::size_t kMaxLayoutsWithOrigins = 1024;

  template <class T>
  using ByName = boost::unordered_flat_map<std::string, T, KeyedHash, std::equal_to<>>;

  std::span<const std::unique_ptr<Axis>> axes_of(Bytes name) const;
  void write_signature(std::span<const Use> uses);
  Layout& find_or_add_layout(std::span<const Use> uses);
  Layout& add_layout(std::span<const Use> uses);
  Axis& acquire(const Use& use);
  void release(Axis& axis, Role role);

  Pool& pool_;
  ByName<std::unique_ptr<Attribute>> attributes_;
  ByName<Layout*> by_signature_;
  std::vector<std::unique_ptr<Layout>> layouts_;
  std::vector<ScreenIndexes> screen_indexes_;  ///< Apart from the layouts, so that they stay in the cache.
  std::vector<LayoutId> free_ids_;
  std::vector<ScreenIndex> free_screen_indexes_;
  std::vector<const Positions*> absent_{&Positions::kZero, &Positions::kBeyondAll};
  std::vector<Axis*> axes_{nullptr, nullptr};
  std::vector<AxisId> free_axis_ids_;
  std::vector<Axis*> balloted_;
  std::vector<const Attribute*> expressions_;
  Layout* latest_ = nullptr;
  Bucket everywhere_;
  Buffer signature_;
  std::uint64_t version_ = 1;
  std::size_t layouts_with_origins_ = 0;
};

/// Where a key lies when a set is held in columns. Numbers are themselves. Strings of up to three bytes get positions
/// that a float holds exactly, and others are scattered, so that floats tell most of them apart.
inline double position_of(Facet facet, Key key) {
  constexpr std::uint64_t kRange = std::uint64_t{1} << 51, kOdd = 0x9e3779b97f4a7c15, kTiny = 1 << 24;
  if (facet == Facet::number || facet == Facet::order) return number_of(key);
  if (facet == Facet::boolean || facet == Facet::presence) return static_cast<std::int64_t>(key);
  const std::uint64_t length = key >> event_format::kTopByte;
  const std::uint64_t tiny = length < 3 ? key % kTiny | length << 16 : key % kTiny - kTiny;
  const std::uint64_t scattered = length < 7 ? (key | length << 48) * kOdd % kRange : kRange + keyed_hash(key) % kRange;
  return static_cast<std::int64_t>(length <= 3 ? tiny : kTiny + scattered);
}

/// Whether no other key has the same position. A double has no room for a string of seven bytes.
inline bool has_own_position(Facet facet, Key key) {
  return facet == Facet::number || key >> event_format::kTopByte < 7;
}

}  // namespace weir::match
