#pragma once

#include <map>

#include "admin/csv/cells.h"
#include "admin/csv/header.h"
#include "weir/error.h"

namespace weir::csv {

using ColumnTypes = std::map<std::string, ColumnType>;

/// Reads NAME:TYPE[,NAME:TYPE...].
Result<ColumnTypes> read_column_types(std::string_view list);
/// Reads NAME[,NAME...]. An empty name stands for a column that is to be left out.
Result<std::vector<std::string>> read_column_names(std::string_view list);

/// Makes an event of each row of a table. An empty cell is an absent attribute.
class EventReader {
 public:
  struct Options {
    ColumnTypes types = {};
    /// From read_column_names(). Without them, the first row names the attributes.
    std::vector<std::string> names = {};
    bool has_decimal_comma = false;
    /// The spaces around its cells are only layout. That is so too if its header has such spaces.
    bool is_padded = false;
    bool has_short_rows = false;  ///< A row may lack its last cells.
    bool has_comments = false;    ///< Lines that begin with # are passed over.
  };

  explicit EventReader(Options options) : options_(std::move(options)), is_padded_(options_.is_padded) {}

  /// Takes the next line, as it was read. Returns nothing unless that ends a row with a value in it. The view lasts
  /// until the next call.
  ///
  /// `ahead` is whatever has already arrived behind it. If that shows that the header is only a title, the
  /// table fails at once, before any event is made.
  std::optional<Result<EventView>> read(std::string_view line, std::string_view ahead = {});
  /// Whether the last line ended within a quoted field.
  bool is_within_row() const { return records_ && records_->is_unfinished(); }
  /// Whether the header's first column has no name, and so is taken for the labels of the rows and left out.
  bool leaves_out_labels() const { return options_.names.empty() && !columns_.empty() && columns_[0].name.empty(); }
  /// Once this is set, rows cannot be told apart or understood, and the rest of the input must not be read.
  const std::optional<Error>& failure() const { return failure_; }

 private:
  struct Column {
    std::string name;
    ColumnType type;

    bool is_verbatim() const;
  };

  /// Returns whether the line is part of the table.
  bool begin(std::string_view line);
  void name_columns(const std::vector<std::string>& names);
  void take_header(std::string_view ahead);
  bool is_own_header(std::string_view ahead);
  void check_for_title(std::string_view line, bool fits);
  std::optional<Result<EventView>> take_row(std::string_view line, std::string_view ahead);
  std::optional<Error> misfit() const;
  std::optional<Error> doubt_about(std::string_view line) const;
  std::optional<Error> fill_event();
  /// Nothing if it is in doubt whether the spaces around the cell belong to it.
  std::optional<std::string> text_in(std::size_t column) const;

  const Options options_;
  bool is_padded_;
  bool has_crlf_ = false;                ///< The header ends so, or else the first row.
  bool is_delimiter_declared_ = false;   ///< By a line before the table.
  bool is_delimiter_unknown_ = false;    ///< Every row so far has had only its first cell.
  bool has_row_ = false;                 ///< Any, whether or not it was refused.
  bool is_within_lines_ = false;         ///< The row began on an earlier line.
  std::optional<RecordReader> records_;  ///< Set once the delimiter is known.
  std::vector<Column> columns_;
  std::optional<TitleCheck> title_check_;  ///< Only if no option vouches for the names.
  bool has_title_ = false;
  std::optional<Error> failure_;
  Event event_;
};

}  // namespace weir::csv
