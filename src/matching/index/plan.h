#pragma once

#include <span>
#include <vector>

#include "matching/filter/term.h"
#include "matching/index/catalog.h"

namespace weir::match {

/// How a term is held: each of its rows goes under each of its keys.
struct Plan {
  Layout* layout = nullptr;
  std::span<const Key> keys;  ///< In the term itself. One dummy if the layout is not keyed.
  std::vector<ExactRow> rows;
  bool exact = true;        ///< Whether the rows accept no more than the term does.
  bool may_repeat = false;  ///< Whether one event can find more than one of them.

  /// Replaces this plan. The caller must then give the layout at least one tree.
  void make(const Term& term, Catalog& catalog);

 private:
  void choose_ticked(const Term& term, const Constraint* anchor, const Catalog& catalog);
  void assign_roles(const Term& term, const Constraint* anchor, const Catalog& catalog);
  void add_ticked(const Catalog& catalog);
  void fill_ticks(const Constraint* set, Ballot& ballot, std::size_t column);
  void fill_columns(const Constraint& constraint, const Use& use, std::size_t column);

  std::vector<const Constraint*> ticked_;
  std::vector<Use> uses_;
  std::vector<const Constraint*> used_;  ///< Null for a column of ticks that the term says nothing about.
};

}  // namespace weir::match
