#include "matching/index/check.h"

#include "matching/filter/constraint_view.h"
#include "matching/filter/filter.h"
#include "matching/filter/like.h"
#include "matching/filter/program.h"

namespace weir::match {
namespace {

constexpr std::size_t kMaxConditionBytes = 448, kMaxStepBytes = 512, kMaxStepBytesOfAllTerms = 2048;
constexpr Work kWorkOfALine = 10, kMostWorkOfSteps = 3000;

/// Followed by its keys, or by the two ends of its interval.
struct StoredCondition {
  AttributeId attribute;
  Facet facet;
  std::uint8_t length;
  bool is_negated : 1, is_expression : 1;
  std::uint8_t keys;

  std::size_t bytes() const { return sizeof(StoredCondition) + (keys ? keys * sizeof(Key) : sizeof(Interval)); }
};

std::size_t stored_bytes(const Condition& condition) {
  return sizeof(StoredCondition) + (condition.feature.is_set ? condition.keys.size() : sizeof(Interval));
}

bool has_steps(const Step& step) { return step.op == Op::all || step.op == Op::any; }

/// A step on an expression stays as it is. Many have a subscriber's own constants in them, so a number for each would
/// only fill the catalog. Every expression is longer than a number.
bool is_numbered(const Step& step) { return step.attribute.size() == sizeof(AttributeId); }

/// Calls visit(attribute) for each time that the check names one.
void for_each_attribute_in(Bytes steps, auto& visit) {
  while (!steps.empty()) {
    const Step step = Step::take(steps);
    if (has_steps(step))
      for_each_attribute_in(step.operand, visit);
    else if (is_numbered(step))
      visit(load<AttributeId>(step.attribute.data()));
  }
}

void for_each_attribute(const Check& check, auto visit) {
  const char *at = reinterpret_cast<const char*>(&check + 1), *end = at + check.condition_bytes;
  for (; at < end; at += load<StoredCondition>(at).bytes()) visit(load<StoredCondition>(at).attribute);
  for_each_attribute_in({end, check.step_bytes}, visit);
}

/// One run of a check.
struct Run {
  [[gnu::always_inline]] bool holds(const StoredCondition& condition, const char* operand) {
    const Bytes keys(operand, condition.keys * sizeof(Key));
    if (condition.facet == Facet::infix) [[unlikely]] {
      const Bytes text = reader.text(condition.attribute, event);
      return is_too_long(text) || ConstraintView{{}, condition.facet, condition.length, keys}.holds(text);
    }
    const Key key = condition.facet == Facet::number && !condition.is_expression
                        ? reader.number(condition.attribute, event)
                        : key_for(condition);
    if (keys.empty()) {
      const auto [low, high] = load<Interval>(operand);
      return (low <= number_of(key)) & (number_of(key) <= high);
    }
    bool is_member = false;
    for (std::size_t at = 0; at < keys.size(); at += sizeof(Key)) is_member |= load<Key>(operand + at) == key;
    return (is_member != condition.is_negated) & (key != kAbsentKey);
  }

  Key key_for(const StoredCondition& condition) {
    if (condition.facet == Facet::presence) return reader.has(condition.attribute, event);
    if (!condition.is_expression || reader.has_keys(condition.attribute))
      return reader.key({condition.attribute, condition.facet, condition.length}, event);
    const std::optional<Value> value = reader.evaluate(condition.attribute, event);
    return value ? *key_of(*value, Facet::number, 0) : kAbsentKey;
  }

  bool passes(const Step& step) {
    const auto attribute = load<AttributeId>(step.attribute.data());
    if (step.op == Op::present) return reader.has(attribute, event) != step.negated;
    const std::optional<Value> value = reader.value(attribute, step.type, event);
    if (!value) return false;
    const Literal literal = step.type == Facet::text ? Literal{.text = std::get<Bytes>(*value)} : Literal::of(*value);
    if (step.op == Op::like) return is_too_long(literal.text) || like(literal.text, step.operand) != step.negated;
    return (step.op == Op::member ? Members(step).contains(literal) : Range::read(step).contains(literal)) !=
           step.negated;
  }

  /// Whether all the steps pass or, if `any`, one of them.
  bool pass(Bytes steps, bool any) {
    while (!steps.empty()) {
      const Bytes from = steps;
      const Step step = Step::take(steps);
      const bool has_passed = has_steps(step) ? pass(step.operand, step.op == Op::any)
                              : is_numbered(step)
                                  ? passes(step)
                                  : run_program(from.substr(0, from.size() - steps.size()), reader.event(event));
      if (has_passed == any) return any;
    }
    return !any;
  }

  /// A test on such a string is taken to pass. The check may still fail for other reasons.
  bool is_too_long(Bytes text) {
    const bool is_long = text.size() > kAssumedStringBytes;
    is_undecided |= is_long;
    if (!is_long) searched = std::max(searched, text.size());
    return is_long;
  }

  EventReader& reader;
  std::size_t event;
  std::size_t& searched;
  bool is_undecided = false;
};

}  // namespace

Check::Outcome Check::run(EventReader& reader, std::size_t event, std::size_t& searched) const {
  Run run{reader, event, searched};
  const char *at = reinterpret_cast<const char*>(this + 1), *end = at + condition_bytes;
  while (at < end) {
    const auto condition = load<StoredCondition>(at);
    if (!run.holds(condition, at + sizeof condition)) return Outcome::term_fails;
    at += condition.bytes();
  }
  const bool is_term_undecided = run.is_undecided;
  if (step_bytes > 0 && !run.pass({end, step_bytes}, false)) return Outcome::remainder_fails;
  if (is_term_undecided) return Outcome::term_undecided;
  return run.is_undecided ? Outcome::remainder_undecided : Outcome::passes;
}

void Check::release(Catalog& catalog) const {
  for_each_attribute(*this, [&](AttributeId attribute) { catalog.release(attribute); });
}

void CheckWriter::clear() {
  attributes_.clear();
  steps_.clear();
  block_.clear();
  only_remainder_.reset();
}

void CheckWriter::begin(const Check& common, const Filter& filter, Bytes remainder, std::size_t terms) {
  clear();
  common_ = common;
  if (remainder.empty()) return;
  const Footprint footprint = filter.footprint();
  const Work work = footprint.work_to_check(kAssumedStringBytes);
  if (remainder.size() > kMaxStepBytes || remainder.size() * terms > kMaxStepBytesOfAllTerms ||
      work > kMostWorkOfSteps) {
    common_.rest = Check::Rest::remainder;
    return;
  }
  number_attributes(remainder);
  common_.step_bytes = steps_.size();
  common_.work = footprint.work_to_check(0);
  common_.scans = footprint.work_to_check(1) - common_.work;
}

void CheckWriter::number_attributes(Bytes steps) {
  while (!steps.empty()) {
    Step step = Step::take(steps);
    AttributeId attribute = 0;
    if (!has_steps(step) && !is_expression(step.attribute)) {
      attribute = attributes_.acquire(step.attribute);
      step.attribute = {reinterpret_cast<const char*>(&attribute), sizeof attribute};
    }
    const std::size_t opened = step.open(steps_);
    if (has_steps(step))
      number_attributes(step.operand);
    else
      steps_.append(step.operand);
    Step::close(steps_, opened);
  }
}

Link CheckWriter::add(Conditions term, std::uint32_t undecided, bool is_complete) {
  const bool is_only_remainder = undecided == 0 && is_complete;
  if (is_only_remainder && only_remainder_) return *only_remainder_;
  Check check = common_;
  const std::size_t start = block_.size();
  block_.append_fixed(check);
  for (; undecided; undecided &= undecided - 1) {
    const Condition& condition = term[std::countr_zero(undecided)];
    if (check.condition_bytes + stored_bytes(condition) > kMaxConditionBytes) {
      is_complete = false;
      continue;
    }
    check.condition_bytes += stored_bytes(condition);
    const auto [attribute, facet, length, is_set] = condition.feature;
    block_.append_fixed(StoredCondition{attribute, facet, length, condition.is_negated,
                                        catalog_.attributes()[attribute].is_expression,
                                        std::uint8_t(condition.size())});
    if (is_set)
      block_.append(condition.keys);
    else
      block_.append_fixed(condition.interval);
    if (facet == Facet::infix) check.scans = std::max<std::uint8_t>(check.scans, std::bit_width(condition.size()));
    if (const Attribute& named = catalog_.attributes()[attribute]; named.is_expression)
      check.work += 3 * named.name.size();
  }
  block_.append(steps_.view());
  if (!is_complete) check.rest = Check::Rest::all;
  check.work = std::max<Work>(check.work, kWorkOfALine * (1 + check.lines()));

  const std::size_t padding = start + check.lines() * Pool::kLineBytes - block_.size();
  block_.room(padding);
  block_.commit(padding);
  store(block_.data() + start, check);
  for_each_attribute(*reinterpret_cast<const Check*>(block_.data() + start),
                     [&](AttributeId attribute) { catalog_.retain(attribute); });
  const Link link = link_to_check(start / Pool::kLineBytes, check.lines());
  if (is_only_remainder) only_remainder_ = link;
  return link;
}

}  // namespace weir::match
