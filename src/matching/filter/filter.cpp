#include "matching/filter/filter.h"

#include "matching/filter/constraint_view.h"
#include "matching/filter/expansion.h"
#include "matching/filter/parser.h"
#include "matching/filter/plain.h"
#include "matching/filter/program.h"

namespace weir {
namespace {

struct Parts {
  Bytes terms, remainder;
};

Parts parts_of(const char* code) {
  if (!code) return {};
  code += sizeof(Footprint);
  const Bytes remainder(code + 2 * sizeof(std::uint32_t), load<std::uint32_t>(code + sizeof(std::uint32_t)));
  return {Bytes(remainder.data() + remainder.size(), load<std::uint32_t>(code)), remainder};
}

std::size_t length_of(Bytes attribute, EventView event) {
  const std::optional<Value> value = ConstraintView{.attribute = attribute, .facet = Facet::text}.value_in(event);
  return value ? Literal::of(*value).text.size() : 0;
}

std::size_t longest_searched_by(Bytes steps, EventView event) {
  std::size_t longest = 0;
  while (!steps.empty()) {
    const Step step = Step::take(steps);
    if (step.op == Op::all || step.op == Op::any) longest = std::max(longest, longest_searched_by(step.operand, event));
    if (step.op == Op::like) longest = std::max(longest, length_of(step.attribute, event));
  }
  return longest;
}

}  // namespace

Filter::Filter(Bytes encoded_terms, Bytes remainder, std::size_t handled) {
  const std::uint32_t sizes[] = {static_cast<std::uint32_t>(encoded_terms.size()),
                                 static_cast<std::uint32_t>(remainder.size())};
  constexpr std::size_t kHeadBytes = sizeof(Footprint) + sizeof sizes;
  auto code = std::make_shared_for_overwrite<char[]>(kHeadBytes + encoded_terms.size() + remainder.size());
  store(code.get(), Footprint(encoded_terms, remainder, handled));
  std::memcpy(code.get() + sizeof(Footprint), sizes, sizeof sizes);
  store_bytes(store_bytes(code.get() + kHeadBytes, remainder), encoded_terms);
  code_ = std::move(code);
}

Result<Filter> Filter::parse(Bytes selector, SelectorOrigin origin) {
  thread_local Buffer term, remainder;  // These stay small, because plain selectors are limited in size.
  term.clear();
  remainder.clear();
  if (encode_if_plain(selector, term, remainder)) return Filter(term.view(), remainder.view());
  Buffer program;
  if (Error error = parse_selector(selector, program, origin); error.code != Code::ok) return error;
  return compile(program.view());
}

Filter Filter::compile(Bytes program) {
  const auto [terms, remainder, handled] = expand(program);
  Buffer encoded;
  for (const Term& term : terms) encode_term(encoded, term);
  return Filter(encoded.view(), remainder.view(), handled);
}

Filter Filter::of(const Term& term, Bytes remainder) {
  Buffer encoded;
  encode_term(encoded, term);
  return Filter(encoded.view(), remainder);
}

bool Filter::accepts(EventView event) const {
  if (!remainder_accepts(event)) return false;
  for (Reader in(encoded_terms()); !in.empty();) {
    bool accepted = true;
    for (std::uint64_t count = in.varint(); count > 0; --count) {
      const ConstraintView constraint = ConstraintView::read(in);
      accepted = accepted && constraint.holds_in(event);
    }
    if (accepted) return true;
  }
  return false;
}

std::size_t Filter::longest_string_searched(EventView event) const {
  std::size_t longest = longest_searched_by(parts_of(code_.get()).remainder, event);
  for (Reader in(encoded_terms()); !in.empty();) {
    for (std::uint64_t count = in.varint(); count > 0; --count) {
      const ConstraintView constraint = ConstraintView::read(in);
      if (constraint.facet == Facet::infix) longest = std::max(longest, length_of(constraint.attribute, event));
    }
  }
  return longest;
}

bool Filter::remainder_accepts(EventView event) const { return run_program(parts_of(code_.get()).remainder, event); }

std::vector<Term> Filter::terms() const {
  std::vector<Term> all;
  terms(all);
  return all;
}

void Filter::terms(std::vector<Term>& terms) const {
  std::size_t count = 0;
  for (Reader in(parts_of(code_.get()).terms); !in.empty(); ++count)
    read_term(in, count < terms.size() ? terms[count] : terms.emplace_back());
  terms.resize(count);
}

Bytes Filter::encoded_terms() const { return parts_of(code_.get()).terms; }

Bytes Filter::remainder() const { return parts_of(code_.get()).remainder; }

void Filter::prefetch_long_remainder() const {
  const Bytes remainder = parts_of(code_.get()).remainder;
  weir::prefetch(remainder.data(), std::min(remainder.size(), 2 * kUsualBytes));
}

bool Filter::terms_are_exact() const { return parts_of(code_.get()).remainder.empty(); }

}  // namespace weir
