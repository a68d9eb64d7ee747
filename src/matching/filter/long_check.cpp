// AND and OR both stop at the first operand that decides them. So if a check has come as far as some test, nothing
// before that test has decided any operator around it, and the test's position is all that need be remembered.

#include "matching/filter/long_check.h"

#include <bit>

#include "matching/filter/constraint_view.h"
#include "matching/filter/like.h"
#include "matching/filter/program.h"

namespace weir {

Work LongCheck::advance(Progress& progress, Work allowance) const {
  Slice slice{progress.position, allowance};
  progress.accepts = run_steps(remainder_, /*any=*/false, slice);
  if (progress.accepts.value_or(false) && !is_remainder_enough_) progress.accepts = run_terms(slice);
  return slice.work;
}

std::optional<bool> LongCheck::run_steps(Bytes steps, bool any, Slice& slice) const {
  while (!steps.empty()) {
    const Bytes from = steps;
    const Step step = Step::take(steps);
    if (static_cast<std::size_t>(steps.data() - remainder_.data()) <= slice.position) continue;
    std::optional<bool> passes;
    // A shared program has no positions here, so it runs as one test.
    if (const Op op = load<StepHeader>(from.data()).op; op == Op::all || op == Op::any) {
      passes = run_steps(step.operand, step.op == Op::any, slice);
    } else if (slice.work > slice.allowance) {
      slice.position = from.data() - remainder_.data();
    } else {
      if (step.op == Op::like) slice.work += scans_for(step.operand) * length_of(step.attribute);
      passes = run_program(from.substr(0, from.size() - steps.size()), event_);
    }
    if (!passes || *passes == any) return passes;
  }
  return !any;
}

/// Here a position counts constraints, from the end of the remainder.
std::optional<bool> LongCheck::run_terms(Slice& slice) const {
  std::size_t position = remainder_.size();
  for (Reader in(terms_); !in.empty();) {
    const std::uint64_t count = in.varint();
    bool accepted = count == 0 || position + count > slice.position;  // A term that has been left behind has failed.
    for (const std::size_t end = position + count; position < end; ++position) {
      const ConstraintView constraint = ConstraintView::read(in);
      if (!accepted || position < slice.position) continue;
      if (slice.work > slice.allowance) {
        slice.position = position;
        return std::nullopt;
      }
      if (constraint.facet == Facet::infix)
        slice.work += std::bit_width(constraint.keys.size() / sizeof(Key)) * length_of(constraint.attribute);
      accepted = constraint.holds_in(event_);
    }
    if (accepted) return true;
  }
  return false;
}

std::size_t LongCheck::length_of(Bytes attribute) const {
  const std::optional<Value> value = ConstraintView{.attribute = attribute, .facet = Facet::text}.value_in(event_);
  return value ? Literal::of(*value).text.size() : 0;
}

}  // namespace weir
