#include "matching/filter/json_text.h"

#include <charconv>
#include <cmath>

#include "base/text.h"
#include "matching/filter/misleading.h"

namespace weir {
namespace {

constexpr std::uint64_t kEachByte = 0x0101010101010101, kTopBits = 0x80 * kEachByte;

bool needs_escape(std::uint8_t byte) { return byte < ' ' || byte == '"' || byte == '\\'; }

/// The same for any of eight bytes.
bool some_need_escape(std::uint64_t bytes) {
  const auto below = [](std::uint64_t word, std::uint64_t limit) { return (word - limit * kEachByte) & ~word; };
  return (below(bytes, ' ') | below(bytes ^ '"' * kEachByte, 1) | below(bytes ^ '\\' * kEachByte, 1)) & kTopBits;
}

template <class Number>
void append_digits(std::string& out, Number number) {
  char digits[32];
  out.append(digits, std::to_chars(std::begin(digits), std::end(digits), number).ptr);
}

template <class Number>
bool parses_as(Bytes text, Value& value) {
  return std::from_chars(text.begin(), text.end(), value.emplace<Number>()).ec == std::errc{};
}

}  // namespace

bool is_utf8(Bytes text) {
  while (!text.empty()) {
    const bool is_plain = text.size() >= 8 && !(load<std::uint64_t>(text.data()) & kTopBits);
    const std::size_t length = is_plain ? 8 : text.front() & 0x80 ? character_length(text) : 1;
    if (length == 0) return false;
    text.remove_prefix(length);
  }
  return true;
}

void append_json_escaped(std::string& out, Bytes text) {
  while (true) {
    std::size_t plain = 0;
    while (plain + 8 <= text.size() && !some_need_escape(load<std::uint64_t>(text.data() + plain))) plain += 8;
    while (plain < text.size() && !needs_escape(text[plain])) ++plain;
    out += text.substr(0, plain);
    if (plain == text.size()) return;
    const char byte = text[plain];
    if (byte == '"' || byte == '\\' || byte == '\n' || byte == '\t')
      out += {'\\', byte == '\n' ? 'n' : byte == '\t' ? 't' : byte};
    else
      out += {'\\', 'u', '0', '0', "01"[byte >> 4], "0123456789abcdef"[byte & 15]};
    text.remove_prefix(plain + 1);
  }
}

void append_json_value(std::string& out, const Value& value) {
  if (const auto* text = std::get_if<Bytes>(&value)) {
    out += '"';
    append_json_escaped(out, *text);
    out += '"';
  } else if (const auto* integer = std::get_if<std::int64_t>(&value)) {
    append_digits(out, *integer);
  } else if (const auto* boolean = std::get_if<bool>(&value)) {
    out += *boolean ? "true" : "false";
  } else if (const double real = std::get<double>(value); !std::isfinite(real)) {
    out += std::isnan(real) ? "nan" : real > 0 ? kInfinity : kMinusInfinity;
  } else {
    const std::size_t start = out.size();
    append_digits(out, real);
    if (out.find_first_of(".e", start) == std::string::npos) out += ".0";
  }
}

const char* read_json_number(Bytes text, Value& number) {
  if (std::ranges::none_of(text, [](char letter) { return letter == '.' || (letter | 0x20) == 'e'; }))
    return parses_as<std::int64_t>(text, number) ? nullptr : "does not fit a 64-bit integer";
  if (text == kInfinity || text == kMinusInfinity) {
    number = text == kInfinity ? HUGE_VAL : -HUGE_VAL;
    return nullptr;
  }
  if (!parses_as<double>(text, number)) return "does not fit a double";
  return loses_whole_digits(text, std::get<double>(number)) ? "has more digits before its point than a double keeps"
                                                            : nullptr;
}

}  // namespace weir
