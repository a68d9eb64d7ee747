#pragma once

#include <boost/container/flat_map.hpp>
#include <deque>

#include "core/edge/sessions/session.h"

namespace weir {

class Backlogs;
class PositionSender;
class SessionRegistry;

/// What the client's confirmation of a checkpoint will prove about one session.
struct CheckpointItem {
  enum class Kind {
    routine,       ///< The session's offsets can be stored.
    change_batch,  ///< Its open change batch can be logged.
    restart,       ///< Its offsets can be stored, and then it is redirected, so that it sends its changes again.
    close,         ///< Its offsets can be stored, and then it can be closed.
    gap,           ///< It has all that it is owed from the streams that lost nothing, and can be stopped.
  };
  Kind kind;
  SessionRef session;
  OffsetVector offsets;           ///< The client has handled every event up to here. It may be null.
  std::uint64_t answered = 0;     ///< If not zero, the client has heard the answers to this many changes.
  MemoryReservation reservation;  ///< Counts the item in its tenant's weight.
  std::optional<wire::SubscriptionId> renewed = {};  ///< The application has handled that one's new snapshot.
};

/// A client's connection to this edge, with the sessions that share it. The SessionRegistry creates it for its first
/// session and destroys it when the client disconnects. As in Session, each field names the class that may change it.
struct alignas(64) ClientConnection {
  struct Output {
    bool is_listed = false;                 ///< It is in DeliveryWriter::written().
    bool has_unconfirmed = false;           ///< Something has been delivered since the last checkpoint.
    std::uint32_t bytes_since_routine = 0;  ///< How much has been delivered since the last routine checkpoint.
    Instant written_at;
  };

  struct Backlog {
    std::size_t bytes = 0;                  ///< What the client had left unread when that was last measured.
    Instant backed_up_at = Instant::min();  ///< When the client last had too much unread to be sent a replay.
    /// It rises with the time for which something is unread, up to `watermark_interval`, and falls with all other time.
    Duration unread_time{};
    Instant seen_at;
    bool was_seen_empty = true;
    bool is_client_full = false;  ///< See wire::Confirm::is_full.
    std::chrono::duration<float> since_empty{};
  };

  struct SentCheckpoint {
    std::uint64_t number;
    std::vector<CheckpointItem> items;
    Instant sent_at;
  };
  struct CheckpointQueue {
    std::vector<CheckpointItem> next;  ///< The items for the checkpoint that will be sent in this turn.
    bool must_send = false;            ///< That checkpoint is needed even if no event has been delivered.
    bool is_routine = false;  ///< It has the offsets of every session that has moved on, but for those in `left_out`.
    std::vector<wire::Channel> left_out;
    std::deque<SentCheckpoint> unconfirmed;
    std::size_t items_until_sweep = 0;  ///< After so many more have been added, those of ended sessions are dropped.
    /// Each connection has its own numbers. Gaps in shared ones would tell a tenant when others were sent something.
    std::uint64_t last_number = 0;
    std::uint64_t last_after_events = 0;  ///< The latest checkpoint that has events between it and the one before.
  };

  ClientConnection(ConnectionId id, std::uint32_t slot) : id(id), slot(slot) {}

  // The first cache line holds all that a round touches.
  const ConnectionId id;
  OwnedBy<DeliveryWriter, Output> output;
  OwnedBy<Backlogs, Backlog> backlog;

  const std::uint32_t slot;    ///< A small number that no other connection has while this one exists.
  bool wants_sources = false;  ///< See wire::Open.
  OwnedBy<PositionSender, std::uint32_t> bytes_at_position;  ///< What `bytes_since_routine` was at the last Position.
  OwnedBy<PositionSender, Instant> next_position;            ///< From then on any delivery is worth a Position.
  OwnedBy<SessionRegistry, boost::container::flat_map<wire::Channel, SessionRef>> sessions;
  OwnedBy<Checkpoints, CheckpointQueue> checkpoints;
  /// When a round last had no room for all of its events.
  OwnedBy<DeliveryWriter, Instant> cut_short_at{Instant::min()};
};

}  // namespace weir
