#pragma once

#include "core/cluster/context.h"
#include "core/edge/delivery/overflows.h"
#include "core/edge/delivery/shard.h"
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

  void write(const Shard& shard);

  // ---- Holding a session's events until its open change batch is acknowledged ----

  /// Sends the events that were held for the session, and stops holding its events.
  void release(Session& session);
  void discard_held(Session& session);

  // ---- Connections ----

  /// Whether anything has been delivered on the connection since the last call.
  bool take_unconfirmed(ClientConnection& connection) {
    return std::exchange(connection.output.edit().has_unconfirmed, false);
  }
  void note_routine_checkpoint(ClientConnection& connection) { connection.output.edit().bytes_since_routine = 0; }
  /// The connections written to since clear_written().
  const std::vector<ClientConnection*>& written() const { return written_; }
  void clear_written();
  void forget(ClientConnection& connection);

 private:
  void hold(Session& session, Bytes frames);
  void note_written(ClientConnection& connection);

  Context& context_;
  Network& network_;
  Overflows& overflows_;
  std::vector<ClientConnection*> written_;
  std::size_t held_bytes_ = 0;
};

}  // namespace weir
