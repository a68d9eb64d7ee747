#include "tools/cli/event_input.h"

#include <fmt/core.h>

#include "base/text.h"
#include "tools/cli/event_edits.h"

namespace weir::cli {

std::optional<EventInput::Item> EventInput::read(const Terminal::Line& line, std::uint64_t number) {
  const Error too_long{Code::event_too_large, "the line is too long"};
  if (!table_) return Item{line.too_long ? too_long : read_json(line.text), number};
  if (!table_->is_within_row()) began_at_ = number;
  if (number <= skipped_) return std::nullopt;
  // Nobody can tell whether the text that was thrown away opened a quote.
  if (line.too_long) {
    fail(too_long);
    return std::nullopt;
  }
  const auto row = table_->read(line.text, line.ahead);
  if (table_->failure()) fail(*table_->failure());
  if (row && *row && table_->leaves_out_labels() && !std::exchange(has_noted_labels_, true))
    print_note("the first column has no name, and is left out; to publish it, give --skip 1 and --columns");
  return row ? std::optional(Item{*row, began_at_}) : std::nullopt;
}

/// In an array of one object to a line, only the last line has no comma, and it must not be published alone.
Result<EventView> EventInput::read_json(std::string_view line) {
  if (!std::exchange(has_begun_, true))
    is_array_ =
        line.ends_with('[') || (first_word(line).starts_with('[') && (line.ends_with(',') || line.ends_with('{')));
  const std::size_t first = line.find_first_not_of(" \t");
  if (!is_array_ && (first == line.npos || line[first] != '[')) return json_.read(line);
  if (!is_array_ && array_name_.empty())
    return Error{Code::invalid_event, "an event is a JSON object; give --wrap to name a line that is an array"};
  if (!is_array_) return read_as_attribute(json_, array_name_, line);
  return Error{Code::invalid_event,
               "the input is one JSON array; give each object a line of its own, as jq -c '.[]' does"};
}

void EventInput::finish() {
  if (table_ && table_->is_within_row() && !failure_) fail({Code::invalid_event, "a quote is not closed"});
  if (began_at_ > 0 && began_at_ < skipped_)
    fail({Code::invalid_event, fmt::format("the input ends here, but --skip passes over {} lines", skipped_)});
}

void EventInput::fail(const Error& error) {
  failure_ = Error{error.code, fmt::format("line {}: {}", began_at_, error.message)};
}

}  // namespace weir::cli
