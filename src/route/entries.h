#pragma once

#include "filter/term.h"
#include "summary/summary.h"

namespace weir::flow {

// The bytes of an Entries message.

inline void write_put(Buffer& out, Summary::EntryId id, const Term& term) {
  out.append_varint(std::uint64_t{id} * 2);
  encode_term(out, term);
}

inline void write_drop(Buffer& out, Summary::EntryId id) { out.append_varint(std::uint64_t{id} * 2 + 1); }

/// Calls change(id, term), with no term for a drop. Returns false if the bytes are malformed.
template <class Change>
bool read_entries(Bytes bytes, Term& scratch, Change&& change) {
  constexpr std::uint64_t kMostEntries = 1 << 24;
  for (Reader in(bytes); !in.empty();) {
    const std::uint64_t word = in.varint();
    const bool is_drop = word % 2;
    if (!in.ok() || word / 2 >= kMostEntries || (!is_drop && !decode_term(in, scratch))) return false;
    change(static_cast<Summary::EntryId>(word / 2), is_drop ? nullptr : &scratch);
  }
  return true;
}

/// A frame of entries is cut at about this size, so that a large summary is installed over many short turns.
inline constexpr std::size_t kEntriesFrameBytes = 8 << 10;

}  // namespace weir::flow
