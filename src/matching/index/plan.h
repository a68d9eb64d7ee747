#pragma once

#include <span>
#include <vector>

#include "matching/filter/term.h"
#include "matching/index/catalog.h"

namespace weir::match {

/// Decides how a term is stored: its layout, its keys and its rows. Each row is inserted under each key. The Placer
/// owns one, and reuses it for every term.
struct Plan {
  Layout* layout = nullptr;
  std::span<const Key> keys;  ///< Points into the term. If the layout is not keyed, it is one dummy key.
  std::vector<ExactRow> rows;
  bool exact = true;        ///< Whether the rows accept no more than the term does.
  bool may_repeat = false;  ///< Whether one event can match under several of the keys.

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
