#include "matching/index/check.h"

#include "base/same_bytes.h"
#include "matching/filter/constraint_view.h"
#include "matching/filter/like.h"
#include "matching/filter/program.h"
#include "matching/index/infixes.h"

namespace weir::match {
namespace {

/// One run of a check. Each of its tests reads what follows the instruction.
struct CheckRun {
  using Instruction = Check::Instruction;

  template <class T>
  T take() {
    return load<T>(std::exchange(at, at + sizeof(T)));
  }
  Bytes take_bytes(std::size_t size) { return {std::exchange(at, at + size), size}; }

  [[gnu::always_inline]] bool passes(Instruction instruction) {
    using enum Instruction::Op;
    const Key key = reader.keys(instruction.source)[event];
    const AttributeId attribute = instruction.source / 4;
    bool is_found = false;
    switch (instruction.op) {
      case between: {
        const auto [low, high] = take<Interval>();
        return (low <= number_of(key)) & (number_of(key) <= high);
      }
      case at_least:
        return number_of(key) >= take<double>();
      case at_most:
        return number_of(key) <= take<double>();
      case among:
        is_found = is_among(key, instruction.count);
        break;
      case integers:
        return is_among(integer_key(reader.number(attribute, event)), instruction.count);
      case present:
        return reader.has(attribute, event) != instruction.is_negated;
      case any_of:
        for (std::size_t left = instruction.count; left > 0; --left) is_found |= !(take<std::uint32_t>() & ~results);
        return is_found;
      case texts: {
        const Bytes text = reader.text(attribute, event);
        for (std::size_t left = instruction.count; left > 0; --left)
          is_found |= same_bytes(take_bytes(take<std::uint8_t>()), text);
        break;
      }
      case like: {
        const Bytes text = reader.text(attribute, event), pattern = take_bytes(take<std::uint8_t>());
        if (is_too_long(text, Check::Outcome::needs_remainder)) return true;
        is_found = weir::like(text, pattern);
        break;
      }
      case arithmetic:
      case comparison: {
        const double result = calculate(instruction.count);
        if (instruction.op == comparison)
          return instruction.source & ((result < 0) + 2 * (result == 0) + 4 * (result > 0));
        return (take<Interval>().contains(result) != instruction.is_negated) & !std::isnan(result);
      }
      case constraint:
        return passes_constraint(attribute, instruction.count);
      case step: {
        const bool is_sure = take<Interval>().contains(number_of(key));
        const Bytes encoded = take_bytes(take<std::uint16_t>());
        return is_sure || passes_step(reader, attribute, event, encoded);
      }
    }
    return (is_found != instruction.is_negated) & (key != kAbsentKey);
  }

  /// A short list's last key is read repeatedly, which is cheaper than a mispredicted branch.
  [[gnu::always_inline]] bool is_among(Key key, std::size_t count) {
    const char* last = at + (count - 1) * sizeof(Key);
    bool is_found = false;
    do {
#pragma GCC unroll 4
      for (int i = 0; i < 4; ++i, at += sizeof(Key)) is_found |= load<Key>(std::min(at, last)) == key;
    } while (at <= last);
    at = last + sizeof(Key);
    return is_found;
  }

  [[gnu::always_inline]] double calculate(std::size_t operations) {
    std::array<std::uint64_t, Check::Operation::kMaxDepth> stack;
    std::size_t depth = 0, are_integers = 0;
    Number top;
    for (; operations > 0; --operations) {
      const auto operation = take<Check::Operation>();
      const auto opcode = static_cast<Opcode>(operation.opcode);
      if (opcode <= Opcode::real) {
        stack[depth++] = top.bits;
        are_integers = 2 * are_integers + top.is_integer;
        top = opcode == Opcode::attribute ? reader.number(operation.attribute, event)
                                          : Number{take<std::uint64_t>(), opcode == Opcode::integer};
      } else {
        const Number left{stack[--depth], are_integers % 2 != 0};
        are_integers /= 2;
        top = opcode <= Opcode::modulo ? arithmetic(opcode, left, top) : compare_numbers(opcode, left, top);
      }
    }
    return top.real();
  }

  [[gnu::always_inline]] bool passes_constraint(AttributeId attribute, std::size_t keys) {
    ConstraintView constraint{{}, take<Facet>(), take<std::uint8_t>(), take_bytes(keys * sizeof(Key))};
    if (keys == 0) constraint.interval = take<Interval>();
    if (constraint.facet != Facet::infix) return constraint.holds(reader.value(attribute, constraint.facet, event));
    const Bytes text = reader.text(attribute, event);
    if (is_too_long(text, Check::Outcome::needs_filter)) return true;
    if (keys > 1) return constraint.holds(text);
    bool is_found = false;
    for_each_infix(text, constraint.length, [&](Key infix) { is_found |= infix == load<Key>(constraint.keys.data()); });
    return is_found;
  }

  /// Attribute zero means that the step must find its own values.
  [[gnu::noinline]] static bool passes_step(const EventReader& reader, AttributeId attribute, std::size_t event,
                                            Bytes encoded) {
    if (attribute == 0) return run_program(encoded, reader.event(event));
    const Step step = Step::take(encoded);
    const std::optional<Value> value = reader.value(attribute, step.type, event);
    if (!value) return false;
    const Literal literal = Literal::of(*value);
    return (step.op == Op::member ? Members(step).contains(literal) : Range::read(step).contains(literal)) !=
           step.negated;
  }

  /// A test on such a string is taken to pass. The check may still fail for other reasons.
  bool is_too_long(Bytes text, Check::Outcome otherwise) {
    const bool is_long = text.size() > kAssumedStringBytes;
    if (is_long)
      outcome = std::max(outcome, otherwise);
    else
      searched = std::max(searched, text.size());
    return is_long;
  }

  const EventReader& reader;
  std::size_t event;
  std::size_t& searched;
  const char *at, *end;
  Check::Outcome outcome;
  std::uint32_t results = 0;
};

}  // namespace

Check::Outcome Check::run(const EventReader& reader, std::size_t event, std::size_t& searched) const {
  const char* code = reinterpret_cast<const char*>(this + 1);
  CheckRun run{reader, event, searched, code, code + instruction_bytes, at_best};
  for (unsigned kept = 0; run.at < run.end;) {
    const auto instruction = run.take<Instruction>();
    const bool has_passed = run.passes(instruction);
    if (!instruction.is_required)
      run.results |= std::uint32_t{has_passed} << kept++;
    else if (!has_passed)
      return Outcome::fails;
  }
  return run.outcome;
}

void Check::release(Catalog& catalog) const {
  const char* list = reinterpret_cast<const char*>(this + 1) + instruction_bytes;
  for (std::size_t i = 0; i < attributes; ++i)
    catalog.release(catalog.attributes()[load<AttributeId>(list + i * sizeof(AttributeId))]);
}

}  // namespace weir::match
