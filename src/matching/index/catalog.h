#pragma once

#include <set>
#include <vector>

#include "base/registry.h"
#include "matching/index/axis.h"
#include "matching/index/cut.h"
#include "matching/index/geometry.h"
#include "matching/index/key_table.h"
#include "matching/pieces/sieve.h"

namespace weir::match {

using TableId = std::uint32_t;

/// What one byte of a table's signatures holds.
struct Column {
  Axis* axis = nullptr;    ///< Null if the column is free.
  std::uint8_t level = 0;  ///< If not zero, the byte is where in its cell of this level the event lies.
  std::uint32_t uses = 0;
};

/// What all the rows that a table has held require on one axis. Events that fail it skip the table.
struct Screen {
  Axis* axis;
  Interval interval;
  Test test;  ///< For a set it is a mask.
  bool is_worth_testing = true;
};

/// The rows of all the terms that have the same cuts. Each row counts as a use.
struct Table : Registered {
  explicit Table(Pool& pool) : keys(pool), pages(pool, digester) {}

  /// Zero if there is none.
  std::size_t column_of(const Axis& axis, std::uint8_t level) const {
    std::size_t found = 0;
    for (std::size_t c = 1; c < columns.size(); ++c)
      if (columns[c].axis == &axis && columns[c].level == level) found = c;
    return found;
  }
  bool has_gates() const { return !cuts.empty() && cuts.front().kind == Cut::Kind::gate; }
  bool has_infix() const { return infixes != nullptr; }
  bool has_trees() const { return geometry.sides > 0; }

  KeyTable keys;
  std::unique_ptr<Sieve> infixes;  ///< Those of its keys, if it is cut by one. See join_infix().
  Digester digester;
  Pages pages;
  Geometry geometry;
  std::size_t rows = 0;
  Cuts cuts;  ///< In the order of their kinds, but with an infix last.
  bool has_only_sets = false;
  std::uint32_t oldest_plan = 0;  ///< Filters that an earlier plan put here may now belong elsewhere.
  std::vector<Screen> screens;
  /// By column, for the first terms, after which the digester gets its bits. Each that has tests is a use of its
  /// column.
  std::vector<Digester::Usage> usage;
  std::size_t terms_seen = 0;
  std::vector<Interval> gates;  ///< Those that it has had a bucket for. The index gives the key.
  boost::container::static_vector<Axis*, kMaxCuts> axes;  ///< Of the cuts.
  std::vector<Column> columns = std::vector<Column>(1);   ///< Column zero is for tests that pass everything.
};

/// A name or an expression that is in use.
struct Attribute : Registered {
  std::vector<const Table*> tables;  ///< Those whose first cut is on it. Events that lack it skip them.
  bool is_expression = false;
  bool is_popular = false;         ///< See Catalog::mark_as_popular().
  bool is_from_loosening = false;  ///< No selector can have this expression.
};

/// Owns the attributes, axes and tables of one Index. Names come from clients, so each is forgotten with its last use,
/// or memory would grow without limit.
class Catalog {
 public:
  explicit Catalog(Pool& pool) : pool_(pool) {}

  Attribute& acquire(Bytes name);
  Axis& acquire(const Encoding& encoding);
  /// The term must have a condition for each cut, which supplies the axis. Each generation has its own, but only one is
  /// uncut.
  Table& acquire(Cuts cuts, Conditions term, std::uint32_t generation);

  /// Gives up one use of an attribute, an axis or a table.
  void release(auto& item) {
    if (item.uses > 1)
      --item.uses;
    else
      forget(item);
  }

  /// Terms cannot have an expression with unusual constants, but many filters may have the very same one in their
  /// remainders. Tests on a popular expression become conditions.
  void mark_as_popular(Attribute& expression) { popular_ += !std::exchange(expression.is_popular, true); }
  std::size_t popular_expressions() const { return popular_; }

  /// Call it for each term before it is added.
  void widen_screens(Table& table, Conditions term);
  /// Adds a use to a column. Returns zero if the table has no room for another.
  static std::size_t acquire_column(Table& table, Axis& axis, std::uint8_t level);
  void release_column(Table& table, std::size_t column) {
    if (--table.columns[column].uses == 0 && column > 0) free_column(table, column);
  }

  const Registry<Attribute>& attributes() const { return attributes_; }
  const Registry<Axis>& axes() const { return axes_; }
  const Registry<Table>& tables() const { return tables_; }
  /// These are computed for every event.
  const std::set<AttributeId>& expressions() const { return expressions_; }
  /// The table that has no cuts, if there is one.
  const Table* uncut() const { return uncut_; }

 private:
  void forget(Attribute& attribute);
  void forget(Axis& axis);
  void forget(Table& table);
  void free_column(Table& table, std::size_t column);

  Pool& pool_;
  Registry<Attribute> attributes_;
  Registry<Axis> axes_;
  Registry<Table> tables_;
  const Table* uncut_ = nullptr;
  std::set<AttributeId> expressions_;
  std::size_t popular_ = 0;
  Buffer name_;
};

/// Keeps attributes, axes or tables in a Catalog while it lives.
template <class Item>
class Holder {
 public:
  explicit Holder(Catalog& catalog) : catalog_(catalog) {}
  Holder(const Holder&) = delete;
  ~Holder() { clear(); }

  Item& acquire(const auto&... arguments) { return *held_.emplace_back(&catalog_.acquire(arguments...)); }
  void retain(Item& item) { ++held_.emplace_back(&item)->uses; }
  void clear() {
    for (Item* item : held_) catalog_.release(*item);
    held_.clear();
  }
  std::span<Item* const> all() const { return held_; }

 private:
  Catalog& catalog_;
  std::vector<Item*> held_;
};

}  // namespace weir::match
