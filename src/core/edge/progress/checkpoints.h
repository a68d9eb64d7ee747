#pragma once

#include "core/cluster/settings.h"
#include "core/edge/rounds/dispatcher.h"
#include "core/edge/rounds/live_offsets.h"
#include "core/edge/sessions/session_registry.h"

namespace weir {

/// Sends checkpoints to clients, and acts on their confirmations. The Edge owns it.
///
/// A checkpoint follows everything that has been written to its connection, so its confirmation proves that the client
/// has handled all of that. A session's offsets are stored only after such a proof. Each checkpoint carries items,
/// which say what is to be done for which session, and the items of a connection are acted on in the order in which
/// they were added.
class Checkpoints {
 public:
  /// Takes the confirmed items of the kind `change_batch`.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_batch_confirmed(Session& session, const OffsetVector& offsets) = 0;
  };

  /// It is called just before each checkpoint that follows events.
  using BeforeCheckpoint = std::function<void(ClientConnection&)>;

  Checkpoints(const Settings& settings, TurnClock& clock, Network& network, SessionRegistry& sessions,
              Dispatcher& dispatcher, LiveOffsets& offsets, BeforeCheckpoint before_checkpoint);

  /// Adds an item to the connection's next checkpoint. The session has been sent all that it is owed up to `offsets`.
  void add(Session& session, CheckpointItem::Kind kind, OffsetVector offsets);
  /// Call it once the snapshot that replaces an outdated one has been sent, with its answer.
  void ask_if_renewal_was_handled(Session& session, wire::SubscriptionId id);
  static void prefetch_for_adding(const ClientConnection& connection) {
    prefetch(&connection);
    prefetch(&connection.checkpoints(), sizeof(ClientConnection::CheckpointQueue));
  }
  /// Has the connection's next checkpoint sent even if no event has been delivered. It must have an item.
  void insist(ClientConnection& connection) { connection.checkpoints.edit().must_send = true; }
  /// Adds routine items for the connections whose turn has come, so that a session resumes near where it stopped.
  void add_routine_items();
  /// Sends a routine checkpoint at once if much has been delivered on the connection since the last. Events may be
  /// written far ahead of a slow reader, which would otherwise have nothing to confirm until it had read them all.
  /// Every live batch so far must have been delivered.
  void send_if_much_was_delivered(ClientConnection& connection);
  /// The same, however little the session's replay has delivered or dropped since the last checkpoint.
  void send_if_it_has_moved_on(Session& session);
  /// About how many bytes of events come between two such checkpoints, on a connection with few sessions.
  std::size_t spacing_bytes() const { return settings_[setting::chunk_bytes] / 4; }
  /// Says that the session's record has refusals of changes, which can be dropped once the client has heard them.
  void note_refusal(Session& session) { session.was_refused.edit() = true; }
  /// Sends a checkpoint on each connection that has new items. Items that need no new proof are acted on at once.
  void send(Listener& listener);
  /// The client has confirmed this checkpoint, and with it all earlier ones. Confirmations are gathered, because
  /// several together cost far less than each alone.
  void confirm(ConnectionId connection, std::uint64_t checkpoint, Listener& listener);
  /// Acts on the gathered confirmations, as send() does first. Call it before anything that must not overtake them.
  void take_confirmations(Listener& listener);
  /// Appends what has been written to each group. An entry costs two flushes and several packets, so one that has only
  /// routine progress waits for more, for up to half of the time between checkpoints.
  void flush_groups();

 private:
  struct Confirmation {
    ConnectionId id;
    std::uint64_t checkpoint;
    ClientConnection* connection = nullptr;
  };

  void act_on_confirmed(Listener& listener);
  void add_routine_items(ClientConnection& connection);
  /// Returns whether its offsets will cover all that it has been sent, once the checkpoint is confirmed.
  bool add_routine_item(Session& session);
  void send_routine(ClientConnection& connection);
  void write(ClientConnection& connection);
  void ask_if_refusals_were_heard(Session& session);
  void forget_refusals(Session& session, std::uint64_t heard);
  void act_on(const CheckpointItem& item, Listener& listener);

  const Settings& settings_;
  TurnClock& clock_;
  Network& network_;
  SessionRegistry& sessions_;
  DeliveryWriter& writer_;
  LiveOffsets& offsets_;
  const BeforeCheckpoint before_checkpoint_;
  std::vector<Confirmation> confirmations_;
  std::vector<CheckpointItem> confirmed_;  ///< Empty between calls.
  std::vector<ConnectionId> to_send_;      ///< The connections that have new items.
  ConnectionId last_routine_{};            ///< The connection that was last given routine items.
  Instant next_routine_, next_progress_;
};

}  // namespace weir
