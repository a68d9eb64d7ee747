#pragma once

#include <boost/container/static_vector.hpp>
#include <span>

#include "base/codec.h"
#include "matching/filter/constraint_view.h"
#include "matching/filter/term.h"
#include "matching/summary/summary.h"

namespace weir::flow {

// Writes and reads the changes in an Entries message. A put adds or replaces an entry, and a drop removes one.

inline void write_put(Buffer& out, Summary::EntryId id, const Term& term, Bytes exclusions = {}) {
  out.append_varint(std::uint64_t{id} * 2);
  encode_term(out, term);
  encode(out, exclusions);
}

inline void write_drop(Buffer& out, Summary::EntryId id) { out.append_varint(std::uint64_t{id} * 2 + 1); }

/// Skips over the next few changes without decoding or checking them, and returns their entry ids.
inline auto skip_entries(Reader& in) {
  boost::container::static_vector<Summary::EntryId, 16> ids;
  while (!in.empty() && ids.size() < ids.capacity()) {
    const std::uint64_t word = in.varint();
    ids.push_back(word / 2);
    for (std::uint64_t left = word % 2 ? 0 : in.varint(); left > 0 && !in.empty(); --left) ConstraintView::read(in);
    if (word % 2 == 0) in.sized_bytes();
  }
  return ids;
}

/// Calls change(id, term) for each change, with a null term for a drop. Returns false if the bytes are malformed.
/// prefetch(ids) is called ahead of every few changes, so that the caller can prefetch what they will touch. Those ids
/// have not been validated.
template <class Prefetch, class Change>
bool read_entries(Bytes bytes, SummaryEntry& scratch, Prefetch&& prefetch, Change&& change) {
  constexpr std::uint64_t kMostEntries = 1 << 24;
  std::size_t prefetched = 0;
  for (Reader in(bytes); !in.empty(); --prefetched) {
    if (Reader ahead = in; prefetched == 0) {
      const auto ids = skip_entries(ahead);
      prefetched = ids.size();
      prefetch(std::span(ids.data(), ids.size()));
    }
    const std::uint64_t word = in.varint();
    const bool is_drop = word % 2;
    if (!in.ok() || word / 2 >= kMostEntries || (!is_drop && !decode_term(in, scratch))) return false;
    if (!is_drop) scratch.exclusions = in.sized_bytes();
    if (!in.ok()) return false;
    change(static_cast<Summary::EntryId>(word / 2), is_drop ? nullptr : &scratch);
  }
  return true;
}

/// An Entries message ends at about this size, so that a parent can index a large summary over many short turns.
inline constexpr std::size_t kEntriesFrameBytes = 8 << 10;

}  // namespace weir::flow
