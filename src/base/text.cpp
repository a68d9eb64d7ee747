#include "base/text.h"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <sstream>

namespace weir {

std::size_t character_length(std::string_view text) {
  if (text.empty()) return 0;
  const auto byte = [&](std::size_t index) { return static_cast<std::uint8_t>(text[index]); };
  const std::size_t length = std::countl_one(byte(0));
  if (length == 0) return 1;
  if (length < 2 || length > 4 || length > text.size()) return 0;
  for (std::size_t index = 1; index < length; ++index)
    if (byte(index) >> 6 != 2) return 0;
  const char32_t point = code_point(text.substr(0, length));
  constexpr std::uint32_t kLeast[] = {0, 0, 0x80, 0x800, 0x10000};
  const bool surrogate = point >= 0xd800 && point <= 0xdfff;
  return point >= kLeast[length] && point <= 0x10ffff && !surrogate ? length : 0;
}

char32_t code_point(std::string_view character) {
  char32_t point = character.front() & (0x7f >> character.size());
  for (const char byte : character.substr(1)) point = point << 6 | (byte & 0x3f);
  return point;
}

std::string as_utf8(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    const std::size_t length = character_length(text);
    result += length == 0 ? "\ufffd" : text.substr(0, length);
    text.remove_prefix(std::max<std::size_t>(length, 1));
  }
  return result;
}

std::string printable(std::string_view text) {
  if (std::ranges::all_of(text, [](char letter) { return letter >= ' ' && letter <= '~'; })) return std::string(text);
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string result;
  while (!text.empty()) {
    const std::size_t length = character_length(text);
    const std::string_view character = text.substr(0, std::max<std::size_t>(length, 1));
    text.remove_prefix(character.size());
    const char32_t point = length > 1 ? code_point(character) : static_cast<unsigned char>(character.front());
    const bool is_layout = (point >= 0x2028 && point <= 0x202e) || (point >= 0x2066 && point <= 0x2069);
    const bool is_control = point < ' ' || (point >= 0x7f && point < 0xa0) || is_layout;
    if (length != 0 && !is_control) {
      result += character;
      continue;
    }
    for (const std::uint8_t byte : character) result += {'\\', 'x', kDigits[byte >> 4], kDigits[byte & 15]};
  }
  return result;
}

std::string_view plain_line(std::string_view line) {
  constexpr std::string_view kByteOrderMark = "\ufeff";
  while (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
  while (line.ends_with('\r')) line.remove_suffix(1);
  return line;
}

std::string plain_text(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find('\n'));
    result.append(plain_line(line)).push_back('\n');
    text.remove_prefix(std::min(line.size() + 1, text.size()));
  }
  return result;
}

bool is_blank_line(std::string_view line) { return plain_line(line).find_first_not_of(" \t") == line.npos; }

std::string first_word(std::string_view text) {
  std::string word;
  std::istringstream(plain_text(text)) >> word;
  return word;
}

}  // namespace weir
