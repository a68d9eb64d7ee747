#pragma once

#include <map>

#include "admin/csv/cells.h"
#include "admin/csv/records.h"
#include "weir/error.h"

namespace weir::csv {

using ColumnTypes = std::map<std::string, ColumnType>;

/// Reads NAME:TYPE[,NAME:TYPE...].
Result<ColumnTypes> read_column_types(std::string_view list);

/// Makes an event of each row of a table, whose first row names the attributes. An empty cell is an absent attribute.
class EventReader {
 public:
  /// A table `is_padded` if the spaces around its cells are only layout. So is any whose header has such spaces.
  EventReader(ColumnTypes types, bool has_decimal_comma, bool is_padded = false)
      : types_(std::move(types)), has_decimal_comma_(has_decimal_comma), is_padded_(is_padded) {}

  /// Takes the next line, as it was read. Returns nothing unless that ends a row with a value in it. The view lasts
  /// until the next call.
  std::optional<Result<EventView>> read(std::string_view line);
  /// Whether the last line ended within a quoted field.
  bool is_within_row() const { return records_ && records_->is_unfinished(); }
  /// Once this is set, rows cannot be told apart or understood, and the rest of the input must not be read.
  const std::optional<Error>& failure() const { return failure_; }

 private:
  struct Column {
    std::string name;
    ColumnType type;
  };

  void take_header(const std::vector<std::string>& names);
  Result<EventView> take_row(const std::vector<std::string>& cells);
  /// Nothing if it is in doubt whether the spaces around the cell belong to it.
  std::optional<std::string> text_in(std::size_t column) const;

  const ColumnTypes types_;
  const bool has_decimal_comma_;
  bool is_padded_;
  bool has_crlf_ = false;                ///< The header ends so.
  std::optional<RecordReader> records_;  ///< Set once the delimiter is known.
  std::vector<Column> columns_;
  std::optional<Error> failure_;
  Event event_;
};

}  // namespace weir::csv
