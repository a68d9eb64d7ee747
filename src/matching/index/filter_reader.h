#pragma once

#include <vector>

#include "matching/filter/constraint_view.h"
#include "matching/filter/filter.h"
#include "matching/index/catalog.h"

namespace weir::match {

/// Reads a Filter as the index sees it: terms that are lists of conditions, and a remainder. What it returns is valid
/// until the next read() or clear(), while the filter lives.
class FilterReader {
 public:
  /// Any more of a term's conditions are left out.
  static constexpr std::size_t kMaxConditions = 32;

  explicit FilterReader(Catalog& catalog) : attributes_(catalog) {}

  void read(const Filter& filter);
  void clear();

  std::size_t terms() const { return ends_.size(); }
  Conditions term(std::size_t index) const {
    return {conditions_.data() + (index ? ends_[index - 1] : 0), conditions_.data() + ends_[index]};
  }
  /// The steps of the filter's remainder that did not become conditions.
  Bytes remainder() const { return negations_.empty() ? whole_remainder_ : shorter_remainder_.view(); }
  /// False if conditions were left out.
  bool is_complete() const { return is_complete_; }

 private:
  void take_negations(Bytes remainder);
  void read_term(Reader& in);

  AttributeHolder attributes_;
  std::vector<Condition> conditions_, negations_;
  std::vector<std::size_t> ends_;
  std::vector<ConstraintView> constraints_;
  Bytes whole_remainder_;
  Buffer shorter_remainder_, negated_keys_;
  bool is_complete_ = true;
};

}  // namespace weir::match
