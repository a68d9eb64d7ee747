#include "filter/like.h"

#include <string.h>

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

std::size_t end_of_earliest(Bytes piece, Bytes text, std::size_t from) {
  if (piece.empty()) return from;
  if (piece.find(kAnyCharacter) == kNone) {
    const void* found = memmem(text.data() + from, text.size() - from, piece.data(), piece.size());
    return found ? static_cast<const char*>(found) - text.data() + piece.size() : kNone;
  }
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
