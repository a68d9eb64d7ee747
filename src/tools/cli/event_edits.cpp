#include "tools/cli/event_edits.h"

#include "jsonl/write.h"
#include "matching/filter/untyped.h"

namespace weir::cli {
namespace {

void copy_values(Event& to, const EventView& from, std::string_view except = {}) {
  const ArrayIndexes arrays = from.arrays();
  for (auto at = from.begin_values(); at != from.end(); ++at)
    if (except.empty() || at.name() != except) jsonl::copy_value(to, at.name(), from, at, arrays);
}

/// The array is as an ArrayWriter wrote it.
std::deque<std::string> elements_of(std::string_view json) {
  std::deque<std::string> elements;
  bool is_quoted = false;
  for (std::size_t at = 1, start = 1, depth = 0; at < json.size(); at += json[at] == '\\' ? 2 : 1) {
    const char letter = json[at];
    is_quoted ^= letter == '"';
    if (is_quoted) continue;
    if (depth == 0 && (letter == ',' || letter == ']') && at > start)
      elements.emplace_back(json.substr(start, at - start));
    if (depth == 0 && letter == ',') start = at + 1;
    depth += (letter == '[' || letter == '{') - (letter == ']' || letter == '}');
  }
  return elements;
}

}  // namespace

/// Text after the value would otherwise be read as further attributes.
Result<EventView> read_as_attribute(jsonl::EventReader& reader, std::string_view name, std::string_view json) {
  std::string line = "{";
  jsonl::write_name(line, name);
  Result<EventView> event = reader.read(line.append(":").append(json).append("}"));
  if (event && json.find_first_not_of(" \t") == json.find('[') && (event->size() > 1 || !event->payload().empty()))
    return Error{Code::invalid_event, "there is more after the array"};
  return event;
}

Result<EventEdits> EventEdits::of(const std::vector<std::string>& settings, std::string exploded) {
  EventEdits edits;
  edits.exploded_ = std::move(exploded);
  for (const std::string& setting : settings) {
    const std::size_t equals = setting.find('=');
    if (equals == setting.npos || equals == 0) return Error{Code::invalid_request, "--set takes NAME=VALUE"};
    edits.settings_.emplace_back(setting.substr(0, equals), setting.substr(equals + 1));
  }
  edits.add_settings();
  if (const Error error = validate_event(edits.edited_.bytes()); error.code != Code::ok)
    return Error{Code::invalid_request, "--set: " + error.message};
  return edits;
}

void EventEdits::add_settings() {
  for (const auto& [name, text] : settings_) set_untyped(edited_, name, text);
}

void EventEdits::take(EventView event) {
  // A name that is given twice is left for the publisher to refuse.
  if (exploded_.empty() || !event.is_array(exploded_) || std::ranges::count(event, exploded_, &Attribute::name) > 1) {
    whole_ = event;
    return;
  }
  copy_values(rest_.clear().set_payload(event.payload()), event, exploded_);
  elements_ = elements_of(*event.find_text(exploded_));
}

Result<EventView> EventEdits::next() {
  if (const std::optional<EventView> whole = std::exchange(whole_, {})) {
    if (settings_.empty()) return *whole;
    copy_values(edited_.clear().set_payload(whole->payload()), *whole);
  } else {
    const Result<EventView> element = read_as_attribute(*reader_, exploded_, elements_.front());
    elements_.pop_front();
    if (!element) return element.error();
    copy_values(edited_ = rest_, *element);
  }
  add_settings();
  return edited_.view();
}

}  // namespace weir::cli
