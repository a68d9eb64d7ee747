#include "matching/index/families.h"

#include <algorithm>

namespace weir::match {
namespace {

constexpr std::size_t kSmallestFamily = 16;

/// Conditions are alike if they have the same.
std::size_t kind_of(const Condition* condition) {
  return Sample::trial_of(condition).dimension * Condition::kShapes + condition->shape();
}

bool has_kind(const Sample::Term* term, std::size_t kind) {
  return std::ranges::count(term->conditions, kind, kind_of);
}

}  // namespace

Sliced Families::add_groups_of(std::vector<const Sample::Term*> terms) {
  std::vector<std::size_t> counts(Sample::kMostDimensions * Condition::kShapes);
  const auto count_in = [&](const std::vector<const Sample::Term*>& group, int sign) {
    for (const Sample::Term* term : group)
      for (const Condition* each : term->conditions) counts[kind_of(each)] += sign * (each->shape() != 0);
    return 30 * group.size();
  };
  for (std::deque groups(1, terms); !groups.empty(); groups.pop_front()) {
    std::vector<const Sample::Term*>& rest = groups.front();
    if (rest.empty()) continue;
    std::ranges::fill(counts, 0);
    co_yield count_in(rest, 1);
    Family& family = all.emplace_back(Family{rest});
    for (const Condition* each : rest.front()->conditions)
      if (counts[kind_of(each)] >= rest.size()) family.common.push_back(each);
    for (;;) {
      for (const Condition* each : family.common) counts[kind_of(each)] = 0;
      const std::size_t commonest = std::ranges::max_element(counts) - counts.begin();
      const auto first = std::stable_partition(rest.begin(), rest.end(),
                                               [&](const Sample::Term* term) { return !has_kind(term, commonest); });
      const std::size_t size = rest.end() - first;
      if (counts[commonest] == 0 || size < kSmallestFamily || size == family.terms.size()) break;
      co_yield 2000 + 30 * rest.size() + count_in(groups.emplace_back(first, rest.end()), -1);
      rest.erase(first, rest.end());
    }
  }
}

}  // namespace weir::match
