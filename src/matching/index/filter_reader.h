#pragma once

#include <vector>

#include "matching/filter/constraint_view.h"
#include "matching/filter/filter.h"
#include "matching/filter/program.h"
#include "matching/index/catalog.h"
#include "matching/index/term_masks.h"

namespace weir::match {

/// The interval that holds the nearest doubles of just those numbers that the step names, if there is one.
std::optional<Interval> exact_interval(const Step& step);
/// The interval that holds the nearest doubles of all the numbers in the range, and perhaps those of a few more.
Interval rounded_interval(const Range& range);
/// A key that stands for nothing else, or kAbsentKey. The second is on Feature::of_integers().
Key own_key(const Literal& literal);
Key own_integer_key(const Literal& number);

/// Reads a Filter as the index sees it: conditions, terms that are lists of them, and a remainder. What it returns is
/// valid until the next read() or clear(), while the filter lives.
class FilterReader {
 public:
  explicit FilterReader(Catalog& catalog) : catalog_(catalog), attributes_(catalog) {}

  void read(const Filter& filter);
  /// Leaves out of the terms each OR that rules out too few events to be worth multiplying them by. The
  /// conditions must have their shares.
  void drop_weak_alternatives();
  void clear();

  std::span<Condition> conditions() { return conditions_; }
  std::span<const Condition> conditions() const { return conditions_; }
  std::size_t terms() const { return ends_.size(); }
  Conditions term(std::size_t index) const {
    return {members_.data() + (index ? ends_[index - 1] : 0), members_.data() + ends_[index]};
  }
  /// The terms as they were read. Only the first 64 conditions have bits.
  std::span<const TermMasks::Mask> masks() const { return masks_; }
  /// The steps of the filter's remainder that did not become conditions.
  Bytes remainder() const { return from_remainder_ == 0 ? whole_remainder_ : shorter_remainder_.view(); }
  /// The same for remainders that have the same kinds of step, and zero for an empty one.
  std::uint32_t kind_of_remainder() const;
  /// False if a term had so many conditions that some were left out.
  bool is_complete() const { return is_complete_; }

 private:
  void read_remainder(Bytes remainder);
  /// These say whether they made the step a condition.
  bool take_list(const Step& step);
  bool take_arithmetic(const Step& step);
  void read_term(Reader& in);
  void add_to_term(const ConstraintView& constraint, Bytes encoded);

  const Catalog& catalog_;
  Holder<Attribute> attributes_;
  std::vector<Condition> conditions_;  ///< Those from the remainder come first, and all terms have them.
  std::vector<Bytes> encoded_;         ///< By condition.
  std::size_t from_remainder_ = 0;
  // The terms, one after another.
  std::vector<std::size_t> indexes_, ends_;
  std::vector<const Condition*> members_;
  std::vector<TermMasks::Mask> masks_;

  Bytes whole_remainder_;
  boost::container::static_vector<Step, 8> required_;  ///< Some of the remainder's patterns and ranges.
  Buffer shorter_remainder_, listed_keys_;
  bool is_complete_ = true, has_inexact_terms_ = false;
};

}  // namespace weir::match
