#include "core/edge/delivery/delivery_writer.h"

#include "base/check.h"
#include "core/edge/sessions/metrics.h"
#include "core/edge/sessions/settings.h"

namespace weir {

void DeliveryWriter::write(const Shard::Output& output) {
  context_.telemetry.counters[metric::deliveries] += output.deliveries;
  for (const Shard::Piece& piece : output.sent) prefetch(piece.session);
  for (const Shard::Piece& piece : output.sent) prefetch(piece.session->connection);
  const std::shared_ptr<const void> owner = output.frames;
  for (const Shard::Piece& piece : output.sent) {
    ClientConnection& connection = *piece.session->connection;
    note_written(connection);
    std::uint32_t& since_routine = connection.output.edit().bytes_since_routine;
    since_routine = std::min<std::size_t>(since_routine + piece.bytes, UINT32_MAX);
    network_.share(connection.id, output.frames->view().substr(piece.start, piece.bytes), owner);
  }
  for (const Shard::Piece& piece : output.held)
    hold(*piece.session, output.held_frames.view().substr(piece.start, piece.bytes));
  for (Session* session : output.overflowed) overflows_.add(*session);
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
  WEIR_CHECK(session.batch_size() == 0 && (session.held().empty() || session.state == Session::State::live));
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
  session.is_holding.edit() = false;
}

void DeliveryWriter::forget(ClientConnection& connection) {
  if (connection.output().is_listed) std::erase(written_, &connection);
}

void DeliveryWriter::clear_written() {
  for (ClientConnection* connection : written_) connection->output.edit().is_listed = false;
  written_.clear();
}

}  // namespace weir
