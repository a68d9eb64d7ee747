#include "matching/index/filter_reader.h"

#include <algorithm>

#include "base/same_bytes.h"
#include "matching/filter/expression.h"
#include "matching/filter/like.h"
#include "matching/filter/loosening.h"
#include "matching/filter/program.h"

namespace weir::match {
namespace {

constexpr std::size_t kMostFromRemainder = 8, kMostRefusedKeys = 48;
/// After this many of a term's conditions only sets are read, and after twice as many nothing is.
constexpr std::size_t kManyConditions = 24;
constexpr std::size_t kMostConditionsCompared = 64;
constexpr double kUnseenShare = 0.002;

/// Whether an event that passes the step surely meets the condition, which is on the same attribute.
bool implies(const Step& step, const Condition& condition) {
  const Facet facet = condition.feature.facet;
  if (step.op == Op::range)
    return step.type == Facet::number && facet == Facet::number && !condition.feature.is_set &&
           condition.interval.contains(rounded_interval(Range::read(step)));
  if (condition.size() != 1 || facet < Facet::prefix) return false;
  const Key key = condition.key(0);
  const std::optional<Bytes> part = text_of(key);
  if (!part || has_wildcard(*part)) return false;
  return facet == Facet::prefix   ? step.operand.starts_with(*part)
         : facet == Facet::suffix ? step.operand.ends_with(*part)
                                  : step.operand.find(*part) != Bytes::npos;
}

/// Whether it can only have come from a test that the compiler also kept in the remainder.
bool is_inexact(const Condition& condition, const Attribute& attribute) {
  const Facet facet = condition.feature.facet;
  if (attribute.is_from_loosening || facet == Facet::order) return true;
  return (facet == Facet::text || facet >= Facet::prefix) && !text_of(condition.key(condition.size() - 1));
}

/// The terms can have only its hull, which may pass far more events than those of a shorter one do.
bool is_long_or(const Step& step) {
  std::size_t alternatives = 0;
  for (Bytes rest = step.operand; step.op == Op::any && !rest.empty() && alternatives <= kMaxTerms; ++alternatives)
    Step::take(rest);
  return alternatives > kMaxTerms;
}

/// How many times more events may pass it than its share says. Made-up events have just the values that negations
/// refuse, and only one piece of a text.
double doubt_of(const Condition& condition) {
  constexpr double kLeastOfANegation = 0.5, kLeastOfAPiece = 0.1;
  if (!condition.is_negated && condition.feature.facet != Facet::infix) return 1;
  return std::max((condition.is_negated ? kLeastOfANegation : kLeastOfAPiece) / (condition.share + kUnseenShare), 1.0);
}

/// Whether the keys begin with the nearest doubles of all the integers.
bool rounds_to(const Condition& integers, Bytes keys) {
  Key previous = kAbsentKey;
  for (std::size_t i = 0; i < integers.size(); ++i) {
    const Key rounded = number_key(double(integer_of(integers.key(i))));
    if (rounded == std::exchange(previous, rounded)) continue;
    if (keys.empty() || load<Key>(keys.data()) != rounded) return false;
    keys.remove_prefix(sizeof(Key));
  }
  return true;
}

}  // namespace

std::optional<Interval> exact_interval(const Step& step) {
  if (step.op == Op::member) {
    const Members members(step);
    if (members.size() > 1 || !members[0].has_own_key()) return std::nullopt;
    return Interval{members[0].nearest, members[0].nearest};
  }
  if (step.op != Op::range) return std::nullopt;
  const Range range = Range::read(step);
  if (!range.low.has_own_key() || !range.high.has_own_key()) return std::nullopt;
  const auto bound = [](Range::End end, double at, double outward) {
    return end == Range::End::none ? outward : end == Range::End::open ? std::nextafter(at, -outward) : at;
  };
  return Interval{bound(range.low_end, range.low.nearest, -Interval::kInfinity),
                  bound(range.high_end, range.high.nearest, Interval::kInfinity)};
}

Interval rounded_interval(const Range& range) {
  return {range.low_end == Range::End::none ? -Interval::kInfinity : range.low.nearest,
          range.high_end == Range::End::none ? Interval::kInfinity : range.high.nearest};
}

Key own_key(const Literal& literal) { return literal.has_own_key() ? literal.key() : kAbsentKey; }

Key own_integer_key(const Literal& number) {
  if (number.is_large()) return kAbsentKey;  // A longer whole number may have the key of the least integer.
  return integer_key(number.residual ? Number::of(number.integer()) : Number::of(number.nearest));
}

void FilterReader::clear() {
  required_.clear();
  attributes_.clear();
  conditions_.clear();
  encoded_.clear();
  indexes_.clear();
  ends_.clear();
  members_.clear();
  masks_.clear();
  from_remainder_ = 0;
  is_complete_ = true;
  has_inexact_terms_ = false;
}

void FilterReader::read(const Filter& filter) {
  clear();
  whole_remainder_ = filter.remainder();
  if (!whole_remainder_.empty()) read_remainder(whole_remainder_);
  for (Reader in(filter.encoded_terms()); !in.empty();) read_term(in);
  for (const std::size_t index : indexes_) members_.push_back(&conditions_[index]);
}

std::uint32_t FilterReader::kind_of_remainder() const {
  std::uint32_t kinds = 0;
  Bytes rest = remainder();
  for (std::size_t left = kMostFromRemainder; left > 0 && !rest.empty(); --left) {
    const Step step = Step::take(rest);
    kinds |= 1u << (4 * int(step.op) + 2 * step.negated + (is_expression(step.attribute) || is_long_or(step)));
  }
  return kinds;
}

// Shares may have been guessed, so every OR is taken to rule out a good part of the events. One that rules out
// most of them is not given up for tests that may only seem to.
void FilterReader::drop_weak_alternatives() {
  constexpr double kChecksWorthATerm = 1e-5, kLeastRuledOut = 0.3, kLeftByAStrongOr = 0.2;
  if (masks_.size() < 2 || conditions_.size() > TermMasks::kBits) return;
  const auto share_of = [&](const TermMasks& terms) {
    double sum = 0;
    for (TermMasks::Mask rest : terms) {
      double product = 1;
      for (; rest; rest &= rest - 1) product *= conditions_[std::countr_zero(rest)].share + kUnseenShare;
      sum += product * (1 - sum);
    }
    return sum;
  };
  TermMasks terms;
  for (const TermMasks::Mask term : masks_) terms.add(term);
  double checks = share_of(terms);  // For each event.
  if (checks * kLeastRuledOut > kChecksWorthATerm * (terms.size() - 1)) return;
  double doubt = 1;
  for (TermMasks::Mask rest = terms.in_all(); rest; rest &= rest - 1)
    doubt *= doubt_of(conditions_[std::countr_zero(rest)]);
  for (TermMasks rest = terms.restricted_to(~terms.in_all()); rest.size() > 1;) {
    const TermMasks::Mask factor = rest.factor() & rest.in_any();
    const TermMasks alternatives = rest.restricted_to(factor);
    rest = rest.restricted_to(~factor);
    const double share = share_of(alternatives), terms_saved = terms.size() * (1 - 1.0 / alternatives.size());
    const double without = checks / share * (share < kLeftByAStrongOr ? doubt : 1);
    if (without * std::max(1 - share, kLeastRuledOut) > kChecksWorthATerm * terms_saved) continue;
    checks /= share;
    terms = terms.restricted_to(~factor);
  }
  members_.clear();
  ends_.clear();
  for (TermMasks::Mask rest : terms) {
    for (; rest; rest &= rest - 1) members_.push_back(&conditions_[std::countr_zero(rest)]);
    ends_.push_back(members_.size());
  }
}

// A remainder of nothing but negations may be a summary's, and then says nothing about the terms.
void FilterReader::read_remainder(Bytes remainder) {
  shorter_remainder_.clear();
  listed_keys_.clear();
  listed_keys_.room(remainder.size());  // A member takes more than its key, so conditions can point into it.
  while (!remainder.empty()) {
    const Bytes from = remainder;
    const Step step = Step::take(remainder);
    has_inexact_terms_ |= step.op != Op::member || !step.negated;
    if (step.op >= Op::range && !step.negated && !is_expression(step.attribute) &&
        required_.size() < required_.capacity())
      required_.push_back(step);
    if (conditions_.size() == kMostFromRemainder ||
        !(is_expression(step.attribute) ? take_arithmetic(step) : take_list(step)))
      shorter_remainder_.append(from.substr(0, from.size() - remainder.size()));
  }
  from_remainder_ = conditions_.size();
  encoded_.resize(from_remainder_);
}

bool FilterReader::take_list(const Step& step) {
  const Members members(step);
  if (step.op != Op::member || (step.negated ? members.size() > kMostRefusedKeys : step.type != Facet::number))
    return false;
  const std::size_t start = listed_keys_.size();
  Key previous = kAbsentKey;
  for (std::size_t i = 0; i < members.size(); ++i) {
    const Key key = step.negated ? own_key(members[i]) : own_integer_key(members[i]);
    if (key == kAbsentKey) {
      listed_keys_.shrink_to(start);
      return false;
    }
    if (key != std::exchange(previous, key)) listed_keys_.append_fixed(key);
  }
  const AttributeId attribute = attributes_.acquire(step.attribute).id;
  conditions_.push_back(
      {.feature = step.negated ? Feature{attribute, step.type, 0, true} : Feature::of_integers(attribute),
       .keys = listed_keys_.view().substr(start),
       .is_negated = step.negated});
  return true;
}

bool FilterReader::take_arithmetic(const Step& step) {
  Attribute* attribute = catalog_.popular_expressions() > 0 ? catalog_.attributes().find(step.attribute) : nullptr;
  std::optional<Interval> interval =
      attribute && attribute->is_popular && !step.negated ? exact_interval(step) : std::nullopt;
  if (!interval) return false;
  const auto earlier = std::ranges::find(conditions_, Feature{attribute->id}, &Condition::feature);
  if (earlier != conditions_.end())
    interval =
        Interval{std::max(interval->low, earlier->interval.low), std::min(interval->high, earlier->interval.high)};
  if (interval->low > interval->high) return false;
  attributes_.retain(*attribute);
  (earlier == conditions_.end() ? conditions_.emplace_back(Condition{{attribute->id}}) : *earlier).interval = *interval;
  return true;
}

void FilterReader::read_term(Reader& in) {
  const std::size_t first = indexes_.size();
  for (std::uint64_t left = in.varint(); left > 0; --left) {
    const Bytes from = in.rest();
    const ConstraintView constraint = ConstraintView::read(in);
    if (indexes_.size() - first < (constraint.keys.empty() ? 1 : 2) * kManyConditions)
      add_to_term(constraint, from.substr(0, from.size() - in.rest().size()));
    else
      is_complete_ = false;
  }
  for (std::size_t negation = 0; negation < from_remainder_; ++negation) indexes_.push_back(negation);
  ends_.push_back(indexes_.size());
  masks_.emplace_back();
  for (const std::size_t index : std::span(indexes_).subspan(first))
    masks_.back() |= TermMasks::Mask{index < TermMasks::kBits} << index % TermMasks::kBits;
}

void FilterReader::add_to_term(const ConstraintView& constraint, Bytes encoded) {
  for (std::size_t index = 0; !ends_.empty() && index < std::min(encoded_.size(), kMostConditionsCompared); ++index)
    if (same_bytes(encoded_[index], encoded)) return indexes_.push_back(index);
  const auto& [name, facet, length, keys, interval] = constraint;
  const Attribute& attribute = attributes_.acquire(name);
  // A term has at most one range on a feature. This one can only be a loosened bound.
  if (attribute.is_popular &&
      std::ranges::count(std::span(conditions_).first(from_remainder_), Feature{attribute.id}, &Condition::feature))
    return;
  for (const Condition& listed : std::span(conditions_).first(from_remainder_))
    if (facet == Facet::number && listed.feature == Feature::of_integers(attribute.id) && rounds_to(listed, keys))
      return;
  Condition& added = conditions_.emplace_back();
  added.feature = {attribute.id, facet, length, !keys.empty()};
  added.keys = keys;
  added.interval = interval;
  added.is_exception = keys.empty() && is_exception(name, interval);
  added.is_implied = has_inexact_terms_ && is_inexact(added, attribute);
  for (const Step& step : required_) added.is_implied |= same_bytes(step.attribute, name) && implies(step, added);
  // A term asks for a value of the type that a negation needs anyway.
  for (const Condition& negation : std::span(conditions_).first(from_remainder_))
    added.is_implied |= keys.empty() && interval == Interval{} && negation.is_negated &&
                        negation.feature.attribute == attribute.id &&
                        negation.feature.facet == (facet == Facet::order ? Facet::text : Facet::number);
  encoded_.push_back(encoded);
  indexes_.push_back(conditions_.size() - 1);
}

}  // namespace weir::match
