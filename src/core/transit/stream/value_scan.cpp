#include "core/transit/stream/value_scan.h"

namespace weir {
namespace {

/// Most of these is cache misses.
constexpr std::int64_t kWorkOfALookup = 1500, kWorkOfAValue = 250, kWorkOfARow = 50;

void add_row(Buffer& rows, std::uint64_t filter, Bytes stored) {
  rows.append_varint(filter);
  rows.append_varint(stored.size());
  rows.append(stored);
}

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
  encoded_terms_ = encoded;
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
  is_planning_ = passes_ != nullptr;
  bytes_to_read_ = 0;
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

/// A pass reads all the tables, so it is not worth waiting for if only a small part of them is needed.
void ValueScan::plan(const LastValues& values, std::int64_t& budget) {
  constexpr std::uint64_t kShareWorthAPass = 8;
  const auto table = values.tables().upper_bound(publisher_);
  if (table == values.tables().end()) {
    is_planning_ = false;
    return publisher_.clear();
  }
  begin_table(*table, budget);
  budget -= kWorkOfAValue;
  if (prefixes_.size() == 1 && prefixes_.front().empty()) bytes_to_read_ += table->second.bytes;
  prefixes_.clear();
  if (bytes_to_read_ <= std::max<std::uint64_t>(passes_->least_bytes(), values.bytes() / kShareWorthAPass)) return;
  if (!reader_) reader_ = std::make_shared<TableReader>(TableReader{.at = at_});
  reader_->filters.push_back({filters_begun_ - 1, std::move(encoded_terms_)});
  is_in_filter_ = is_planning_ = false;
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

bool ValueScan::take_from_pass(Buffer& rows, std::size_t bytes, std::int64_t& budget) {
  if (!std::exchange(has_joined_, true)) passes_->add(reader_);
  for (; !reader_->rows.empty() && budget > 0 && rows.size() < bytes; reader_->rows.pop_front()) {
    const TableReader::Row& row = reader_->rows.front();
    add_row(rows, row.filter, *row.stored);
    reader_->row_bytes -= row.stored->size();
    budget -= kWorkOfARow;
  }
  return reader_->is_done && reader_->rows.empty();
}

bool ValueScan::run(const LastValues& values, Buffer& rows, std::size_t bytes, std::int64_t& budget) {
  if (!has_joined_ && !read_alone(values, rows, bytes, budget)) return false;
  return !reader_ || take_from_pass(rows, bytes, budget);
}

bool ValueScan::read_alone(const LastValues& values, Buffer& rows, std::size_t bytes, std::int64_t& budget) {
  const auto may_go_on = [&] { return budget > 0 && rows.size() < bytes; };
  const LastValues::Tables& tables = values.tables();
  while (!tables.empty() && (is_in_filter_ || !unread_.empty())) {
    if (!may_go_on()) return false;
    if (!is_in_filter_) begin_filter(budget);
    if (is_planning_) {
      plan(values, budget);
      continue;
    }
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
        const auto [stored, since, work] = values.version_at(publisher_, next->first, next->second, at_);
        budget -= kWorkOfAValue + work;
        if (stored.empty()) continue;
        const wire::Publication value = wire::Publication::read(stored);
        if (value.number <= table->second.doubted_through || !may_accept(value.event, budget)) continue;
        add_row(rows, filters_begun_ - 1, stored);
      }
    }
    budget -= kWorkOfALookup;
    prefixes_.pop_back();
    next_key_.clear();
  }
  return true;
}

}  // namespace weir
