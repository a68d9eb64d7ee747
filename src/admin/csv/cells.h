#pragma once

// What the text of one cell stands for.

#include <optional>
#include <string>

#include "weir/event.h"

namespace weir::csv {

enum class ColumnType {
  untyped,  ///< As matching/filter/untyped.h has it.
  string,
  integer,
  real,
  boolean,
  time,  ///< RFC 3339, which becomes nanoseconds since 1970.
};

std::optional<ColumnType> column_type_named(std::string_view name);

/// Adds the attribute, or returns what is wrong with the text, as the rest of a sentence about it.
[[nodiscard]] std::optional<std::string> set_cell(Event& event, std::string_view name, ColumnType type,
                                                  std::string text, bool has_decimal_comma);

/// Reads RFC 3339 with a zone, as nanoseconds since 1970.
std::optional<std::int64_t> read_time(std::string text);

}  // namespace weir::csv
