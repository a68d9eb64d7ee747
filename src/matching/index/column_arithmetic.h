#pragma once

#include <functional>
#include <optional>

#include "matching/filter/dimension.h"
#include "matching/filter/expression.h"

namespace weir::match {

/// The values of a group of events as the bits of doubles, with NaN for those that have no number.
struct NumberColumn {
  const Key* numbers;  ///< There are kMaxEventsEvaluated, however many are in use.
  bool has_integers = false, has_reals = false;
  bool has_others = false;  ///< Strings or booleans.
};

/// Does what evaluate_expression() does, several times as fast, by taking integers for doubles. It fails wherever that
/// might give another result. `results` must have room for kMaxEventsEvaluated.
bool evaluate_columns(Bytes expression, std::size_t count, const std::function<NumberColumn(Bytes name)>& column_of,
                      double* results);

}  // namespace weir::match
