#include "admin/csv/header.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "base/text.h"
#include "matching/filter/misleading.h"
#include "matching/filter/untyped.h"

namespace weir::csv {
namespace {

bool is_filled(const std::string& cell) { return !cell.empty(); }
bool is_value(const std::string& cell) { return read_untyped(cell).has_value(); }

/// Whether it is an ordinary word, and so neither a code nor the way a program writes that a number is missing.
bool is_word(const std::string& cell) {
  constexpr std::string_view kNoNumber[] = {"na",  "nan",      "null",    "none",   "nil",
                                            "inf", "infinity", "missing", "unknown"};
  const auto is_letter = [](unsigned char letter) { return std::isalpha(letter) || letter == '_' || letter == ' '; };
  const std::string lower = boost::to_lower_copy(cell);
  return std::ranges::all_of(cell, is_letter) && cell != boost::to_upper_copy(cell) &&
         std::ranges::count(kNoNumber, lower) == 0;
}

/// How many columns the line would name if it were split at that delimiter. Zero if it could be no header.
std::size_t names_in(std::string_view line, char delimiter) {
  RecordReader reader(delimiter);
  if (reader.read(line) != RecordReader::Outcome::record || fault_in_names(reader.fields())) return 0;
  return std::ranges::count_if(reader.fields(), is_filled);
}

}  // namespace

std::string excerpt(std::string_view text) { return '"' + printable(text.substr(0, 60)) + '"'; }

std::optional<std::string> fault_in_names(const std::vector<std::string>& names) {
  if (names.size() > kMaxAttributes + 1) return fmt::format("it has over {} of them", kMaxAttributes);
  for (const std::string& name : names) {
    if (printable(name) != name || as_it_looks(name) != name)
      return excerpt(name) + " has a character that cannot be seen, or is not UTF-8; save the file as UTF-8";
    if (is_value(name)) return excerpt(name) + " is a value";
    if (!name.empty() && std::ranges::count(names, name) > 1) return excerpt(name) + " is there twice";
  }
  return std::nullopt;
}

bool has_value_under_name(const std::vector<std::string>& names, const std::vector<std::string>& row) {
  for (std::size_t column = 0; column < std::min(names.size(), row.size()); ++column)
    if (!names[column].empty() && is_value(row[column])) return true;
  return false;
}

bool is_comment(std::string_view line) {
  line = plain_line(line);
  const std::size_t marks = std::min(line.find_first_not_of('#'), line.size());
  return (marks > 0 && (marks == line.size() || line[marks] == ' ')) || line.starts_with("// ");
}

TitleCheck::TitleCheck(const RecordReader& header)
    : names_(std::ranges::count_if(header.fields(), is_filled)), is_padded_(header.has_padding()) {
  const std::string& first = header.fields().front();
  is_like_a_title_ = first.starts_with('#') || (names_ == 1 && (first.empty() || first.find(' ') != first.npos));
}

std::optional<std::string> TitleCheck::take(std::string_view line, const RecordReader& row, bool fits) {
  if (++rows_ > kRowsChecked) return std::nullopt;
  line = plain_line(line);
  // One name fits any line of text, such as the second line of a title, so a row that fits it shows nothing.
  if (!has_row_fitted_ || names_ == 1) {
    for (const char delimiter : RecordReader::kDelimiters) {
      const bool is_ours = delimiter == row.delimiter();
      if (fits && (is_ours || names_ > 1)) continue;
      if (names_in(line, delimiter) > (is_ours ? names_ : 1)) return std::string(line);
    }
  }
  has_row_fitted_ |= fits;
  // A title may have as many commas as the header. Then names follow it, and numbers follow those.
  if (rows_ == 2 && has_value_under_name(rival_names_, row.fields())) return rival_line_;
  const bool is_under_prose = is_like_a_title_ || (is_padded_ && !row.has_padding());
  if (rows_ == 1 && fits && names_in(line, row.delimiter()) >= names_) {
    rival_line_ = line;
    rival_names_ = row.fields();
    for (std::string& name : rival_names_)
      if (!is_under_prose && (names_ == 1 || !is_word(name))) name.clear();
  }
  return std::nullopt;
}

}  // namespace weir::csv
