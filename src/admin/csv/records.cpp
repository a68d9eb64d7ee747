#include "admin/csv/records.h"

#include <algorithm>
#include <array>
#include <functional>

#include "base/text.h"

namespace weir::csv {

std::string_view trimmed(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  return text.substr(0, text.find_last_not_of(" \t") + 1);
}

std::optional<char> RecordReader::delimiter_of(std::string_view header) {
  std::array<std::size_t, 256> counts{};
  bool is_quoted = false;
  for (const unsigned char letter : header) {
    is_quoted ^= letter == '"';
    counts[letter] += !is_quoted;
  }
  const auto count = [&](unsigned char letter) { return counts[letter]; };
  const char most = std::ranges::max(kDelimiters, {}, count);
  const bool is_tie = count(most) > 0 && std::ranges::count(kDelimiters, count(most), count) > 1;
  // Headings often have commas, which a table with another delimiter does not quote.
  if (is_tie || (most == ',' && count(';') + count('\t') > 0)) return std::nullopt;
  return most;
}

std::string RecordReader::marks_in(std::string_view line) {
  std::string marks;
  bool is_quoted = false;
  for (const char letter : line) {
    is_quoted ^= letter == '"';
    if (!is_quoted && kDelimiters.find(letter) != kDelimiters.npos && marks.find(letter) == marks.npos) marks += letter;
  }
  return marks;
}

std::optional<char> RecordReader::delimiter_of(std::string_view row, std::size_t fields) {
  if (fields == 1) return ',';
  std::string fitting;
  for (const char delimiter : kDelimiters) {
    RecordReader reader(delimiter);
    const Outcome outcome = reader.read(row);
    const std::vector<std::string>& found = reader.fields();
    if (outcome == Outcome::unfinished && delimiter == delimiter_of(row)) return delimiter;
    if (outcome == Outcome::record && found.size() >= fields &&
        std::all_of(found.begin() + fields, found.end(), std::mem_fn(&std::string::empty)))
      fitting += delimiter;
  }
  return fitting.size() == 1 ? std::optional(fitting.front()) : std::nullopt;
}

void RecordReader::read_quoted(std::string_view& rest) {
  for (;;) {
    const std::size_t quote = rest.find('"');
    fields_.back().append(rest.substr(0, quote));
    is_in_quotes_ = quote == rest.npos;
    rest.remove_prefix(is_in_quotes_ ? rest.size() : quote + 1);
    if (!rest.starts_with('"')) return;
    fields_.back() += '"';
    rest.remove_prefix(1);
  }
}

RecordReader::Outcome RecordReader::read(std::string_view line) {
  const std::string_view line_ending = line.substr(line.find_last_not_of('\r') + 1);
  line.remove_suffix(line_ending.size());
  if (is_in_quotes_) {
    fields_.back() += '\n';
  } else {
    line = plain_line(line);
    padded_fields_.clear();
    has_padded_quotes_ = false;
    fields_.clear();
    stray_text_in_ = 0;
  }
  for (;;) {
    const auto up_to_delimiter = [&] { return line.substr(0, line.find(delimiter_)); };
    if (is_in_quotes_ || trimmed(up_to_delimiter()).starts_with('"')) {
      if (!is_in_quotes_) {
        fields_.emplace_back();
        has_padded_quotes_ |= !line.starts_with('"');
        line.remove_prefix(line.find('"') + 1);
      }
      read_quoted(line);
      if (is_in_quotes_) {
        fields_.back() += line_ending;
        return Outcome::unfinished;
      }
      if (!trimmed(up_to_delimiter()).empty()) stray_text_in_ = fields_.size();
    } else {
      const std::string_view field = up_to_delimiter();
      if (trimmed(field) != field) padded_fields_.emplace(fields_.size(), field);
      fields_.emplace_back(trimmed(field));
    }
    if (up_to_delimiter().find('\r') != line.npos) return Outcome::bare_return;
    const std::size_t delimiter = line.find(delimiter_);
    if (delimiter == line.npos) return stray_text_in_ ? Outcome::stray_text : Outcome::record;
    line.remove_prefix(delimiter + 1);
  }
}

}  // namespace weir::csv
