#include "gateway/stomp/attributes.h"

#include <fmt/format.h>

#include "matching/filter/untyped.h"

namespace weir::stomp {
namespace {

/// These headers describe the frame and not the event.
bool is_reserved(Bytes name) {
  constexpr Bytes kReserved[] = {"content-length", "receipt", "subscription", "message-id", "ack"};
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

void write_attributes(std::string& out, Version version, EventView event) {
  for (auto at = event.begin_values(); at != event.end();) {
    auto [name, value] = *at;
    // Of an attribute's two values, the text is the header as it was sent.
    for (++at; at != event.end() && at.is_second_value(); ++at)
      if (at.type() == Type::string) value = (*at).value;
    if (is_reserved(name)) continue;
    if (const Bytes* text = std::get_if<Bytes>(&value)) {
      write_header(out, version, name, *text);
    } else {
      write_header(out, version, name, spell(value));
    }
  }
}

}  // namespace weir::stomp
