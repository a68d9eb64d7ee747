#include "core/transit/stream/value_scan.h"

namespace weir {
namespace {

/// Most of these is cache misses.
constexpr std::int64_t kWorkOfALookup = 1500, kWorkOfAValue = 250;

/// The set of values to which the term confines the first attribute of the table's keys, or null.
const Constraint* constraint_on_key(const Term& term, const LastValues::Table& table) {
  for (const Constraint& constraint : term.constraints) {
    const Facet facet = constraint.dimension.facet;
    const bool is_indexed = facet == Facet::text
                                ? table.is_indexed_by_text
                                : table.is_indexed_by_reading && (facet == Facet::number || facet == Facet::boolean);
    if (is_indexed && constraint.is_set() && constraint.dimension.attribute == table.first_attribute)
      return &constraint;
  }
  return nullptr;
}

Key prefix_for(Key key, Facet facet) {
  if (facet == Facet::text) return key;
  return wire::key_prefix(facet == Facet::number ? Value(number_of(key)) : Value(key != 0));
}

}  // namespace

void ValueScan::begin_filter(std::int64_t& budget) {
  Reader filters(unread_.view());
  const Bytes encoded = filters.sized_bytes();
  budget -= kWorkOfALookup + encoded.size();
  terms_.clear();
  compiled_terms_.clear();
  Term term;
  for (Reader in(encoded); !in.empty() && decode_term(in, term);) {
    terms_.push_back(term);
    compiled_terms_.push_back(Filter::of(term));
  }
  unread_.consume(unread_.size() - filters.rest().size());
  ++filters_begun_;
  is_in_filter_ = true;
  publisher_.clear();
}

void ValueScan::begin_table(const LastValues::Tables::value_type& table, std::int64_t& budget) {
  publisher_ = table.first;
  std::vector<Key> keys;
  for (const Term& term : terms_) {
    const Constraint* constraint = constraint_on_key(term, table.second);
    if (!constraint || keys.size() + constraint->keys.size() > table.second.values.size()) {
      prefixes_.assign(1, "");
      return;
    }
    for (const Key key : constraint->keys) keys.push_back(prefix_for(key, constraint->dimension.facet));
  }
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  for (const Key key : keys) prefixes_.emplace_back(reinterpret_cast<const char*>(&key), sizeof key);
  budget -= kWorkOfAValue * (1 + keys.size());
}

/// A term that would take long is not tried. The edge checks the whole filter anyway.
bool ValueScan::may_accept(Bytes event, std::int64_t& budget) const {
  constexpr Work kMostWorkOfATerm = 20'000;
  return std::ranges::any_of(compiled_terms_, [&](const Filter& term) {
    const Work work = term.footprint().work_to_check(event.size());
    if (work > kMostWorkOfATerm) return true;
    budget -= work;
    return term.accepts(event);
  });
}

bool ValueScan::run(const LastValues& values, Buffer& rows, std::size_t bytes, std::int64_t& budget) {
  const auto may_go_on = [&] { return budget > 0 && rows.size() < bytes; };
  const LastValues::Tables& tables = values.tables();
  while (!tables.empty() && (is_in_filter_ || !unread_.empty())) {
    if (!may_go_on()) return false;
    if (!is_in_filter_) begin_filter(budget);
    if (prefixes_.empty()) {
      const auto next = tables.upper_bound(publisher_);
      is_in_filter_ = next != tables.end();
      if (is_in_filter_) begin_table(*next, budget);
      continue;
    }
    if (const auto table = tables.find(publisher_); table != tables.end()) {
      const std::string& prefix = prefixes_.back();
      auto next = table->second.values.lower_bound(std::max(prefix, next_key_));
      for (; next != table->second.values.end() && next->first.starts_with(prefix); ++next) {
        if (!may_go_on()) {
          next_key_ = next->first;
          return false;
        }
        budget -= kWorkOfAValue;
        const Bytes stored = values.stored_at(publisher_, next->first, next->second, at_);
        if (stored.empty()) continue;
        const wire::Publication value = wire::Publication::read(stored);
        if (value.number <= table->second.doubted_through || !may_accept(value.event, budget)) continue;
        rows.append_varint(filters_begun_ - 1);
        rows.append_varint(stored.size());
        rows.append(stored);
      }
    }
    budget -= kWorkOfALookup;
    prefixes_.pop_back();
    next_key_.clear();
  }
  return true;
}

}  // namespace weir
