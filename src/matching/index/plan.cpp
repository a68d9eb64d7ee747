#include "matching/index/plan.h"

#include <algorithm>

namespace weir::match {

Plan::~Plan() {
  for (const Node& node : nodes)
    if (node.layout) catalog_.release(*node.layout);
}

bool Plan::can_take(const Branch& branch, Conditions term, bool has_key, std::size_t& copies) {
  if (!branch.is_key) return std::ranges::count(term, branch.feature, &Condition::feature) > 0;
  const Condition* set = key_condition(term, branch.feature);
  if (!set || (has_key && set->size() > 1 && copies * set->size() > kMaxCopies)) return false;
  copies *= set->size();
  return true;
}

Plan::Node* Plan::find(Conditions term) {
  const auto bit_of = [](Feature feature) { return std::uint64_t{1} << (feature.bits() * SplitMix::kStep >> 58); };
  std::uint64_t features = 0;
  for (const Condition& condition : term) features |= bit_of(condition.feature);

  Node* node = &nodes.front();
  for (std::size_t copies = 1;;) {
    const auto taken = std::ranges::find_if(node->branches, [&](const Branch& branch) {
      return (features & bit_of(branch.feature)) && can_take(branch, term, !node->recipe.keys.empty(), copies);
    });
    if (taken == node->branches.end()) break;
    node = &nodes[taken->node];
  }
  const auto is_known = [&](const Condition& each) { return std::ranges::binary_search(node->known, each.kind()); };
  if (!node->is_busy || std::ranges::all_of(term, is_known)) return node;
  improvise(term, *node);
  ++unplanned_;
  return nullptr;
}

// Nothing is known of the term's features, so its key is the set that looks most selective, and all else gets a column
// while there is room.
void Plan::improvise(Conditions term, const Node& node) {
  own_.keys = node.recipe.keys;
  own_.fields.clear();
  own_.needs.reset();
  if (own_.keys.empty()) {
    const auto rank = [](const Condition& set) {
      return std::tuple(!set.can_be_key(), set.feature.facet == Facet::boolean, set.feature.facet == Facet::infix);
    };
    if (const auto best = std::ranges::min_element(term, {}, rank); best->can_be_key()) own_.keys = {best->feature};
  }
  std::size_t columns = 0;
  for (const Condition& condition : term) {
    const Feature feature = condition.feature;
    if (own_.keys.empty() && !own_.needs && condition.needs_attribute()) own_.needs = feature.attribute;
    if (!feature.can_be_column() || std::ranges::count(own_.keys, feature) ||
        std::ranges::count(own_.fields, feature, &Field::feature))
      continue;
    Field field{feature, !feature.is_set && (condition.has_low() || !condition.has_high()), condition.has_high()};
    if (feature.facet == Facet::boolean || feature.facet == Facet::presence) field.listed = {0, 1};
    if (columns + field.columns() > kMaxColumns) continue;
    columns += field.columns();
    own_.fields.push_back(std::move(field));
  }
}

std::string Plan::describe() const {
  const auto name_of = [&](Feature feature) {
    constexpr const char* kFacets[] = {"", "", "", ".presence", ".prefix", ".suffix", ".infix", ".order"};
    return " " + attribute_text(catalog_.attributes()[feature.attribute].name) +
           kFacets[static_cast<int>(feature.facet)] + (feature.length ? std::to_string(feature.length) : "");
  };
  std::string text;
  for (const Node& node : nodes) {
    if (node.known.empty()) continue;
    text += "keys:";
    for (const Feature key : node.recipe.keys) text += name_of(key);
    text += "; columns:";
    for (const Field& field : node.recipe.fields)
      text += name_of(field.feature) + (field.feature.is_set ? "{}" : "") + (field.has_low ? ">" : "") +
              (field.has_high ? "<" : "");
    text += '\n';
  }
  return text;
}

const Recipe& Plan::recipe_for(Conditions term) {
  const Node* node = find(term);
  return node ? node->recipe : own_;
}

Layout& Plan::acquire_layout(Conditions term) {
  Node* node = find(term);
  if (!node) return catalog_.acquire(own_);
  if (!node->layout) node->layout = &catalog_.acquire(node->recipe);
  ++node->layout->uses;
  return *node->layout;
}

}  // namespace weir::match
