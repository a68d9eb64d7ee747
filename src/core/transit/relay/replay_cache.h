#pragma once

#include <list>
#include <map>

#include "core/flow/replay.h"

namespace weir {

/// Stretches of one stream's log, fetched whole from its primary and kept for a while, so that a range that many want
/// crosses to the site only once. Being unfiltered, a stretch is good for any child, whenever its summary came.
class ReplayCache {
 public:
  struct Stretch : flow::KeptBatch {
    using flow::KeptBatch::KeptBatch;
    std::size_t bytes() const;

    /// For each child's slot, which of the events it wants, counted from the first.
    std::vector<std::vector<std::uint32_t>> picks;
    std::uint64_t picked_in_round = 0;
    Instant used_at;
  };

  ReplayCache(FlowTable& flows, flow::Stream stream) : flows_(flows), stream_(stream) {}

  /// The stretch with what comes next after `cursor`. If that is not here yet it is sent for, as far as `until`.
  Stretch* after(Offset cursor, Offset until);
  /// Lets go of what nobody has asked for lately, and then of the least recently used until the rest fits.
  void trim(std::size_t most_bytes);
  bool is_empty() const { return stretches_.empty() && fetches_.empty(); }

 private:
  struct Fetch {
    std::unique_ptr<Replay> replay;
    Offset cursor;
    Instant used_at;
  };

  std::list<Fetch>::iterator fetch_for(Offset cursor, Offset until);
  Stretch* fetch(Offset cursor, Offset until);

  FlowTable& flows_;
  const flow::Stream stream_;
  std::map<Offset, Stretch> stretches_;  ///< By where they start. They may overlap.
  std::list<Fetch> fetches_;
};

}  // namespace weir
