#include "matching/index/planner.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <map>
#include <numeric>

namespace weir::match {
namespace {

// The cost model, in nanoseconds for each event. See journal/general-index.md.
constexpr double kCostOfACheck = 35, kCostOfAVisit = 12;
/// Of one more row for every filter, with a change for every six events or so.
constexpr double kCostOfACopy = 40;
/// A branch must save at least this much, or it is likely to be noise.
constexpr double kLeastSaving = 5;

constexpr std::size_t kMostNodes = 256;
constexpr Work kWorkOfAMember = 100;

/// Of searching trees in which an event's key has so many rows, of which so many pass. The more conditions it takes to
/// rule a row out, the more leaves overlap.
double search_cost(double rows, double passing, double conditions) {
  constexpr double kRowsInALeaf = 11, kUntidiness = 2;
  if (rows < 1) return kCostOfAVisit * rows;
  const double leaves = rows / kRowsInALeaf, dimensions = std::max(conditions, 1.0);
  const double overlapping = std::pow(std::pow((passing + 0.1) / kRowsInALeaf, 1 / dimensions) + 1, dimensions);
  const double levels = std::log(1 + leaves) / std::log(kRowsInALeaf);
  return kCostOfAVisit * (1 + levels + std::min(kUntidiness * (overlapping - 1), std::pow(leaves, 0.6)));
}

/// How many of the term's conditions a search must go by.
std::size_t telling_conditions(const Sample::Term& term, std::size_t keys) {
  const std::size_t all = std::ranges::count_if(term.tests, [](const Sample::Test& test) { return test.share < 0.7; });
  return all - std::min(all, keys);
}

double lookup_cost(Feature feature) {
  return feature.facet == Facet::infix ? 50 : feature.facet >= Facet::prefix ? 6 : 3;
}

bool is_among(const auto& all, const auto& one) { return std::ranges::find(all, one) != all.end(); }

bool is_decided_by_keys(const Condition& condition, const Recipe& recipe) {
  return condition.can_be_key() && is_among(recipe.keys, condition.feature);
}

}  // namespace

Sliced Planner::run(const Records& records, std::span<const std::string> events, Plan& current, SplitMix& random) {
  for (Sliced drawing = sample_.draw(records, events, current, random); !drawing.is_done();) co_yield drawing.advance();
  for (const Field& dimension : sample_.dimensions()) plan_->retain(dimension.feature.attribute);

  std::deque<Group> groups(1);
  for (const Sample::Term& term : sample_.terms()) groups.front().members.push_back({&term});
  for (; !groups.empty(); groups.pop_front()) {
    Group& group = groups.front();
    Recipe recipe = plan_->nodes[group.node].recipe;
    const auto has_room = [&] { return plan_->nodes.size() < kMostNodes; };
    plan_->nodes[group.node].is_busy = 20 * rows(reach_of(group.members)) >= group.members.size();

    if (group.forced.empty() && recipe.keys.size() < kMaxKeyFeatures) {
      std::vector<KeyTally> tallies(sample_.dimensions().size());
      for (const Member& member : group.members) {
        tally_keys(member, recipe, 1, tallies);
        co_yield kWorkOfAMember;
      }
      while (const auto key = has_room() ? best_key(recipe, tallies) : std::nullopt) {
        Group& child = groups.emplace_back(branch(group, *key, /*is_key=*/true));
        co_yield 20 * (group.members.size() + child.members.size());
        for (Member& member : child.members) {
          tally_keys(member, recipe, -1, tallies);
          const Conditions term = member.term->conditions;
          const Condition* set = key_condition(term, sample_.dimensions()[*key].feature);
          member.reach &= member.term->tests[set - term.data()].passing;
          member.copies *= set->size();
          co_yield kWorkOfAMember;
        }
      }
    }

    for (;;) {
      const std::vector<std::size_t> held = choose_fields(group, recipe);
      co_yield kWorkOfAMember* group.members.size();
      const auto column = has_room() ? best_column(group, recipe, held) : std::nullopt;
      co_yield kWorkOfAMember* group.members.size();
      if (!column) break;
      groups.push_back(branch(group, *column, /*is_key=*/false));
    }

    Plan::Node& node = plan_->nodes[group.node];
    node.recipe = std::move(recipe);
    boost::unordered_flat_set<std::uint64_t, KeyedHash> known;
    for (const Member& member : group.members)
      for (const Condition& condition : member.term->conditions) known.insert(condition.kind());
    node.known.assign(known.begin(), known.end());
    std::ranges::sort(node.known);
  }

  // The new plan was fitted to this very sample, so it looks a little better than it is.
  double old_cost = 0, new_cost = 0;
  std::size_t unplanned = 0, none = 0;
  for (Sliced old = estimate(current, old_cost, unplanned); !old.is_done();) co_yield old.advance();
  for (Sliced fresh = estimate(*plan_, new_cost, none); !fresh.is_done();) co_yield fresh.advance();
  const bool is_outdated = sample_.has_new_encodings() || 200 * unplanned > sample_.terms().size();
  if (!is_outdated && new_cost + 2 * kLeastSaving > 0.9 * old_cost) plan_.reset();
}

std::size_t Planner::reach_of(std::span<const Member> members) const {
  std::size_t pairs = 0;
  for (const Member& member : members) pairs += sample_.count(member.reach, member.reach);
  return pairs;
}

void Planner::tally_keys(const Member& member, const Recipe& recipe, int sign, std::vector<KeyTally>& tallies) const {
  const Sample::Term& term = *member.term;
  if (!recipe.keys.empty() && !recipe.keys.front().can_be_column()) return;
  Sample::Events candidates = member.reach;
  for (const Sample::Test& test : term.tests) candidates &= test.passing_column;
  const std::size_t reach = sample_.count(member.reach, member.reach), checks = sample_.count(candidates, candidates);
  for (std::size_t i = 0; i < term.tests.size(); ++i) {
    const Condition& set = term.conditions[i];
    std::size_t copies = member.copies;
    if (!set.can_be_key() || is_among(recipe.keys, set.feature) ||
        (!recipe.keys.empty() && !set.feature.can_be_column()) ||
        !Plan::can_take({set.feature, true}, term.conditions, !recipe.keys.empty(), copies))
      continue;
    KeyTally& tally = tallies[term.tests[i].dimension];
    tally.terms += sign;
    tally.conditions += sign * telling_conditions(term, recipe.keys.size());
    tally.reach += sign * reach;
    tally.reach_after += sign * sample_.count(member.reach, term.tests[i].passing);
    tally.copies += sign * (copies - member.copies);
    // A row under joined keys is always checked.
    const std::size_t matches = sample_.count(candidates, term.tests[i].passing);
    tally.passing += sign * checks;
    tally.passing_after += sign * matches;
    if (recipe.keys.size() == 1 && !term.needs_check) tally.checks_added += sign * matches;
  }
}

// The best is the one that leaves the least share of its terms' cost. The one that saves most would be the commonest.
std::optional<std::size_t> Planner::best_key(const Recipe& recipe, std::span<const KeyTally> tallies) const {
  std::optional<std::size_t> best;
  double least_share = 1;
  for (std::size_t d = 0; d < tallies.size(); ++d) {
    const KeyTally& tally = tallies[d];
    if (tally.reach == 0) continue;
    const double conditions = double(tally.conditions) / tally.terms;
    const double before = search_cost(rows(tally.reach), rows(tally.passing), conditions) +
                          kCostOfACheck * rows(tally.passing - tally.passing_after);
    const double after = search_cost(rows(tally.reach_after), rows(tally.passing_after), conditions - 1) +
                         kCostOfACheck * rows(tally.checks_added) + kCostOfACopy * tally.copies / sample_.filters() +
                         lookup_cost(sample_.dimensions()[d].feature) * (1 + recipe.keys.size());
    if (after + kLeastSaving >= before || after / before >= least_share) continue;
    least_share = after / before;
    best = d;
  }
  return best;
}

/// Returns the dimensions of the fields.
std::vector<std::size_t> Planner::choose_fields(const Group& group, Recipe& recipe) const {
  constexpr double kQuiet = 0.5, kUseless = 0.9;
  struct Tally {
    std::size_t terms = 0, lows = 0, highs = 0, could_be_sure = 0;
    double passing = 0;
  };
  std::vector<Tally> tallies(sample_.dimensions().size());
  for (const Member& member : group.members)
    for (std::size_t i = 0; i < member.term->tests.size(); ++i) {
      const Condition& condition = member.term->conditions[i];
      if (!condition.feature.can_be_column() || is_decided_by_keys(condition, recipe)) continue;
      const Sample::Test& test = member.term->tests[i];
      Tally& tally = tallies[test.dimension];
      ++tally.terms;
      tally.lows += condition.has_low();
      tally.highs += condition.has_high();
      tally.could_be_sure += !member.term->needs_check && recipe.keys.size() < 2;
      tally.passing += test.share;
    }

  std::vector<std::size_t> order(tallies.size()), held;
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](std::size_t d) {
    return std::pair(is_among(group.forced, d), tallies[d].terms - tallies[d].passing);
  });
  // Where few events come, columns cost more in changes than they save in checks.
  const std::size_t most_columns = rows(reach_of(group.members)) < kQuiet ? kBoxColumns : kMaxColumns;
  // If no event passes a threshold that all the terms have, such as a guard against overflow, they need no other
  // column.
  const auto guard = std::ranges::find_if(order, [&](std::size_t d) {
    const Tally& tally = tallies[d];
    return tally.terms == group.members.size() && tally.terms > 0 && tally.passing == 0 && tally.could_be_sure == 0 &&
           tally.lows + tally.highs == tally.terms;
  });
  if (guard != order.end()) order = {*guard};
  recipe.fields.clear();
  for (const std::size_t d : order) {
    const auto [terms, lows, highs, could_be_sure, passing] = tallies[d];
    const bool is_useful = passing < kUseless * terms || 2 * could_be_sure > terms;
    if (terms == 0 || !(is_among(group.forced, d) || (3 * terms > group.members.size() && is_useful))) continue;
    Field field = sample_.dimensions()[d];
    if (!field.feature.is_set) {
      field.has_high = highs > 0;
      field.has_low = lows > 0 || !field.has_high;
    }
    if (recipe.columns() + field.columns() > (is_among(group.forced, d) ? kMaxColumns : most_columns)) continue;
    recipe.fields.push_back(std::move(field));
    held.push_back(d);
  }
  return held;
}

std::optional<std::size_t> Planner::best_column(const Group& group, const Recipe& recipe,
                                                std::span<const std::size_t> held) const {
  constexpr double kManyRows = 48, kLargeTree = 400, kSharp = 0.25, kLeastFill = 0.6;
  constexpr std::size_t kFewestPairs = 4;
  if (group.forced.size() == kMaxColumns / 2) return std::nullopt;
  std::vector<std::size_t> saved(sample_.dimensions().size()), terms(saved.size());
  std::vector<double> shares(saved.size());
  for (const Member& member : group.members) {
    Sample::Events candidates = member.reach;
    for (const Sample::Test& test : member.term->tests)
      if (is_among(held, test.dimension)) candidates &= test.passing_column;
    const std::size_t checks = sample_.count(candidates, candidates);
    for (std::size_t i = 0; i < member.term->tests.size(); ++i) {
      const Sample::Test& test = member.term->tests[i];
      ++terms[test.dimension];
      shares[test.dimension] += test.share;
      if (checks > 0 && !is_decided_by_keys(member.term->conditions[i], recipe))
        saved[test.dimension] += checks - sample_.count(candidates, test.passing_column);
    }
  }
  const auto best = std::ranges::max_element(saved);
  if (best != saved.end() && *best >= kFewestPairs && kCostOfACheck * rows(*best) > kCostOfAVisit)
    return best - saved.begin();

  // A row that is wide open in a column by which a large tree is sorted makes all the nodes above it overlap.
  const double reach = rows(reach_of(group.members));
  std::optional<std::size_t> sharpest;
  for (const std::size_t d : held)
    if (terms[d] < group.members.size() && shares[d] < kSharp * terms[d] && (!sharpest || terms[d] > terms[*sharpest]))
      sharpest = d;
  if (sharpest && reach > kLargeTree) return sharpest;

  // Terms that have few of their columns in common are searched more cheaply apart.
  std::size_t filled = 0;
  std::optional<std::size_t> commonest;
  for (const std::size_t d : held) {
    filled += terms[d];
    if (terms[d] < group.members.size() && (!commonest || terms[d] > terms[*commonest])) commonest = d;
  }
  const bool is_sparse = filled < kLeastFill * held.size() * group.members.size();
  return is_sparse && reach > kManyRows ? commonest : std::nullopt;
}

Planner::Group Planner::branch(Group& group, std::size_t dimension, bool is_key) {
  const Plan::Branch branch{sample_.dimensions()[dimension].feature, is_key, std::uint32_t(plan_->nodes.size())};
  plan_->nodes[group.node].branches.push_back(branch);
  auto keys = plan_->nodes[group.node].recipe.keys;
  const bool has_key = !keys.empty();
  Group child{branch.node, {}, group.forced};
  if (is_key)
    keys.push_back(branch.feature);
  else
    child.forced.push_back(dimension);
  plan_->nodes.emplace_back().recipe.keys = keys;
  std::erase_if(group.members, [&](const Member& member) {
    std::size_t copies = member.copies;
    if (!Plan::can_take(branch, member.term->conditions, has_key, copies)) return false;
    child.members.push_back(member);
    return true;
  });
  return child;
}

Sliced Planner::estimate(Plan& plan, double& cost, std::size_t& unplanned) const {
  struct Tally {
    double terms = 0, conditions = 0, reach = 0, passing = 0;
  };
  std::map<std::uint64_t, Tally> by_layout;
  std::map<std::uint64_t, double> cost_by_table;
  for (const Sample::Term& term : sample_.terms()) {
    const std::size_t unplanned_before = plan.unplanned();
    const Recipe& recipe = plan.recipe_for(term.conditions);
    unplanned += plan.unplanned() - unplanned_before;
    Sample::Events reach = Sample::Events::all(), candidates = reach;
    std::size_t copies = 1;
    bool needs_check = term.needs_check || recipe.keys.size() > 1;
    for (std::size_t i = 0; i < term.tests.size(); ++i) {
      const Condition& condition = term.conditions[i];
      if (is_decided_by_keys(condition, recipe)) {
        reach &= term.tests[i].passing;
        copies *= condition.size();
      } else if (std::ranges::count(recipe.fields, condition.feature, &Field::feature)) {
        candidates &= term.tests[i].passing_column;
      } else {
        needs_check = true;
      }
    }
    std::uint64_t table = 0, fields = 0;
    for (const Feature key : recipe.keys) table = SplitMix::scramble(table + key.bits());
    for (const Field& field : recipe.fields) fields += SplitMix::scramble(field.feature.bits());
    if (!recipe.keys.empty()) cost_by_table[table] = lookup_cost(recipe.keys.back()) * recipe.keys.size();
    Tally& tally = by_layout[table + 3 * fields];
    ++tally.terms;
    tally.conditions += telling_conditions(term, recipe.keys.size());
    tally.reach += rows(sample_.count(reach, reach));
    tally.passing += rows(sample_.count(reach, candidates));
    cost += needs_check * kCostOfACheck * rows(sample_.count(reach, candidates)) +
            kCostOfACopy * copies / sample_.filters();
    co_yield 2 * kWorkOfAMember;
  }
  for (const auto& [layout, tally] : by_layout)
    cost += search_cost(tally.reach, tally.passing, tally.conditions / tally.terms);
  for (const auto& [table, lookup] : cost_by_table) cost += lookup;
}

}  // namespace weir::match
