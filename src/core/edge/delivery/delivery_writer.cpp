#include "core/edge/delivery/delivery_writer.h"

#include "base/check.h"
#include "core/edge/sessions/metrics.h"
#include "core/edge/sessions/settings.h"

namespace weir {

void DeliveryWriter::write(const Shard& shard) {
  std::uint64_t& all_deliveries = context_.telemetry.counters[metric::deliveries];
  const auto count = [&all_deliveries](const auto& piece) {
    all_deliveries += piece.deliveries;
    if (!piece.account) return;
    piece.account->delivered.events += piece.deliveries;
    piece.account->delivered.bytes += piece.bytes;
  };
  std::ranges::for_each(shard.sent, count);
  std::ranges::for_each(shard.held, count);
  for (const auto& piece : shard.sent) prefetch(piece.recipient);
  const std::shared_ptr<const void> owner = shard.frames;
  for (const auto& [connection, start, bytes, account, deliveries] : shard.sent) {
    note_written(*connection);
    std::uint32_t& since_routine = connection->output.edit().bytes_since_routine;
    since_routine = std::min<std::size_t>(since_routine + bytes, UINT32_MAX);
    network_.share(connection->id, shard.frames->view().substr(start, bytes), owner);
  }
  for (const auto& [session, start, bytes, account, deliveries] : shard.held)
    hold(*session, shard.held_frames.view().substr(start, bytes));
  for (const auto& [connection, channel] : shard.overflowed) overflows_.add(*connection->sessions().at(channel));
}

void DeliveryWriter::note_written(ClientConnection& connection) {
  ClientConnection::Output& output = connection.output.edit();
  output.has_unconfirmed = true;
  output.written_at = context_.clock.now;
  if (!std::exchange(output.is_listed, true)) written_.push_back(&connection);
}

void DeliveryWriter::hold(Session& session, Bytes frames) {
  session.is_holding.edit() = true;
  if (frames.empty() || session.has_overflowed()) return;
  const Settings& settings = context_.settings;
  Buffer& held = session.held.edit();
  if (held.size() > settings[setting::hold_bytes] || held_bytes_ > settings[setting::edge_backlog_bytes])
    return overflows_.add(session);
  held.append(frames);
  held_bytes_ += frames.size();
  ++context_.telemetry.counters[metric::deliveries];
  ++context_.telemetry.counters[metric::deliveries_held];
}

void DeliveryWriter::release(Session& session) {
  WEIR_CHECK(session.batch_size() == 0);
  if (!session.is_holding()) return;
  WEIR_CHECK(session.held().empty() || session.state != Session::State::behind);
  if (!session.held().empty()) {
    note_written(*session.connection);
    network_.output(session.connection->id).append(session.held().view());
  }
  discard_held(session);
}

void DeliveryWriter::discard_held(Session& session) {
  WEIR_CHECK(held_bytes_ >= session.held().size());
  held_bytes_ -= session.held().size();
  session.held.edit().release();
  if (session.is_holding()) session.is_holding.edit() = false;  // A write would take the line from the workers.
}

void DeliveryWriter::forget(ClientConnection& connection) {
  if (connection.output().is_listed) std::erase(written_, &connection);
}

void DeliveryWriter::clear_written() {
  for (ClientConnection* connection : written_) connection->output.edit().is_listed = false;
  written_.clear();
}

}  // namespace weir
