#include "admin/csv/event_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <numeric>

#include "base/text.h"
#include "matching/filter/event.h"
#include "matching/filter/misleading.h"
#include "matching/filter/untyped.h"

namespace weir::csv {
namespace {

std::string excerpt(std::string_view text) { return '"' + printable(text.substr(0, 60)) + '"'; }

std::size_t bytes_of(const std::vector<std::string>& fields) {
  return std::transform_reduce(fields.begin(), fields.end(), std::size_t{}, std::plus(), std::ranges::size);
}

}  // namespace

Result<ColumnTypes> read_column_types(std::string_view list) {
  ColumnTypes types;
  if (list.empty()) return types;
  RecordReader items(',');
  const bool is_whole = items.read(list) == RecordReader::Outcome::record;
  for (const std::string& item : items.fields()) {
    const std::size_t colon = item.rfind(':');
    const auto type = is_whole && colon != item.npos ? column_type_named(item.substr(colon + 1)) : std::nullopt;
    if (!type) {
      return Error{Code::invalid_request,
                   excerpt(item) + " is not COLUMN:TYPE, where TYPE is string, integer, float, boolean or time"};
    }
    types[item.substr(0, colon)] = *type;
  }
  return types;
}

std::optional<Result<EventView>> EventReader::read(std::string_view line) {
  if (!records_) {
    // Excel may begin with a line that names the delimiter.
    const std::string_view plain = plain_line(line);
    const bool names_delimiter = plain.size() == 5 && plain.starts_with("sep=");
    if (is_blank_line(line)) return std::nullopt;
    const std::optional<char> delimiter = names_delimiter ? plain.back() : RecordReader::delimiter_of(line);
    if (!delimiter) {
      failure_ = Error{Code::invalid_event,
                       "the first row has several marks that may separate its columns; quote the names that have one, "
                       "or put a line such as sep=; before it"};
      return std::nullopt;
    }
    records_.emplace(*delimiter);
    if (names_delimiter) return std::nullopt;
  }
  const RecordReader::Outcome outcome = records_->read(line);
  const std::vector<std::string>& fields = records_->fields();
  if (outcome == RecordReader::Outcome::bare_return) {
    failure_ = Error{
        Code::invalid_event,
        "it has a carriage return with no line feed; end each row with LF or CRLF, and quote a cell that has one"};
  } else if (outcome == RecordReader::Outcome::stray_text) {
    const Error error{Code::invalid_event, fmt::format("there is text after the closing quote in column {}; a quote "
                                                       "within quotes is written twice",
                                                       records_->stray_text_in())};
    if (!columns_.empty()) return error;
    failure_ = error;
  } else if (outcome == RecordReader::Outcome::unfinished) {
    // Many programs write tabs with no quoting, so the next line may be a row of its own.
    if (records_->delimiter() == '\t')
      failure_ =
          Error{Code::invalid_event, "a quote is not closed in its line; separate such a table by commas, not tabs"};
    if (fields.size() > 4 * kMaxAttributes || bytes_of(fields) > kMaxEventBytes)
      failure_ = Error{Code::event_too_large, "a quote is not closed"};
  } else if (bytes_of(fields) > 0) {
    if (!columns_.empty()) return take_row(fields);
    is_padded_ |= records_->has_padding();
    has_crlf_ = line.ends_with('\r');
    take_header(fields);
  }
  return std::nullopt;
}

void EventReader::take_header(const std::vector<std::string>& names) {
  const auto refuse = [this](const std::string& why) {
    failure_ = Error{Code::invalid_event, "the first row must name the columns, but " + why};
  };
  if (names.size() > kMaxAttributes + 1) return refuse(fmt::format("it has over {} of them", kMaxAttributes));
  for (const std::string& name : names) {
    if (printable(name) != name || as_it_looks(name) != name)
      return refuse(excerpt(name) + " has a character that cannot be seen, or is not UTF-8; save the file as UTF-8");
    if (read_untyped(name)) return refuse(excerpt(name) + " is a value");
    if (!name.empty() && std::ranges::count(names, name) > 1) return refuse(excerpt(name) + " is there twice");
    const auto declared = types_.find(name);
    columns_.push_back({name, declared == types_.end() ? ColumnType::untyped : declared->second});
  }
  for (const auto& [name, type] : types_)
    if (!std::ranges::count(names, name)) return refuse("it lacks " + excerpt(name) + ", which --types names");
}

std::optional<std::string> EventReader::text_in(std::size_t column) const {
  const auto& [name, type] = columns_[column];
  const std::string& text = records_->fields()[column];
  const bool is_verbatim = type == ColumnType::string || name == kPayloadKey;
  if (const auto& padded = records_->padded_fields(); !is_padded_ && padded.contains(column)) {
    if (name == kPayloadKey) return padded.at(column);
    const bool is_text = !text.empty() && !read_untyped(boost::replace_all_copy(text, ",", "."));
    if (type == ColumnType::string || (type == ColumnType::untyped && is_text)) return std::nullopt;
  }
  return has_crlf_ && !is_verbatim ? boost::replace_all_copy(text, "\r\n", "\n") : text;
}

Result<EventView> EventReader::take_row(const std::vector<std::string>& cells) {
  const auto is_named = [this](std::size_t column) {
    return column < columns_.size() && !columns_[column].name.empty();
  };
  event_.clear();
  for (std::size_t column = 0; column < std::max(cells.size(), columns_.size()); ++column) {
    const bool has_value = column < cells.size() && !cells[column].empty();
    // Either way a delimiter is missing or astray, so the other values may be under the wrong names.
    if (is_named(column) ? column >= cells.size() : has_value) {
      return Error{Code::invalid_event,
                   fmt::format("column {} has {}; the first row must be the header, and every row must fit it",
                               column + 1, has_value ? "a value but no name" : "no cell in this row")};
    }
    if (!is_named(column)) continue;
    const auto& [name, type] = columns_[column];
    const std::optional<std::string> text = text_in(column);
    if (!text) {
      return Error{
          Code::invalid_event,
          fmt::format(
              "the value of {}, {}, has spaces around it; give --trim to drop them, or quote the cell to keep them",
              excerpt(name), excerpt(records_->padded_fields().at(column)))};
    }
    if (text->empty()) continue;
    if (name == kPayloadKey) {
      event_.set_payload(*text);
    } else if (const auto complaint = set_cell(event_, name, type, *text, has_decimal_comma_)) {
      return Error{Code::invalid_event,
                   fmt::format("the value of {}, {}, {}", excerpt(name), excerpt(cells[column]), *complaint)};
    }
  }
  // Files that were joined each bring a header.
  if (std::ranges::equal(cells, columns_, {}, {}, &Column::name))
    return Error{Code::invalid_event, "it repeats the header"};
  return event_.view();
}

}  // namespace weir::csv
