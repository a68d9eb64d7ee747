#pragma once

#include "core/cluster/context.h"
#include "core/edge/delivery/overflows.h"
#include "core/edge/sessions/client_connection.h"
#include "core/edge/sessions/metrics.h"
#include "core/edge/sessions/settings.h"
#include "core/flow/events.h"

namespace weir {

/// Writes each event once to each connection, with a list of the sessions on it that want it. It knows nothing of
/// filters. The Dispatcher owns it.
///
/// forget() must be called for a connection before that is destroyed.
class DeliveryWriter {
 public:
  using Ids = std::span<const wire::SubscriptionId>;

  DeliveryWriter(Context& context, Network& network, Overflows& overflows)
      : context_(context), network_(network), overflows_(overflows) {}

  std::int64_t bytes_per_turn() const { return context_.settings[setting::edge_backlog_bytes] / 8; }

  // ---- One delivery: begin(), then next_event() and any send() or hold() for each event, and then end() ----

  /// Once the delivery has written `bytes`, each connection is limited to a share of bytes_per_turn().
  void begin(std::int64_t bytes) { bytes_left_ = bytes; }
  /// Returns a number that no earlier event has had.
  std::uint64_t next_event() { return ++event_; }
  void send(Session& session, const flow::Event& event, Ids ids);
  std::int64_t bytes_left() const { return bytes_left_; }
  void end();

  // ---- Holding a session's events until its open change batch is acknowledged ----

  void start_holding(Session& session) { session.is_holding.edit() = true; }
  void hold(Session& session, const flow::Event& event, Ids ids);
  /// Sends the events that were held for the session, and stops holding its events.
  void release(Session& session);
  void discard_held(Session& session);

  // ---- Connections ----

  /// Whether anything has been delivered on the connection since the last call.
  bool take_unconfirmed(ClientConnection& connection) {
    return std::exchange(connection.output.edit().has_unconfirmed, false);
  }
  void note_routine_checkpoint(ClientConnection& connection) { connection.output.edit().bytes_since_routine = 0; }
  /// The connections written to in this turn.
  const std::vector<ClientConnection*>& written() const { return written_; }
  void forget(ClientConnection& connection);
  /// Ends the use of the output buffers.
  void end_turn();

 private:
  /// A new frame is begun after this many bytes, since a client handles nothing of a frame until all of it has come.
  static constexpr std::size_t kLongFrameBytes = 32 << 10;

  static constexpr std::size_t most_recipient_bytes(std::size_t ids) { return (3 + ids) * kMaxVarintBytes; }

  /// Adds a session to an event's list of recipients, and terminates the list. Returns the end of what it wrote.
  [[gnu::always_inline]] static char* write_recipient(char* to, wire::Channel channel, Ids ids) {
    to = store_varint(store_varint(to, channel), ids.size());
    for (const wire::SubscriptionId id : ids) to = store_varint(to, zigzag(id));
    *to = 0;
    return to + 1;
  }

  bool overflows(Session& session, const flow::Event& event);
  void begin_frame(ClientConnection& connection);
  Buffer& output(ClientConnection& connection);

  Context& context_;
  Network& network_;
  Overflows& overflows_;
  std::uint64_t& deliveries_ = context_.telemetry.counters[metric::deliveries];
  std::uint64_t event_ = 0;
  std::int64_t bytes_left_ = 0;
  std::vector<ClientConnection*> open_frames_, written_;
  std::size_t held_bytes_ = 0;
};

[[gnu::always_inline]] inline void DeliveryWriter::send(Session& session, const flow::Event& event, Ids ids) {
  ClientConnection& connection = *session.connection;
  ClientConnection::Output& output = connection.output.edit();
  if (bytes_left_ < 0 && overflows(session, event)) [[unlikely]]
    return;
  const wire::Channel channel = session.channel;
  const std::size_t recipient_bytes = most_recipient_bytes(ids.size());
  bytes_left_ -= (1 + ids.size()) * kMaxVarintBytes;
  ++deliveries_;
  if (output.last_event == event_) {
    // The event has just been written for another session, so overwrite the terminator of its list of recipients.
    Buffer& out = *output.buffer;
    out.commit_to(write_recipient(out.room(recipient_bytes) - 1, channel, ids));
    return;
  }
  output.last_event = event_;
  if (output.frame_start == ClientConnection::kNoFrame || output.buffer->size() - output.frame_start > kLongFrameBytes)
    begin_frame(connection);
  bytes_left_ -= event.publication.event.size();
  Buffer& out = *output.buffer;
  char* const to = out.room(wire::DeltaEncoder::most_bytes(event.publication) + recipient_bytes);
  out.commit_to(write_recipient(output.delta_encoder.write(to, event.publication, event.dictionary_ids), channel, ids));
}

}  // namespace weir
