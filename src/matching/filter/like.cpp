#include "matching/filter/like.h"

#include <string.h>

#include <algorithm>
#include <bit>
#include <boost/container/small_vector.hpp>
#include <cstdint>

#include "base/lanes.h"
#include "base/same_bytes.h"

namespace weir {
namespace {

// A pattern is pieces with kAnyRun between them. Taking each at its earliest place is never worse than taking it
// later, so there is no backtracking from one piece to another.

constexpr std::size_t kNone = Bytes::npos;

bool continues_character(char byte) { return (byte & 0xc0) == 0x80; }

/// The length of the pattern up to its first wildcard of either kind.
std::size_t literal_bytes(Bytes pattern) {
  constexpr std::uint64_t kOnes = 0x0101'0101'0101'0101;
  if (pattern.size() < sizeof kOnes) {
    std::size_t at = 0;
    while (at < pattern.size() && char(pattern[at] | 1) != kAnyRun) ++at;
    return at;
  }
  for (std::size_t next = 0; next < pattern.size(); next += sizeof kOnes) {
    const std::size_t at = std::min(next, pattern.size() - sizeof kOnes);
    // Wildcards become zero, and the first of those is the first byte to borrow.
    const std::uint64_t word = ~(load<std::uint64_t>(pattern.data() + at) | kOnes);
    if (const std::uint64_t zeros = (word - kOnes) & ~word & kOnes << 7) return at + std::countr_zero(zeros) / 8;
  }
  return pattern.size();
}

/// Where the piece ends if it starts at `at`.
std::size_t end_of(Bytes piece, Bytes text, std::size_t at) {
  for (const char wanted : piece) {
    if (at == text.size() || (wanted != kAnyCharacter && wanted != text[at])) return kNone;
    ++at;
    while (wanted == kAnyCharacter && at < text.size() && continues_character(text[at])) ++at;
  }
  return at;
}

/// The Shift-And search, which reads each byte of the text once. Bit i of the state says that the first i + 1 bytes of
/// the piece fit the text just read.
std::size_t search_in_one_pass(Bytes piece, Bytes text, std::size_t from) {
  using Words = boost::container::small_vector<std::uint64_t, 256 + 2>;
  const std::size_t words = search_words(piece);
  // For each byte value, the places in the piece that ask for it. Then the places of wildcards, and then the state.
  Words table((256 + 2) * words);
  std::uint64_t* const wildcards = &table[256 * words];
  std::uint64_t* const state = wildcards + words;
  for (std::size_t place = 0; place < piece.size(); ++place) {
    std::uint64_t* const row =
        piece[place] == kAnyCharacter ? wildcards : &table[static_cast<std::uint8_t>(piece[place]) * words];
    row[place / 64] |= std::uint64_t{1} << place % 64;
  }
  const std::uint64_t last_place = std::uint64_t{1} << (piece.size() - 1) % 64;
  for (std::size_t at = from; at < text.size();) {
    const bool continues = continues_character(text[at]);
    const std::uint64_t* const wanted = &table[static_cast<std::uint8_t>(text[at++]) * words];
    std::uint64_t carry = 1;
    for (std::size_t word = 0; word < words; ++word) {
      // A wildcard stays where it is until its character has ended.
      const std::uint64_t staying = continues ? state[word] & wildcards[word] : 0;
      const std::uint64_t moving = state[word] & ~staying;
      state[word] = staying | ((moving << 1 | carry) & (wanted[word] | wildcards[word]));
      carry = moving >> 63;
    }
    if (!(state[words - 1] & last_place)) continue;
    while (piece.back() == kAnyCharacter && at < text.size() && continues_character(text[at])) ++at;
    return at;
  }
  return kNone;
}

std::size_t end_of_earliest(Bytes piece, Bytes text, std::size_t from) {
  // Trying each place in turn is quicker only while there are few.
  constexpr std::size_t kFewComparisons = 256;
  if ((text.size() - from) * piece.size() > kFewComparisons) return search_in_one_pass(piece, text, from);
  for (; from < text.size(); ++from)
    if (const std::size_t end = end_of(piece, text, from); end != kNone) return end;
  return kNone;
}

bool ends_with(Bytes piece, Bytes text, std::size_t from) {
  std::size_t at = text.size();
  for (auto wanted = piece.rbegin(); wanted != piece.rend(); ++wanted) {
    if (at == from || (*wanted != kAnyCharacter && *wanted != text[at - 1])) return false;
    --at;
    while (*wanted == kAnyCharacter && at > from && continues_character(text[at])) --at;
  }
  return true;
}

}  // namespace

std::size_t scans_for(Bytes pattern) {
  std::size_t scans = 0;
  const std::size_t last = pattern.rfind(kAnyRun);
  for (std::size_t at = pattern.find(kAnyRun); at < last;) {
    const std::size_t next = pattern.find(kAnyRun, at + 1);
    const Bytes piece = pattern.substr(at + 1, next - at - 1);
    at = next;
    scans = std::max(scans, piece.find(kAnyCharacter) == kNone ? 1 : 2 * search_words(piece));
  }
  return scans;
}

// In a short text it finds the places at which the first and the last byte fit, 16 at a time, and tries each.
std::size_t find_bytes(Bytes text, Bytes sought) {
  constexpr std::size_t kAtOnce = 16, kShortText = 256;
  if (sought.size() > text.size()) return kNone;
  if (text.size() > kShortText || sought.size() >= kAtOnce) {
    const void* found = memmem(text.data(), text.size(), sought.data(), sought.size());
    return found ? static_cast<const char*>(found) - text.data() : kNone;
  }
  const auto places_of = [&](char byte, std::size_t from) -> unsigned {
    if (text.size() >= kAtOnce) {
      const std::size_t at = std::min(from, text.size() - kAtOnce);
      return lanes::equal(text.data() + at, byte) >> (from - at);
    }
    unsigned places = 0;
    for (std::size_t at = text.size(); at-- > from;) places = 2 * places + (text[at] == byte);
    return places;
  };
  for (std::size_t from = 0; from + sought.size() <= text.size(); from += kAtOnce)
    for (unsigned places = places_of(sought.front(), from) & places_of(sought.back(), from + sought.size() - 1); places;
         places &= places - 1)
      if (const std::size_t at = from + std::countr_zero(places); same_bytes({&text[at], sought.size()}, sought))
        return at;
  return kNone;
}

bool like(Bytes text, Bytes pattern) {
  for (std::size_t at = 0, pieces = 0; at != kNone; ++pieces) {
    // `%_` means the same as `_%`, and leaves a piece that is quicker to find.
    while (pattern.size() > 1 && pattern[0] == kAnyCharacter && !continues_character(pattern[1])) {
      at = end_of(pattern.substr(0, 1), text, at);
      if (at == kNone) return false;
      pattern.remove_prefix(1);
    }
    const std::size_t literal = literal_bytes(pattern);
    const bool is_plain = literal == pattern.size() || pattern[literal] == kAnyRun;
    const Bytes piece = pattern.substr(0, is_plain ? literal : pattern.find(kAnyRun)), rest = text.substr(at);
    if (piece.size() == pattern.size()) {
      if (pieces == 0) return end_of(piece, text, at) == text.size();
      if (!is_plain) return ends_with(piece, text, at);
      return literal <= rest.size() && same_bytes(rest.substr(rest.size() - literal), piece);
    }
    pattern.remove_prefix(piece.size() + 1);
    if (!is_plain) {
      at = pieces == 0 ? end_of(piece, text, at) : end_of_earliest(piece, text, at);
    } else if (pieces == 0 || piece.empty()) {
      at = same_bytes(rest.substr(0, literal), piece) ? at + literal : kNone;
    } else {
      const std::size_t found = find_bytes(rest, piece);
      at = found == kNone ? kNone : at + found + literal;
    }
  }
  return false;
}

}  // namespace weir
