#pragma once

#include "core/edge/catch_up/replay_feed.h"
#include "core/edge/rounds/dispatcher.h"

namespace weir {

/// Sessions that are being replayed the same events together. CatchUp owns it.
struct ReplayGroup : ReplayMembers {
  std::optional<ReplayFeed> feed;  ///< It is set as soon as the members have joined.
  bool is_far = false;             ///< See ReplayAdmission.
  Instant began;
  Offsets origin;  ///< Where the cursor began.
  /// The furthest that any group had got which has been merged into this one, and the most log entries by which merges
  /// have set any of them back.
  Offsets foremost;
  std::uint64_t setback = 0;
  bool waits_to_merge = false;  ///< It misses this turn, so that the other group can finish its batch.
  /// The first barrier that a member's change or close is waiting for. No stream goes beyond it until all are there,
  /// or else the streams that are quickest to read could keep a slow client's connection full for ever.
  OffsetVector barrier;
  Instant last_delivery;
  Instant next_read;              ///< A turn may come to the group several times.
  bool is_paused = false;         ///< It waits for some member's client to read.
  bool has_lost_members = false;  ///< Since the last skip_ahead().
  /// When release_waiting_members() is next due, and where the cursor was when that was set.
  Instant next_review = kNever;
  Offsets reviewed;
  /// When it may have its next slice, if it gives way to other tenants.
  std::optional<Instant> next_slice;
  /// How many bytes of events it matches between two chances of a checkpoint. Many are quicker to match together.
  std::size_t step_bytes = 0;
  /// The members whose last process stopped between two checkpoints. In each stream they are sent one before the first
  /// event that was saved at or after `checkpoint_at`.
  std::vector<SessionRef> with_bookmarks;
  std::vector<wire::EventTime> checkpoint_at;

  /// The batch that is being delivered. One that is too much for a turn takes several, and `cursor` moves at its end.
  struct Batch {
    flow::Stream stream = 0;
    Offset to = 0;
    flow::EventList events;
    std::size_t next = 0;
  } batch;
  ReplayMemory memory;
  bool is_within_batch = false;

  /// The cursor, or where a group was that has been merged into this one, if that is further.
  Offsets front() const {
    Offsets offsets = foremost;
    raise(offsets, cursor);
    return offsets;
  }
  bool waits_on(flow::Stream stream) const { return barrier && cursor[stream] >= (*barrier)[stream]; }
  /// Returns whether the stream can be read now. See ReplayFeed::poll().
  bool poll(flow::Stream stream) { return (feed->replays()[stream] || !waits_on(stream)) && feed->poll(stream); }
  /// The most urgent stream is read first, so that the oldest events of all come before the newest of any. That is the
  /// one with the largest share of its range left, except that events are older than they seem in one that has failed
  /// over.
  double urgency_of(flow::Stream stream, Offset live) const {
    const double end = count_of(live);
    const bool has_failed_over = epoch_of(origin[stream]) != epoch_of(live);
    return (end - count_of(cursor[stream])) / std::max(end - count_of(origin[stream]), 1.0) +
           (has_failed_over ? 0.75 : 0);
  }
  bool is_starved() const { return !is_paused && feed->is_starved(); }
  /// Those that wait for a client or a stream do not count as running, so that they cannot keep others from starting.
  bool holds_a_place(bool far) const { return is_far == far && !is_paused && !is_starved(); }
};

}  // namespace weir
