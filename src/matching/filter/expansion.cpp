#include "matching/filter/expansion.h"

#include <algorithm>
#include <cmath>

#include "matching/filter/constraint_view.h"
#include "matching/filter/expression.h"
#include "matching/filter/filter.h"
#include "matching/filter/like.h"
#include "matching/filter/loosening.h"
#include "matching/filter/program.h"

namespace weir {
namespace {

using Terms = std::vector<Term>;

// Each length is a dimension that an index must probe for every event, so there should not be many.
constexpr std::size_t kMaxAffixBytes = 64;
// An infix of each length in use is looked up at every position in a string, so only these lengths are used.
constexpr std::size_t kInfixLengths[] = {16, 11, 7, 5, 4, 3, 2, 1, 0};

/// Room is made for this many alternatives or constraints at once, since moving them takes much of the time.
constexpr std::size_t kUsualParts = 4;

/// The most keys and constraints that multiplying out may yield, and may handle on the way.
constexpr std::size_t kMaxWeight = 2 * kMaxSelectorMembers, kMaxWork = 16 * kMaxWeight;

/// Within those, a program may yield a modest amount and about two copies of each of its literals.
std::size_t max_weight_for(Bytes program) { return std::min(kMaxWeight, 2048 + program.size() / 6); }
std::size_t max_work_for(Bytes program) { return std::min(kMaxWork, 32'768 + 128 * program.size()); }

std::size_t weight(const Term& term) {
  std::size_t sum = 1;
  for (const Constraint& constraint : term.constraints) sum += 4 + constraint.keys.size();
  return sum;
}

std::size_t weight(const Terms& terms) {
  std::size_t sum = 0;
  for (const Term& term : terms) sum += weight(term);
  return sum;
}

/// Whether the hull of two terms accepts no more than they do.
bool differ_in_one_set(const Term& a, const Term& b) {
  int differences = 0;
  return std::ranges::equal(a.constraints, b.constraints, [&](const Constraint& of_a, const Constraint& of_b) {
    return of_a == of_b || (of_a.dimension == of_b.dimension && of_a.is_set() && of_b.is_set() && ++differences == 1);
  });
}

/// Leaves room in each copy for that many more constraints.
void copy_with_room(const Terms& terms, std::size_t room, Terms& copies) {
  copies.resize(terms.size());
  for (std::size_t i = 0; i < terms.size(); ++i) {
    copies[i].constraints.reserve(terms[i].constraints.size() + room);
    copies[i] = terms[i];
  }
}

bool is_one_step(Bytes steps) {
  if (steps.empty()) return false;
  Step::take(steps);
  return steps.empty();
}

/// Whether the step tests an expression that cannot be a dimension.
bool needs_loosening(const Step& step) {
  if (step.op != Op::all && step.op != Op::any)
    return is_expression(step.attribute) && !is_shared_expression(step.attribute);
  for (Bytes rest = step.operand; !rest.empty();)
    if (needs_loosening(Step::take(rest))) return true;
  return false;
}

/// The nearest doubles of all the numbers that pass a test are in this.
Interval reach_of(const Step& test) {
  Interval reach;
  if (test.op == Op::range) {
    const Range range = Range::read(test);
    if (range.low_end != Range::End::none) reach.low = range.low.nearest;
    if (range.high_end != Range::End::none) reach.high = range.high.nearest;
  } else if (const Members members(test); test.op == Op::member && !test.negated) {
    reach = {members[0].nearest, members[members.size() - 1].nearest};
  }
  return reach;
}

/// Performs one attempt of expand(), within limits on the number of terms, their size and the work done.
class Expander {
 public:
  Expander(Bytes program, std::size_t max_terms)
      : program_(program),
        max_terms_(max_terms),
        max_weight_(max_weight_for(program)),
        max_work_(max_work_for(program)),
        terms_that_fit_(max_terms) {}

  Expansion run() {
    Expansion expansion{Terms(1)};
    expansion.terms[0].constraints.reserve(2 * kUsualParts);
    narrow_by_each(expansion, program_);
    if (!loosened_.empty()) narrow_by_loosened(expansion.terms);
    expansion.handled = std::min(work_, max_work_);
    return expansion;
  }

  /// Less than `max_terms` if run() left a set out because there were too many terms to copy it into.
  std::size_t terms_that_fit() const { return terms_that_fit_; }

 private:
  /// Later steps only narrow the terms, so a step that the terms express exactly never needs to go in the remainder.
  void narrow_by_each(Expansion& expansion, Bytes steps) {
    while (!steps.empty()) {
      const Bytes from = steps;
      const Step step = Step::take(steps);
      if (step.op == Op::all || (step.op == Op::any && is_one_step(step.operand))) {
        narrow_by_each(expansion, step.operand);
        continue;
      }
      exact_ = !needs_loosening(step);
      if (exact_)
        narrow(expansion.terms, step);
      else
        loosened_.push_back(step);
      if (!exact_) expansion.remainder.append(from.substr(0, from.size() - steps.size()));
    }
  }

  /// These steps come last and together, so that each exception adds one alternative and does not double the terms.
  void narrow_by_loosened(Terms& terms) {
    Terms choices(1);
    for (const Step& step : loosened_) narrow(choices, step);
    for (Constraint& exception : exceptions_) add_choice(choices, Term{{std::move(exception)}});
    multiply(terms, std::move(choices));
  }

  void narrow_loosely(Terms& terms, const Step& test) {
    const Interval reach = reach_of(test);
    if (reach == Interval{} || exceptions_.size() >= kMaxTerms || !charge_work(test.attribute.size())) return;
    auto [bounds, exceptions] = loosen(test.attribute, reach);
    for (Constraint& bound : bounds) require(terms, std::move(bound));
    for (Constraint& added : exceptions) {
      const auto held = std::ranges::find(exceptions_, added.dimension, &Constraint::dimension);
      if (held == exceptions_.end())
        exceptions_.push_back(std::move(added));
      else
        held->interval = {std::min(held->interval.low, added.interval.low),
                          std::max(held->interval.high, added.interval.high)};
    }
  }

  /// Leaves in `terms` what also passes the step. Doing less than that is always safe, if the result is marked inexact.
  void narrow(Terms& terms, const Step& step) {
    if (is_expression(step.attribute)) {
      if (!is_shared_expression(step.attribute)) return narrow_loosely(terms, step);
      if (step.op == Op::present) {
        exact_ &= !step.negated;
        if (!step.negated) require(terms, {{std::string(step.attribute), Facet::number}});
        return;
      }
    }
    switch (step.op) {
      case Op::all:
        for (Bytes rest = step.operand; !rest.empty();) narrow(terms, Step::take(rest));
        return;
      case Op::any:
        return narrow_to_any(terms, step.operand);
      case Op::present:
        return require(terms, {{std::string(step.attribute), Facet::presence}, {Key{!step.negated}}});
      case Op::member:
        return narrow_to_members(terms, step);
      case Op::range:
        if (step.type == Facet::number) return narrow_to_numbers(terms, step);
        return narrow_to_strings(terms, step);
      case Op::like:
        if (step.negated) return narrow_to_type(terms, step);
        return narrow_to_pattern(terms, step);
    }
  }

  void narrow_to_any(Terms& terms, Bytes steps) {
    if (is_one_step(steps)) return narrow(terms, Step::take(steps));
    Terms choices, branch;
    choices.reserve(kUsualParts);
    while (!steps.empty()) {
      branch.clear();
      branch.emplace_back().constraints.reserve(kUsualParts);
      narrow(branch, Step::take(steps));
      for (Term& term : branch) add_choice(choices, std::move(term));
    }
    multiply(terms, std::move(choices));
  }

  void add_choice(Terms& choices, Term term) {
    if (!charge_work(weight(choices) + weight(term) * choices.size())) return choices.assign(1, Term{});
    auto partner = std::ranges::find_if(choices, [&](const Term& other) { return differ_in_one_set(other, term); });
    if (partner == choices.end()) {
      if (choices.size() < max_terms_) return choices.push_back(std::move(term));
      exact_ = false;
      partner = std::ranges::max_element(choices, {}, [&](const Term& other) {
        const auto shared = std::ranges::count_if(term.constraints, [&](auto& c) { return !!other.find(c.dimension); });
        return std::pair(shared, -static_cast<std::ptrdiff_t>(weight(other)));
      });
    }
    *partner = hull(*partner, term);
  }

  void multiply(Terms& terms, Terms choices) {
    const auto product_weight = [&] { return weight(terms) * choices.size() + weight(choices) * terms.size(); };
    if (!charge_work(std::min(product_weight(), max_weight_) + weight(choices) * choices.size())) return;
    while (choices.size() > 1 && (terms.size() * choices.size() > max_terms_ || product_weight() > max_weight_)) {
      exact_ = false;
      const Term last = std::move(choices.back());
      choices.pop_back();
      choices.back() = hull(choices.back(), last);
    }
    if (terms.size() == 1 && terms[0].constraints.empty()) {
      terms = std::move(choices);
      return;
    }
    Terms product, part;
    product.reserve(terms.size() * choices.size());
    for (Term& choice : choices) {
      if (&choice == &choices.back())
        part = std::exchange(terms, {});
      else
        copy_with_room(terms, choice.constraints.size(), part);
      for (Constraint& constraint : choice.constraints) require(part, std::move(constraint));
      std::ranges::move(part, std::back_inserter(product));
    }
    terms = std::move(product);
  }

  void narrow_to_members(Terms& terms, const Step& step) {
    const Members members(step);
    Constraint set{{std::string(step.attribute), step.type}};
    if (step.negated) {
      if (step.type != Facet::boolean) return narrow_to_type(terms, step);
      for (const bool value : {false, true})
        if (!members.contains(Literal::of(value))) set.keys.push_back(value);
      if (set.keys.empty()) return terms.clear();
      return require(terms, std::move(set));
    }
    set.keys.reserve(members.size());
    for (std::size_t i = 0; i < members.size(); ++i) {
      const Literal member = members[i];
      set.keys.push_back(member.key());
      exact_ &= member.has_own_key();
    }
    std::sort(set.keys.begin(), set.keys.end());
    set.keys.erase(std::unique(set.keys.begin(), set.keys.end()), set.keys.end());
    require(terms, std::move(set));
  }

  /// A negation passes nearly every value of its type, so the term requires only the type and loses little.
  void narrow_to_type(Terms& terms, const Step& step) {
    exact_ = false;
    require(terms, {{std::string(step.attribute), step.type == Facet::number ? Facet::number : Facet::order}});
  }

  void narrow_to_numbers(Terms& terms, const Step& step) {
    const auto bound = [&](Range::End end, const Literal& at, double outward) {
      if (end == Range::End::none) return outward;
      exact_ &= at.has_own_key();
      return end == Range::End::open && at.has_own_key() ? std::nextafter(at.nearest, -outward) : at.nearest;
    };
    const Range range = Range::read(step);
    const Interval interval{bound(range.low_end, range.low, -Interval::kInfinity),
                            bound(range.high_end, range.high, Interval::kInfinity)};
    require(terms, {{std::string(step.attribute), Facet::number}, {}, interval});
  }

  /// A string between two bounds starts with their common prefix, and is ordered by the bytes after that.
  void narrow_to_strings(Terms& terms, const Step& step) {
    exact_ = false;
    const Range range = Range::read(step);
    const bool has_low = range.low_end != Range::End::none, has_high = range.high_end != Range::End::none;
    const Bytes low = range.low.text, high = range.high.text;
    const std::size_t common = has_low && has_high ? std::ranges::mismatch(low, high).in1 - low.begin() : 0;
    const auto skipped = static_cast<std::uint8_t>(std::min(common, kMaxAffixBytes) / 4 * 4);
    require_part(terms, step, Facet::prefix, low.substr(0, skipped));
    Constraint order{{std::string(step.attribute), Facet::order, skipped}};
    if (has_low) order.interval.low = text_order(low, skipped);
    if (has_high) order.interval.high = text_order(high, skipped);
    require(terms, std::move(order));
  }

  void narrow_to_pattern(Terms& terms, const Step& step) {
    const Bytes pattern = step.operand;
    const std::size_t first = pattern.find_first_of(kWildcards), last = pattern.find_last_of(kWildcards);
    const Bytes prefix = pattern.substr(0, first), suffix = pattern.substr(last + 1);
    Bytes infix;
    for (std::size_t at = first, next; at < last; at = next) {
      next = pattern.find_first_of(kWildcards, at + 1);
      if (next - at - 1 > infix.size()) infix = pattern.substr(at + 1, next - at - 1);
    }
    const std::size_t longest = std::max({prefix.size(), suffix.size(), infix.size()});
    if (longest == 0) return narrow_to_type(terms, step);
    const std::size_t runs = std::ranges::count(pattern, kAnyRun);
    exact_ &= longest <= kMaxPlainKeyBytes && longest + runs == pattern.size();
    require_part(terms, step, Facet::prefix, prefix.substr(0, kMaxAffixBytes));
    require_part(terms, step, Facet::suffix, suffix.substr(suffix.size() - std::min(suffix.size(), kMaxAffixBytes)));
    const std::size_t kept = *std::ranges::lower_bound(kInfixLengths, infix.size(), std::greater());
    exact_ &= kept == infix.size();
    require_part(terms, step, Facet::infix, infix.substr(infix.size() - kept));
  }

  void require_part(Terms& terms, const Step& step, Facet facet, Bytes part) {
    if (part.empty()) return;
    require(terms, {{std::string(step.attribute), facet, static_cast<std::uint8_t>(part.size())}, {text_key(part)}});
  }

  void require(Terms& terms, Constraint&& constraint) {
    if (constraint.interval.low > constraint.interval.high) return terms.clear();
    const std::size_t copies = terms.size() * constraint.keys.size();
    if (terms.size() > 1 && weight(terms) + copies > max_weight_ && copies > kMaxTerms) {
      exact_ = false;
      terms_that_fit_ = std::clamp<std::size_t>(max_weight_ / constraint.keys.size() / 2, 1, terms_that_fit_);
      return;
    }
    if (!charge_work(weight(terms) + copies)) return;
    if (terms.size() != 1)
      std::erase_if(terms, [&](Term& term) { return !intersect(term, Constraint(constraint)); });
    else if (!intersect(terms[0], std::move(constraint)))
      terms.clear();
  }

  /// False if the term can no longer accept anything.
  bool intersect(Term& term, Constraint&& added) {
    const auto held = std::ranges::lower_bound(term.constraints, added.dimension, {}, &Constraint::dimension);
    if (held == term.constraints.end() || held->dimension != added.dimension) {
      term.constraints.insert(held, std::move(added));
      return true;
    }
    if (added.dimension.facet == Facet::infix) {  // One string can hold both.
      exact_ = false;
      return true;
    }
    if (!held->is_set() && !added.is_set()) {
      held->interval = {std::max(held->interval.low, added.interval.low),
                        std::min(held->interval.high, added.interval.high)};
      return held->interval.low <= held->interval.high;
    }
    if (!held->is_set()) std::swap(*held, added);
    const ConstraintView test = ConstraintView::of(added);
    Keys& keys = held->keys;
    keys.erase(std::remove_if(keys.begin(), keys.end(), [&](Key key) { return !test.admits(key); }), keys.end());
    return !keys.empty();
  }

  /// Counts work against the limit, which bounds the time that a hostile selector can take. Returns false once it is
  /// exceeded.
  bool charge_work(std::size_t work) {
    work_ += work;
    exact_ &= work_ <= max_work_;
    return work_ <= max_work_;
  }

  const Bytes program_;
  const std::size_t max_terms_, max_weight_, max_work_;
  std::size_t terms_that_fit_;
  bool exact_ = true;
  std::size_t work_ = 0;
  std::vector<Step> loosened_;
  std::vector<Constraint> exceptions_;  ///< Of all those steps. See Loosening.
};

}  // namespace

Expansion expand(Bytes program) {
  Expander first(program, kMaxTerms);
  Expansion expansion = first.run();
  if (first.terms_that_fit() == kMaxTerms) return expansion;
  // A large set rules out far more events than a few alternatives do, so try again with fewer terms and keep the set.
  Expansion second = Expander(program, first.terms_that_fit()).run();
  second.handled += expansion.handled;
  return second;
}

}  // namespace weir
