#include "matching/index/check_writer.h"

#include <cmath>

#include "base/same_bytes.h"

namespace weir::match {
namespace {

constexpr std::size_t kMaxInstructionBytes = (Check::Instruction::kFail - 1) * sizeof(Check::Instruction);
constexpr std::size_t kMostKeysInPairs = 8;
constexpr Work kWorkOfALine = 10, kMostWorkOfSteps = 3000;

}  // namespace

bool CheckWriter::attempt(auto write) {
  const std::size_t bytes = code_.size(), jumps = jumps_.size();
  fits_ = true;
  write();
  if (fits_ && code_.size() <= kMaxInstructionBytes) return true;
  code_.shrink_to(bytes);
  jumps_.resize(jumps);
  return false;
}

// One false part settles an AND, and one true part an OR. If none has, the last part's result is that of the whole.
void CheckWriter::write_parts(Op all_or_any, std::size_t count, Jump jump, auto write_part) {
  const bool settling = all_or_any == Op::any;
  if (jump.when == settling || count == 1) {
    for (; count > 0 && fits_; --count) write_part(jump);
  } else if (count == 0) {
    append(Instruction::Op::between, 0, {false, jump.label});
    code_.append_fixed(Interval{1, 0});
  } else {
    const Jump to_end{settling, std::uint32_t(labels_.size())};
    labels_.emplace_back();
    for (; count > 0 && fits_; --count) write_part(count > 1 ? to_end : jump);
    labels_[to_end.label] = code_.size() / sizeof(Instruction);
  }
}

Link CheckWriter::write(Check check, const Filter& filter, const FilterReader& reader) {
  conditions_ = reader.conditions();
  code_.clear();
  jumps_.clear();
  labels_.assign(1, Instruction::kFail);
  scans_ = 0;
  check.at_best = write_terms(reader) && reader.is_complete() ? Check::Outcome::passes : Check::Outcome::needs_filter;
  if (const Bytes remainder = reader.remainder(); !remainder.empty()) {
    const Footprint footprint = filter.footprint();
    if (remainder.size() <= 2 * kMaxInstructionBytes &&
        footprint.work_to_check(kAssumedStringBytes) <= kMostWorkOfSteps &&
        attempt([&] { write_steps(Op::all, remainder, {}); })) {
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
  for (const auto& [offset, label] : jumps_) {
    auto instruction = load<Instruction>(code_.data() + offset);
    instruction.target = labels_[label];
    store(code_.data() + offset, instruction);
  }

  const Pool::Line line = pool_.allocate(check.lines());
  store(pool_[line], check);
  store_bytes(pool_[line] + sizeof check, code_.view());
  return link_to_check(line, sizeof check + check.instruction_bytes);
}

Link CheckWriter::write_empty(Check check) {
  check.at_best = Check::Outcome::passes;
  check.work = kWorkOfALine;
  const Pool::Line line = pool_.allocate(check.lines());
  store(pool_[line], check);
  return link_to_check(line, sizeof check);
}

void CheckWriter::erase(Link link) {
  const Check& check = check_at(pool_, link);
  check.release(catalog_);
  pool_.free(line_of(link), check.lines());
}

bool CheckWriter::write_terms(const FilterReader& reader) {
  if (conditions_.size() > TermMasks::kBits) return false;
  TermMasks::Mask needed = 0;
  for (std::size_t i = 0; i < conditions_.size(); ++i) needed |= TermMasks::Mask{!conditions_[i].is_implied} << i;
  TermMasks terms;
  for (const TermMasks::Mask term : reader.masks()) terms.add(term & needed);
  bool is_whole = true;
  for (TermMasks::Mask rest = terms.in_all(); rest; rest &= rest - 1)
    is_whole &= attempt([&] { write_condition(conditions_[std::countr_zero(rest)], {}); });
  if (terms.size() > 1) is_whole &= attempt([&] { write_alternatives(terms.restricted_to(~terms.in_all()), {}); });
  return is_whole;
}

// Terms that have no factor are divided into those that have some condition, for which that is a factor, and the rest.
void CheckWriter::write_alternatives(const TermMasks& terms, Jump jump) {
  if (terms.size() == 1) {
    TermMasks::Mask rest = *terms.begin();
    return write_parts(Op::all, std::popcount(rest), jump, [&](Jump each) {
      write_condition(conditions_[std::countr_zero(std::exchange(rest, rest & (rest - 1)))], each);
    });
  }
  const TermMasks::Mask factor = terms.in_all() ? terms.in_all() : terms.factor();
  std::array<TermMasks, 2> parts;
  if (~factor)
    parts = {terms.restricted_to(factor), terms.restricted_to(~factor)};
  else
    for (const int divider = std::countr_zero(*terms.begin()); const TermMasks::Mask term : terms)
      parts[term >> divider & 1].add(term);
  std::size_t next = 0;
  write_parts(~factor ? Op::all : Op::any, parts.size(), jump,
              [&](Jump each) { write_alternatives(parts[next++], each); });
}

void CheckWriter::write_condition(const Condition& condition, Jump jump) {
  using enum Instruction::Op;
  const Feature feature = condition.feature;
  const EventReader::Source source = EventReader::source(feature.attribute, feature.facet);
  const std::size_t count = condition.size();
  if (Attribute& attribute = catalog_.attributes()[feature.attribute];
      !std::ranges::count(attributes_.all(), &attribute))
    attributes_.retain(attribute);

  if (feature.facet == Facet::number && !feature.is_set) {
    append(between, source, jump);
    code_.append_fixed(condition.interval);
  } else if (feature.facet == Facet::presence) {
    write_parts(Op::all, count == 1, jump, [&](Jump each) { append(present, source, each, 0, !condition.key(0), {}); });
  } else if (feature.is_of_integers()) {
    append(integers, source, jump, count, false, condition.keys);
  } else if (feature.facet == Facet::text ? text_of(condition.key(count - 1)).has_value()
                                          : feature.facet <= Facet::boolean) {
    write_keys(source, condition.keys, condition.is_negated, jump);
  } else if (count > UINT8_MAX) {
    fits_ = false;
  } else {
    operand_.clear();
    operand_.append_fixed(std::array{std::uint8_t(feature.facet), feature.length});
    operand_.append(condition.keys);
    if (count == 0) operand_.append_fixed(condition.interval);
    append(constraint, source, jump, count, false, operand_.view());
    if (feature.facet == Facet::infix) scans_ += std::bit_width(count);
  }
}

void CheckWriter::write_keys(EventReader::Source source, Bytes keys, bool is_negated, Jump jump) {
  const std::size_t count = keys.size() / sizeof(Key);
  if (count > kMostKeysInPairs) return append(Instruction::Op::keys, source, jump, count, is_negated, keys);
  write_parts(is_negated ? Op::all : Op::any, (count + 1) / 2, jump, [&](Jump each) {
    const std::size_t bytes = std::min(keys.size(), 2 * sizeof(Key));
    append(is_negated ? Instruction::Op::neither : Instruction::Op::either, source, each);
    code_.append_fixed(std::array{load<Key>(keys.data()), load<Key>(keys.data() + bytes - sizeof(Key))});
    keys.remove_prefix(bytes);
  });
}

void CheckWriter::write_steps(Op all_or_any, Bytes steps, Jump jump) {
  std::size_t count = 0;
  for (Bytes rest = steps; !rest.empty(); ++count) Step::take(rest);
  write_parts(all_or_any, count, jump, [&](Jump each) {
    const Step step = Step::take(steps);
    if (step.op == Op::all || step.op == Op::any)
      write_steps(step.op, step.operand, each);
    else if (!write_test(step, each))
      append(Instruction::Op::unknown, 0, each, 0, false, {});
  });
}

// An expression that a term has is computed for every event anyway, and can be read as an attribute is.
bool CheckWriter::write_test(const Step& step, Jump jump) {
  const std::optional<Interval> exact = step.type == Facet::number ? exact_interval(step) : std::nullopt;
  if (is_expression(step.attribute) && !(exact && has_condition_on(step.attribute)))
    return write_arithmetic(step, jump);
  const EventReader::Source source = EventReader::source(number_for(step.attribute), step.type);
  if (exact) {
    append(step.negated ? Instruction::Op::outside : Instruction::Op::between, source, jump);
    code_.append_fixed(*exact);
  } else if (step.op == Op::member) {
    return write_members(step, source, jump);
  } else if (step.op != Op::range) {
    const auto op = step.op == Op::like ? Instruction::Op::like : Instruction::Op::present;
    append(op, source, jump, 0, step.negated, step.operand);
  } else if (step.type == Facet::number) {
    operand_.clear();
    operand_.append_fixed(rounded_interval(Range::read(step)));
    append(Instruction::Op::rounded, source, jump, 0, step.negated, operand_.view());
  } else {
    append(Instruction::Op::range, source, jump, 0, step.negated, step.operand);
  }
  return true;
}

bool CheckWriter::write_members(const Step& step, EventReader::Source source, Jump jump) {
  const Members members(step);
  const auto list_keys = [&](auto key_of) {
    operand_.clear();
    for (std::size_t i = 0; i < members.size(); ++i) {
      if (key_of(members[i]) == kAbsentKey) return false;
      operand_.append_fixed(key_of(members[i]));
    }
    return true;
  };
  if (list_keys(own_key)) {
    write_keys(source, operand_.view(), step.negated, jump);
  } else if (step.type == Facet::number) {
    if (!list_keys(own_integer_key)) return false;
    append(Instruction::Op::integers, source, jump, members.size(), step.negated, operand_.view());
  } else {
    operand_.clear();
    std::size_t offset = members.size() + (members.size() + 1) * sizeof(std::uint16_t);
    for (std::size_t i = 0; i < members.size(); ++i) operand_.append_fixed(Check::fingerprint(members[i].text));
    operand_.append_fixed<std::uint16_t>(offset);
    for (std::size_t i = 0; i < members.size(); ++i)
      operand_.append_fixed<std::uint16_t>(offset += members[i].text.size());
    for (std::size_t i = 0; i < members.size(); ++i) operand_.append(members[i].text);
    append(Instruction::Op::texts, source, jump, members.size(), step.negated, operand_.view());
  }
  return true;
}

bool CheckWriter::write_arithmetic(const Step& step, Jump jump) {
  const std::optional<Interval> interval = exact_interval(step);
  const char* node = step.attribute.data() + kExpressionMark.size();
  std::size_t count = 0;
  operand_.clear();
  if (!interval || !write_operations(node, 0, count)) return false;
  if (ExpressionNode::root_of(step.attribute).opcode() >= Opcode::order) {
    unsigned passing = 0;
    for (const int order : {-1, 0, 1}) passing |= unsigned{interval->contains(order) != step.negated} << (order + 1);
    append(Instruction::Op::comparison, passing, jump, count, false, operand_.view());
  } else {
    operand_.append_fixed(*interval);
    append(Instruction::Op::arithmetic, 0, jump, count, step.negated, operand_.view());
  }
  return true;
}

/// Writes one node and steps past it. `depth` values are on the stack. Fails if more than numbers may be involved.
bool CheckWriter::write_operations(const char*& node, std::size_t depth, std::size_t& count) {
  const auto write = [&](Opcode opcode, AttributeId attribute) {
    operand_.append_fixed(Check::Operation{static_cast<std::uint8_t>(opcode), attribute});
    return ++count <= UINT8_MAX;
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
    operand_.append({std::exchange(node, node + sizeof(double)), sizeof(double)});
    return true;
  }
  if (opcode == Opcode::negate) {
    write(Opcode::integer, 0);
    operand_.append_fixed(std::int64_t{0});
    return write_operations(node, depth + 1, count) && write(Opcode::subtract, 0);
  }
  if (opcode < Opcode::add || opcode > Opcode::equality) return false;
  const bool is_left_a_name = static_cast<Opcode>(*node) == Opcode::attribute;
  if (!write_operations(node, depth, count)) return false;
  if (opcode >= Opcode::order && is_left_a_name && static_cast<Opcode>(*node) == Opcode::attribute) return false;
  return write_operations(node, depth + 1, count) && write(opcode, 0);
}

void CheckWriter::append(Instruction::Op op, EventReader::Source source, Jump jump) {
  fits_ &= source <= Instruction::kMaxSource && code_.size() < kMaxInstructionBytes;
  if (jump.label != 0) jumps_.emplace_back(code_.size(), jump.label);
  code_.append_fixed(Instruction{jump.when, op, Instruction::kFail, source});
}

void CheckWriter::append(Instruction::Op op, EventReader::Source source, Jump jump, std::size_t count, bool is_negated,
                         Bytes operand) {
  fits_ &= count <= UINT8_MAX && operand.size() <= kMaxInstructionBytes;
  if (!fits_) return;
  append(op, source, jump);
  code_.append_fixed(Check::Details{std::uint8_t(count), is_negated, std::uint16_t(operand.size())});
  code_.append(operand);
  code_.append(Bytes("\0\0\0", -operand.size() % sizeof(Instruction)));
}

bool CheckWriter::has_condition_on(Bytes name) const {
  return std::ranges::any_of(conditions_, [&](const Condition& each) {
    return same_bytes(catalog_.attributes()[each.feature.attribute].name, name);
  });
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
