#pragma once

#include <list>
#include <map>

#include "core/flow/replay.h"

namespace weir {

/// A relay's cache of chunks of one stream's log. They are fetched from the primary and kept for a while, so that a
/// range that many children replay crosses to the site only once. RelayReplays owns one for each stream that is being
/// replayed. Chunks are not filtered, so they serve any child, whatever its summary is.
class ReplayCache {
 public:
  struct Chunk : flow::OwnedBatch {
    using flow::OwnedBatch::OwnedBatch;
    std::size_t bytes() const;

    /// By child's slot, the indexes of the events that match that child's summary.
    std::vector<std::vector<std::uint32_t>> matches;
    std::uint64_t matched_in_round = 0;
    Instant used_at;
  };

  ReplayCache(FlowTable& flows, flow::Stream stream) : flows_(flows), stream_(stream) {}

  /// Returns the chunk that holds what follows `cursor`. If it is not here yet, returns null and fetches it, together
  /// with what follows it as far as `until`.
  Chunk* after(Offset cursor, Offset until);
  /// Evicts the chunks that have not been used lately, and then the least recently used until the rest fit.
  void trim(std::size_t most_bytes);
  bool is_empty() const { return chunks_.empty() && fetches_.empty(); }

 private:
  struct Fetch {
    std::unique_ptr<Replay> replay;
    Offset cursor;
    Instant used_at;
  };

  std::list<Fetch>::iterator fetch_for(Offset cursor, Offset until);
  Chunk* fetch(Offset cursor, Offset until);

  FlowTable& flows_;
  const flow::Stream stream_;
  std::map<Offset, Chunk> chunks_;  ///< By the offset at which they start. They may overlap.
  std::list<Fetch> fetches_;
};

}  // namespace weir
