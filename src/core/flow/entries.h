#pragma once

#include <boost/container/static_vector.hpp>
#include <span>

#include "base/codec.h"
#include "matching/filter/constraint_view.h"
#include "matching/filter/term.h"
#include "matching/summary/summary.h"

namespace weir::flow {

// Writes and reads the changes in an Entries message. A put adds or replaces an entry, and a drop removes one.

inline void write_put(Buffer& out, Summary::EntryId id, const SummaryEntry& entry) {
  out.append_varint(std::uint64_t{id} * 2);
  out.append_varint(Summary::EntryId{entry.similar + 1});
  encode_term(out, entry);
  encode(out, entry.alternatives);
  encode(out, entry.remainder);
}
inline void write_put(Buffer& out, Summary::EntryId id, const Term& term) { write_put(out, id, SummaryEntry{term}); }

inline void write_drop(Buffer& out, Summary::EntryId id) { out.append_varint(std::uint64_t{id} * 2 + 1); }

/// The entries that the next few changes name. The ids have not been validated.
struct UpcomingEntries {
  static constexpr std::size_t kMost = 16;
  boost::container::static_vector<Summary::EntryId, kMost> changed, similar;
};

/// Skips over the next few changes without decoding or checking them.
inline UpcomingEntries skip_entries(Reader& in) {
  UpcomingEntries upcoming;
  while (!in.empty() && upcoming.changed.size() < UpcomingEntries::kMost) {
    const std::uint64_t word = in.varint();
    upcoming.changed.push_back(word / 2);
    if (word % 2) continue;
    upcoming.similar.push_back(in.varint() - 1);
    for (std::uint64_t left = in.varint(); left > 0 && !in.empty(); --left) ConstraintView::read(in);
    in.sized_bytes();
    in.sized_bytes();
  }
  return upcoming;
}

/// Calls change(id, term) for each change, with a null term for a drop. Returns false if the bytes are malformed.
/// prefetch(upcoming) is called ahead of every few changes, so that the caller can prefetch what they will touch.
template <class Prefetch, class Change>
bool read_entries(Bytes bytes, SummaryEntry& scratch, Prefetch&& prefetch, Change&& change) {
  constexpr std::uint64_t kMostEntries = 1 << 24;
  std::size_t prefetched = 0;
  for (Reader in(bytes); !in.empty(); --prefetched) {
    if (Reader ahead = in; prefetched == 0) {
      const UpcomingEntries upcoming = skip_entries(ahead);
      prefetched = upcoming.changed.size();
      prefetch(upcoming);
    }
    const std::uint64_t word = in.varint();
    const bool is_drop = word % 2;
    if (!is_drop) scratch.similar = in.varint() - 1;
    if (!in.ok() || word / 2 >= kMostEntries || (!is_drop && !decode_term(in, scratch))) return false;
    if (!is_drop) scratch.alternatives = in.sized_bytes();
    if (!is_drop) scratch.remainder = in.sized_bytes();
    if (!in.ok()) return false;
    change(static_cast<Summary::EntryId>(word / 2), is_drop ? nullptr : &scratch);
  }
  return true;
}

/// An Entries message ends at about this size, so that a parent can index a large summary over many short turns.
inline constexpr std::size_t kEntriesFrameBytes = 8 << 10;

}  // namespace weir::flow
