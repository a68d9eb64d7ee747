#include "core/edge/delivery/delivery_writer.h"

#include "base/check.h"
#include "core/edge/sessions/metrics.h"
#include "core/edge/sessions/settings.h"

namespace weir {
namespace {
void end_frame(ClientConnection::Output& output) {
  const std::size_t bytes = output.buffer->size() - output.frame_start;
  output.bytes_since_routine = std::min<std::size_t>(output.bytes_since_routine + bytes, UINT32_MAX);
  wire::end_frame(*output.buffer, output.frame_start, wire::ClientType::deliveries);
}
}  // namespace

Buffer& DeliveryWriter::output(ClientConnection& connection) {
  ClientConnection::Output& output = connection.output.edit();
  output.has_unconfirmed = true;
  if (!output.buffer) {
    output.buffer = &network_.output(connection.id);
    output.written_at = context_.clock.now;
    written_.push_back(&connection);
  }
  return *output.buffer;
}

/// Once the turn has used up its bytes, a connection is still sent events while it has had less than an equal share of
/// them. Only the connections that took the most therefore fall behind.
bool DeliveryWriter::overflows(Session& session, const flow::Event& event) {
  // An event is written once for all of a connection's sessions, so leaving some of them out would save nothing.
  if (session.connection->output().last_event == event_) return session.has_overflowed();
  const Buffer* output = session.connection->output().buffer;
  const std::size_t bytes = (output ? output->size() : 0) + event.publication.event.size();
  if (bytes > bytes_per_turn() / (written_.size() + 1)) overflows_.add(session);
  return session.has_overflowed();
}

void DeliveryWriter::begin_frame(ClientConnection& connection) {
  Buffer& out = output(connection);
  ClientConnection::Output& state = connection.output.edit();
  if (state.frame_start == ClientConnection::kNoFrame)
    open_frames_.push_back(&connection);
  else
    end_frame(state);
  state.frame_start = wire::begin_frame(out, wire::ClientType::deliveries);
  state.delta_encoder = {};
}

void DeliveryWriter::end() {
  for (ClientConnection* connection : open_frames_) {
    ClientConnection::Output& output = connection->output.edit();
    end_frame(output);
    output.frame_start = ClientConnection::kNoFrame;
  }
  open_frames_.clear();
}

void DeliveryWriter::hold(Session& session, const flow::Event& event, Ids ids) {
  const Settings& settings = context_.settings;
  Buffer& out = session.held.edit();
  if (out.size() > settings[setting::hold_bytes] || held_bytes_ > settings[setting::edge_backlog_bytes])
    return overflows_.add(session);
  const std::size_t start = wire::begin_frame(out, wire::ClientType::deliveries);
  wire::DeltaEncoder::write_alone(out, event.publication);
  out.commit_to(write_recipient(out.room(most_recipient_bytes(ids.size())), session.channel, ids));
  ++deliveries_;
  wire::end_frame(out, start, wire::ClientType::deliveries);
  held_bytes_ += out.size() - start;
  ++context_.telemetry.counters[metric::deliveries_held];
}

void DeliveryWriter::release(Session& session) {
  WEIR_CHECK(session.batch_size() == 0 && (session.held().empty() || session.state == Session::State::live));
  if (!session.held().empty()) output(*session.connection).append(session.held().view());
  discard_held(session);
}

void DeliveryWriter::discard_held(Session& session) {
  WEIR_CHECK(held_bytes_ >= session.held().size());
  held_bytes_ -= session.held().size();
  session.held.edit().release();
  session.is_holding.edit() = false;
}

void DeliveryWriter::forget(ClientConnection& connection) {
  if (connection.output().buffer) std::erase(written_, &connection);
}

void DeliveryWriter::end_turn() {
  WEIR_CHECK(open_frames_.empty());
  for (ClientConnection* connection : written_) connection->output.edit().buffer = nullptr;
  written_.clear();
}

}  // namespace weir
