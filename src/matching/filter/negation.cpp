#include "matching/filter/negation.h"

#include "matching/filter/expression.h"
#include "matching/filter/program.h"

namespace weir {
namespace {

void write_outside(const Step& test, Buffer& out) {
  using End = Range::End;
  const Range range = Range::read(test);
  const auto opposite = [](End end) { return end == End::open ? End::closed : End::open; };
  Step{Op::any}.write(out, [&] {
    if (range.low_end != End::none)
      test.write(out, [&] { Range{End::none, opposite(range.low_end), range.low, range.low}.write(out); });
    if (range.high_end != End::none)
      test.write(out, [&] { Range{opposite(range.high_end), End::none, range.high, range.high}.write(out); });
  });
}

void write_negated_test(Step test, Buffer& out) {
  if (test.op == Op::range) return write_outside(test, out);
  test.negated = !test.negated;
  test.write(out, [&] { out.append(test.operand); });
}

/// Passes where the attribute has no value of the test's type.
void write_is_unknown(const Step& test, Buffer& out) {
  const Opcode opcode = test.type == Facet::number ? Opcode::attribute
                        : test.type == Facet::text ? Opcode::has_text
                                                   : Opcode::has_boolean;
  const SmallBytes typed = is_expression(test.attribute)
                               ? SmallBytes::join(test.attribute)
                               : expression_of(ExpressionNode::of_name(test.attribute, opcode));
  Step{Op::present, /*negated=*/true, Facet::presence, typed}.write(out, [] {});
}

void write_opposite(const Step& step, bool passes_unknown, Buffer& out) {
  if (step.is_unknown() && !passes_unknown) return step.write(out, [] {});
  if (step.op == Op::all || step.op == Op::any) {
    return Step{step.op == Op::all ? Op::any : Op::all}.write(out, [&] {
      for (Bytes rest = step.operand; !rest.empty();) write_opposite(Step::take(rest), passes_unknown, out);
    });
  }
  if (!passes_unknown || step.op == Op::present) return write_negated_test(step, out);
  Step{Op::any}.write(out, [&] {
    write_negated_test(step, out);
    write_is_unknown(step, out);
  });
}

}  // namespace

void write_negation(Bytes step, Buffer& out) { write_opposite(Step::take(step), /*passes_unknown=*/false, out); }

void write_complement(Bytes step, Buffer& out) { write_opposite(Step::take(step), /*passes_unknown=*/true, out); }

}  // namespace weir
