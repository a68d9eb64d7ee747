#include "matching/filter/restriction.h"

#include "matching/filter/parser.h"
#include "matching/filter/program.h"

namespace weir {

Result<Restriction> Restriction::parse(Bytes selector) {
  Restriction restriction;
  if (selector.empty()) return restriction;
  Buffer program;
  if (Error error = parse_selector(selector, program); error.code != Code::ok) return error;
  restriction.program_ = program.view();
  restriction.filter_ = Filter::compile(program.view());
  if (restriction.filter_.terms_are_exact()) restriction.exact_terms_ = restriction.filter_.terms();
  return restriction;
}

Result<Filter> Restriction::confine(Bytes selector) const {
  auto alone = Filter::parse(selector);
  if (!alone || program_.empty()) return alone;
  // Most filters already lie within the restriction, and then need not carry a copy of it.
  const auto is_within = [&](const Term& term) {
    return std::ranges::any_of(exact_terms_, [&](const Term& allowed) { return covers(allowed, term); });
  };
  if (std::ranges::all_of(alone->terms(), is_within)) return alone;

  Buffer both;
  const std::size_t opened = Step{Op::all}.open(both);
  if (Error error = parse_selector(selector, both); error.code != Code::ok) return error;
  both.append(program_);
  Step::close(both, opened);
  return Filter::compile(both.view());
}

}  // namespace weir
