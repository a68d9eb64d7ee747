#include "matching/index/share_left.h"

#include <algorithm>
#include <cmath>

#include "matching/filter/expression.h"
#include "matching/filter/like.h"

namespace weir::match {
namespace {

constexpr double kLeftByANegation = 0.9, kLeftByAnotherTest = 0.4, kLeftByAPiece = 0.1;
constexpr std::size_t kMostStepsRead = 32;

/// Those that are neither at its start nor at its end. A term has at most one of them.
std::size_t inner_pieces_of(const Step& step) {
  if (step.op != Op::like || step.negated) return 0;
  const Bytes pattern = step.operand;
  std::size_t count = 0;
  for (std::size_t at = pattern.find_first_of(kWildcards), next; at != Bytes::npos; at = next) {
    next = pattern.find_first_of(kWildcards, at + 1);
    count += next != Bytes::npos && next > at + 1;
  }
  return count;
}

/// Whether one of the first tests within the steps has the property.
bool has_test(Bytes steps, auto has_property) {
  for (std::size_t left = kMostStepsRead; left > 0 && !steps.empty(); --left) {
    const Step step = Step::take(steps);
    if (step.op <= Op::any ? has_test(step.operand, has_property) : has_property(step)) return true;
  }
  return false;
}

/// The terms are likely to have all the alternatives of one OR, but not of more.
double share_left_by_or(const Step& group, bool is_first) {
  if (has_test(group.operand, [](const Step& test) { return test.negated && test.op != Op::present; }))
    return kLeftByANegation;
  const auto is_partly_unseen = [](const Step& test) {
    return inner_pieces_of(test) > 1 || is_expression(test.attribute);
  };
  return is_first && !has_test(group.operand, is_partly_unseen) ? 1 : kLeftByAnotherTest;
}

}  // namespace

double share_left_by(const FilterReader& reader) {
  double share = reader.terms() < reader.masks().size() || !reader.is_complete() ? kLeftByAnotherTest : 1;
  std::size_t pieces = 0, pieces_seen = 0, ors = 0;
  for (const Condition* each : reader.term(0))
    if (each->is_negated) share *= std::pow(kLeftByANegation, each->size());
  // A piece that a term has exactly is not in the remainder at all.
  const auto is_from_remainder = [&](const Condition* each) {
    return each->feature.facet == Facet::infix && (each->is_implied || each->size() > 1 || reader.masks().size() > 1);
  };
  for (std::size_t i = 0; i < reader.terms(); ++i)
    pieces_seen = std::max<std::size_t>(pieces_seen, std::ranges::count_if(reader.term(i), is_from_remainder));
  const bool has_alternatives = reader.masks().size() > 1 || pieces_seen > 0;
  Bytes steps = reader.remainder();
  for (std::size_t left = kMostStepsRead; left > 0 && !steps.empty(); --left) {
    const Step step = Step::take(steps);
    if (step.op <= Op::any)
      share *= share_left_by_or(step, /*is_first=*/ors++ == 0 && has_alternatives);
    else if (is_expression(step.attribute))
      share *= kLeftByAnotherTest;
    else if (step.negated)
      share *= std::pow(kLeftByANegation, step.op == Op::member ? Members(step).size() : 1);
    pieces += step.op <= Op::any ? has_test(step.operand, inner_pieces_of) : inner_pieces_of(step);
  }
  if (pieces > pieces_seen) return kLeftByAPiece;
  // Made-up events favour the keys that filters do, so far too many pass. A little less of that is no reason to move.
  const bool has_key = std::ranges::any_of(reader.term(0), &Condition::can_be_key);
  return has_key && share > kLeftByAnotherTest ? 1 : std::max(share, kLeftByAPiece);
}

}  // namespace weir::match
