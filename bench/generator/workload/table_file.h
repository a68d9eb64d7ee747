#pragma once

#include <charconv>
#include <cstring>
#include <filesystem>
#include <memory>
#include <string_view>

#include "base/prefetch.h"
#include "base/text.h"
#include "weir/error.h"

namespace weir::bench {

/// Walks the tab-separated fields of one line. Past the last one, fields are empty.
class Fields {
 public:
  /// `text` starts at the line, and may run on past its end.
  explicit Fields(std::string_view text) : rest_(plain_line(text.substr(0, text.find('\n')))) {}

  bool empty() const { return rest_.empty(); }
  bool ok() const { return ok_; }
  void expect(bool is_well_formed) { ok_ &= is_well_formed; }

  std::string_view text() {
    std::size_t length = 0;
    while (length < rest_.size() && rest_[length] != '\t') ++length;
    const std::string_view field = rest_.substr(0, length);
    rest_.remove_prefix(std::min(length + 1, rest_.size()));
    return field;
  }

  template <class Number>
  Number number() {
    return parse<Number>(text());
  }

  template <class Number>
  Number parse(std::string_view field) {
    Number value{};
    const auto [end, error] = std::from_chars(field.data(), field.data() + field.size(), value);
    ok_ &= error == std::errc{} && end == field.data() + field.size();
    return value;
  }

 private:
  std::string_view rest_;
  bool ok_ = true;
};

/// A text file with one header line, mapped into memory. Blank lines count for nothing.
class TableFile {
 public:
  static Result<TableFile> open(const std::filesystem::path& path);

  Fields header() const { return line_at(header_); }
  Fields line_at(std::size_t offset) const { return Fields(text_.substr(offset)); }
  void prefetch_line(std::size_t offset) const { prefetch(text_.data() + offset, 64); }
  /// Where the first row after `offset` starts, or size().
  std::size_t next_line(std::size_t offset) const;
  std::size_t size() const { return text_.size(); }

  /// Makes an error that names the file, and the line at that byte offset.
  Error error_at(std::size_t offset, std::string_view what) const;

 private:
  /// Where the first line that is not blank starts, from the one at `offset` on, or size().
  std::size_t skip_blank_lines(std::size_t offset) const;

  std::filesystem::path path_;
  std::shared_ptr<void> mapping_;
  std::string_view text_;
  std::size_t header_ = 0;
};

}  // namespace weir::bench
