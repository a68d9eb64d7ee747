#pragma once

#include "core/cluster/context.h"
#include "core/edge/rounds/frame_encoder.h"
#include "core/edge/rounds/live_offsets.h"
#include "core/edge/rounds/overflows.h"
#include "core/edge/sessions/client_connection.h"

namespace weir {

/// Gives the network the frames that a round has encoded, and keeps those that are held. Its work is for each
/// connection and each held event, and not for each delivery. The Dispatcher owns it.
///
/// forget() must be called for a connection before that is destroyed.
class DeliveryWriter {
 public:
  DeliveryWriter(Context& context, Network& network, Overflows& overflows)
      : context_(context), network_(network), overflows_(overflows) {}

  /// Returns how many bytes it has sent.
  std::size_t write(EncodedFrames encoded);

  // ---- Holding a session's events until its open change batch is acknowledged ----

  /// Sends the events that were held for the session, and stops holding its events.
  void release(Session& session);
  void discard_held(Session& session);

  // ---- Sessions with a Diversion. All their events are held while a change batch is open. ----

  /// Gives the session one, until a release() finds that it is not needed.
  Diversion& divert(Session& session);
  bool has_diversions() const { return census_of_diversions_.use_count() > 1; }
  /// Says which stream the next rounds of a replay are of.
  void note_replayed_stream(flow::Stream stream) { replayed_stream_ = stream; }
  /// Call it whenever the replay with that cursor is between two entries. A queue that has become full is dealt with
  /// there if it can be, since offsets then say exactly what it has, and so its session is free to close.
  void on_entries_replayed(const Offsets& cursor);
  /// Sends all that a conflating session has queued. A checkpoint may then name `reached`.
  void flush(Session& session, OffsetVector reached = nullptr) { flush(session, std::move(reached), {}); }
  /// Sends all of that which is not waiting for its replay.
  void flush_ready(Session& session, LiveOffsets& offsets);
  /// Does so for those whose time has come. Returns those that have looked far enough ahead, and must now go back.
  std::vector<SessionRef> flush_due(LiveOffsets& offsets, const std::function<bool(flow::Stream)>& is_out_of_reach);
  Instant next_flush() const { return to_flush_.empty() ? kNever : to_flush_.begin()->at; }

  // ---- Connections ----

  /// Whether anything has been delivered on the connection since the last call.
  bool take_unconfirmed(ClientConnection& connection) {
    return std::exchange(connection.output.edit().has_unconfirmed, false);
  }
  /// The client has events from another connection that it may not have handled yet.
  void note_unconfirmed(ClientConnection& connection) { connection.output.edit().has_unconfirmed = true; }
  void note_routine_checkpoint(ClientConnection& connection) { connection.output.edit().bytes_since_routine = 0; }
  /// The connections written to since clear_written().
  const std::vector<ClientConnection*>& written() const { return written_; }
  void clear_written();
  void forget(ClientConnection& connection);

 private:
  struct Flush {
    Instant at;
    ChannelKey channel;
    SessionRef session;

    static Flush of(Session& queued) {
      return {queued.diversion()->next_flush(), {queued.connection->id, queued.channel}, &queued};
    }
    bool operator<(const Flush& other) const { return std::tie(at, channel) < std::tie(other.at, other.channel); }
  };

  void flush(Session& session, OffsetVector reached, const std::vector<bool>& waiting);
  void on_queue_full(Session& session, bool is_between_entries);
  void note_where_opened(Session& session, LiveOffsets& offsets);
  void poll_soon(Session& session);
  void hold(Session& session, Bytes frames);
  void pass_on(Session& session, Bytes frames);
  void count(Account* account, std::uint64_t deliveries, std::size_t bytes);
  /// For frames that were held or queued, each of which has one delivery, or a part of one.
  void count_singles(const Session& session, Bytes frames);
  void note_written(ClientConnection& connection);

  Context& context_;
  Network& network_;
  Overflows& overflows_;
  std::vector<ClientConnection*> written_;
  std::size_t held_bytes_ = 0;
  std::set<Flush> to_flush_;  ///< One for each session that has something queued.
  const std::shared_ptr<void> census_of_diversions_ = std::make_shared<char>();
  std::vector<SessionRef> awaiting_end_of_entries_;
  flow::Stream replayed_stream_ = 0;
  Buffer edited_;
};

}  // namespace weir
