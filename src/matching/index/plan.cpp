#include "matching/index/plan.h"

#include <algorithm>

namespace weir::match {
namespace {

/// A second set is multiplied out into rows only while the term stays this small.
constexpr std::size_t kMaxEntries = 32;
/// Constraints beyond these are not even listed in a layout.
constexpr std::size_t kMaxUses = 16;
constexpr std::size_t kSmallSet = 6, kMaxBallots = 4;
constexpr double kMaxValuesTicked = 48;
constexpr Key kNoKey[] = {0};

bool can_anchor(const Constraint& constraint) {
  return constraint.is_set() && constraint.dimension.facet != Facet::presence;
}

/// The set that names the smallest share of the keys seen on its dimension. Small sets count alike, so that terms of
/// one form choose alike and share their trees.
const Constraint* most_selective(const Term& term, const Catalog& catalog, const Constraint* except = nullptr) {
  const auto share = [&](const Constraint& set) {
    const Axis* axis = catalog.find(set.dimension);
    return std::max(set.keys.size(), kSmallSet) / (axis ? axis->cardinality.estimate() : 1.0);
  };
  const Constraint* best = nullptr;
  for (const Constraint& constraint : term.constraints)
    if (can_anchor(constraint) && &constraint != except && (!best || share(constraint) < share(*best)))
      best = &constraint;
  return best;
}

Role role_of(const Constraint& constraint) {
  if (constraint.dimension.facet == Facet::infix) return Role::required;
  const bool has_low = constraint.interval.low != Interval{}.low,
             has_high = constraint.interval.high != Interval{}.high;
  if (constraint.is_set() || (has_low && has_high)) return Role::band;
  return has_low ? Role::lower_bound : has_high ? Role::upper_bound : Role::required;
}

}  // namespace

void Plan::make(const Term& term, Catalog& catalog) {
  const Constraint* anchor = most_selective(term, catalog);
  keys = anchor ? std::span<const Key>(anchor->keys.data(), anchor->keys.size()) : kNoKey;
  may_repeat = anchor && anchor->dimension.facet == Facet::infix;
  choose_ticked(term, anchor, catalog);
  assign_roles(term, anchor, catalog);
  if (!catalog.has_room_for(uses_))
    for (Use& use : uses_) use.origin = 0;
  layout = &catalog.layout(uses_);
  rows.assign(1, ExactRow{});
  for (std::size_t i = 0; i < used_.size(); ++i) {
    if (used_[i])
      for (const Key key : used_[i]->keys) layout->axes[i]->cardinality.observe(key);
    if (uses_[i].role == Role::ticked)
      fill_ticks(used_[i], *layout->axes[i]->ballot, layout->first_columns[i]);
    else
      fill_columns(*used_[i], uses_[i], layout->first_columns[i]);
  }
  for (const ExactRow& row : rows) {
    layout->has_residuals = layout->has_residuals || row.residuals != ExactRow{}.residuals;
    for (std::size_t c = 0; c < kBoxColumns; ++c) layout->box[c] = std::min(layout->box[c], row.rounded[c]);
  }
}

// The best set chooses the buckets and the next sorts the rows. Multiplying out any more would make dozens of rows.
void Plan::choose_ticked(const Term& term, const Constraint* anchor, const Catalog& catalog) {
  ticked_.clear();
  if (std::ranges::count_if(term.constraints, can_anchor) < 3) return;
  const Constraint* second = most_selective(term, catalog, anchor);
  std::size_t ballots = catalog.balloted().size();
  bool is_worthwhile = false;
  for (const Constraint& set : term.constraints) {
    if (!can_anchor(set) || &set == anchor || &set == second || set.dimension.facet == Facet::infix) continue;
    const Axis* axis = catalog.find(set.dimension);
    if (!axis || !axis->cardinality.is_reliable() || axis->cardinality.estimate() > kMaxValuesTicked) continue;
    if (!axis->ballot && ++ballots > kMaxBallots) continue;
    ticked_.push_back(&set);
    is_worthwhile |= axis->ballot || set.keys.size() > 1;
  }
  if (!is_worthwhile) ticked_.clear();
}

void Plan::assign_roles(const Term& term, const Constraint* anchor, const Catalog& catalog) {
  uses_.clear();
  used_.clear();
  exact = true;
  std::size_t columns = ticked_.empty() ? 0 : kMaxBallots;
  for (const Constraint& constraint : term.constraints) {
    if (std::ranges::count(ticked_, &constraint)) continue;
    Role role = &constraint == anchor ? Role::key : role_of(constraint);
    const std::size_t needed = role == Role::band ? 2 : role != Role::key && role != Role::unindexed;
    if (columns + needed > kMaxColumns)
      role = Role::unindexed;
    else
      columns += needed;
    exact &= role != Role::unindexed;
    if (role == Role::unindexed && uses_.size() >= kMaxUses) continue;
    uses_.push_back({&constraint.dimension, role,
                     role == Role::band ? catalog.origin_for(constraint.dimension, constraint.interval) : 0});
    used_.push_back(&constraint);
  }
  if (!ticked_.empty()) add_ticked(catalog);
}

// A term that has ticks gets a column for every ballot in the index, so that such terms share their trees.
void Plan::add_ticked(const Catalog& catalog) {
  for (const Axis* axis : catalog.balloted()) {
    const auto set = std::ranges::find(ticked_, axis->dimension, &Constraint::dimension);
    uses_.push_back({&axis->dimension, Role::ticked});
    used_.push_back(set == ticked_.end() ? nullptr : *set);
    if (set != ticked_.end()) ticked_.erase(set);
  }
  for (const Constraint* set : ticked_) {
    uses_.push_back({&set->dimension, Role::ticked});
    used_.push_back(set);
  }
}

void Plan::fill_ticks(const Constraint* set, Ballot& ballot, std::size_t column) {
  Ticks ticks = set ? 0 : Ballot::kAnything;
  if (set) {
    for (const Key key : set->keys) ticks |= ballot.enter(key);
    exact &= Ballot::is_exact(ticks);
  }
  for (ExactRow& row : rows) row.rounded[column] = std::bit_cast<float>(ticks);
}

void Plan::fill_columns(const Constraint& constraint, const Use& use, std::size_t column) {
  const Role role = use.role;
  if (role == Role::key || role == Role::unindexed) return;
  const auto fill = [&](std::span<ExactRow> part, Interval interval) {
    for (ExactRow& row : part) {
      exact &= row.set(column, role == Role::upper_bound ? -interval.high : interval.low);
      if (role == Role::band) exact &= row.set(column + 1, -interval.high);
    }
  };
  exact &= !constraint.is_set() || role == Role::band;
  if (!constraint.is_set() || role != Role::band)
    return fill(rows, {constraint.interval.low - use.origin, constraint.interval.high - use.origin});

  const Facet facet = constraint.dimension.facet;
  const auto position = [facet](Key key) { return position_of(facet, key); };
  const std::size_t members = constraint.keys.size(), before = rows.size();
  if (members > 1 && members * before * keys.size() > kMaxEntries) {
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
