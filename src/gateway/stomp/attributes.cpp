#include "gateway/stomp/attributes.h"

#include <fmt/format.h>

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

}  // namespace

void make_event(const Frame& send, Event& event) {
  event.clear().set_payload(send.body);
  for (const auto& [name, text] : send.headers) {
    if (name == kDestination) {
      event.set(name, Bytes(text));
    } else if (!is_reserved(name)) {
      set_untyped(event, name, text);
    }
  }
}

bool write_attributes(std::string& out, Version version, EventView event) {
  // Readers of version 1.0 trim names and values, and some stop at one that is then empty.
  const auto is_blank = [version](Bytes text) { return version == Version::v1_0 && without_padding(text).empty(); };
  bool has_destination = false;
  for (auto at = event.begin_values(); at != event.end();) {
    auto [name, value] = *at;
    // Of an attribute's two values, the text is the header as it was sent.
    for (++at; at != event.end() && at.is_second_value(); ++at)
      if (at.type() == Type::string) value = (*at).value;
    const Bytes* const text = std::get_if<Bytes>(&value);
    if (is_reserved(name) || is_blank(name) || (text && is_blank(*text))) continue;
    has_destination |= name == kDestination;
    if (text) {
      write_header(out, version, name, *text);
    } else {
      write_header(out, version, name, spell(value));
    }
  }
  return has_destination;
}

}  // namespace weir::stomp
