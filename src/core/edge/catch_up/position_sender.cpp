#include "core/edge/catch_up/position_sender.h"

#include "core/edge/sessions/settings.h"

namespace weir {

void PositionSender::after_round(std::span<ClientConnection* const> written) {
  // It is so many times as frequent as checkpoints are, by time and by bytes.
  constexpr int kFactorByTime = 8, kFactorByBytes = 32;
  if (written.empty()) return;
  const Duration interval = context_.settings[setting::checkpoint];
  const bool are_busy_ones_due = context_.clock.now >= next_;
  if (are_busy_ones_due) next_ = context_.clock.now + interval / kFactorByTime;
  const std::size_t spacing = checkpoints_.spacing_bytes() / kFactorByBytes;
  std::string token;
  wire::Position position;
  for (ClientConnection* connection : written) {
    const std::uint32_t bytes = connection->output().bytes_since_routine;
    // If a routine checkpoint has reset the count since the last position, it is zero or the difference is large.
    const bool is_quiet = bytes > 0 && bytes - connection->bytes_at_position() < spacing;
    const bool is_due = (are_busy_ones_due && !is_quiet) || context_.clock.now >= connection->next_position();
    if (!is_due) continue;
    connection->next_position.edit() = context_.clock.now + interval;
    connection->bytes_at_position.edit() = bytes;
    if (token.empty()) position.token = token = tokens_.make();
    if (token.empty()) return;
    for (const auto& [channel, session] : connection->sessions()) prefetch(session.get());
    position.behind.clear();
    for (const auto& [channel, session] : connection->sessions())
      if (session->state != Session::State::live || session->is_holding() || session->is_diverted())
        position.behind.push_back(channel);
    wire::write(network_.output(connection->id), position);
  }
}

void PositionSender::send_evidence(ClientConnection& connection) {
  if (const std::string token = tokens_.make(); !token.empty())
    wire::write(network_.output(connection.id), wire::Position{token, {}, /*is_only_evidence=*/true});
}

}  // namespace weir
