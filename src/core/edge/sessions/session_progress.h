#pragma once

#include "core/edge/sessions/offset_vector.h"

namespace weir {

/// A fence that has passed, and the edge's offsets at that time. A session that is behind cannot have been sent any
/// event beyond those offsets, except by its replay.
struct Barrier {
  std::uint64_t fence = 0;
  OffsetVector offsets;
};

/// How far a Session has been sent its events. CatchUp owns it.
/// LiveOffsets::reached() gives the answer for a session in any state.
struct SessionProgress {
  OffsetVector sent;                  ///< All up to here has been sent. It is not updated for each live event.
  const Offsets* replayed = nullptr;  ///< The cursor of its replay group, while it is catching up.
  OffsetVector joined;                ///< The edge's summary has covered its filters from here on.
  Barrier barrier;
  bool has_joined_early = false;  ///< Before its fence had passed on every stream, so `joined` is too low for some.
  bool is_ahead_of_sent = false;  ///< The client may also have some events beyond `sent`, up to the barrier.
  /// Its replay has sent it part of a batch of events, which `replayed` does not show.
  bool is_within_batch = false;
  bool was_left_behind = false;  ///< It is behind because the edge had no time for it, and not for its client.
  bool has_gap = false;          ///< `sent` has kStoppedAtGap in it. It will not be live until it is opened again.
  OffsetVector beyond_gaps;      ///< For each stream at which it has stopped, where the lost events end.
  OffsetVector last_in_reach;    ///< See CatchUp::check_streams_in_reach().
};

}  // namespace weir
