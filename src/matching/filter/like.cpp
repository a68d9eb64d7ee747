#include "matching/filter/like.h"

#include <string.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cstdint>

namespace weir {
namespace {

// A pattern is pieces with kAnyRun between them. Taking each at its earliest place is never worse than taking it
// later, so there is no backtracking from one piece to another.

constexpr std::size_t kNone = Bytes::npos;

bool continues_character(char byte) { return (byte & 0xc0) == 0x80; }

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
  if (piece.empty()) return from;
  if (from == text.size()) return kNone;  // An empty text may have no address.
  if (piece.find(kAnyCharacter) == kNone) {
    const void* found = memmem(text.data() + from, text.size() - from, piece.data(), piece.size());
    return found ? static_cast<const char*>(found) - text.data() + piece.size() : kNone;
  }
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

bool like(Bytes text, Bytes pattern) {
  std::size_t run = pattern.find(kAnyRun);
  std::size_t at = end_of(pattern.substr(0, run), text, 0);
  if (run == kNone) return at == text.size();
  while (at != kNone) {
    pattern.remove_prefix(run + 1);
    run = pattern.find(kAnyRun);
    if (run == kNone) return ends_with(pattern, text, at);
    at = end_of_earliest(pattern.substr(0, run), text, at);
  }
  return false;
}

}  // namespace weir
