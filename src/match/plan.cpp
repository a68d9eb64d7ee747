#include "match/plan.h"

#include <algorithm>

namespace weir::match {
namespace {

/// A second set is multiplied out into rows only while the term stays this small.
constexpr std::size_t kMostEntries = 32;
/// Constraints beyond these are not even listed in a layout.
constexpr std::size_t kMostUses = 16;
constexpr Key kNoKey[] = {0};

bool can_anchor(const Constraint& constraint) {
  return constraint.is_set() && constraint.dimension.facet != Facet::presence;
}

/// The set that names the smallest share of the keys seen on its dimension.
const Constraint* choose_anchor(const Term& term, const Catalog& catalog) {
  const auto share = [&](const Constraint& set) {
    const Axis* axis = catalog.find(set.dimension);
    return set.keys.size() / (axis ? axis->variety.estimate() : 1.0);
  };
  const Constraint* best = nullptr;
  for (const Constraint& constraint : term.constraints)
    if (can_anchor(constraint) && (!best || share(constraint) < share(*best))) best = &constraint;
  return best;
}

Role role_of(const Constraint& constraint) {
  if (constraint.dimension.facet == Facet::infix) return Role::required;
  const bool has_low = constraint.interval.low != Interval{}.low,
             has_high = constraint.interval.high != Interval{}.high;
  if (constraint.is_set() || (has_low && has_high)) return Role::band;
  return has_low ? Role::floor : has_high ? Role::ceiling : Role::required;
}

}  // namespace

void Plan::make(const Term& term, Catalog& catalog) {
  const Constraint* anchor = choose_anchor(term, catalog);
  keys = anchor ? std::span<const Key>(anchor->keys.data(), anchor->keys.size()) : kNoKey;
  may_repeat = anchor && anchor->dimension.facet == Facet::infix;
  assign_roles(term, anchor, catalog);
  layout = &catalog.layout(uses_);
  rows.assign(1, ExactRow{});
  for (std::size_t i = 0; i < used_.size(); ++i) {
    for (const Key key : used_[i]->keys) layout->axes[i]->variety.observe(key);
    fill_columns(*used_[i], uses_[i], layout->first_columns[i]);
  }
  for (const ExactRow& row : rows) {
    layout->has_residuals = layout->has_residuals || row.residuals != ExactRow{}.residuals;
    for (std::size_t c = 0; c < kGateColumns; ++c) layout->gate[c] = std::min(layout->gate[c], row.rounded[c]);
  }
}

void Plan::assign_roles(const Term& term, const Constraint* anchor, const Catalog& catalog) {
  uses_.clear(), used_.clear();
  exact = true;
  std::size_t columns = 0;
  for (const Constraint& constraint : term.constraints) {
    Role role = &constraint == anchor ? Role::key : role_of(constraint);
    const std::size_t needed = role == Role::band ? 2 : role != Role::key && role != Role::unheld;
    if (columns + needed > kMaxColumns)
      role = Role::unheld;
    else
      columns += needed;
    exact &= role != Role::unheld;
    if (role == Role::unheld && uses_.size() >= kMostUses) continue;
    uses_.push_back({&constraint.dimension, role,
                     role == Role::band ? catalog.origin_for(constraint.dimension, constraint.interval) : 0});
    used_.push_back(&constraint);
  }
}

void Plan::fill_columns(const Constraint& constraint, const Use& use, std::size_t column) {
  const Role role = use.role;
  if (role == Role::key || role == Role::unheld) return;
  const auto fill = [&](std::span<ExactRow> part, Interval interval) {
    for (ExactRow& row : part) {
      exact &= row.set(column, role == Role::ceiling ? -interval.high : interval.low);
      if (role == Role::band) exact &= row.set(column + 1, -interval.high);
    }
  };
  exact &= !constraint.is_set() || role == Role::band;
  if (!constraint.is_set() || role != Role::band)
    return fill(rows, {constraint.interval.low - use.origin, constraint.interval.high - use.origin});

  const Facet facet = constraint.dimension.facet;
  const auto position = [facet](Key key) { return position_of(facet, key); };
  const std::size_t members = constraint.keys.size(), before = rows.size();
  if (members > 1 && members * before * keys.size() > kMostEntries) {
    exact = false;
    const auto [least, most] = std::ranges::minmax(constraint.keys, {}, position);
    return fill(rows, {position(least), position(most)});
  }
  rows.resize(members * before);
  for (std::size_t i = 0; i < members; ++i) {
    const Key key = constraint.keys[i];
    if (i > 0) std::copy_n(rows.begin(), before, rows.begin() + i * before);
    fill(std::span(rows).subspan(i * before, before), {position(key), position(key)});
    exact &= has_own_position(facet, key);
  }
}

}  // namespace weir::match
