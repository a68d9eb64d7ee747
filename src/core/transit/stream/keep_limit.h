#pragma once

#include "core/transit/stream/start_search.h"

namespace weir {

/// Says how much of a stream's log is to be kept for replays that nobody has begun. The QueryServer owns it.
class KeepLimit {
 public:
  KeepLimit(Context& context, Replica& replica) : context_(context), replica_(replica) {}

  /// Call it in every turn.
  void work();
  /// The log may be trimmed this far, if no session needs it.
  Offset trim_limit() const;
  /// That of the oldest event which `keep` covers and the log still has, as of the last search. Zero if there is none.
  wire::EventTime oldest_time() const { return oldest_time_; }

 private:
  void find_what_is_too_old();
  void find_what_lacks_room();

  Context& context_;
  Replica& replica_;
  std::optional<StartSearch> search_;
  Instant next_search_, next_notice_;
  Instant backup_had_room_at_ = context_.clock.now;
  wire::EventTime oldest_time_ = 0;
  Offset too_old_ = 0;       ///< The last entry that `keep` does not cover.
  Offset without_room_ = 0;  ///< The last that some holder cannot afford.
};

}  // namespace weir
