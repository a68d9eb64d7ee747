#pragma once

#include <boost/container/static_vector.hpp>
#include <span>

#include "matching/filter/constraint_view.h"
#include "matching/filter/term.h"
#include "matching/summary/summary.h"

namespace weir::flow {

// The bytes of an Entries message.

inline void write_put(Buffer& out, Summary::EntryId id, const Term& term) {
  out.append_varint(std::uint64_t{id} * 2);
  encode_term(out, term);
}

inline void write_drop(Buffer& out, Summary::EntryId id) { out.append_varint(std::uint64_t{id} * 2 + 1); }

/// Takes a few changes off the reader without decoding or checking them, and gives their ids.
inline auto skim_entries(Reader& in) {
  boost::container::static_vector<Summary::EntryId, 16> ids;
  while (!in.empty() && ids.size() < ids.capacity()) {
    const std::uint64_t word = in.varint();
    ids.push_back(word / 2);
    for (std::uint64_t left = word % 2 ? 0 : in.varint(); left > 0 && !in.empty(); --left) ConstraintView::read(in);
  }
  return ids;
}

/// Calls change(id, term), with no term for a drop. Returns false if the bytes are malformed.
/// foresee(ids) is called ahead of each few, for the caller to start its loads. Those ids may be anything.
template <class Foresee, class Change>
bool read_entries(Bytes bytes, Term& scratch, Foresee&& foresee, Change&& change) {
  constexpr std::uint64_t kMostEntries = 1 << 24;
  std::size_t foreseen = 0;
  for (Reader in(bytes); !in.empty(); --foreseen) {
    if (Reader ahead = in; foreseen == 0) {
      const auto ids = skim_entries(ahead);
      foresee(std::span(ids.data(), foreseen = ids.size()));
    }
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
