#include "matching/filter/program.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/same_bytes.h"
#include "matching/filter/arrays.h"
#include "matching/filter/expression.h"
#include "matching/filter/like.h"

namespace weir {
namespace {

/// A literal takes this much in a table. Strings follow the table, and so do digits, with a zero byte at their end.
constexpr std::size_t kSlotBytes = 12;
/// A number with digits has no residual. In its place is their offset plus this, which is above any residual.
constexpr std::int32_t kHasDigits = 1 << 16;
/// Up to this many strings are quicker to compare in turn than to search.
constexpr std::size_t kFewTexts = 8;

bool has_digits(const Literal& literal) { return literal.type == Facet::number && !literal.text.empty(); }

void write_table(Buffer& out, std::span<const Literal> literals) {
  std::size_t bytes = literals.size() * kSlotBytes;
  for (const Literal& literal : literals) bytes += literal.text.size() + has_digits(literal);
  char* const table = out.room(bytes);
  char *slot = table, *text = table + literals.size() * kSlotBytes;
  for (const Literal& literal : literals) {
    const bool is_text = literal.type == Facet::text;
    store<std::uint64_t>(slot, is_text ? text - table : std::bit_cast<std::uint64_t>(literal.nearest));
    store(slot + sizeof(double), is_text ? static_cast<std::int32_t>(literal.text.size()) : literal.residual);
    if (has_digits(literal)) store<std::int32_t>(slot + sizeof(double), kHasDigits + (text - table));
    slot += kSlotBytes;
    text = store_short_bytes(text, literal.text);
    if (has_digits(literal)) *text++ = '\0';
  }
  out.commit(bytes);
}

Literal read_table(const char* table, Facet type, std::size_t index) {
  const char* slot = table + index * kSlotBytes;
  const auto small = load<std::int32_t>(slot + sizeof(double));
  if (type == Facet::text) return {.text = Bytes(table + load<std::uint64_t>(slot), small)};
  if (small >= kHasDigits) [[unlikely]]
    return {type, load<double>(slot), 0, table + (small - kHasDigits)};
  return {type, load<double>(slot), small};
}

/// order(literal) says how the value compares with it.
bool is_member(const Members& members, auto order) {
  std::size_t first = 0;
  for (std::size_t count = members.size(); count > 1; count -= count / 2)
    if (order(members[first + count / 2]) >= 0) first += count / 2;
  return order(members[first]) == 0;
}

bool is_within(const Range& range, auto order) {
  using enum Range::End;
  return (range.low_end == none || (range.low_end == open ? order(range.low) > 0 : order(range.low) >= 0)) &&
         (range.high_end == none || (range.high_end == open ? order(range.high) < 0 : order(range.high) <= 0));
}

/// A double may have hundreds of digits, and a few more than the number has nearly always decide.
std::strong_ordering compare_with_its_double(const Literal& number) {
  constexpr std::size_t kMostDigits = 309, kFewMore = 8;
  const auto compare_rounded = [&](std::size_t decimals) {
    char printed[kMostDigits + 8];
    char* const end = std::to_chars(printed, std::end(printed), std::abs(number.nearest), std::chars_format::scientific,
                                    static_cast<int>(decimals))
                          .ptr;
    printed[1] = printed[0];  // In place of the point.
    return compare_close_decimals(number.text, {printed + 1, std::find(printed + 1, end, 'e')}, number.nearest);
  };
  const std::strong_ordering order = compare_rounded(std::min(number.text.size() + kFewMore, kMostDigits));
  return order != 0 ? order : compare_rounded(kMostDigits);
}

[[gnu::noinline]] bool holds_for_large_number(Step test, Literal value, const EventView& event) {
  if (const auto text = event.find_text(test.attribute); text && value.residual == 0 && is_written_whole(*text))
    value.text = *text;
  if (compare_by_digits(value, Literal::of(INT64_MIN)) == 0) value.text = {};  // It fits 64 bits.
  const auto order = [&](const Literal& literal) {
    return has_digits(value) ? compare_by_digits(value, literal) : value <=> literal.without_digits();
  };
  return test.op == Op::member ? is_member(Members(test), order) : is_within(Range::read(test), order);
}

bool holds(const Step& step, const Literal& value, const EventView& event) {
  if (value.is_large()) [[unlikely]]
    return holds_for_large_number(step, value, event);
  if (step.op == Op::member) return Members(step).contains(value);
  return step.op == Op::range ? Range::read(step).contains(value) : like(value.text, step.operand);
}

[[gnu::noinline]] bool expression_passes(Step step, const EventView& event) {
  const std::optional<Value> value = evaluate_expression(step.attribute, event);
  if (step.op == Op::present) return value.has_value() != step.negated;
  return value && holds(step, Literal::of(*value), event) != step.negated;
}

bool passes_test(const Step& step, const EventView& event) {
  if (is_expression(step.attribute)) [[unlikely]]
    return expression_passes(step, event);
  for (auto at = event.begin_values(); at != event.end(); ++at) {
    if (!same_bytes(at.name(), step.attribute)) continue;
    if (step.op == Op::present) return !step.negated;
    const Literal value =
        at.type() == Type::string ? Literal{.text = event.text(at.index())} : Literal::of((*at).value);
    // A second value may have the right type.
    if (value.type == step.type) return holds(step, value, event) != step.negated;
  }
  return step.op == Op::present && step.negated;
}

/// Whether all the steps pass or, if `any`, one of them. Its callees are inlined, because passing a Step or a Literal
/// through memory stalls the processor.
[[gnu::flatten]] bool pass(Bytes steps, bool any, const EventView& event) {
  while (!steps.empty()) {
    const Step step = Step::take(steps);
    const bool is_test = step.op != Op::all && step.op != Op::any;
    if ((is_test ? passes_test(step, event) : pass(step.operand, step.op == Op::any, event)) == any) return any;
  }
  return !any;
}

bool is_portable_table(Bytes table, Facet type, std::size_t count) {
  if (count == 0 || count > table.size() / kSlotBytes) return false;
  for (const char* slot = table.data(); count > 0; --count, slot += kSlotBytes) {
    const auto word = load<std::uint64_t>(slot);
    const auto small = load<std::int32_t>(slot + sizeof(double));
    const auto number = std::bit_cast<double>(word);
    const bool is_sound = type == Facet::text      ? word <= table.size() && small >= 0 && word + small <= table.size()
                          : type == Facet::boolean ? (number == 0 || number == 1) && small == 0
                                                   : !std::isnan(number) && small < kHasDigits;
    if (!is_sound) return false;
  }
  return true;
}

bool is_portable_test(const Step& test) {
  const Bytes attribute = test.attribute, operand = test.operand;
  const bool has_attribute = is_expression(attribute)
                                 ? is_well_formed(attribute) && (test.op == Op::present || test.type == Facet::number)
                                 : !attribute.empty() && attribute.size() <= kMaxAttributeNameBytes;
  if (!has_attribute || test.type > Facet::boolean) return false;
  if (test.op == Op::present) return operand.empty();
  if (test.op == Op::like) return test.type == Facet::text && has_wildcard(operand);
  if (test.op == Op::range) {
    const auto is_an_end = [](char byte) { return static_cast<Range::End>(byte) <= Range::End::closed; };
    return test.type != Facet::boolean && operand.size() > 2 && std::ranges::all_of(operand.substr(0, 2), is_an_end) &&
           is_portable_table(operand.substr(2), test.type, 2);
  }
  const Members members(test);
  if (operand.size() < sizeof(std::uint32_t) ||
      !is_portable_table(operand.substr(sizeof(std::uint32_t)), test.type, members.size()))
    return false;
  for (std::size_t index = 1; index < members.size(); ++index)
    if (members[index] < members[index - 1]) return false;
  return true;
}

bool are_portable(Bytes steps, int levels_left) {
  while (!steps.empty()) {
    if (steps.size() < sizeof(StepHeader)) return false;
    const auto header = load<StepHeader>(steps.data());
    const std::size_t bytes = sizeof header + header.attribute_bytes + std::size_t{header.operand_bytes};
    if (header.op >= Op::shared || bytes > steps.size()) return false;
    const Step step = Step::take(steps);
    if (step.op != Op::all && step.op != Op::any) {
      if (!is_portable_test(step)) return false;
    } else if (levels_left == 0 || !step.attribute.empty() || !are_portable(step.operand, levels_left - 1) ||
               (step.negated && !(step.is_unknown() && step.operand.empty()))) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool is_portable_program(Bytes program) {
  constexpr int kMostLevels = 32;
  return are_portable(program, kMostLevels);
}

Literal Literal::of(const Value& value) {
  if (const auto* text = std::get_if<Bytes>(&value)) return {.text = *text};
  if (const auto* real = std::get_if<double>(&value)) return {Facet::number, *real};
  if (const auto* boolean = std::get_if<bool>(&value)) return {Facet::boolean, *boolean ? 1.0 : 0.0};
  const auto integer = std::get<std::int64_t>(value);
  const auto nearest = static_cast<double>(integer);
  // The largest integers round up to 2^63, which is not one of them.
  const std::int64_t residual =
      nearest < 0x1p63 ? integer - static_cast<std::int64_t>(nearest) : integer - INT64_MAX - 1;
  return {Facet::number, nearest, static_cast<std::int32_t>(residual)};
}

std::int64_t Literal::integer() const {
  return nearest < 0x1p63 ? static_cast<std::int64_t>(nearest) + residual : INT64_MAX + (residual + 1);
}

std::partial_ordering compare_by_digits(const Literal& one, const Literal& other) {
  if (const auto order = one.without_digits() <=> other.without_digits(); order != 0 || !one.is_large()) return order;
  if (has_digits(one) == has_digits(other)) return compare_close_decimals(one.text, other.text, one.nearest);
  return has_digits(one) ? compare_with_its_double(one) : 0 <=> compare_with_its_double(other);
}

Key Literal::key() const {
  return type == Facet::text ? text_key(text) : type == Facet::number ? number_key(nearest) : nearest != 0;
}

bool Literal::has_own_key() const { return text.size() <= kMaxPlainKeyBytes && std::abs(nearest) < 0x1p53; }

// If encode_if_plain() inlines this sort, it takes a quarter of an hour to compile with sanitizers.
[[gnu::noinline]] void Members::write(Buffer& out, std::span<Literal> literals) {
  std::ranges::sort(
      literals, [](const Literal& a, const Literal& b) { return a.is_large() ? compare_by_digits(a, b) < 0 : a < b; });
  out.append_fixed(static_cast<std::uint32_t>(literals.size()));
  write_table(out, literals);
}

Literal Members::operator[](std::size_t index) const {
  return read_table(bytes_.data() + sizeof(std::uint32_t), type_, index);
}

bool Members::contains(const Literal& value) const {
  if (type_ == Facet::text && size() <= kFewTexts) {
    for (std::size_t i = 0; i < size(); ++i)
      if (same_bytes((*this)[i].text, value.text)) return value.type == type_;
    return false;
  }
  return is_member(*this, [&](const Literal& member) { return value <=> member; });
}

void Range::write(Buffer& out) const {
  out.append_fixed(low_end);
  out.append_fixed(high_end);
  write_table(out, std::array{low_end == End::none ? low.without_digits() : low,
                              high_end == End::none ? high.without_digits() : high});
}

Range Range::read(const Step& step) {
  const char* bytes = step.operand.data();
  return {load<End>(bytes), load<End>(bytes + 1), read_table(bytes + 2, step.type, 0),
          read_table(bytes + 2, step.type, 1)};
}

bool Range::contains(const Literal& value) const {
  return is_within(*this, [&](const Literal& bound) { return value <=> bound; });
}

bool run_program(Bytes program, EventView event) {
  return test_unfolded(event, [program](const EventView& plain) { return pass(program, false, plain); });
}

}  // namespace weir
