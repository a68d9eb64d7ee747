#pragma once

// The messages of replication. A source (the primary, or a broker that is taking over or founding the log) pairs with a
// follower under a random replication id:
//
//     Invite ->   <- Accept   [SnapshotPart ->   <- SnapshotAck ...]   Begin ->   Append, Probe ->   <- Progress
//
// The pairing lasts until either side sends Unpair, or their link dies.

#include "base/shortage.h"
#include "core/cluster/placements.h"
#include "protocol/frame.h"
#include "protocol/peer_type.h"

namespace weir::replication {

using wire::PeerType;
using ReplicationId = std::uint64_t;

struct Invite {
  static constexpr auto kType = PeerType::invite;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6, 7, 50};
  LogId log;
  ReplicationId replication_id;
  /// The `replication_id` that a placement proposed for this pairing carries. It is this pairing's own id, unless this
  /// pairing replaces one that has already been proposed.
  ReplicationId proposal_token;
  Placement placement;
  bool forced;  ///< An operator has declared the source's copy to be the log.
  /// One more than the newest generation of the directory that the source knows is complete.
  std::uint64_t next_generation = 0;
  bool is_for_third_copy = false;  ///< See ThirdCopy.
  bool is_sealed = false;          ///< The source's copy has its seal intact. See Seals.
};

struct Accept {
  static constexpr auto kType = PeerType::accept;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5};
  LogId log;
  ReplicationId replication_id;
  Offset head;
  bool is_same_process;         ///< The placement was made for this process, and not for an earlier one.
  bool has_third_copy = false;  ///< So it probably lacks only the last few entries, though those may have been saved.
};

/// Carries either some of the state, or one of the entries (saved, head]. Those come last, oldest first, so that the
/// follower has them all when Begin tells it to replace its copy.
struct SnapshotPart {
  static constexpr auto kType = PeerType::snapshot_part;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6, 7, 8};
  LogId log;
  ReplicationId replication_id;
  Bytes bytes;
  bool is_whole;         ///< With those before it, it makes something that a machine can read
                         ///< (core/log/storage/state_machine.h).
  std::uint64_t slices;  ///< How many slices of the state the source has sent, counting the one that this belongs to.
  Offset entry_previous = 0, entry_offset = 0;  ///< Zero unless it carries an entry.
  Bytes entry_body = {};
};

/// The follower has read so many slices, and has room for more.
struct SnapshotAck {
  static constexpr auto kType = PeerType::snapshot_ack;
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  LogId log;
  ReplicationId replication_id;
  std::uint64_t slices;
};

/// The follower is in sync once it holds the entries (saved, head]: those that may be on no other disk.
struct Begin {
  static constexpr auto kType = PeerType::begin;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6};
  LogId log;
  ReplicationId replication_id;
  bool from_snapshot;
  Offset trimmed, saved, head;
};

struct Append {
  static constexpr auto kType = PeerType::append;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6};
  LogId log;
  ReplicationId replication_id;
  Offset previous, offset, saved;
  Bytes body;
};

/// Asks the follower to confirm that it still follows the sender, and tells it what has been saved and trimmed.
struct Probe {
  static constexpr auto kType = PeerType::probe;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6};
  LogId log;
  ReplicationId replication_id;
  std::uint64_t round;
  Offset trimmed, saved;
  std::uint64_t next_generation = 0;  ///< As in Invite. It is zero unless it has changed.
};

/// What a backup would do next if the log were handed over to it, as far as that matters to the primary.
enum class Intent : std::uint8_t {
  none,
  separate_copies,  ///< Both copies are on one machine, and it knows a fit broker on another.
  keep_log,         ///< The copies are apart, and it would not hand the log back.
};

/// Sent only by a follower that is in sync.
struct Progress {
  static constexpr auto kType = PeerType::progress;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6, 7, 8, 9, 20, 21, 23, 30, 31, 32};
  LogId log;
  ReplicationId replication_id;
  Offset head, flushed;
  std::uint64_t round;
  bool complete, disk_nearly_full;
  Shortage shortage;
  Intent intent;
  bool disk_exhausted = false;      ///< It has no room even for refusals.
  bool lacks_room = false;          ///< It has stopped fetching the log's history, which would not fit.
  bool is_warming = false;          ///< See StateMachine::is_warming().
  std::uint64_t disk_capacity = 0;  ///< Journal::capacity(), rounded down so that it seldom changes.
  Offset trimmed = 0;
  std::int64_t time_of_day = 0;  ///< In nanoseconds, when this was sent.

  friend bool operator==(const Progress&, const Progress&) = default;
};

/// Ends a pairing, or declines one.
struct Unpair {
  static constexpr auto kType = PeerType::unpair;
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  LogId log;
  ReplicationId replication_id;
  Placement placement;
};

/// What a broker's copy is good for, if an operator orders a recovery.
struct CopyState {
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6, 7, 8, 12};
  Offset head = 0, saved = 0;
  bool is_working = false;      ///< It is a holder's complete copy, and the log needs no recovery.
  bool is_fetching = false;     ///< It lacks entries that a broker in reach may yet supply.
  bool is_recoverable = false;  ///< Its broker knows of nothing saved that it lacks.
  Offset newest = 0;            ///< The newest entry that it has had, even if damage now keeps it from the head.
  std::uint64_t history_bytes = 0;
  std::vector<Offset> epoch_ends = {};  ///< Empty unless the placement may not list them all.
  bool is_primary_long_silent = false;  ///< See core/log/placement/site_lease.h.
};

/// Gives the latest placement that the sender knows of. A receiver that knows of a later one replies with that.
struct PlacementUpdate {
  static constexpr auto kType = PeerType::placement_update;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 12};
  LogId log;
  Placement placement;
  /// Unless `question` is zero, the receiver replies in any case, with that number as `answer` and with `copy` set.
  std::uint64_t question = 0, answer = 0;
  CopyState copy = {};
  std::uint64_t ms_without_recovery =
      0;  ///< In an answer, for how long no recovery of any log has consulted the sender.
};

/// Says what a broker that is not trusted has on its disk. A holder sends it to its partner, and a former holder to the
/// primary.
struct CopyReport {
  static constexpr auto kType = PeerType::copy_report;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 9, 20, 21, 30, 50};
  LogId log;
  Placement placement;
  Offset head, saved;
  bool complete;
  Offset furthest = 0;  ///< It is beyond the head if there are entries which damage keeps the sender from applying.
  std::uint64_t history_bytes = 0;  ///< Room that a new copy there would not need again.
  Offset spoiled = 0;               ///< As LocalLog::spoiled_at_most().
  std::uint64_t question = 0;       ///< It changes whenever the sender has followed a source.
  bool is_sealed = false;           ///< As in Invite.
};

/// Tells a former holder that the log has two complete copies elsewhere, so that it may discard its own.
struct DiscardCopy {
  static constexpr auto kType = PeerType::discard_copy;
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  LogId log;
  Placement placement;
  std::uint64_t answer = 0;  ///< The `question` of the CopyReport.
};

/// Gives a log's saved mark to a broker that does not hold the log. If `question` is set it asks for that instead, and
/// the reply has that number as `answer`.
struct KeptMark {
  static constexpr auto kType = PeerType::kept_mark;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4};
  LogId log;
  LogPosition saved = {};
  std::uint64_t question = 0, answer = 0;
};

/// Asks any holder for the entry at `offset` and those before it, back to `trimmed`.
struct Fetch {
  static constexpr auto kType = PeerType::fetch;
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  LogId log;
  Offset offset, trimmed;
};

struct Fetched {
  static constexpr auto kType = PeerType::fetched;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 9, 20};
  struct Entry {
    static constexpr int kFieldNumbers[] = {1, 2, 3};
    Offset previous, offset;
    std::string body;
  };
  LogId log;
  Offset trimmed;
  std::vector<Entry> entries;       ///< Newest first. Empty if the holder does not have them, or is still reading them.
  bool is_still_reading;            ///< It has them, but its disk has not delivered the first yet. Ask again.
  Offset newest_below = 0;          ///< If it does not have them: the newest entry that it has below the one asked for.
  std::uint64_t history_bytes = 0;  ///< The size of all the entries that the holder keeps.
};

template <class Handler>
bool dispatch(Bytes frame, Handler&& handle) {
  return wire::dispatch<Append, Progress, Probe, Invite, Accept, SnapshotPart, Begin, Unpair, PlacementUpdate,
                        CopyReport, DiscardCopy, Fetch, Fetched, SnapshotAck>(frame, handle);
}

}  // namespace weir::replication
