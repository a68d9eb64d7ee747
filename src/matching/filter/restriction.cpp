#include "matching/filter/restriction.h"

#include "matching/filter/parser.h"
#include "matching/filter/program.h"

namespace weir {
namespace {

Error parse_both_readings(Bytes selector, Buffer& program) {
  program.clear();
  const std::size_t opened = Step{Op::all}.open(program);
  Error error = parse_selector(selector, program, SelectorOrigin::stored);
  if (Buffer seen; parse_selector(as_it_looks(selector), seen, SelectorOrigin::meant).code == Code::ok)
    program.append(seen.view());
  Step::close(program, opened);
  return error;
}

}  // namespace

Restriction::Parts::Parts(Bytes compiled) : filter(Filter::compile(compiled)), holder({}, compiled) {
  if (filter.terms_are_exact()) exact_terms = filter.terms();
}

Result<Restriction> Restriction::parse(Bytes selector, SelectorOrigin origin) {
  Restriction restriction;
  if (selector.empty()) return restriction;
  if (selector.find_first_not_of(" \t\n\v\f\r") == Bytes::npos)
    return Error{Code::invalid_filter, "a blank entitlement would limit nothing: write TRUE if that is meant"};
  Buffer program;
  if (Error error = parse_selector(selector, program); error.code != Code::ok) {
    if (origin == SelectorOrigin::stored) error = parse_both_readings(selector, program);
    if (error.code != Code::ok) return error;
  }
  restriction.parts_ = std::make_shared<const Parts>(program.view());
  return restriction;
}

bool Restriction::covers(const std::vector<Term>& terms) const {
  return std::ranges::all_of(terms, [&](const Term& term) {
    return std::ranges::any_of(parts_->exact_terms, [&](const Term& allowed) { return weir::covers(allowed, term); });
  });
}

bool Restriction::covers(const Restriction& other) const {
  // This is enough for the largest selectors in any order, and takes about a tenth of a second.
  constexpr std::size_t kMostWork = kMaxSelectorComparisons * kMaxSelectorComparisons;
  return !parts_ || covers(other.parts_ ? other.parts_->filter.terms() : std::vector<Term>(1)) ||
         parts_->conclusion.follows_from(other.parts_ ? other.parts_->program : Bytes(), kMostWork);
}

Result<Filter> Restriction::confine(Bytes selector, SelectorOrigin origin) const {
  return confine(selector, origin, /*may_copy=*/true);
}

Result<Filter> Restriction::confine_by_reference(Bytes selector, SelectorOrigin origin) const {
  return confine(selector, origin, /*may_copy=*/false);
}

Result<Filter> Restriction::confine(Bytes selector, SelectorOrigin origin, bool may_copy) const {
  auto alone = Filter::parse(selector, origin);
  if (!alone || !parts_) return alone;
  // Most filters already lie within the restriction, and then need not carry a copy of it.
  if (covers(alone->terms())) return alone;
  if (!may_copy) {
    Buffer remainder;
    remainder.append(alone->remainder());
    Step{Op::shared}.write(remainder, [&] { remainder.append_fixed(parts_->program); });
    return Filter(alone->encoded_terms(), remainder.view(), /*handled=*/0, parts_->holder.code_.get());
  }

  Buffer both;
  const std::size_t opened = Step{Op::all}.open(both);
  if (Error error = parse_selector(selector, both, origin); error.code != Code::ok) return error;
  // The proof is given up once it has taken about as long as compiling the copy would.
  if (parts_->conclusion.follows_from(both.view().substr(sizeof(StepHeader)), both.size() + parts_->program.size()))
    return alone;
  both.append(parts_->program);
  Step::close(both, opened);
  return Filter::compile(both.view());
}

}  // namespace weir
