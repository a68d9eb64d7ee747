#include "admin/csv/cells.h"

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <ctime>

#include "base/text.h"
#include "matching/filter/event.h"
#include "matching/filter/misleading.h"
#include "matching/filter/untyped.h"

namespace weir::csv {
namespace {

constexpr std::string_view kDigits = "0123456789";

/// The ASCII character for a full-width one, or for a digit or separator of another script.
std::optional<char> in_ascii(char32_t point) {
  constexpr char32_t kZeros[] = {0x660, 0x6f0, 0x7c0, 0x966, 0x9e6, 0xa66, 0xae6,  0xb66,  0xbe6, 0xc66,
                                 0xce6, 0xd66, 0xde6, 0xe50, 0xed0, 0xf20, 0x1040, 0x17e0, 0x1810};
  constexpr std::pair<char32_t, char> kSigns[] = {{0x66a, '%'},  {0x66b, '.'},  {0x66c, ','},
                                                  {0x3000, ' '}, {0xffe1, '$'}, {0xffe5, '$'}};
  constexpr char32_t kFirstWide = 0xff01, kLastWide = 0xff5e;
  if (point >= kFirstWide && point <= kLastWide) return static_cast<char>('!' + point - kFirstWide);
  for (const char32_t zero : kZeros)
    if (point >= zero && point <= zero + 9) return static_cast<char>('0' + point - zero);
  for (const auto& [sign, ascii] : kSigns)
    if (point == sign) return ascii;
  return std::nullopt;
}

std::string in_ascii(std::string_view text) {
  std::string ascii;
  while (!text.empty()) {
    const std::string_view character = text.substr(0, std::max<std::size_t>(character_length(text), 1));
    if (const auto twin = character.size() > 1 ? in_ascii(code_point(character)) : std::nullopt)
      ascii += *twin;
    else
      ascii += character;
    text.remove_prefix(character.size());
  }
  return ascii;
}

/// Whether a person would take it for a number, as spreadsheets print them: 1,234.50 or (12) or 5% or $3.
bool looks_like_a_number(std::string_view cell) {
  std::string text = in_ascii(cell);
  for (const std::string_view sign : {"\u00a0", "\u202f", "\u2212", "\u2019", "€", "£", "¥"})
    for (std::size_t at; (at = text.find(sign)) != text.npos;) text.replace(at, sign.size(), "$");
  const std::size_t first = text.find_first_of(kDigits), last = text.find_last_of(kDigits);
  if (first == text.npos || text.find_first_not_of("+-($ '.") < first ||
      text.find_first_not_of("-)%$ ", last + 1) != text.npos)
    return false;
  const std::string_view digits = std::string_view(text).substr(first, last + 1 - first);
  const bool has_thousands =
      digits.size() > 8 && digits.find('.') == digits.size() - 8 && digits[digits.size() - 4] == '.';
  const bool is_address_or_date =
      std::ranges::count(digits, '.') > 1 && digits.find(',') == digits.npos && !has_thousands;
  return digits.find_first_not_of("0123456789.,'$ ") == digits.npos && !is_address_or_date;
}

/// Gives a number a decimal point. Returns false for one in another spelling: as a string it would pass no test on
/// numbers, and nobody would know why.
bool normalise_number(std::string& text, bool has_decimal_comma) {
  const bool has_other_mark = text.find(has_decimal_comma ? '.' : ',') != text.npos;
  std::string with_point = text;
  std::ranges::replace(with_point, ',', '.');
  if (!read_untyped(with_point)) return !looks_like_a_number(text);
  text = std::move(with_point);
  return !has_other_mark;
}

/// Finds what would make the text fail a filter that has it as it looks. Within a text, wide spaces and joiners are
/// ordinary.
const char* unseen_in(const std::string& text) {
  if (std::ranges::all_of(text, [](char letter) { return letter >= ' ' && letter <= '~'; })) return nullptr;
  if (as_utf8(text) != text || text.find('\0') != text.npos) return "is not UTF-8 text; save the file as UTF-8";
  if (!has_unseen_end(text)) return nullptr;
  return "begins or ends with a character that cannot be seen; remove that";
}

std::optional<Value> read_as(ColumnType type, const std::string& text) {
  if (type == ColumnType::time) return read_time(text);
  const std::optional<Value> reading = read_untyped(text);
  if (!reading) return std::nullopt;
  const auto* integer = std::get_if<std::int64_t>(&*reading);
  if (type == ColumnType::boolean && integer && (*integer == 0 || *integer == 1)) return *integer == 1;
  if (type == ColumnType::boolean) return type_of(*reading) == Type::boolean ? reading : std::nullopt;
  if (type == ColumnType::integer) return integer ? reading : std::nullopt;
  if (type_of(*reading) == Type::boolean) return std::nullopt;
  const double real = integer ? static_cast<double>(*integer) : std::get<double>(*reading);
  return loses_whole_digits(text, real) ? std::nullopt : std::optional<Value>(real);
}

}  // namespace

std::optional<std::int64_t> read_time(std::string text) {
  if (text.size() > 10 && (text[10] == ' ' || text[10] == 't')) text[10] = 'T';
  if (text.ends_with('z')) text.back() = 'Z';
  if (text.find_first_of("+-Z", 16) == 16 && text[13] == ':') text.insert(16, ":00");  // As `date -Iminutes` prints it.
  std::tm fields{};
  const char* const seconds_end = strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S", &fields);
  // strptime() also takes fields that have lost a digit, or have a space in its place.
  if (!seconds_end || seconds_end - text.data() != sizeof "2027-01-08T09:30:00" - 1) return std::nullopt;
  if (text.find_first_not_of("0123456789-:T") < std::size_t(seconds_end - text.data())) return std::nullopt;
  std::string_view rest = seconds_end;
  std::chrono::nanoseconds fraction{};
  if (rest.starts_with('.') || rest.starts_with(',')) {
    const std::size_t end = std::min(rest.find_first_not_of(kDigits, 1), rest.size());
    if (end == 1 || end > 10) return std::nullopt;
    fraction = std::chrono::nanoseconds(std::stoll(std::string(rest.substr(1, end - 1)).append(10 - end, '0')));
    rest.remove_prefix(end);
  }
  const char* const end = strptime(rest.data(), "%z", &fields);
  using namespace std::chrono;
  const year_month_day date = year(fields.tm_year + 1900) / (fields.tm_mon + 1) / fields.tm_mday;
  // Nanoseconds of other years do not fit 64 bits.
  if (end != text.data() + text.size() || !date.ok() || date.year() < 1678y || date.year() > 2261y) return std::nullopt;
  const seconds whole = sys_days(date).time_since_epoch() + hours(fields.tm_hour) + minutes(fields.tm_min) +
                        seconds(fields.tm_sec - fields.tm_gmtoff);
  const bool is_leap_second = fields.tm_sec == 60 && whole % days(1) == 0s;
  if ((fields.tm_sec > 59 && !is_leap_second) || abs(seconds(fields.tm_gmtoff)) >= 24h) return std::nullopt;
  return (whole + fraction).count();
}

std::optional<ColumnType> column_type_named(std::string_view name) {
  using enum ColumnType;
  constexpr std::pair<std::string_view, ColumnType> kNames[] = {
      {"string", string},   {"integer", integer}, {"int", integer}, {"float", real},
      {"boolean", boolean}, {"bool", boolean},    {"time", time}};
  const auto found = std::ranges::find(kNames, name, [](const auto& entry) { return entry.first; });
  return found == std::end(kNames) ? std::nullopt : std::optional(found->second);
}

std::optional<std::string> set_cell(Event& event, std::string_view name, ColumnType type, std::string text,
                                    bool has_decimal_comma) {
  if (type == ColumnType::string) {
    event.set(name, std::string_view(text));
    return std::nullopt;
  }
  if (type != ColumnType::time && !normalise_number(text, has_decimal_comma)) {
    return "is not a plain number; save the column in ASCII digits without separators or signs of currency, give "
           "--decimal-comma if "
           "that is its decimal mark, or give it the type string";
  }
  if (type == ColumnType::untyped) {
    if (const char* const fault = unseen_in(text)) return fault + std::string(", or give the column the type string");
    // Databases write booleans as numbers.
    if (name == kDeleteAttribute && (text == "1" || text == "0")) text = text == "1" ? "true" : "false";
    // Spreadsheets write TRUE and FALSE, which set_untyped() would show as text.
    if (const std::optional<Value> reading = read_untyped(text); reading && type_of(*reading) == Type::boolean) {
      event.set(name, *reading).set_second_value(name, std::string_view(text));
    } else {
      set_untyped(event, name, text);
    }
  } else if (const std::optional<Value> value = read_as(type, text)) {
    event.set(name, *value);
  } else {
    return type == ColumnType::time      ? "is not a time with a zone, such as 2027-01-08T09:30:00.5Z"
           : type == ColumnType::integer ? "is not an integer of 64 bits"
           : type == ColumnType::real    ? "is not a number that a double can hold"
                                         : "is not true, false, 1 or 0";
  }
  return std::nullopt;
}

}  // namespace weir::csv
