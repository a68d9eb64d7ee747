#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace weir::csv {

/// The text without the spaces and tabs around it.
std::string_view trimmed(std::string_view text);

/// Splits lines into the fields of RFC 4180. Spaces around a field, or around its quotes, are kept apart from it.
class RecordReader {
 public:
  enum class Outcome {
    record,
    unfinished,   ///< A quoted field goes on in the next line.
    stray_text,   ///< Something follows a field's closing quote. The record has ended, and is no good.
    bare_return,  ///< A carriage return stands outside quotes, where it may have been meant to end a record.
  };

  static constexpr std::string_view kDelimiters = ",;\t|";

  /// Whichever of those the line has most of, outside quotes. Nothing if that is in doubt.
  static std::optional<char> delimiter_of(std::string_view header);
  /// Those that the line has outside quotes.
  static std::string marks_in(std::string_view line);
  /// The only one that gives the row that many fields, not counting empty ones beyond them.
  static std::optional<char> delimiter_of(std::string_view row, std::size_t fields);

  explicit RecordReader(char delimiter) : delimiter_(delimiter) {}

  /// `line` is as it was read, but for its line feed. Within quotes all of it is kept.
  Outcome read(std::string_view line);
  /// Those of the last record, or as much of an unfinished one as has been read.
  const std::vector<std::string>& fields() const { return fields_; }
  /// The unquoted ones that had spaces around them, with those spaces, by their index.
  const std::map<std::size_t, std::string>& padded_fields() const { return padded_fields_; }
  /// Whether there were spaces around any field or its quotes.
  bool has_padding() const { return has_padded_quotes_ || !padded_fields_.empty(); }
  /// The column, from 1, that had stray text.
  std::size_t stray_text_in() const { return stray_text_in_; }
  char delimiter() const { return delimiter_; }
  bool is_unfinished() const { return is_in_quotes_; }

 private:
  /// Takes the text up to the closing quote, or all of it.
  void read_quoted(std::string_view& rest);

  char delimiter_;
  std::vector<std::string> fields_;
  std::map<std::size_t, std::string> padded_fields_;
  std::size_t stray_text_in_ = 0;
  bool is_in_quotes_ = false, has_padded_quotes_ = false;
};

}  // namespace weir::csv
