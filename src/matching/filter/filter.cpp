#include "matching/filter/filter.h"

#include "base/per_thread.h"
#include "matching/filter/arrays.h"
#include "matching/filter/constraint_view.h"
#include "matching/filter/expansion.h"
#include "matching/filter/parser.h"
#include "matching/filter/plain.h"
#include "matching/filter/program.h"

namespace weir {
namespace {

struct CompilerScratch {
  Buffer program;
  Expansion expansion;
};

CompilerScratch& compiler_scratch() { return per_thread<CompilerScratch>(); }

void clear_and_trim(Buffer& buffer) {
  buffer.clear();
  buffer.release_spare();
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

Filter::Filter(Bytes encoded_terms, Bytes remainder, std::size_t handled, const Block* shared) {
  char* const block = std::allocator<char>().allocate(sizeof(Block) + remainder.size() + encoded_terms.size());
  store_bytes(store_bytes(block + sizeof(Block), remainder), encoded_terms);
  code_.reset(new (block) Block{1, static_cast<std::uint32_t>(remainder.size()),
                                static_cast<std::uint32_t>(encoded_terms.size()),
                                Footprint(encoded_terms, remainder, handled), false, shared},
              /*add_ref=*/false);
}

void Filter::Block::destroy() const {
  const std::size_t bytes = sizeof(Block) + remainder_bytes + term_bytes;
  std::destroy_at(this);
  std::allocator<char>().deallocate(reinterpret_cast<char*>(const_cast<Block*>(this)), bytes);
}

Result<Filter> Filter::parse(Bytes selector, SelectorOrigin origin) {
  CompilerScratch& scratch = compiler_scratch();
  scratch.expansion.terms.clear();
  scratch.expansion.remainder.clear();
  if (encode_if_plain(selector, scratch.expansion.terms, scratch.expansion.remainder))
    return Filter(scratch.expansion.terms.view(), scratch.expansion.remainder.view());
  Error error = parse_selector(selector, scratch.program, origin);
  Filter filter = error.code == Code::ok ? compile(scratch.program.view()) : Filter();
  clear_and_trim(scratch.program);
  if (error.code != Code::ok) return error;
  return filter;
}

Filter Filter::compile(Bytes program) {
  Expansion& expansion = compiler_scratch().expansion;
  expand(program, expansion);
  Filter filter(expansion.terms.view(), expansion.remainder.view(), expansion.handled);
  filter.code_->has_separate_remainder = expansion.has_separate_remainder;
  clear_and_trim(expansion.terms);
  clear_and_trim(expansion.remainder);
  return filter;
}

std::optional<Filter> Filter::decode(Bytes encoded_terms, Bytes remainder) {
  Term term;
  std::size_t count = 0;
  for (Reader in(encoded_terms); !in.empty();)
    if (++count > kMaxTerms || !decode_term(in, term)) return std::nullopt;
  return Filter(encoded_terms, remainder);
}

Filter Filter::of(const Term& term, Bytes remainder) {
  Buffer encoded;
  encode_term(encoded, term);
  return Filter(encoded.view(), remainder);
}

bool Filter::accepts(EventView event) const {
  if (event.has_arrays()) [[unlikely]]
    return accepts(Unfolder().unfold(event));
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
  std::size_t longest = longest_searched_by(remainder(), event);
  for (Reader in(encoded_terms()); !in.empty();) {
    for (std::uint64_t count = in.varint(); count > 0; --count) {
      const ConstraintView constraint = ConstraintView::read(in);
      if (constraint.facet == Facet::infix) longest = std::max(longest, length_of(constraint.attribute, event));
    }
  }
  return longest;
}

bool Filter::remainder_accepts(EventView event) const { return run_program(remainder(), event); }

std::vector<Term> Filter::terms() const {
  std::vector<Term> all;
  terms(all);
  return all;
}

void Filter::terms(std::vector<Term>& terms) const {
  std::size_t count = 0;
  for (Reader in(encoded_terms()); !in.empty(); ++count)
    read_term(in, count < terms.size() ? terms[count] : terms.emplace_back());
  terms.resize(count);
}

void Filter::prefetch_long_remainder() const {
  weir::prefetch(remainder().data(), std::min(remainder().size(), 2 * kUsualBytes));
}

}  // namespace weir
