#include "matching/summary/remainder.h"

#include <algorithm>

#include "matching/filter/like.h"
#include "matching/filter/program.h"

namespace weir::summary {
namespace {

/// Parents run remainders on other tenants' events too, and charge nobody.
constexpr std::size_t kMostBytes = 4096;
constexpr Work kMostWork = 4000;

bool is_within_limits(Bytes program) {
  return program.size() <= kMostBytes && is_portable_program(program) &&
         Footprint({}, program, /*handled=*/0).work_to_check(kAssumedStringBytes) <= kMostWork;
}

/// Takes the first step off `steps`, as it is encoded.
Bytes take_step(Bytes& steps) {
  const Bytes before = steps;
  Step::take(steps);
  return before.substr(0, before.size() - steps.size());
}

bool is_exclusion(Bytes encoded) {
  const Step step = Step::take(encoded);
  return step.op == Op::member && step.negated;
}

bool is_rounded(const Literal& literal) { return literal.type == Facet::number && !literal.has_own_key(); }

/// The dimension on which a term can say all that the test does, but for hashes that collide.
std::optional<std::pair<Facet, std::size_t>> dimension_of(const Step& test) {
  if (test.negated) return std::nullopt;
  if (test.op == Op::member) {
    const Members members(test);
    if (!is_rounded(members[0]) && !is_rounded(members[members.size() - 1])) return {{test.type, 0}};
  } else if (test.op == Op::range && test.type == Facet::number) {
    const Range range = Range::read(test);
    if (!is_rounded(range.low) && !is_rounded(range.high)) return {{Facet::number, 0}};
  } else if (test.op == Op::like && test.operand.size() > 1) {
    const bool is_open_before = test.operand.front() == kAnyRun, is_open_after = test.operand.back() == kAnyRun;
    const Bytes piece = test.operand.substr(is_open_before, test.operand.size() - is_open_before - is_open_after);
    // A term keeps one infix of each length, which may be another test's.
    if (is_open_before != is_open_after && !has_wildcard(piece))
      return {{is_open_after ? Facet::prefix : Facet::suffix, piece.size()}};
  }
  return std::nullopt;
}

bool is_said_by(std::span<const Term> terms, const Step& step) {
  const auto dimension = dimension_of(step);
  const auto is_on_it = [&](const Constraint& constraint) {
    const auto& [attribute, facet, length] = constraint.dimension;
    return facet == dimension->first && length == dimension->second && attribute == step.attribute;
  };
  const auto says_it = [&](const Term& term) { return std::ranges::any_of(term.constraints, is_on_it); };
  return dimension && std::ranges::all_of(terms, says_it);
}

bool adds_to(std::span<const Term> terms, Bytes steps) {
  while (!steps.empty())
    if (!is_said_by(terms, Step::take(steps))) return true;
  return false;
}

}  // namespace

void write_remainder(Buffer& out, const Filter& filter, std::span<const Term> terms, Remainders which) {
  Bytes steps = filter.remainder();
  if (which == Remainders::whole && !adds_to(terms, steps)) return;
  if (which == Remainders::whole && is_within_limits(steps)) return out.append(steps);
  const std::size_t start = out.size();
  // Each try reads the steps that were kept, so their number is bounded.
  constexpr int kMostTries = 64;
  for (int tries = 0; !steps.empty() && tries < kMostTries; ++tries) {
    const Bytes step = take_step(steps);
    if (step.size() > kMostBytes || (which == Remainders::exclusions && !is_exclusion(step))) continue;
    out.append(step);
    if (!is_within_limits(out.view().substr(start))) out.shrink_to(out.size() - step.size());
  }
}

bool remainder_covers(Bytes wide, Bytes narrow) {
  while (!wide.empty()) {
    const Bytes step = take_step(wide);
    bool is_found = false;
    for (Bytes rest = narrow; !is_found && !rest.empty();) is_found = take_step(rest) == step;
    if (!is_found) return false;
  }
  return true;
}

std::optional<Filter> filter_of(const SummaryEntry& entry) {
  if (!entry.remainder.empty() && !is_within_limits(entry.remainder)) return std::nullopt;
  if (entry.alternatives.empty()) return Filter::of(entry, entry.remainder);
  return Filter::decode(entry.alternatives, entry.remainder);
}

}  // namespace weir::summary
