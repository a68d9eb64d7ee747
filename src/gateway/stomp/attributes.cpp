#include "gateway/stomp/attributes.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <cctype>

#include "base/text.h"
#include "jsonl/read.h"
#include "matching/filter/untyped.h"

namespace weir::stomp {
namespace {

/// These headers describe the frame and not the event.
bool is_reserved(Bytes name) {
  constexpr Bytes kReserved[] = {"content-length", "receipt", "subscription", "message-id", "ack", kTypeHeader};
  return std::ranges::find(kReserved, name) != std::end(kReserved);
}

/// The shortest text that reads as this number or boolean, with its type.
std::string spell(const Value& value) {
  std::string text = std::visit([](auto held) { return fmt::to_string(held); }, value);
  if (type_of(value) == Type::real && text.find_first_not_of("-0123456789") == std::string::npos) text += ".0";
  return text;
}

/// Lists the attributes that no header can carry, as in the query of a URL.
constexpr Bytes kExactHeader = "weir-attributes";

void append_percent_encoded(std::string& out, Bytes text) {
  for (const unsigned char letter : text) {
    if (letter < 0x80 && (std::isalnum(letter) || letter == '-' || letter == '.' || letter == '_')) {
      out += static_cast<char>(letter);
    } else {
      fmt::format_to(std::back_inserter(out), "%{:02X}", letter);
    }
  }
}

/// Readers of version 1.0 trim names, and so do some others.
bool passes_for_another(Bytes name, Version version, EventView event) {
  const Bytes trimmed = without_padding(name);
  if (is_reserved(trimmed) || trimmed == kExactHeader) return true;
  return trimmed != name && (version == Version::v1_0 || trimmed == kDestination || event.find(trimmed));
}

}  // namespace

void make_event(const Frame& send, Event& event, const HeaderNames& strings) {
  event.clear().set_payload(send.body);
  for (const auto& [name, text] : send.headers) {
    if (is_reserved(name)) continue;
    if (name == kDestination || strings.contains(name)) {
      event.set(name, Bytes(text));
    } else {
      set_untyped(event, name, text);
    }
  }
}

/// A body is data, so none of its fields may delete a key or replace the payload.
Error add_json_fields(const Frame& send, Event& event) {
  const Bytes body = plain_line(send.body);
  const std::size_t first = body.find_first_not_of(" \t\r\n");
  const std::optional<Bytes> type = send.find("content-type");
  const bool is_declared = type && boost::icontains(*type, "json");
  const bool may_be_undeclared = !type || boost::istarts_with(*type, "text/plain");
  if (first == Bytes::npos || !(is_declared || (may_be_undeclared && body[first] == '{'))) return {};
  thread_local jsonl::EventReader reader;
  const Result<EventView> fields =
      body[first] == '[' ? reader.read(fmt::format(R"({{"body":{}}})", body)) : reader.read(body);
  if (!fields) return {Code::invalid_event, "the body cannot be filtered: " + fields.error().message};
  const ArrayIndexes arrays = fields->arrays();
  for (auto at = fields->begin(); at != fields->end(); ++at) {
    const bool is_taken = send.find(at.name()) || is_reserved(at.name()) || at.name().starts_with('$');
    jsonl::copy_value(event, (is_taken ? "body." : "") + std::string(at.name()), *fields, at, arrays);
  }
  return {};
}

bool write_attributes(std::string& out, Version version, EventView event) {
  // Readers of version 1.0 trim names and values, and some stop at one that is then empty.
  const auto is_blank = [version](Bytes text) { return version == Version::v1_0 && without_padding(text).empty(); };
  bool has_destination = false;
  std::string exact;
  for (auto at = event.begin_values(); at != event.end();) {
    auto [name, value] = *at;
    // Of an attribute's two values, the text is the header as it was sent.
    for (++at; at != event.end() && at.is_second_value(); ++at)
      if (at.type() == Type::string) value = (*at).value;
    const std::string spelled = type_of(value) == Type::string ? "" : spell(value);
    const Bytes text = type_of(value) == Type::string ? std::get<Bytes>(value) : Bytes(spelled);
    const bool is_left_out = passes_for_another(name, version, event) || is_blank(text);
    if (is_left_out || !can_carry(version, name, text)) {
      if (!exact.empty()) exact += '&';
      append_percent_encoded(exact, name);
      exact += '=';
      append_percent_encoded(exact, text);
    }
    if (is_left_out) continue;
    has_destination |= name == kDestination;
    write_header(out, version, name, text);
  }
  if (!exact.empty()) write_header(out, version, kExactHeader, exact);
  return has_destination;
}

}  // namespace weir::stomp
