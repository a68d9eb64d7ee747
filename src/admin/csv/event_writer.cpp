#include "admin/csv/event_writer.h"

#include <algorithm>

#include "admin/csv/header.h"
#include "matching/filter/event.h"
#include "matching/filter/json_text.h"

namespace weir::csv {
namespace {

/// Text is always quoted, so that no reader takes it for a comment, a delimiter or layout.
void append_text(std::string& out, std::string_view text) {
  out += '"';
  for (const char letter : text) out.append(letter == '"' ? 2 : 1, letter);
  out += '"';
}

void append_cell(std::string& out, const EventView& event, std::string_view name) {
  if (name == kPayloadKey) return append_text(out, event.payload());
  const std::optional<Value> value = event.find(name);
  if (!value) return;
  if (type_of(*value) == Type::string) return append_text(out, std::get<std::string_view>(*value));
  if (const auto text = event.find_text(name))
    out += *text;
  else
    append_json_value(out, *value);
}

}  // namespace

Error EventWriter::write(std::string& out, const EventView& event) {
  if (!is_chosen_) {
    std::vector<std::string_view> names;
    for (const Attribute attribute : event) names.push_back(attribute.name);
    if (!event.payload().empty()) names.push_back(kPayloadKey);
    if (!has_header_) columns_.assign(names.begin(), names.end());
    for (const std::string_view name : names)
      if (std::ranges::find(columns_, name) == columns_.end())
        return {Code::invalid_request,
                "an event has " + excerpt(name) + ", which the first had not; name the columns with --columns"};
  }
  const auto write_row = [&](auto write_cell) {
    for (const std::string& name : columns_) {
      if (&name != &columns_.front()) out += ',';
      write_cell(name);
    }
    out += '\n';
  };
  if (!std::exchange(has_header_, true)) write_row([&](std::string_view name) { append_text(out, name); });
  write_row([&](std::string_view name) { append_cell(out, event, name); });
  return {};
}

}  // namespace weir::csv
