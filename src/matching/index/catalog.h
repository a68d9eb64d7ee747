#pragma once

#include <map>
#include <vector>

#include "matching/filter/expression.h"
#include "matching/index/bins.h"
#include "matching/index/geometry.h"
#include "matching/index/key_table.h"
#include "matching/index/recipe.h"
#include "matching/index/registry.h"

namespace weir::match {

using AxisId = std::uint32_t;
struct Layout;

/// A way of turning an event into words: one for a mask, or one each for a lower and an upper bound.
struct Axis : Registered {
  Feature feature;
  Scale scale;                 ///< For bounds.
  std::unique_ptr<Bins> bins;  ///< For a mask.
};

/// Twice the number of an axis, plus one for an upper bound. Column zero makes every event absent.
using ColumnId = std::uint32_t;

/// The trees of all the layouts that have the same key features, by key. If there are no such features, the key is
/// zero.
struct Table : Registered {
  explicit Table(Pool& pool) : buckets(pool) {}

  decltype(Recipe::keys) keys;
  std::optional<AttributeId> needs;
  KeyTable buckets;
  std::vector<const Layout*> layouts;
};

/// A name that is in use, and what must be done for an event that has it.
struct Attribute : Registered {
  std::vector<const Axis*> axes;
  std::vector<const Table*> tables;
  bool is_expression = false;
};

/// A Recipe that is in use. Each of its trees counts as a use.
struct Layout : Registered {
  std::array<ColumnId, kMaxColumns> columns{};
  /// All bits are set for the columns of a tree's box that hold masks.
  alignas(16) std::array<Word, kBoxColumns> box_masks{};
  Geometry geometry;
  Row box{};  ///< Covers every row that the layout ever held.
  Table* table = nullptr;
  std::uint64_t signature = 0;  ///< A hash of the recipe.

  /// The recipe's fields in the order of the columns.
  struct Place {
    Feature feature;
    const Axis* axis;
    std::uint8_t column;
    bool has_low, has_high;
  };
  boost::container::static_vector<Place, kMaxColumns> places;
};

/// Joins the keys of a table's features, one at a time. Different keys may give the same result, though very rarely and
/// not at anybody's choice, so rows under joined keys are always checked.
inline Key join_keys(Key earlier, Key key) { return keyed_hash(earlier, key) >> 1; }

/// Owns the attributes, axes, tables and layouts of one Index. Names come from clients, so each is forgotten with its
/// last use, or memory would grow without limit.
class Catalog {
 public:
  explicit Catalog(Pool& pool) : pool_(pool) {}

  AttributeId acquire(Bytes name) {
    Attribute& attribute = attributes_.acquire(name);
    attribute.is_expression = is_expression(name);
    return attribute.id;
  }
  void retain(AttributeId attribute) { ++attributes_[attribute].uses; }
  void release(AttributeId attribute) { attributes_.release(attributes_[attribute]); }

  Layout& acquire(const Recipe& recipe);
  void release(Layout& layout);

  const Registry<Attribute>& attributes() const { return attributes_; }
  const Registry<Axis>& axes() const { return axes_; }
  Layout& layout(LayoutId id) const { return layouts_[id]; }
  /// The expressions that axes and tables use, each with how many do. They are computed for every event.
  const std::map<AttributeId, std::size_t>& indexed_expressions() const { return indexed_expressions_; }
  /// The table of the rows that need no attribute to be present, if there are any.
  const Table* everywhere() const { return everywhere_; }

 private:
  void retain_indexed(AttributeId attribute);
  void release_indexed(AttributeId attribute);
  void add_columns(Layout& layout, const Field& field);
  Axis& acquire_axis(const Field& field);
  void release_axis(AxisId id);
  Table& acquire_table(const Recipe& recipe);
  void release_table(Table& table);

  Pool& pool_;
  Registry<Attribute> attributes_;
  Registry<Axis> axes_;
  Registry<Table> tables_;
  Registry<Layout> layouts_;
  const Table* everywhere_ = nullptr;
  std::map<AttributeId, std::size_t> indexed_expressions_;
  Buffer name_;
};

/// Keeps attributes in a Catalog, so that their numbers stay valid while it lives.
class AttributeHolder {
 public:
  explicit AttributeHolder(Catalog& catalog) : catalog_(catalog) {}
  AttributeHolder(const AttributeHolder&) = delete;
  ~AttributeHolder() { clear(); }

  AttributeId acquire(Bytes name) { return held_.emplace_back(catalog_.acquire(name)); }
  void retain(AttributeId attribute) { catalog_.retain(held_.emplace_back(attribute)); }
  void clear() {
    for (const AttributeId attribute : held_) catalog_.release(attribute);
    held_.clear();
  }

 private:
  Catalog& catalog_;
  std::vector<AttributeId> held_;
};

}  // namespace weir::match
