#pragma once

#include <span>

#include "core/edge/catch_up/position_tokens.h"
#include "core/edge/progress/checkpoints.h"

namespace weir {

/// Tells busy connections how far their sessions have been served, far more often than checkpoints log that. A process
/// that resumes a session brings its latest position, so that a failover replays only what it has missed. A position is
/// also evidence against a restore, so one follows a quiet connection's events too. The Edge owns it.
class PositionSender {
 public:
  PositionSender(const Context& context, Network& network, PositionTokens& tokens, const Checkpoints& checkpoints)
      : context_(context), network_(network), tokens_(tokens), checkpoints_(checkpoints) {}

  /// Call it with the connections that a round has written to, once the sessions that missed events have fallen behind.
  void after_round(std::span<ClientConnection* const> written);
  /// Gives the client evidence of every event that it has been sent, whether live, replayed or held.
  void send_evidence(ClientConnection& connection);

 private:
  const Context& context_;
  Network& network_;
  PositionTokens& tokens_;
  const Checkpoints& checkpoints_;
  Instant next_;
};

}  // namespace weir
