#include "admin/csv/event_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <numeric>

#include "base/text.h"
#include "matching/filter/event.h"
#include "matching/filter/untyped.h"

namespace weir::csv {
namespace {

constexpr std::string_view kOverruling =
    "give --skip to pass over lines above the table, and --columns to name the columns yourself";

std::size_t bytes_of(const std::vector<std::string>& fields) {
  return std::transform_reduce(fields.begin(), fields.end(), std::size_t{}, std::plus(), std::ranges::size);
}

template <class... Arguments>
Error invalid(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {Code::invalid_event, fmt::format(format, std::forward<Arguments>(arguments)...)};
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
    const std::string name = item.substr(0, colon);
    if (name.empty()) return Error{Code::invalid_request, excerpt(item) + " names no column"};
    if (name == kPayloadKey && type != ColumnType::string)
      return Error{Code::invalid_request, "the payload is bytes, and can have no other type"};
    if (types.try_emplace(name, *type).first->second != *type)
      return Error{Code::invalid_request, "--types gives " + excerpt(name) + " two types"};
  }
  return types;
}

Result<std::vector<std::string>> read_column_names(std::string_view list) {
  if (list.empty()) return std::vector<std::string>();
  RecordReader items(',');
  const auto refuse = [](const std::string& why) {
    return Error{Code::invalid_request, "--columns takes names with commas between them, but " + why};
  };
  if (items.read(list) != RecordReader::Outcome::record) return refuse("a quote or a line end is astray");
  if (bytes_of(items.fields()) == 0) return refuse("it has none");
  if (const auto fault = fault_in_names(items.fields())) return refuse(*fault);
  return items.fields();
}

bool EventReader::Column::is_verbatim() const { return type == ColumnType::string || name == kPayloadKey; }

std::optional<Result<EventView>> EventReader::read(std::string_view line, std::string_view ahead) {
  if (options_.has_comments && !is_within_row() && plain_line(line).starts_with('#')) return std::nullopt;
  if ((!records_ || is_delimiter_unknown_) && !begin(line)) return std::nullopt;
  is_within_lines_ = records_->is_unfinished();
  const RecordReader::Outcome outcome = records_->read(line);
  const std::vector<std::string>& fields = records_->fields();
  if (outcome == RecordReader::Outcome::bare_return) {
    failure_ = invalid(
        "it has a carriage return with no line feed; end each row with LF or CRLF, and quote a cell that has one");
  } else if (outcome == RecordReader::Outcome::stray_text) {
    const Error error =
        invalid("there is text after the closing quote in column {}; a quote within quotes is written twice",
                records_->stray_text_in());
    if (columns_.empty()) failure_ = error;
    check_for_title(line, /*fits=*/false);
    if (!failure_) return error;
  } else if (outcome == RecordReader::Outcome::unfinished) {
    // Many programs write tabs with no quoting, so the next line may be a row of its own.
    if (records_->delimiter() == '\t')
      failure_ = invalid("a quote is not closed in its line; separate such a table by commas, not tabs");
    if (fields.size() > 4 * kMaxAttributes || bytes_of(fields) > kMaxEventBytes)
      failure_ = Error{Code::event_too_large, "a quote is not closed"};
  } else if (bytes_of(fields) > 0) {
    if (columns_.empty() || (!has_row_ && !options_.names.empty())) has_crlf_ = line.ends_with('\r');
    if (!columns_.empty()) return take_row(line, ahead);
    take_header(ahead);
  }
  return std::nullopt;
}

bool EventReader::begin(std::string_view line) {
  if (is_blank_line(line)) return false;
  const std::vector<std::string>& names = options_.names;
  // Excel may begin with a line that names the delimiter.
  const std::string_view plain = plain_line(line);
  is_delimiter_declared_ = !records_ && plain.size() == 5 && plain.starts_with("sep=");
  std::optional<char> delimiter = is_delimiter_declared_ ? plain.back()
                                  : names.empty()        ? RecordReader::delimiter_of(line)
                                                         : RecordReader::delimiter_of(line, names.size());
  is_delimiter_unknown_ = false;
  if (!delimiter && !names.empty() && options_.has_short_rows) {
    const std::string marks = RecordReader::marks_in(line);
    if (marks.size() <= 1) delimiter = marks.empty() ? ',' : marks.front();
    is_delimiter_unknown_ = marks.empty() && std::ranges::count(line, '"') % 2 == 0;
  }
  if (!is_delimiter_declared_ && names.empty() && is_comment(line)) {
    failure_ = invalid(
        "the first line seems to be a comment; quote its first name if it is the header, give --comments, or {}",
        kOverruling);
  } else if (!delimiter && names.empty()) {
    failure_ = invalid(
        "the first row has several marks that may separate its columns; quote the names that have one, "
        "put a line such as sep=; before it, or {}",
        kOverruling);
  } else if (!delimiter) {
    failure_ = invalid(
        "no one mark separates the first row into the {} columns of --columns; give --skip to pass over "
        "lines above the table, or put a line such as sep=; before it",
        names.size());
  } else {
    records_.emplace(*delimiter);
    if (!names.empty() && columns_.empty()) name_columns(names);
  }
  return !failure_ && !is_delimiter_declared_;
}

void EventReader::name_columns(const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    const auto declared = options_.types.find(name);
    columns_.push_back({name, declared == options_.types.end() ? ColumnType::untyped : declared->second});
  }
  for (const auto& [name, type] : options_.types) {
    if (std::ranges::count(names, name)) continue;
    failure_ = options_.names.empty()
                   ? invalid("the first row must name the columns, but it lacks {}, which --types names; {}",
                             excerpt(name), kOverruling)
                   : invalid("--columns lacks {}, which --types names", excerpt(name));
  }
}

void EventReader::take_header(std::string_view ahead) {
  if (const auto fault = fault_in_names(records_->fields())) {
    failure_ = invalid("the first row must name the columns, but {}; {}", *fault, kOverruling);
    return;
  }
  is_padded_ |= records_->has_padding();
  name_columns(records_->fields());
  if (!options_.types.empty() || std::ranges::count(records_->fields(), kPayloadKey) > 0) return;
  title_check_.emplace(*records_);
  EventReader trial = *this;
  for (std::size_t rows = 0; rows < TitleCheck::kRowsChecked && ahead.find('\n') != ahead.npos && !trial.failure_;) {
    const std::string_view line = ahead.substr(0, ahead.find('\n'));
    ahead.remove_prefix(line.size() + 1);
    rows += trial.read(line).has_value();
  }
  if (trial.has_title_) failure_ = trial.failure_;
}

/// A table whose columns are named by the option may have a header all the same. One that agrees is passed over.
bool EventReader::is_own_header(std::string_view ahead) {
  const std::vector<std::string>&cells = records_->fields(), &names = options_.names;
  if (fault_in_names(cells)) return false;
  const auto agrees = [](const std::string& cell, const std::string& name) {
    return cell.empty() || name.empty() || boost::iequals(cell, name);
  };
  const auto is_a_name = [&names](const std::string& cell) { return !cell.empty() && std::ranges::count(names, cell); };
  const bool has_a_name = std::ranges::any_of(cells, is_a_name);
  if (has_a_name && std::ranges::equal(cells, names, agrees)) return true;
  RecordReader next(records_->delimiter());
  const bool is_above_values = names.size() > 1 &&
                               next.read(ahead.substr(0, ahead.find('\n'))) == RecordReader::Outcome::record &&
                               has_value_under_name(cells, next.fields());
  if (options_.types.empty() && (has_a_name || is_above_values)) {
    failure_ = invalid(
        "the first row seems to be a header; give --skip 1 to have --columns replace it, or if it is "
        "data, give a column in --types");
  }
  return failure_.has_value();
}

void EventReader::check_for_title(std::string_view line, bool fits) {
  if (!title_check_) return;
  const std::optional<std::string> rival = title_check_->take(is_within_lines_ ? "" : line, *records_, fits);
  if (!rival) return;
  has_title_ = true;
  failure_ = invalid(
      "the first line may be a title, since {} looks more like the header; {}. If the first line is the "
      "header, give one of its columns in --types",
      excerpt(*rival), kOverruling);
}

std::optional<std::string> EventReader::text_in(std::size_t column) const {
  const auto& [name, type] = columns_[column];
  const std::string& text = records_->fields()[column];
  if (const auto& padded = records_->padded_fields(); !is_padded_ && padded.contains(column)) {
    if (name == kPayloadKey) return padded.at(column);
    const bool is_text = !text.empty() && !read_untyped(boost::replace_all_copy(text, ",", "."));
    if (type == ColumnType::string || (type == ColumnType::untyped && is_text)) return std::nullopt;
  }
  return has_crlf_ && !columns_[column].is_verbatim() ? boost::replace_all_copy(text, "\r\n", "\n") : text;
}

std::optional<Result<EventView>> EventReader::take_row(std::string_view line, std::string_view ahead) {
  const std::vector<std::string>& cells = records_->fields();
  if (!std::exchange(has_row_, true) && !options_.names.empty() && is_own_header(ahead)) return std::nullopt;
  // Files that were joined each bring a header.
  if (std::ranges::equal(cells, columns_, {}, {}, &Column::name)) return invalid("it repeats the header");
  if (cells.size() == columns_.size() && std::ranges::count(columns_, cells.front(), &Column::name) > 0 &&
      std::ranges::is_permutation(cells, columns_, std::equal_to(), {}, &Column::name)) {
    failure_ = invalid("it is a header with the columns in another order; publish each file by itself");
    return std::nullopt;
  }
  std::optional<Error> error = misfit();
  check_for_title(line, /*fits=*/!error);
  if (failure_) return std::nullopt;
  if (!error && !is_within_lines_) error = doubt_about(line);
  if (!error) error = fill_event();
  if (error) return *error;
  if (event_.view().size() == 0 && event_.view().payload().empty()) return std::nullopt;
  return event_.view();
}

/// A delimiter is then missing or astray, so the other values may be under the wrong names.
std::optional<Error> EventReader::misfit() const {
  const std::vector<std::string>& cells = records_->fields();
  for (std::size_t column = 0; column < std::max(cells.size(), columns_.size()); ++column) {
    const bool is_named = column < columns_.size() && !columns_[column].name.empty();
    const bool has_value = column < cells.size() && !cells[column].empty();
    const bool is_left_out =
        options_.names.empty() ? column == 0 && cells.size() == columns_.size() : column < columns_.size();
    if (is_named ? column < cells.size() || options_.has_short_rows : !has_value || is_left_out) continue;
    const char* const fault = has_value ? "a value but no name" : "no cell in this row, which --short-rows allows";
    if (!options_.names.empty()) return invalid("column {} has {}; every row must fit --columns", column + 1, fault);
    return invalid("column {} has {}; every row must fit the first, or else {}", column + 1, fault, kOverruling);
  }
  return std::nullopt;
}

/// These are the checks that the first line has had.
std::optional<Error> EventReader::doubt_about(std::string_view line) const {
  const Column& first = columns_.front();
  if (first.is_verbatim()) return std::nullopt;
  if (is_comment(line))
    return invalid(
        "it seems to be a comment; give --comments, or quote the cell, or give its column the type string in --types");
  // One name says nothing of the delimiter.
  if (columns_.size() == 1 && !is_delimiter_declared_ && RecordReader::delimiter_of(line) != ',') {
    return invalid(
        "it seems to have several columns, but only {} is named; quote the cell, give its column the type "
        "string in --types, or {}",
        excerpt(first.name), kOverruling);
  }
  return std::nullopt;
}

std::optional<Error> EventReader::fill_event() {
  event_.clear();
  for (std::size_t column = 0; column < std::min(columns_.size(), records_->fields().size()); ++column) {
    const auto& [name, type] = columns_[column];
    if (name.empty()) continue;
    const std::optional<std::string> text = text_in(column);
    if (!text) {
      return invalid(
          "the value of {}, {}, has spaces around it; give --trim to drop them, or quote the cell to keep them",
          excerpt(name), excerpt(records_->padded_fields().at(column)));
    }
    if (text->empty()) continue;
    if (name == kPayloadKey)
      event_.set_payload(*text);
    else if (const auto complaint = set_cell(event_, name, type, *text, options_.has_decimal_comma))
      return invalid("the value of {}, {}, {}", excerpt(name), excerpt(records_->fields()[column]), *complaint);
  }
  return std::nullopt;
}

}  // namespace weir::csv
