#include "matching/index/check_writer.h"

#include <cmath>

#include "base/same_bytes.h"

namespace weir::match {
namespace {

constexpr std::size_t kMaxInstructionBytes = 1008, kMaxResults = 32;
constexpr Work kWorkOfALine = 10, kMostWorkOfSteps = 3000;

/// Rounding never reverses two numbers, so only those that round to a bound are in doubt.
Interval surely_passing(const Step& step) {
  if (step.op != Op::range || step.type != Facet::number || step.negated) return {1, 0};
  const Range range = Range::read(step);
  Interval sure;
  if (range.low_end != Range::End::none) sure.low = std::nextafter(range.low.nearest, sure.high);
  if (range.high_end != Range::End::none) sure.high = std::nextafter(range.high.nearest, -Interval::kInfinity);
  return sure;
}

}  // namespace

bool CheckWriter::attempt(auto write) {
  const std::size_t bytes = code_.size(), results = results_;
  fits_ = true;
  write();
  if (fits_ && code_.size() <= kMaxInstructionBytes) return true;
  code_.shrink_to(bytes);
  results_ = results;
  return false;
}

Link CheckWriter::write(Check check, const Filter& filter, const FilterReader& reader) {
  code_.clear();
  results_ = scans_ = read_ahead_ = 0;
  check.at_best = reader.is_complete() ? Check::Outcome::passes : Check::Outcome::needs_filter;
  write_terms(reader, check);
  if (const Bytes remainder = reader.remainder(); !remainder.empty()) {
    const Footprint footprint = filter.footprint();
    if (remainder.size() <= 4 * kMaxInstructionBytes &&
        footprint.work_to_check(kAssumedStringBytes) <= kMostWorkOfSteps &&
        attempt([&] { write_steps(remainder, /*is_required=*/true); })) {
      check.work = footprint.work_to_check(0);
      scans_ = footprint.work_to_check(1) - check.work;
    } else {
      check.at_best = std::max(check.at_best, Check::Outcome::needs_remainder);
    }
  }
  check.instruction_bytes = code_.size();
  check.attributes = attributes_.all().size();
  check.scans = std::min<std::size_t>(scans_, UINT8_MAX);
  check.work = std::max<Work>(check.work, kWorkOfALine * (1 + check.lines()));
  for (Attribute* attribute : attributes_.all()) {
    ++attribute->uses;
    code_.append_fixed(attribute->id);
  }
  attributes_.clear();

  const Pool::Line line = pool_.allocate(check.lines());
  store(pool_[line], check);
  store_bytes(pool_[line] + sizeof check, code_.view());
  return link_to_check(line, sizeof check + std::max<std::size_t>(check.instruction_bytes, read_ahead_));
}

void CheckWriter::erase(Link link) {
  const Check& check = check_at(pool_, link);
  check.release(catalog_);
  pool_.free(line_of(link), check.lines());
}

// Here a term is a mask of the reader's conditions. Those that all terms have are required, and each of the others is
// tested once.
void CheckWriter::write_terms(const FilterReader& reader, Check& check) {
  const std::span<const Condition> conditions = reader.conditions();
  if (conditions.size() > 64) {
    check.at_best = Check::Outcome::needs_filter;
    return;
  }
  boost::container::static_vector<std::uint64_t, kMaxTerms> terms;
  for (std::size_t i = 0; i < reader.terms(); ++i) {
    std::uint64_t term = 0;
    for (const Condition* each : reader.term(i)) term |= std::uint64_t{!each->is_implied} << (each - conditions.data());
    // A term that has all the conditions of another adds nothing.
    if (std::ranges::any_of(terms, [&](std::uint64_t other) { return !(other & ~term); })) continue;
    terms.erase(std::remove_if(terms.begin(), terms.end(), [&](std::uint64_t other) { return !(term & ~other); }),
                terms.end());
    terms.push_back(term);
  }
  std::uint64_t in_all = ~0ull, in_any = 0;
  for (const std::uint64_t term : terms) {
    in_all &= term;
    in_any |= term;
  }

  bool is_whole = true;
  for (std::uint64_t rest = in_all & in_any; rest; rest &= rest - 1)
    is_whole &= attempt([&] { write_condition(conditions[std::countr_zero(rest)], /*is_required=*/true); });
  is_whole &= terms.size() <= 1 || attempt([&] {
                std::array<Results, kMaxTerms> choices{};
                for (std::uint64_t rest = in_any & ~in_all; rest; rest &= rest - 1) {
                  const int index = std::countr_zero(rest);
                  const Results result = write_condition(conditions[index], /*is_required=*/false);
                  for (std::size_t i = 0; i < terms.size(); ++i) choices[i] |= result * (terms[i] >> index & 1);
                }
                write_any_of(std::span(choices).first(terms.size()), /*is_required=*/true);
              });
  if (!is_whole) check.at_best = Check::Outcome::needs_filter;
}

CheckWriter::Results CheckWriter::write_condition(const Condition& condition, bool is_required) {
  using enum Instruction::Op;
  const Feature feature = condition.feature;
  const std::size_t count = condition.size();
  if (Attribute& attribute = catalog_.attributes()[feature.attribute];
      !std::ranges::count(attributes_.all(), &attribute))
    attributes_.retain(attribute);

  Instruction::Op op = constraint;
  if (feature.facet == Facet::presence)
    op = present;
  else if (feature.is_of_integers())
    op = integers;
  else if (feature.facet == Facet::number && !feature.is_set)
    op = condition.is_band() ? between : condition.has_high() ? at_most : at_least;
  else if (feature.facet == Facet::text ? text_of(condition.key(count - 1)).has_value()
                                        : feature.facet <= Facet::boolean)
    op = among;
  if (op == present && count == 2) return 0;

  const bool is_negated = op == present ? condition.key(0) == 0 : condition.is_negated;
  const Results result =
      begin(op, is_required, is_negated, count, EventReader::source(feature.attribute, feature.facet));
  if (!fits_ || op == present) return result;
  if (op == constraint) code_.append_fixed(std::array{std::uint8_t(feature.facet), feature.length});
  code_.append(condition.keys);
  if (count == 0 && op != at_most) code_.append_fixed(condition.interval.low);
  if (count == 0 && op != at_least) code_.append_fixed(condition.interval.high);
  if (feature.facet == Facet::infix) scans_ += std::bit_width(count);
  return result;
}

CheckWriter::Results CheckWriter::write_steps(Bytes steps, bool is_required) {
  Results all = 0;
  while (!steps.empty() && fits_) {
    const Bytes from = steps;
    const Step step = Step::take(steps);
    if (step.op == Op::all) {
      all |= write_steps(step.operand, is_required);
    } else if (step.op == Op::any) {
      boost::container::small_vector<Results, 8> choices;
      for (Bytes rest = step.operand; !rest.empty();) {
        const Bytes choice = rest;
        Step::take(rest);
        choices.push_back(write_steps(choice.substr(0, choice.size() - rest.size()), /*is_required=*/false));
      }
      all |= write_any_of({choices.data(), choices.size()}, is_required);
    } else {
      all |= write_test(step, from.substr(0, from.size() - steps.size()), is_required);
    }
  }
  return all;
}

CheckWriter::Results CheckWriter::write_test(const Step& step, Bytes encoded, bool is_required) {
  const bool has_name = !is_expression(step.attribute);
  if (const auto result = has_name ? std::nullopt : write_arithmetic(step, is_required)) return *result;
  const EventReader::Source source = has_name ? EventReader::source(number_for(step.attribute), step.type) : 0;
  const auto write_text = [&](Bytes text) {
    fits_ &= text.size() <= UINT8_MAX;
    code_.append_fixed<std::uint8_t>(text.size());
    code_.append(text);
  };
  Results result = 0;
  if (has_name && step.op == Op::present) {
    result = begin(Instruction::Op::present, is_required, step.negated, 0, source);
  } else if (has_name && step.op == Op::like) {
    result = begin(Instruction::Op::like, is_required, step.negated, 0, source);
    write_text(step.operand);
    read_ahead_ = code_.size() + 32;
  } else if (const Members members(step); has_name && step.op == Op::member && step.type == Facet::text) {
    result = begin(Instruction::Op::texts, is_required, step.negated, members.size(), source);
    for (std::size_t i = 0; i < members.size(); ++i) write_text(members[i].text);
  } else {
    result = begin(Instruction::Op::step, is_required, false, 0, source);
    code_.append_fixed(has_name ? surely_passing(step) : Interval{1, 0});
    code_.append_fixed<std::uint16_t>(encoded.size());
    code_.append(encoded);
  }
  return result;
}

CheckWriter::Results CheckWriter::write_any_of(std::span<const Results> choices, bool is_required) {
  const Results result = begin(Instruction::Op::any_of, is_required, false, choices.size(), 0);
  for (const Results choice : choices) code_.append_fixed(choice);
  return result;
}

std::optional<CheckWriter::Results> CheckWriter::write_arithmetic(const Step& step, bool is_required) {
  const std::optional<Interval> interval = exact_interval(step);
  const char* node = step.attribute.data() + kExpressionMark.size();
  std::size_t count = 0;
  operations_.clear();
  if (!interval || !write_operations(node, 0, count)) return std::nullopt;
  if (ExpressionNode::root_of(step.attribute).opcode() >= Opcode::order) {
    unsigned passing = 0;
    for (const int order : {-1, 0, 1}) passing |= unsigned{interval->contains(order) != step.negated} << (order + 1);
    const Results result = begin(Instruction::Op::comparison, is_required, false, count, passing);
    code_.append(operations_.view());
    return result;
  }
  const Results result = begin(Instruction::Op::arithmetic, is_required, step.negated, count, 0);
  code_.append(operations_.view());
  code_.append_fixed(*interval);
  return result;
}

/// Writes one node and steps past it. `depth` values are on the stack. Fails if more than numbers may be involved.
bool CheckWriter::write_operations(const char*& node, std::size_t depth, std::size_t& count) {
  const auto write = [&](Opcode opcode, AttributeId attribute) {
    operations_.append_fixed(Check::Operation{static_cast<std::uint8_t>(opcode), attribute});
    return ++count <= Instruction::kMaxCount;
  };
  const auto opcode = static_cast<Opcode>(*node++);
  if (depth == Check::Operation::kMaxDepth) return false;
  if (opcode == Opcode::attribute) {
    const Bytes name(node + 1, static_cast<std::uint8_t>(*node));
    node += 1 + name.size();
    return write(opcode, number_for(name));
  }
  if (opcode == Opcode::integer || opcode == Opcode::real) {
    write(opcode, 0);
    operations_.append({std::exchange(node, node + sizeof(double)), sizeof(double)});
    return true;
  }
  if (opcode == Opcode::negate) {
    write(Opcode::integer, 0);
    operations_.append_fixed(std::int64_t{0});
    return write_operations(node, depth + 1, count) && write(Opcode::subtract, 0);
  }
  if (opcode < Opcode::add || opcode > Opcode::equality) return false;
  const bool is_left_a_name = static_cast<Opcode>(*node) == Opcode::attribute;
  if (!write_operations(node, depth, count)) return false;
  if (opcode >= Opcode::order && is_left_a_name && static_cast<Opcode>(*node) == Opcode::attribute) return false;
  return write_operations(node, depth + 1, count) && write(opcode, 0);
}

CheckWriter::Results CheckWriter::begin(Instruction::Op op, bool is_required, bool is_negated, std::size_t count,
                                        EventReader::Source source) {
  code_.append_fixed(Instruction{op, is_required, is_negated, static_cast<std::uint32_t>(count), source});
  fits_ &=
      count <= Instruction::kMaxCount && source <= Instruction::kMaxSource && (is_required || results_ < kMaxResults);
  return is_required || !fits_ ? 0 : 1u << results_++;
}

AttributeId CheckWriter::number_for(Bytes name) {
  for (const Attribute* attribute : attributes_.all())
    if (same_bytes(attribute->name, name)) return attribute->id;
  fits_ &= attributes_.all().size() < UINT8_MAX;
  const AttributeId id = fits_ ? attributes_.acquire(name).id : 0;
  fits_ &= id <= Instruction::kMaxSource / 4;
  return id;
}

}  // namespace weir::match
