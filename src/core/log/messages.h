#pragma once

// Replication. A source (the primary, or a backup that is taking over) pairs with a follower under a random replication
// id:
//
//     Invite ->   <- Accept   [SnapshotPart ->   <- SnapshotAck ...]   Begin ->   Append, Probe ->   <- Progress
//
// until either says Part, or their link dies.

#include "base/shortage.h"
#include "core/cluster/placements.h"
#include "protocol/frame.h"
#include "protocol/peer_type.h"

namespace weir::replication {

using wire::PeerType;
using ReplicationId = std::uint64_t;

struct Invite {
  static constexpr auto kType = PeerType::invite;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5};
  LogId log;
  ReplicationId replication_id;
  /// What a placement would call this pairing: its replication id, unless it stands in for one already proposed.
  ReplicationId proposal_token;
  Placement placement;
  bool forced;  ///< An operator has declared the source's copy to be the log.
};

struct Accept {
  static constexpr auto kType = PeerType::accept;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4};
  LogId log;
  ReplicationId replication_id;
  Offset head;
  bool is_party;  ///< This very process was one of the two that the inviter's placement was made for.
};

struct SnapshotPart {
  static constexpr auto kType = PeerType::snapshot_part;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5};
  LogId log;
  ReplicationId replication_id;
  Bytes bytes;
  bool is_whole;  ///< With those before it, it makes something that a machine can read (core/log/state_machine.h).
  std::uint64_t slices;  ///< How many slices of the state the source has sent, counting the one that this belongs to.
};

/// The follower has read so many slices, and has room for more.
struct SnapshotAck {
  static constexpr auto kType = PeerType::snapshot_ack;
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  LogId log;
  ReplicationId replication_id;
  std::uint64_t slices;
};

/// The follower is in step once it holds the entries (saved, head]: those that may be on no other disk.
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

/// Asks "do you still follow me?", and passes on what has been saved and trimmed.
struct Probe {
  static constexpr auto kType = PeerType::probe;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5};
  LogId log;
  ReplicationId replication_id;
  std::uint64_t round;
  Offset trimmed, saved;
};

/// What a backup would do next if the log were handed over to it, as far as that matters to the primary.
enum class Intent : std::uint8_t {
  none,
  part_copies,  ///< Both copies are on one machine, and it knows a fit broker on another.
  keep_log,     ///< The copies are apart, and it would not hand the log back.
};

/// Sent only by a follower that is in step.
struct Progress {
  static constexpr auto kType = PeerType::progress;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6, 7, 8, 9};
  LogId log;
  ReplicationId replication_id;
  Offset head, flushed;
  std::uint64_t round;
  bool complete, disk_nearly_full;
  Shortage shortage;
  Intent intent;

  friend bool operator==(const Progress&, const Progress&) = default;
};

/// Ends a pairing, or declines one.
struct Part {
  static constexpr auto kType = PeerType::part;
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  LogId log;
  ReplicationId replication_id;
  Placement placement;
};

/// "This is the placement, as far as I know." One who knows a later one replies.
struct News {
  static constexpr auto kType = PeerType::news;
  static constexpr int kFieldNumbers[] = {1, 2};
  LogId log;
  Placement placement;
};

/// "This is what my disk holds, and I cannot vouch for it."
struct Offer {
  static constexpr auto kType = PeerType::offer;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5};
  LogId log;
  Placement placement;
  Offset head, saved;
  bool complete;
};

/// "The log has two complete copies without yours."
struct Release {
  static constexpr auto kType = PeerType::release;
  static constexpr int kFieldNumbers[] = {1, 2};
  LogId log;
  Placement placement;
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
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4};
  struct Entry {
    static constexpr int kFieldNumbers[] = {1, 2, 3};
    Offset previous, offset;
    std::string body;
  };
  LogId log;
  Offset trimmed;
  std::vector<Entry> entries;  ///< Newest first. Empty if the holder does not have them, or is still reading them.
  bool is_still_reading;       ///< It has them, but its disk has not delivered the first yet. Ask again.
};

template <class Handler>
bool dispatch(Bytes frame, Handler&& handle) {
  return wire::dispatch<Append, Progress, Probe, Invite, Accept, SnapshotPart, Begin, Part, News, Offer, Release, Fetch,
                        Fetched, SnapshotAck>(frame, handle);
}

}  // namespace weir::replication
