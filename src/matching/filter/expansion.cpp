#include "matching/filter/expansion.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>

#include "base/check.h"
#include "matching/filter/draft_term.h"
#include "matching/filter/expression.h"
#include "matching/filter/filter.h"
#include "matching/filter/like.h"
#include "matching/filter/loosening.h"
#include "matching/filter/program.h"

namespace weir {
namespace {

using Terms = DraftList<DraftTerm>;
using Steps = boost::container::small_vector<Step, 8>;

// Each length is a dimension that an index must probe for every event, so there should not be many.
constexpr std::size_t kMaxAffixBytes = 64;
// An infix of each length in use is looked up at every position in a string, so only these lengths are used.
constexpr std::size_t kInfixLengths[] = {16, 11, 7, 5, 4, 3, 2, 1, 0};

constexpr std::size_t kMaxLoosenedTogether = 64;
/// An AND of ORs is multiplied out if that gives no more terms than the first. Otherwise only some of the ORs are, up
/// to the second. The index's bit table does not need the terms.
constexpr std::size_t kMostExactProduct = 16, kMostPartialProduct = 4;

/// The most keys and constraints that multiplying out may yield, and may handle on the way.
constexpr std::size_t kMaxWeight = 2 * kMaxSelectorMembers, kMaxWork = 16 * kMaxWeight;

/// Within those, a program may yield a modest amount and about two copies of each of its literals.
std::size_t max_weight_for(Bytes program) { return std::min(kMaxWeight, 2048 + program.size() / 6); }
std::size_t max_work_for(Bytes program) { return std::min(kMaxWork, 32'768 + 128 * program.size()); }

std::size_t weight(const DraftTerm& term) {
  std::size_t sum = 1;
  for (const ConstraintView& constraint : term) sum += 4 + constraint.key_count();
  return sum;
}

std::size_t weight(const Terms& terms) {
  std::size_t sum = 0;
  for (const DraftTerm& term : terms) sum += weight(term);
  return sum;
}

/// Whether the hull of two terms accepts no more than they do.
bool differ_in_one_set(const DraftTerm& a, const DraftTerm& b) {
  int differences = 0;
  return std::ranges::equal(a, b, [&](const ConstraintView& of_a, const ConstraintView& of_b) {
    if (of_a.compare_dimensions(of_b) != 0) return false;
    if (of_a.keys == of_b.keys && of_a.interval == of_b.interval) return true;
    return !of_a.keys.empty() && !of_b.keys.empty() && ++differences == 1;
  });
}

bool have_same_dimensions(const DraftTerm& a, const DraftTerm& b) {
  return std::ranges::equal(a, b,
                            [](const auto& of_a, const auto& of_b) { return of_a.compare_dimensions(of_b) == 0; });
}

/// Whether each of the terms names a value or a band, and so is likely to rule out most events.
bool are_selective(const Terms& terms) {
  const auto is_selective = [](const ConstraintView& each) {
    if (each.keys.empty()) return each.interval.low != Interval{}.low && each.interval.high != Interval{}.high;
    return each.facet != Facet::boolean && each.facet != Facet::presence;
  };
  return std::ranges::all_of(terms, [&](const DraftTerm& term) { return std::ranges::any_of(term, is_selective); });
}

Key key_at(const ConstraintView& set, std::size_t index) { return load<Key>(set.keys.data() + index * sizeof(Key)); }

Interval span_of(const ConstraintView& numbers) {
  if (numbers.keys.empty()) return numbers.interval;
  Interval span{Interval::kInfinity, -Interval::kInfinity};
  for (std::size_t i = 0; i < numbers.key_count(); ++i)
    span = {std::min(span.low, number_of(key_at(numbers, i))), std::max(span.high, number_of(key_at(numbers, i)))};
  return span;
}

/// Returns where the term has its constraint on that dimension, or would have it, and whether it has.
std::pair<std::size_t, bool> find_dimension(const DraftTerm& term, const ConstraintView& sought) {
  std::size_t first = 0;
  for (std::size_t end = term.size(); first < end;) {
    const std::size_t middle = (first + end) / 2;
    const std::strong_ordering order = term[middle].compare_dimensions(sought);
    if (order == 0) return {middle, true};
    if (order < 0)
      first = middle + 1;
    else
      end = middle;
  }
  return {first, false};
}

void encode_draft(Buffer& out, const DraftTerm& term) {
  out.append_varint(term.size());
  for (const ConstraintView& constraint : term) constraint.encode(out);
}

Bytes bytes_of(const Key* first, const Key* end) {
  return {reinterpret_cast<const char*>(first), (end - first) * sizeof(Key)};
}

bool is_one_step(Bytes steps) {
  if (steps.empty()) return false;
  Step::take(steps);
  return steps.empty();
}

bool is_conjunction(const Step& step) {
  return step.op == Op::all || (step.op == Op::any && is_one_step(step.operand));
}

/// Appends the tests and the disjunctions that the step requires all of.
void list_conjuncts(const Step& step, Steps& conjuncts) {
  if (!is_conjunction(step)) return conjuncts.push_back(step);
  for (Bytes rest = step.operand; !rest.empty();) list_conjuncts(Step::take(rest), conjuncts);
}

/// Whether the step tests an expression that cannot be a dimension.
bool needs_loosening(const Step& step) {
  if (step.op != Op::all && step.op != Op::any)
    return is_expression(step.attribute) && !is_shared_expression(step.attribute);
  for (Bytes rest = step.operand; !rest.empty();)
    if (needs_loosening(Step::take(rest))) return true;
  return false;
}

/// It errs toward true, and does for any OR.
bool may_share_an_attribute(const Step& step, Bytes program) {
  return step.op == Op::any || program.find(step.attribute) != Bytes::npos;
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

  void run(Expansion& expansion) {
    expansion.terms.clear();
    expansion.remainder.clear();
    Terms terms = everything();
    terms[0] = terms[0].clone(memory_, /*room=*/12);
    narrow_by_each(terms, expansion.remainder, program_);
    if (!ors_.empty()) narrow_by_ors(terms, expansion.remainder);
    if (!loosened_.empty()) narrow_by_loosened(terms);
    for (const DraftTerm& term : terms) encode_draft(expansion.terms, term);
    expansion.handled = std::min(work_, max_work_);
    const Bytes remainder = expansion.remainder.view();
    expansion.has_separate_remainder =
        !remainder.empty() && expressed_.size() * remainder.size() <= max_work_ &&
        std::ranges::none_of(expressed_, [&](const Step& step) { return may_share_an_attribute(step, remainder); });
  }

  /// Less than `max_terms` if run() left a set out because there were too many terms to copy it into.
  std::size_t terms_that_fit() const { return terms_that_fit_; }

 private:
  /// An OR that the whole selector requires.
  struct Or {
    Bytes step;
    Terms choices;
    bool is_exact;
  };

  Terms everything() {
    Terms terms;
    terms.push_back(memory_, {});
    return terms;
  }

  Bytes one_key(Key key) { return memory_.keep(bytes_of(&key, &key + 1)); }

  /// Makes `into` the hull of the two.
  void widen(DraftTerm& into, const DraftTerm& other) {
    std::size_t kept = 0;
    for (ConstraintView joint : into) {
      const auto [place, is_shared] = find_dimension(other, joint);
      if (!is_shared || (joint.facet == Facet::presence && joint.keys != other[place].keys)) continue;
      if (joint.keys.empty() || other[place].keys.empty()) {
        const Interval first = span_of(joint), second = span_of(other[place]);
        joint.keys = {};
        joint.interval = {std::min(first.low, second.low), std::max(first.high, second.high)};
      } else if (joint.keys != other[place].keys) {
        joint.keys = union_of(joint, other[place]);
      }
      into[kept++] = joint;
    }
    into.shrink_to(kept);
  }

  Bytes union_of(const ConstraintView& one, const ConstraintView& other) {
    Key* const first = memory_.allocate<Key>(one.key_count() + other.key_count());
    Key* end = first;
    std::size_t taken = 0;
    for (std::size_t i = 0; i < one.key_count(); ++i) {
      const Key key = key_at(one, i);
      for (; taken < other.key_count() && key_at(other, taken) <= key; ++taken)
        if (key_at(other, taken) != key) *end++ = key_at(other, taken);
      *end++ = key;
    }
    for (; taken < other.key_count(); ++taken) *end++ = key_at(other, taken);
    return bytes_of(first, end);
  }

  /// Later steps only narrow the terms, so a step that the terms express exactly never needs to go in the remainder.
  void narrow_by_each(Terms& terms, Buffer& remainder, Bytes steps) {
    while (!steps.empty()) {
      const Bytes from = steps;
      const Step step = Step::take(steps);
      if (is_conjunction(step)) {
        narrow_by_each(terms, remainder, step.operand);
        continue;
      }
      exact_ = !needs_loosening(step);
      const Bytes encoded = from.substr(0, from.size() - steps.size());
      if (exact_ && step.op == Op::any) {
        const Terms choices = choices_of(step.operand);
        ors_.push_back({encoded, choices, exact_});
        continue;
      }
      if (exact_)
        narrow(terms, step);
      else
        loosened_.push_back(step);
      if (exact_)
        expressed_.push_back(step);
      else
        remainder.append(encoded);
    }
  }

  /// If the terms cannot express one of them, the remainder gets them all, so that nobody has to work out which of the
  /// terms' alternatives it repeats.
  void narrow_by_ors(Terms& terms, Buffer& remainder) {
    double product = 1;
    for (const Or& each : ors_) product *= each.choices.size();
    const std::size_t most = product <= kMostExactProduct ? kMostExactProduct : kMostPartialProduct;
    exact_ = std::ranges::all_of(ors_, &Or::is_exact);
    if (product > kMostExactProduct)
      std::stable_partition(ors_.begin(), ors_.end(), [](const Or& each) { return are_selective(each.choices); });
    for (const Or& each : ors_)
      multiply(terms, each.choices, terms.size() > 1 ? std::min(most, max_terms_) : max_terms_);
    for (Or each : ors_)
      if (exact_)
        expressed_.push_back(Step::take(each.step));
      else
        remainder.append(each.step);
  }

  /// These steps come last and together, so that each exception adds one alternative and does not double the terms.
  void narrow_by_loosened(Terms& terms) {
    Terms choices = everything();
    narrow_by_all(choices, loosened_);
    bool is_coarse = false;
    for (const DraftTerm& exception : exceptions_) add_choice(choices, exception, is_coarse);
    multiply(terms, choices, max_terms_);
  }

  /// Disjunctions come last, since they multiply the terms.
  void narrow_by_all(Terms& terms, const Steps& conjuncts) {
    boost::container::small_vector<RangeTest, 8> loose;
    for (const Step& step : conjuncts) {
      if (step.op == Op::any) continue;
      if (!needs_loosening(step))
        narrow(terms, step);
      else if (reach_of(step) != Interval{} && loose.size() < kMaxLoosenedTogether &&
               charge_work(step.attribute.size()))
        loose.push_back({step.attribute, reach_of(step)});
    }
    if (!loose.empty()) narrow_loosely(terms, {loose.data(), loose.size()});
    for (const Step& step : conjuncts)
      if (step.op == Op::any) narrow(terms, step);
  }

  /// An exception keeps what the term has required so far, or one exceptional event would reach every filter of a form.
  void narrow_loosely(Terms& terms, std::span<const RangeTest> tests) {
    const auto keep = [&](Bytes attribute, Interval interval) {
      return ConstraintView{.attribute = memory_.keep(attribute), .interval = interval};
    };
    const auto exception_of = [](const LooseBound& bound) {
      return std::pair(Bytes(bound.exceptional_attribute), bound.exceptional_interval);
    };
    const LooseBounds bounds = loosen(tests);
    for (const LooseBound& bound : bounds) {
      if (bound.has_exception() && std::ranges::count(bounds.data(), &bound, exception_of(bound), exception_of) == 0) {
        if (exceptions_.size() >= kMaxTerms) return;
        const ConstraintView exception = keep(bound.exceptional_attribute, bound.exceptional_interval);
        for (const DraftTerm& term : terms)
          if (DraftTerm copy = term.clone(memory_, /*room=*/1); intersect(copy, exception))
            exceptions_.push_back(memory_, copy);
      }
      require(terms, keep(bound.attribute, bound.interval));
    }
  }

  /// Leaves in `terms` what also passes the step, which is a disjunction or a test that needs no loosening. Doing less
  /// than that is always safe, if the result is marked inexact.
  void narrow(Terms& terms, const Step& step) {
    if (is_expression(step.attribute) && step.op == Op::present) {
      exact_ &= !step.negated;
      if (!step.negated) require(terms, {step.attribute, Facet::number});
      return;
    }
    switch (step.op) {
      case Op::all:
      case Op::shared:
        WEIR_CHECK(!is_conjunction(step));
        return;
      case Op::any:
        return multiply(terms, choices_of(step.operand), max_terms_);
      case Op::present:
        return require(terms, {step.attribute, Facet::presence, 0, one_key(!step.negated)});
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

  Terms choices_of(Bytes steps) {
    Terms choices, branch;
    bool is_coarse = false;
    while (!steps.empty()) {
      branch.clear();
      branch.push_back(memory_, {});
      Steps conjuncts;
      list_conjuncts(Step::take(steps), conjuncts);
      narrow_by_all(branch, conjuncts);
      for (const DraftTerm& term : branch) add_choice(choices, term, is_coarse);
    }
    return choices;
  }

  /// Once there have been too many choices, each is the hull of all that have the same dimensions.
  void add_choice(Terms& choices, const DraftTerm& term, bool& is_coarse) {
    if (!charge_work(weight(choices) + weight(term) * choices.size())) {
      choices.clear();
      return choices.push_back(memory_, {});
    }
    const auto partner = std::ranges::find_if(choices, [&](const DraftTerm& other) {
      return is_coarse ? have_same_dimensions(other, term) : differ_in_one_set(other, term);
    });
    if (partner != choices.end()) return widen(*partner, term);
    if (choices.size() < max_terms_) return choices.push_back(memory_, term);
    exact_ = false;
    if (std::exchange(is_coarse, true)) return widen(choices.back(), term);
    for (const DraftTerm& each : std::exchange(choices, {})) add_choice(choices, each, is_coarse);
    add_choice(choices, term, is_coarse);
  }

  /// If the product would be too large, the choices give way to their hull.
  void multiply(Terms& terms, Terms choices, std::size_t most_terms) {
    const std::size_t product_weight = weight(terms) * choices.size() + weight(choices) * terms.size();
    if (!charge_work(std::min(product_weight, max_weight_) + weight(choices) * choices.size())) return;
    if (choices.size() > 1 && (terms.size() * choices.size() > most_terms || product_weight > max_weight_)) {
      exact_ = false;
      for (const DraftTerm& choice : std::span(choices).subspan(1)) widen(choices[0], choice);
      choices.shrink_to(1);
    }
    if (terms.size() == 1 && terms[0].empty()) {
      terms = choices;
      return;
    }
    Terms product, part;
    for (const DraftTerm& choice : choices) {
      part.clear();
      for (const DraftTerm& term : terms)
        part.push_back(memory_, &choice == &choices.back() ? term : term.clone(memory_, choice.size() + 2));
      for (const ConstraintView& constraint : choice) require(part, constraint);
      for (const DraftTerm& term : part) product.push_back(memory_, term);
    }
    terms = product;
  }

  void narrow_to_members(Terms& terms, const Step& step) {
    if (step.negated && step.type != Facet::boolean) return narrow_to_type(terms, step);
    const Members members(step);
    Key* const first = memory_.allocate<Key>(members.size());
    Key* end = first;
    if (step.negated) {
      for (const bool value : {false, true})
        if (!members.contains(Literal::of(value))) *end++ = value;
      if (end == first) return terms.clear();
    } else {
      for (std::size_t i = 0; i < members.size(); ++i) {
        const Literal member = members[i];
        *end++ = member.key();
        exact_ &= member.has_own_key();
      }
    }
    require(terms, {step.attribute, step.type, 0, bytes_of(first, sort_keys(first, end))});
  }

  /// A negation passes nearly every value of its type, so the term requires only the type and loses little.
  void narrow_to_type(Terms& terms, const Step& step) {
    exact_ = false;
    require(terms, {step.attribute, step.type == Facet::number ? Facet::number : Facet::order});
  }

  void narrow_to_numbers(Terms& terms, const Step& step) {
    const auto bound = [&](Range::End end, const Literal& at, double outward) {
      if (end == Range::End::none) return outward;
      exact_ &= at.has_own_key();
      return end == Range::End::open && at.has_own_key() ? next_double(at.nearest, outward < 0) : at.nearest;
    };
    const Range range = Range::read(step);
    const Interval interval{bound(range.low_end, range.low, -Interval::kInfinity),
                            bound(range.high_end, range.high, Interval::kInfinity)};
    require(terms, {step.attribute, Facet::number, 0, {}, interval});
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
    ConstraintView order{step.attribute, Facet::order, skipped};
    if (has_low) order.interval.low = text_order(low, skipped);
    if (has_high) order.interval.high = text_order(high, skipped);
    require(terms, order);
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
    require(terms, {step.attribute, facet, static_cast<std::uint8_t>(part.size()), one_key(text_key(part))});
  }

  void require(Terms& terms, const ConstraintView& constraint) {
    if (constraint.interval.low > constraint.interval.high) return terms.clear();
    const std::size_t copies = terms.size() * constraint.key_count();
    if (terms.size() > 1 && weight(terms) + copies > max_weight_ && copies > kMaxTerms) {
      exact_ = false;
      terms_that_fit_ = std::clamp<std::size_t>(max_weight_ / constraint.key_count() / 2, 1, terms_that_fit_);
      return;
    }
    if (!charge_work(weight(terms) + copies)) return;
    std::size_t kept = 0;
    for (DraftTerm& term : terms)
      if (intersect(term, constraint)) terms[kept++] = term;
    terms.shrink_to(kept);
  }

  /// False if the term can no longer accept anything.
  bool intersect(DraftTerm& term, ConstraintView added) {
    const auto [place, is_held] = find_dimension(term, added);
    if (!is_held) {
      term.insert(memory_, place, added);
      return true;
    }
    if (added.facet == Facet::infix) {  // One string can hold both.
      exact_ = false;
      return true;
    }
    ConstraintView& held = term[place];
    if (held.keys.empty() && added.keys.empty()) {
      held.interval = {std::max(held.interval.low, added.interval.low),
                       std::min(held.interval.high, added.interval.high)};
      return held.interval.low <= held.interval.high;
    }
    if (held.keys.empty()) std::swap(held, added);
    // Other terms may share the keys.
    Key* const first = memory_.allocate<Key>(held.key_count());
    Key* end = first;
    for (std::size_t at = 0; at < held.keys.size(); at += sizeof(Key))
      if (const auto key = load<Key>(held.keys.data() + at); added.admits(key)) *end++ = key;
    held.keys = bytes_of(first, end);
    return end != first;
  }

  /// Counts work against the limit, which bounds the time that a hostile selector can take. Returns false once it is
  /// exceeded.
  bool charge_work(std::size_t work) {
    work_ += work;
    exact_ &= work_ <= max_work_;
    return work_ <= max_work_;
  }

  DraftMemory memory_;
  const Bytes program_;
  const std::size_t max_terms_, max_weight_, max_work_;
  std::size_t terms_that_fit_;
  bool exact_ = true;
  std::size_t work_ = 0;
  boost::container::small_vector<Or, 4> ors_;
  Steps expressed_;  ///< Those that are not in the remainder.
  Steps loosened_;
  Terms exceptions_;  ///< Of all those steps. See LooseBound.
};

}  // namespace

void expand(Bytes program, Expansion& expansion) {
  Expander first(program, kMaxTerms);
  first.run(expansion);
  if (first.terms_that_fit() == kMaxTerms) return;
  // A large set rules out far more events than a few alternatives do, so try again with fewer terms and keep the set.
  const std::size_t handled_first = expansion.handled;
  Expander(program, first.terms_that_fit()).run(expansion);
  expansion.handled += handled_first;
}

}  // namespace weir
