#pragma once

#include "matching/filter/program.h"
#include "matching/index/check.h"
#include "matching/index/filter_reader.h"

namespace weir::match {

/// Compiles filters into checks. The Placer owns it.
class CheckWriter {
 public:
  CheckWriter(Pool& pool, Catalog& catalog) : pool_(pool), catalog_(catalog), attributes_(catalog) {}

  /// `check` supplies the tag, the handle and `may_repeat`. The reader must have read the filter.
  Link write(Check check, const Filter& filter, const FilterReader& reader);
  /// For a filter that accepts every event that leads to its check.
  Link write_empty(Check check);
  void erase(Link link);

 private:
  using Instruction = Check::Instruction;
  /// What the code for a condition does: if its result is `when` it jumps to a label, and otherwise it goes on.
  struct Jump {
    bool when = false;
    std::uint32_t label = 0;  ///< Label zero fails the check.
  };

  /// Takes back what `write` wrote if it did not all fit, and says whether it did.
  bool attempt(auto write);
  /// Writes an AND or an OR. write_part(jump) writes the next of its parts.
  void write_parts(Op all_or_any, std::size_t count, Jump jump, auto write_part);
  /// Says whether all of them fitted.
  bool write_terms(const FilterReader& reader);
  void write_alternatives(const TermMasks& terms, Jump jump);
  void write_condition(const Condition& condition, Jump jump);
  void write_keys(EventReader::Source source, Bytes keys, bool is_negated, Jump jump);
  void write_steps(Op all_or_any, Bytes steps, Jump jump);
  /// These fail if only the remainder can make the test.
  bool write_test(const Step& step, Jump jump);
  bool write_members(const Step& step, EventReader::Source source, Jump jump);
  bool write_arithmetic(const Step& step, Jump jump);
  bool write_operations(const char*& node, std::size_t depth, std::size_t& count);

  void append(Instruction::Op op, EventReader::Source source, Jump jump);
  void append(Instruction::Op op, EventReader::Source source, Jump jump, std::size_t count, bool is_negated,
              Bytes operand);
  bool has_condition_on(Bytes name) const;
  AttributeId number_for(Bytes name);

  Pool& pool_;
  Catalog& catalog_;
  Holder<Attribute> attributes_;
  std::span<const Condition> conditions_;  ///< Of the filter being written.
  Buffer code_, operand_;
  std::vector<std::uint32_t> labels_;                           ///< The target of each.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> jumps_;  ///< Each instruction's offset and label.
  std::size_t scans_ = 0;
  bool fits_ = true;
};

}  // namespace weir::match
