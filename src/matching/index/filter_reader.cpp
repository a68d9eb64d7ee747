#include "matching/index/filter_reader.h"

#include <algorithm>

#include "matching/filter/program.h"

namespace weir::match {
namespace {

constexpr std::size_t kMaxNegations = 8, kMaxNegatedKeys = 16;

/// A key that stands for several values cannot be used to rule an event out.
bool is_simple_negation(const Step& step) {
  if (step.op != Op::member || !step.negated) return false;
  const Members members(step);
  if (members.size() > kMaxNegatedKeys) return false;
  for (std::size_t i = 0; i < members.size(); ++i)
    if (!members[i].has_own_key()) return false;
  return true;
}

/// Whether the condition asks only for a value of the type that the negation needs anyway.
bool is_implied_by(const Condition& negation, const Condition& condition) {
  return !condition.feature.is_set && condition.interval == Interval{} &&
         condition.feature.attribute == negation.feature.attribute &&
         negation.feature.facet == (condition.feature.facet == Facet::order ? Facet::text : Facet::number);
}

}  // namespace

void FilterReader::clear() {
  attributes_.clear();
  conditions_.clear();
  negations_.clear();
  ends_.clear();
  is_complete_ = true;
}

void FilterReader::read(const Filter& filter) {
  clear();
  whole_remainder_ = filter.remainder();
  if (!whole_remainder_.empty()) take_negations(whole_remainder_);
  for (Reader in(filter.encoded_terms()); !in.empty();) read_term(in);
}

void FilterReader::take_negations(Bytes remainder) {
  shorter_remainder_.clear();
  char* keys = negated_keys_.room(kMaxNegations * kMaxNegatedKeys * sizeof(Key));
  while (!remainder.empty()) {
    const Bytes from = remainder;
    const Step step = Step::take(remainder);
    if (negations_.size() == kMaxNegations || !is_simple_negation(step)) {
      shorter_remainder_.append(from.substr(0, from.size() - remainder.size()));
      continue;
    }
    const Members members(step);
    const Bytes written(keys, members.size() * sizeof(Key));
    for (std::size_t i = 0; i < members.size(); ++i, keys += sizeof(Key)) store(keys, members[i].key());
    negations_.push_back({{attributes_.acquire(step.attribute), step.type, 0, true}, true, written});
  }
}

void FilterReader::read_term(Reader& in) {
  constraints_.clear();
  for (std::uint64_t left = in.varint(); left > 0; --left) constraints_.push_back(ConstraintView::read(in));
  if (const std::size_t room = kMaxConditions - negations_.size(); constraints_.size() > room) {
    std::stable_partition(constraints_.begin(), constraints_.end(),
                          [](const ConstraintView& each) { return !each.keys.empty(); });
    constraints_.resize(room);
    is_complete_ = false;
  }
  for (const auto& [name, facet, length, keys, interval] : constraints_) {
    const Condition condition{{attributes_.acquire(name), facet, length, !keys.empty()}, false, keys, interval};
    if (std::ranges::none_of(negations_, [&](const Condition& negation) { return is_implied_by(negation, condition); }))
      conditions_.push_back(condition);
  }
  conditions_.insert(conditions_.end(), negations_.begin(), negations_.end());
  ends_.push_back(conditions_.size());
}

}  // namespace weir::match
