#include "matching/filter/untyped.h"

#include <algorithm>
#include <charconv>

#include "matching/filter/misleading.h"

namespace weir {
namespace {

bool is_decimal_digit(char letter) { return letter >= '0' && letter <= '9'; }

bool is_in_any_case(Bytes text, Bytes lower_case) {
  return std::ranges::equal(text, lower_case, [](char letter, char lower) { return (letter | 0x20) == lower; });
}

Bytes without_sign(Bytes text) { return text.substr(text.starts_with('-') || text.starts_with('+')); }

template <class Number>
std::optional<Value> read_whole(Bytes text) {
  Number number;
  const auto [end, failure] = std::from_chars(text.begin(), text.end(), number);
  if (failure != std::errc() || end != text.end()) return std::nullopt;
  return number;
}

}  // namespace

bool is_shown_as_reading(Bytes text, const Value& reading) {
  if (type_of(reading) == Type::boolean) return text == "true" || text == "false";
  const Bytes digits = without_sign(text);
  const std::size_t whole = std::ranges::find_if_not(digits, is_decimal_digit) - digits.begin();
  if (text.starts_with('+') || whole == 0 || (whole > 1 && digits.front() == '0')) return false;
  // A whole number that does not fit 64 bits has been rounded, and is more likely an identifier than a quantity.
  if (whole == digits.size()) return type_of(reading) == Type::integer && text != "-0";
  const bool has_digit_next = whole + 1 < digits.size() && is_decimal_digit(digits[whole + 1]);
  // Programs write 1.0E5 or 1e+05. Digits that are joined by an E alone, such as 92343E102, are more likely a code.
  if (digits[whole] == '.' ? !has_digit_next : has_digit_next || whole > 1) return false;
  const double nearest = std::get<double>(reading);
  return !loses_digits(text, nearest) && !loses_whole_digits(text, nearest);
}

std::optional<Value> read_untyped(Bytes text) {
  if (is_in_any_case(text, "true")) return true;
  if (is_in_any_case(text, "false")) return false;
  // from_chars() would also take "inf" and "nan", and would not take a plus sign.
  const Bytes digits = without_sign(text);
  if (digits.empty() || !(is_decimal_digit(digits.front()) || digits.front() == '.')) return std::nullopt;
  const Bytes number = text.starts_with('+') ? digits : text;
  if (const std::optional<Value> integer = read_whole<std::int64_t>(number)) return integer;
  return read_whole<double>(number);
}

void set_untyped(Event& event, Bytes name, Bytes text) {
  const std::optional<Value> reading = read_untyped(text);
  if (!reading) {
    event.set(name, text);
  } else if (is_shown_as_reading(text, *reading)) {
    event.set(name, *reading).set_second_value(name, text);
  } else {
    event.set(name, text).set_second_value(name, *reading);
  }
}

}  // namespace weir
