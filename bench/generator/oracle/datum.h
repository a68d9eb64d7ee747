#pragma once

#include <xxhash.h>

#include <bit>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace weir::bench {

/// One attribute of one event. It does not own its text.
struct Datum {
  enum class Kind : std::uint8_t { absent, integer, real, boolean, text };

  static Datum of_integer(std::int64_t number) { return {static_cast<std::uint64_t>(number), "", 0, Kind::integer}; }
  static Datum of_real(double number) { return {std::bit_cast<std::uint64_t>(number), "", 0, Kind::real}; }
  static Datum of_boolean(bool truth) { return {truth, "", 0, Kind::boolean}; }
  static Datum of_text(std::string_view text) {
    return {hash(text), text.data(), static_cast<std::uint32_t>(text.size()), Kind::text};
  }
  /// An array of strings is its JSON text, without escapes or spaces between the strings. See is_plain_array().
  static Datum of_array(std::string_view json) {
    Datum array = of_text(json);
    array.is_array = true;
    return array;
  }

  /// A text of up to seven bytes is its own hash: the bytes, and their number in the top byte.
  static std::uint64_t hash(std::string_view text) {
    if (text.size() > 7) return XXH3_64bits(text.data(), text.size()) | std::uint64_t{1} << 63;
    std::uint64_t bits = text.size() << 56;
    for (std::size_t i = 0; i < text.size(); ++i) bits |= std::uint64_t{static_cast<std::uint8_t>(text[i])} << 8 * i;
    return bits;
  }

  bool is_number() const { return kind == Kind::integer || kind == Kind::real; }
  std::int64_t integer() const { return static_cast<std::int64_t>(bits); }
  double real() const { return std::bit_cast<double>(bits); }
  std::string_view text() const { return {characters, length}; }
  /// A long double holds every 64-bit integer and every double exactly.
  long double exact() const { return kind == Kind::integer ? static_cast<long double>(integer()) : real(); }
  /// Rounding never swaps two numbers, so closed ranges of these lose nothing.
  double rounded() const { return kind == Kind::integer ? static_cast<double>(integer()) : real(); }

  std::uint64_t bits = 0;  ///< The number, or the text's hash. Texts with equal hashes are taken to be equal.
  const char* characters = "";
  std::uint32_t length = 0;
  Kind kind = Kind::absent;
  bool is_array = false;
};

/// Calls `visit` with each string of an array such as ["a","b"]. Returns false if the text has any other form.
template <class Visit>
bool for_each_element(std::string_view json, Visit visit) {
  if (json == "[]") return true;
  for (char before = '['; json.size() > 2 && json[0] == before && json[1] == '"'; before = ',') {
    const std::size_t end = json.find('"', 2);
    if (end == json.npos) return false;
    visit(json.substr(2, end - 2));
    json.remove_prefix(end + 1);
    if (json == "]") return true;
  }
  return false;
}

inline bool is_plain_array(std::string_view json) {
  return json.find('\\') == json.npos && for_each_element(json, [](std::string_view) {});
}

/// An event's attributes, in the order of the workload's columns.
using Row = std::span<const Datum>;
using Column = std::uint16_t;
using ColumnNames = std::vector<std::string>;

inline std::optional<Column> find_column(const ColumnNames& columns, std::string_view name) {
  for (std::size_t i = 0; i < columns.size(); ++i)
    if (columns[i] == name) return static_cast<Column>(i);
  return std::nullopt;
}

}  // namespace weir::bench
