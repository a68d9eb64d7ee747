#include "stomp/attributes.h"

#include <fmt/format.h>

#include <charconv>

namespace weir::stomp {
namespace {

/// Headers that speak of the frame and not of the event.
bool is_reserved(Bytes name) {
  constexpr Bytes kReserved[] = {"content-length", "receipt", "subscription", "message-id", "ack", kSpellings};
  return std::ranges::find(kReserved, name) != std::end(kReserved);
}

bool skip_one_of(Bytes& text, Bytes letters) {
  if (text.empty() || letters.find(text.front()) == Bytes::npos) return false;
  text.remove_prefix(1);
  return true;
}

bool skip_digits(Bytes& text) {
  const std::size_t before = text.size();
  while (!text.empty() && text.front() >= '0' && text.front() <= '9') text.remove_prefix(1);
  return text.size() < before;
}

/// JSON's grammar has no leading zeros or plus signs, which leaves account codes and telephone numbers as they are.
Type type_written(Bytes text) {
  skip_one_of(text, "-");
  if (!skip_one_of(text, "0") && !skip_digits(text)) return Type::string;
  if (text.empty()) return Type::integer;
  if (skip_one_of(text, ".") && !skip_digits(text)) return Type::string;
  if (skip_one_of(text, "eE")) {
    skip_one_of(text, "+-");
    if (!skip_digits(text)) return Type::string;
  }
  return text.empty() ? Type::real : Type::string;
}

template <class Number>
Value number_or_text(Bytes text) {
  Number number;
  return std::from_chars(text.begin(), text.end(), number).ec == std::errc() ? Value(number) : Value(text);
}

/// Takes the next of the `spellings` if it is for this attribute. Any publisher may have written them, so one that
/// would show another value than filters saw is passed over.
std::optional<Bytes> take_spelling(Bytes& spellings, std::size_t index, const Value& value) {
  const Bytes entry = spellings.substr(0, spellings.find(' '));
  const std::size_t mark = entry.find('=');
  if (mark == Bytes::npos || read_count(entry.substr(0, mark)) != index) return std::nullopt;
  spellings.remove_prefix(std::min(entry.size() + 1, spellings.size()));
  const Bytes text = entry.substr(mark + 1);
  return read_value(text) == value ? std::optional(text) : std::nullopt;
}

}  // namespace

Value read_value(Bytes text) {
  if (text == "true" || text == "false") return text == "true";
  const Type type = type_written(text);
  if (type == Type::string) return text;
  return type == Type::integer ? number_or_text<std::int64_t>(text) : number_or_text<double>(text);
}

std::string spell(const Value& value) {
  std::string text = std::visit([](auto held) { return fmt::to_string(held); }, value);
  if (type_of(value) == Type::real && type_written(text) == Type::integer) text += ".0";
  return text;
}

void make_event(const Frame& send, Event& event) {
  event.clear().set_payload(send.body);
  std::string spellings;
  std::size_t index = 0;
  for (const auto& [name, text] : send.headers) {
    if (is_reserved(name)) continue;
    const Value value = name == kDestination ? Bytes(text) : read_value(text);
    event.set(name, value);
    if (type_of(value) != Type::string && spell(value) != text)
      spellings += fmt::format("{}{}={}", spellings.empty() ? "" : " ", index, text);
    ++index;
  }
  if (!spellings.empty()) event.set(kSpellings, Bytes(spellings));
}

void write_attributes(std::string& out, Version version, EventView event) {
  const std::optional<Value> noted = event.find(kSpellings);
  Bytes spellings = noted && type_of(*noted) == Type::string ? std::get<Bytes>(*noted) : Bytes();
  for (auto at = event.begin(); at != event.end(); ++at) {
    const auto [name, value] = *at;
    if (is_reserved(name)) continue;
    const auto text =
        type_of(value) == Type::string ? std::get<Bytes>(value) : take_spelling(spellings, at.index(), value);
    text ? write_header(out, version, name, *text) : write_header(out, version, name, spell(value));
  }
}

}  // namespace weir::stomp
