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
  void erase(Link link);

 private:
  using Instruction = Check::Instruction;
  /// A set of the results of instructions. It is empty for those that are required.
  using Results = std::uint32_t;

  /// Takes back what `write` wrote if it did not all fit, and says whether it did.
  bool attempt(auto write);
  void write_terms(const FilterReader& reader, Check& check);
  Results write_condition(const Condition& condition, bool is_required);
  Results write_steps(Bytes steps, bool is_required);
  Results write_test(const Step& step, Bytes encoded, bool is_required);
  Results write_any_of(std::span<const Results> choices, bool is_required);
  std::optional<Results> write_arithmetic(const Step& step, bool is_required);
  bool write_operations(const char*& node, std::size_t depth, std::size_t& count);
  /// The caller appends what follows the instruction.
  Results begin(Instruction::Op op, bool is_required, bool is_negated, std::size_t count, EventReader::Source source);
  AttributeId number_for(Bytes name);

  Pool& pool_;
  Catalog& catalog_;
  Holder<Attribute> attributes_;
  Buffer code_, operations_;
  std::size_t results_ = 0, scans_ = 0;
  std::size_t read_ahead_ = 0;  ///< How far memchr() may read, which is beyond the end of a pattern.
  bool fits_ = true;
};

}  // namespace weir::match
