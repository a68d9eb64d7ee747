#include "matching/index/check.h"

#include "base/lanes.h"
#include "base/same_bytes.h"
#include "matching/filter/constraint_view.h"
#include "matching/filter/like.h"
#include "matching/index/infixes.h"

namespace weir::match {
namespace {

/// For each of the first four operations and each value of `jumps_if`, a bit for each of the ways in which a key can
/// compare with two others. See lanes::compare_two().
constexpr auto kJumpsByComparison = [] {
  std::array<std::uint16_t, 8> table{};
  for (unsigned way = 0; way < 16; ++way) {
    const bool is_between = (way & 9) == 9, is_either = (way & way >> 2) != 0, is_present = way != 0;
    const bool results[] = {is_between, is_present && !is_between, is_either, is_present && !is_either};
    for (unsigned op = 0; op < 4; ++op) table[2 * op + results[op]] |= 1 << way;
  }
  return table;
}();

/// Arithmetic that takes integers for doubles. Its result is the exact one's while `largest` stays small enough.
struct QuickArithmetic {
  static constexpr double kLargestExact = 0x1p52;

  double attribute(const EventReader& reader, AttributeId id, std::size_t event) {
    return note(number_of(reader.keys(EventReader::source(id, Facet::number))[event]));
  }
  double constant(Number number) { return note(number.real()); }
  double apply(Opcode opcode, double left, double right) {
    if (opcode == Opcode::multiply) return note(left * right);
    if (opcode <= Opcode::subtract) return note(opcode == Opcode::add ? left + right : left - right);
    if (opcode != Opcode::order) return note(INFINITY);
    return std::isnan(left - right) ? NAN : double((left > right) - (left < right));
  }
  double note(double number) {
    largest = std::max(largest, std::abs(number));
    return number;
  }

  double largest = 0;
};

struct ExactArithmetic {
  static Number attribute(const EventReader& reader, AttributeId id, std::size_t event) {
    return reader.number(id, event);
  }
  static Number constant(Number number) { return number; }
  static Number apply(Opcode opcode, Number left, Number right) {
    return opcode <= Opcode::modulo ? arithmetic(opcode, left, right) : compare_numbers(opcode, left, right);
  }
};

/// The tests that have Details, for one run of a check.
struct DetailedTests {
  using Instruction = Check::Instruction;

  [[gnu::noinline]] bool passes(Instruction instruction, Check::Details details, const char* at) {
    using enum Instruction::Op;
    const Key key = reader.keys(instruction.source)[event];
    const AttributeId attribute = instruction.source / 4;
    const auto unless_negated = [&](bool is_found) { return (is_found != details.is_negated) & (key != kAbsentKey); };
    switch (instruction.op) {
      case keys:
        return unless_negated(is_among(key, details.count, at));
      case integers:
        return unless_negated(is_among(integer_key(reader.number(attribute, event)), details.count, at));
      case present:
        return reader.has(attribute, event) != details.is_negated;
      case texts:
        return unless_negated(is_among(reader.text(attribute, event), details.count, at));
      case like: {
        const Bytes text = reader.text(attribute, event);
        return is_too_long(text, Check::Outcome::needs_remainder) ||
               unless_negated(weir::like(text, {at, details.bytes}));
      }
      case arithmetic:
      case comparison: {
        QuickArithmetic quick;
        double result = calculate(quick, details.count, at);
        if (quick.largest > QuickArithmetic::kLargestExact) result = calculate_exactly(details.count, at);
        if (instruction.op == comparison)
          return instruction.source & ((result < 0) + 2 * (result == 0) + 4 * (result > 0));
        const auto [low, high] = load<Interval>(at + details.bytes - sizeof(Interval));
        return (((low <= result) & (result <= high)) != details.is_negated) & !std::isnan(result);
      }
      case constraint:
        return passes_constraint(attribute, details.count, at);
      case range:
        return unless_negated(
            Range::read({.operand = {at, details.bytes}}).contains({.text = reader.text(attribute, event)}));
      case rounded: {
        const auto interval = load<Interval>(at);
        if (number_of(key) != interval.low && number_of(key) != interval.high)
          return unless_negated(interval.contains(number_of(key)));
        [[fallthrough]];
      }
      default:
        return leave_to(Check::Outcome::needs_remainder);
    }
  }

  static bool is_among(Key key, std::size_t count, const char* keys) {
    bool is_found = false;
    for (std::size_t i = 0; i < count; ++i) is_found |= load<Key>(keys + i * sizeof(Key)) == key;
    return is_found;
  }

  static bool is_among(Bytes text, std::size_t count, const char* list) {
    constexpr std::size_t kAtOnce = 16;
    const auto wanted = char(Check::fingerprint(text));
    for (std::size_t first = 0; first < count; first += kAtOnce) {
      unsigned alike = lanes::equal(list + first, wanted);
      for (alike &= (1u << std::min(count - first, kAtOnce)) - 1; alike; alike &= alike - 1) {
        const std::size_t index = first + std::countr_zero(alike);
        const auto [from, to] = load<std::array<std::uint16_t, 2>>(list + count + index * sizeof(std::uint16_t));
        if (same_bytes({list + from, list + to}, text)) return true;
      }
    }
    return false;
  }

  template <class Arithmetic, class Value = decltype(Arithmetic().constant({}))>
  [[gnu::always_inline]] Value calculate(Arithmetic& arithmetic, std::size_t operations, const char* at) const {
    std::array<Value, Check::Operation::kMaxDepth> stack;
    Value top{};
    for (std::size_t depth = 0; operations > 0; --operations) {
      const auto operation = load<Check::Operation>(std::exchange(at, at + sizeof(Check::Operation)));
      const auto opcode = static_cast<Opcode>(operation.opcode);
      if (opcode > Opcode::real) {
        top = arithmetic.apply(opcode, stack[--depth], top);
      } else if (opcode == Opcode::attribute) {
        stack[depth++] = std::exchange(top, arithmetic.attribute(reader, operation.attribute, event));
      } else {
        const Number constant{load<std::uint64_t>(std::exchange(at, at + sizeof(double))), opcode == Opcode::integer};
        stack[depth++] = std::exchange(top, arithmetic.constant(constant));
      }
    }
    return top;
  }
  [[gnu::noinline]] double calculate_exactly(std::size_t operations, const char* at) const {
    ExactArithmetic exact;
    return calculate(exact, operations, at).real();
  }

  [[gnu::noinline]] bool passes_constraint(AttributeId attribute, std::size_t keys, const char* at) {
    ConstraintView constraint{{}, Facet(at[0]), std::uint8_t(at[1]), {at + 2, keys * sizeof(Key)}};
    if (keys == 0) constraint.interval = load<Interval>(at + 2);
    if (constraint.facet != Facet::infix) return constraint.holds(reader.value(attribute, constraint.facet, event));
    const Bytes text = reader.text(attribute, event);
    if (is_too_long(text, Check::Outcome::needs_filter)) return true;
    const Key first = load<Key>(constraint.keys.data());
    if (const std::optional<Bytes> infix = text_of(first);
        keys == 1 && infix && infix->size() == constraint.length && text_key(*infix) == first)
      return find_bytes(text, *infix) != Bytes::npos;
    // A Bloom filter of one word spares most of the searches.
    const auto bit_of = [](Key key) { return std::uint64_t{1} << (key * SplitMix::kStep >> 58); };
    std::uint64_t bits = 0;
    for (std::size_t i = 0; i < keys; ++i) bits |= bit_of(load<Key>(constraint.keys.data() + i * sizeof(Key)));
    bool is_found = false;
    for_each_infix(text, constraint.length,
                   [&](Key infix) { is_found |= (bits & bit_of(infix)) && constraint.admits(infix); });
    return is_found;
  }

  /// The test is taken to pass. The check may still fail for other reasons.
  bool leave_to(Check::Outcome part) {
    outcome = std::max(outcome, part);
    return true;
  }
  bool is_too_long(Bytes text, Check::Outcome otherwise) {
    if (text.size() > kAssumedStringBytes) return leave_to(otherwise);
    searched = std::max(searched, text.size());
    return false;
  }

  const EventReader& reader;
  std::size_t event;
  std::size_t& searched;
  Check::Outcome outcome;
};

}  // namespace

std::uint8_t Check::fingerprint(Bytes text) {
  if (text.size() <= kMaxPlainKeyBytes) return text_key(text) * SplitMix::kStep >> 56;
  const auto word_at = [&](std::size_t at) { return load<std::uint64_t>(text.data() + at); };
  const std::size_t last = text.size() - sizeof(std::uint64_t);
  return (word_at(0) + std::rotr(word_at(last / 2), 19) + std::rotr(word_at(last), 41)) * SplitMix::kStep >> 56;
}

// A simple test is run even if it has been jumped over, and is then ignored. That is cheaper than a mispredicted
// branch. The keys of short strings and of booleans compare as the tiny doubles that they look like.
Check::Outcome Check::run(const EventReader& reader, std::size_t event, std::size_t& searched) const {
  constexpr std::size_t kUnit = sizeof(Instruction);
  DetailedTests detailed{reader, event, searched, at_best};
  std::size_t resume = 0;
  for (std::size_t at = 0, end = instruction_bytes / kUnit; at < end;) {
    const char* const code = instructions() + at * kUnit;
    const auto instruction = load<Instruction>(code);
    if (const unsigned kind = load<std::uint8_t>(code) % 32; kind < kJumpsByComparison.size()) [[likely]] {
      const unsigned way = lanes::compare_two(code + kUnit, number_of(reader.keys(instruction.source)[event]));
      const std::size_t jumps = kJumpsByComparison[kind] >> way & (at >= resume);
      resume = std::max(resume, jumps * instruction.target);
      at += 1 + 2 * sizeof(Key) / kUnit;
    } else if (at < resume) {
      at = resume;
    } else {
      const auto details = load<Details>(code + kUnit);
      const std::size_t jumps = detailed.passes(instruction, details, code + 2 * kUnit) == instruction.jumps_if;
      resume = jumps * instruction.target;
      at += 2 + (details.bytes + kUnit - 1) / kUnit;
    }
  }
  return Outcome(std::uint8_t(detailed.outcome) * (resume != Instruction::kFail));
}

void Check::release(Catalog& catalog) const {
  const char* list = instructions() + instruction_bytes;
  for (std::size_t i = 0; i < attributes; ++i)
    catalog.release(catalog.attributes()[load<AttributeId>(list + i * sizeof(AttributeId))]);
}

}  // namespace weir::match
