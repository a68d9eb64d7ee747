#include "matching/filter/misleading.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cmath>

#include "base/text.h"

namespace weir {
namespace {

enum class Look {
  plain,
  invisible,
  shaping,  ///< Invisible too, but some scripts and emoji need it after one of their own characters.
  space,
  lookalike,  ///< Punctuation, an operator, or another form of a Latin letter or a digit.
};

struct Block {
  char32_t first, last;
  Look look;
};

/// The invisible and shaping characters are the C1 controls, a few blanks, and Unicode's Default_Ignorable_Code_Point.
constexpr Block kBlocks[] = {
    {0x80, 0x9f, Look::invisible},       {0xa0, 0xa0, Look::space},         {0xa6, 0xa6, Look::lookalike},
    {0xab, 0xac, Look::lookalike},       {0xad, 0xad, Look::invisible},     {0xb1, 0xb1, Look::lookalike},
    {0xb4, 0xb4, Look::lookalike},       {0xb8, 0xb8, Look::lookalike},     {0xbb, 0xbb, Look::lookalike},
    {0xd7, 0xd7, Look::lookalike},       {0xf7, 0xf7, Look::lookalike},     {0x2b9, 0x34e, Look::lookalike},
    {0x34f, 0x34f, Look::shaping},       {0x350, 0x36f, Look::lookalike},   {0x37e, 0x37e, Look::lookalike},
    {0x60c, 0x60c, Look::lookalike},     {0x61c, 0x61c, Look::shaping},     {0x115f, 0x1160, Look::invisible},
    {0x1680, 0x1680, Look::space},       {0x17b4, 0x17b5, Look::invisible}, {0x180b, 0x180f, Look::shaping},
    {0x2000, 0x200a, Look::space},       {0x200b, 0x200b, Look::invisible}, {0x200c, 0x200f, Look::shaping},
    {0x2010, 0x2027, Look::lookalike},   {0x2028, 0x2029, Look::space},     {0x202a, 0x202e, Look::invisible},
    {0x202f, 0x202f, Look::space},       {0x2030, 0x205e, Look::lookalike}, {0x205f, 0x205f, Look::space},
    {0x2060, 0x206f, Look::invisible},   {0x212a, 0x212b, Look::lookalike}, {0x2160, 0x23ff, Look::lookalike},
    {0x275b, 0x2775, Look::lookalike},   {0x27c0, 0x27ff, Look::lookalike}, {0x2800, 0x2800, Look::space},
    {0x2900, 0x2aff, Look::lookalike},   {0x2e00, 0x2e7f, Look::lookalike}, {0x3000, 0x3000, Look::space},
    {0x3001, 0x3003, Look::lookalike},   {0x3008, 0x301f, Look::lookalike}, {0x30a0, 0x30a0, Look::lookalike},
    {0x3164, 0x3164, Look::invisible},   {0xa789, 0xa78c, Look::lookalike}, {0xe000, 0xf8ff, Look::lookalike},
    {0xfb00, 0xfb06, Look::lookalike},   {0xfe00, 0xfe0f, Look::shaping},   {0xfe10, 0xfe6f, Look::lookalike},
    {0xfeff, 0xfeff, Look::invisible},   {0xff00, 0xff64, Look::lookalike}, {0xffa0, 0xffa0, Look::invisible},
    {0xffe2, 0xffe4, Look::lookalike},   {0xfff0, 0xfffc, Look::invisible}, {0xfffd, 0xfffd, Look::lookalike},
    {0xfffe, 0xffff, Look::invisible},   {0x1bca0, 0x1bca3, Look::shaping}, {0x1d173, 0x1d17a, Look::invisible},
    {0x1d400, 0x1d7ff, Look::lookalike}, {0xe0000, 0xe0fff, Look::shaping}};
static_assert(std::ranges::is_sorted(kBlocks, {}, &Block::last));

bool is_ascii(char byte) { return (byte & 0x80) == 0; }
bool is_latin_letter(char byte) { return (byte | 0x20) >= 'a' && (byte | 0x20) <= 'z'; }

Look look_of(char32_t point) {
  const Block* block = std::ranges::lower_bound(kBlocks, point, {}, &Block::last);
  return block != std::end(kBlocks) && block->first <= point ? block->look : Look::plain;
}

/// The Latin letter that a Cyrillic or Greek one passes for.
std::optional<char> latin_twin(char32_t point) {
  constexpr std::u32string_view kLetters =
      U"\u0405\u0406\u0408\u0410\u0412\u0415\u041a\u041c\u041d\u041e\u0420\u0421\u0422\u0425\u0430\u0435\u043e\u0440"
      U"\u0441\u0443\u0445\u0455\u0456\u0458\u04bb\u0501\u0391\u0392\u0395\u0396\u0397\u0399\u039a\u039c\u039d\u039f"
      U"\u03a1\u03a4\u03a5\u03a7\u03bd\u03bf";
  constexpr std::string_view kTwins = "SIJABEKMHOPCTXaeopcyxsijhdABEZHIKMNOPTYXvo";
  static_assert(kTwins.size() == kLetters.size());
  const std::size_t found = kLetters.find(point);
  return found == kLetters.npos ? std::nullopt : std::optional(kTwins[found]);
}

/// What is wrong with the character between `before` and `after`. It is empty if nothing is.
Bytes problem_with(char32_t point, Bytes before, Bytes after, bool is_quoted) {
  constexpr Bytes kKeycap = "\u20e3";  // The one emoji that begins in ASCII.
  const Look look = look_of(point);
  const bool has_script = (!before.empty() && !is_ascii(before.back())) || after.starts_with(kKeycap);
  if (look == Look::invisible || (look == Look::shaping && !(is_quoted && has_script)))
    return "is invisible: remove it";
  if (is_quoted) return {};
  if (look == Look::space) return "is not a plain space: replace it with one";
  if (look == Look::lookalike)
    return "is not part of the selector language: write quotes and operators in ASCII, and such a name in double "
           "quotes";
  const bool is_beside_latin =
      (!before.empty() && is_latin_letter(before.back())) || (!after.empty() && is_latin_letter(after.front()));
  if (is_beside_latin && latin_twin(point))
    return "only looks like a Latin letter: replace it, or write the name in double quotes";
  return {};
}

/// From here on, not every whole number is a double.
constexpr double kFirstSparse = 0x1p53;

}  // namespace

std::optional<MisleadingCharacter> find_misleading_character(Bytes text, bool is_quoted) {
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (is_ascii(text[at])) continue;
    const std::size_t length = character_length(text.substr(at));
    if (length == 0) return {{at, fmt::format("the byte 0x{:02X} is not UTF-8", static_cast<std::uint8_t>(text[at]))}};
    const char32_t point = code_point(text.substr(at, length));
    const Bytes problem = problem_with(point, text.substr(0, at), text.substr(at + length), is_quoted);
    if (!problem.empty()) return {{at, fmt::format("the character U+{:04X} {}", std::uint32_t{point}, problem)}};
    at += length - 1;
  }
  return std::nullopt;
}

std::string as_it_looks(Bytes text) {
  std::string seen;
  while (!text.empty()) {
    const std::size_t length = std::max<std::size_t>(character_length(text), 1);
    const Look look = length == 1 ? Look::plain : look_of(code_point(text.substr(0, length)));
    if (look == Look::space) seen += ' ';
    if (look == Look::plain || look == Look::lookalike) seen += text.substr(0, length);
    text.remove_prefix(length);
  }
  return seen;
}

bool has_unseen_end(Bytes text) {
  if (text.empty()) return false;
  const auto look_at = [text](std::size_t start) {
    const std::size_t length = character_length(text.substr(start));
    if (length > 1) return look_of(code_point(text.substr(start, length)));
    const bool is_control = std::iscntrl(static_cast<unsigned char>(text[start])) && !std::isspace(text[start]);
    return is_control ? Look::invisible : Look::plain;
  };
  std::size_t last = text.size() - 1;
  while (last > 0 && (text[last] & 0xc0) == 0x80) --last;
  const auto is_unseen = [](Look look) { return look == Look::invisible || look == Look::space; };
  return is_unseen(look_at(0)) || is_unseen(look_at(last));
}

std::string plain_name_like(Bytes name) {
  constexpr char32_t kFirstWide = 0xff01, kLastWide = 0xff5e, kFirstQuote = 0x2018, kLastQuote = 0x201f;
  std::string plain;
  while (!name.empty()) {
    const std::size_t length = std::max<std::size_t>(character_length(name), 1);
    const char32_t point = length == 1 ? 0 : code_point(name.substr(0, length));
    if (const std::optional<char> twin = latin_twin(point))
      plain += *twin;
    else if (point >= kFirstWide && point <= kLastWide)
      plain += static_cast<char>('!' + point - kFirstWide);
    else if (point < kFirstQuote || point > kLastQuote)
      plain += name.substr(0, length);
    name.remove_prefix(length);
  }
  return plain;
}

/// Whatever a program prints for a double loses nothing, be that its shortest form or any fixed number of digits. Some
/// programs print another form that is as short.
bool loses_digits(Bytes written, double nearest) {
  constexpr std::size_t kAlwaysKept = 15, kMostInADouble = 767;
  if (written.size() <= kAlwaysKept && std::isnormal(nearest)) return false;
  const std::string digits = significant_digits(written), shortest = significant_digits(fmt::to_string(nearest));
  if (digits == shortest) return false;
  if (digits.size() == shortest.size() && std::isnormal(nearest) && std::abs(nearest) < kFirstSparse) return false;
  if (digits.size() > kMostInADouble) return true;
  char rounded[kMostInADouble + 8];
  const auto printed =
      std::to_chars(rounded, std::end(rounded), nearest, std::chars_format::scientific, digits.size() - 1);
  return digits != significant_digits({rounded, printed.ptr});
}

std::string significant_digits(Bytes number) {
  std::string digits;
  for (const char letter : number.substr(0, number.find_first_of("eE")))
    if (letter >= (digits.empty() ? '1' : '0') && letter <= '9') digits += letter;
  digits.erase(digits.find_last_not_of('0') + 1);
  return digits;
}

std::strong_ordering compare_close_decimals(Bytes one, Bytes other, double nearest) {
  for (Bytes* digits : {&one, &other}) {
    digits->remove_prefix(std::ranges::find_if(*digits, [](char letter) { return letter > '0'; }) - digits->begin());
    *digits = digits->substr(0, digits->find_last_not_of('0') + 1);
  }
  const bool is_across_a_power_of_ten = std::min(one, other).starts_with('1') && std::max(one, other).starts_with('9');
  return is_across_a_power_of_ten != (nearest < 0) ? other <=> one : one <=> other;
}

bool loses_whole_digits(Bytes written, double nearest) {
  if (std::abs(nearest) < kFirstSparse) return false;
  // A number that is written out down to its units means just those, although a double's shortest form may look alike.
  const std::string exact = fmt::format("{:.0f}", std::abs(nearest));
  Bytes digits = written.substr(0, written.find_first_of("eE"));
  digits.remove_prefix(std::min(digits.find_first_of("123456789"), digits.size()));
  if (digits.size() - std::ranges::count(digits, '.') < exact.size()) return loses_digits(written, nearest);
  return significant_digits(written) != significant_digits(exact);
}

}  // namespace weir
