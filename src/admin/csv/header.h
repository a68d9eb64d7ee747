#pragma once

// Whether the first line of a table is its header. Nothing in a file says so, and every later row rests on that guess.

#include "admin/csv/records.h"

namespace weir::csv {

/// The start of the text, in quotes, for a message.
std::string excerpt(std::string_view text);

/// Why these cannot be the names of columns, if so. An empty one is a column without a name.
std::optional<std::string> fault_in_names(const std::vector<std::string>& names);

/// Whether the row has a number or a boolean in a column that `names` names.
bool has_value_under_name(const std::vector<std::string>& names, const std::vector<std::string>& row);

/// Whether the line begins as people write comments. A name such as #id, or a value such as #ff0000, is none.
bool is_comment(std::string_view line);

/// Looks in the first rows for signs that the line which was taken for the header is a title above the real one.
class TitleCheck {
 public:
  static constexpr std::size_t kRowsChecked = 10;

  /// `header` has just read that line.
  explicit TitleCheck(const RecordReader& header);

  /// Takes each row that is not blank: its last line, and the reader that has read it. `fits` says that it has a cell
  /// for each name and no other value. Returns the line that is likelier to be the header, once there is one.
  std::optional<std::string> take(std::string_view line, const RecordReader& row, bool fits);

 private:
  std::size_t names_;
  bool is_padded_;
  bool is_like_a_title_;
  std::size_t rows_ = 0;
  bool has_row_fitted_ = false;
  std::string rival_line_;                ///< The first row, if it fits and yet could be the header.
  std::vector<std::string> rival_names_;  ///< Those of its cells that would be odd above a number.
};

}  // namespace weir::csv
