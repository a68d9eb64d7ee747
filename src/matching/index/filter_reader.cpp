#include "matching/index/filter_reader.h"

#include <algorithm>

#include "base/same_bytes.h"
#include "matching/filter/expression.h"
#include "matching/filter/loosening.h"
#include "matching/filter/program.h"

namespace weir::match {
namespace {

constexpr std::size_t kMaxLists = 8, kMaxListedKeys = 48;
/// After this many of a term's conditions only sets are read, and after twice as many nothing is.
constexpr std::size_t kManyConditions = 24;
constexpr std::size_t kMostConditionsCompared = 64;

/// A key that stands for nothing else, or kAbsentKey. Only such keys can rule an event out, or decide a match.
Key exact_key(const Literal& member, bool is_negated) {
  if (is_negated) return member.has_own_key() ? member.key() : kAbsentKey;
  return integer_key(member.residual ? Number::of(member.integer()) : Number::of(member.nearest));
}

/// Whether it can only have come from a test that the compiler also kept in the remainder.
bool is_inexact(const Condition& condition, const Attribute& attribute) {
  const Facet facet = condition.feature.facet;
  if (attribute.is_from_loosening || facet == Facet::order) return true;
  return (facet == Facet::text || facet >= Facet::prefix) && !text_of(condition.key(condition.size() - 1));
}

}  // namespace

void FilterReader::clear() {
  attributes_.clear();
  conditions_.clear();
  encoded_.clear();
  indexes_.clear();
  ends_.clear();
  members_.clear();
  lists_ = 0;
  is_complete_ = true;
  has_inexact_terms_ = false;
}

void FilterReader::read(const Filter& filter) {
  clear();
  whole_remainder_ = filter.remainder();
  if (!whole_remainder_.empty()) take_lists(whole_remainder_);
  for (Reader in(filter.encoded_terms()); !in.empty();) read_term(in);
  for (const std::size_t index : indexes_) members_.push_back(&conditions_[index]);
}

// A remainder of nothing but negations may be a summary's, and then says nothing about the terms.
void FilterReader::take_lists(Bytes remainder) {
  shorter_remainder_.clear();
  char* keys = listed_keys_.room(kMaxLists * kMaxListedKeys * sizeof(Key));
  while (!remainder.empty()) {
    const Bytes from = remainder;
    const Step step = Step::take(remainder);
    const bool is_list = step.op == Op::member && !is_expression(step.attribute) && lists_ < kMaxLists &&
                         (step.negated || step.type == Facet::number) && Members(step).size() <= kMaxListedKeys;
    has_inexact_terms_ |= step.op != Op::member || !step.negated;
    boost::container::static_vector<Key, kMaxListedKeys> list;
    bool is_exact = is_list;
    for (std::size_t i = 0; is_exact && i < Members(step).size(); ++i) {
      const Key key = exact_key(Members(step)[i], step.negated);
      if (list.empty() || list.back() != key) list.push_back(key);
      is_exact = key != kAbsentKey;
    }
    if (!is_exact) {
      shorter_remainder_.append(from.substr(0, from.size() - remainder.size()));
      continue;
    }
    const Bytes written(keys, list.size() * sizeof(Key));
    for (const Key key : list) store(std::exchange(keys, keys + sizeof key), key);
    const AttributeId attribute = attributes_.acquire(step.attribute).id;
    conditions_.push_back(
        {.feature = step.negated ? Feature{attribute, step.type, 0, true} : Feature::of_integers(attribute),
         .keys = written,
         .is_negated = step.negated});
    encoded_.emplace_back();
    ++lists_;
  }
}

void FilterReader::read_term(Reader& in) {
  const std::size_t first = indexes_.size();
  for (std::uint64_t left = in.varint(); left > 0; --left) {
    const Bytes from = in.rest();
    const ConstraintView constraint = ConstraintView::read(in);
    if (indexes_.size() - first < (constraint.keys.empty() ? 1 : 2) * kManyConditions)
      indexes_.push_back(find_or_add(constraint, from.substr(0, from.size() - in.rest().size())));
    else
      is_complete_ = false;
  }
  for (std::size_t negation = 0; negation < lists_; ++negation) indexes_.push_back(negation);
  ends_.push_back(indexes_.size());
}

std::size_t FilterReader::find_or_add(const ConstraintView& constraint, Bytes encoded) {
  for (std::size_t index = 0; !ends_.empty() && index < std::min(encoded_.size(), kMostConditionsCompared); ++index)
    if (same_bytes(encoded_[index], encoded)) return index;
  const auto& [name, facet, length, keys, interval] = constraint;
  const Attribute& attribute = attributes_.acquire(name);
  Condition& added = conditions_.emplace_back();
  added.feature = {attribute.id, facet, length, !keys.empty()};
  added.keys = keys;
  added.interval = interval;
  added.is_exception = keys.empty() && is_exception(name, interval);
  added.is_implied = has_inexact_terms_ && is_inexact(added, attribute);
  // A term asks for a value of the type that a negation needs anyway.
  for (const Condition& negation : std::span(conditions_).first(lists_))
    added.is_implied |= keys.empty() && interval == Interval{} && negation.is_negated &&
                        negation.feature.attribute == attribute.id &&
                        negation.feature.facet == (facet == Facet::order ? Facet::text : Facet::number);
  encoded_.push_back(encoded);
  return conditions_.size() - 1;
}

}  // namespace weir::match
