#include "core/broker/front_end.h"

#include "base/check.h"
#include "core/edge/sessions/metrics.h"
#include "core/transit/stream/metrics.h"

namespace weir {

FrontEnd::FrontEnd(LogServices& services, Network& network, Directory& directory, Logs& logs, Edge& edge, Ask ask)
    : context_(services.context),
      clock_(services.context.clock),
      network_(network),
      gossip_(services.peers.gossip()),
      logs_(logs),
      edge_(edge),
      ask_(std::move(ask)),
      limiter_(directory, services.context.tenants.accounts, clock_.now),
      led_logs_(services, logs, edge),
      connections_(services.context, network, std::bind_front(&FrontEnd::close_channels, this)),
      authenticator_(services.context, network, directory, limiter_, connections_,
                     std::bind_front(&FailureDetector::is_down, &services.peers.detector())),
      connection_limits_(services.context.settings, clock_, network, connections_),
      name_limits_(services.context, led_logs_),
      resolver_(services.context, network, services.placements, limiter_, connections_, name_limits_, led_logs_),
      load_monitor_(services.context, connections_, led_logs_) {}

void FrontEnd::on_frame(ConnectionId connection, Bytes frame) {
  if (connections_.proxy().owns(connection)) return connections_.proxy().on_frame(connection, frame);
  const ConnectionTable::Client* client = connections_.find(connection);
  if (!client) return;
  for (auto& [log, stream] : logs_.streams()) stream.stream_writer.note_frame(connection);
  const auto handle = [&](const auto& message) { on(connection, message); };
  const auto authenticate = [&](const auto& message) { authenticator_.on(connection, message); };
  using namespace wire;
  const bool understood = client->is_admitted
                              ? dispatch<wire::Change, Publish, Confirm, Open, Close, wire::AdminRequest, wire::Ping,
                                         wire::List, SaveBookmark>(frame, handle)
                              : dispatch<Hello, Forward>(frame, authenticate);
  if (!understood) connections_.close_for_protocol_error(connection, "that was not a frame of Weir's client protocol");
}

void FrontEnd::on_closed(ConnectionId connection) { connections_.on_closed(connection); }

void FrontEnd::on(ConnectionId connection, const wire::Publish& publish) {
  connections_.note_publishing(connection);
  for (auto& [log, stream] : logs_.streams())
    if (stream.stream_writer.publish({connection, publish.channel}, publish)) return;
}

void FrontEnd::on(ConnectionId connection, const wire::Change& change) {
  edge_.change({connection, change.channel}, change);
}

void FrontEnd::on(ConnectionId connection, const wire::Confirm& confirm) {
  edge_.confirm(connection, confirm.checkpoint);
}

void FrontEnd::on(ConnectionId connection, const wire::List& list) {
  edge_.list({connection, list.channel}, list.first);
}

void FrontEnd::on(ConnectionId connection, const wire::SaveBookmark& save) {
  edge_.save_bookmark({connection, save.channel}, save);
}

void FrontEnd::on(ConnectionId connection, const wire::Close& close) {
  const ChannelKey key{connection, close.channel};
  const bool was_resolving = resolver_.cancel(key);
  if (was_resolving && close.graceful)
    wire::write(network_.output(connection), wire::Ended{close.channel, Code::closed, "closed"});
  edge_.close(key, close);
  for (auto& [log, stream] : logs_.streams()) stream.stream_writer.close(key, close);
}

void FrontEnd::on(ConnectionId connection, const wire::AdminRequest& ask) {
  constexpr std::uint32_t kMostUnanswered = 64;
  if (unanswered_asks_[connection] == kMostUnanswered)
    return connections_.close_for_protocol_error(connection, "too many questions are unanswered");
  ++unanswered_asks_[connection];
  ask_(connections_.caller_of(connection), ask.json, [this, connection, id = ask.id](const std::string& json) {
    const auto unanswered = unanswered_asks_.find(connection);
    if (unanswered == unanswered_asks_.end()) return;  // The connection has closed.
    WEIR_CHECK(unanswered->second > 0);
    --unanswered->second;
    wire::write(network_.output(connection), wire::Reply{id, json});
  });
}

void FrontEnd::on(ConnectionId connection, const wire::Ping& ping) {
  wire::write(network_.output(connection), wire::Pong{ping.number});
}

void FrontEnd::close_channels(ConnectionId connection, bool will_return) {
  unanswered_asks_.erase(connection);
  resolver_.on_closed(connection);
  edge_.disconnect(connection);
  for (auto& [log, stream] : logs_.streams()) stream.stream_writer.disconnect(connection, will_return);
}

/// A connection that a stalled stream has paused cannot confirm checkpoints, and the edge must not blame its sessions.
/// One that a healthy stream has paused is not excused: its own publishing is the cause, and could go on for ever.
/// If the cause is its tenant's other publishers, it is read again instead.
void FrontEnd::report_paused_connections() {
  std::set<ConnectionId> paused;
  for (auto& [log, stream] : logs_.streams()) {
    const std::set<ChannelKey> channels = stream.stream_writer.paused_channels();
    for (const ChannelKey key : channels) {
      paused.insert(key.connection);
      if (stream.stream_writer.is_stalled())
        edge_.note_unread(key.connection);
      else if (edge_.has_sessions(key.connection))
        stream.stream_writer.cut_short_if_throttled(key);
    }
  }
  // Whichever stream has paused it, no other may take its publishers for dead.
  for (auto& [log, stream] : logs_.streams())
    for (const ConnectionId connection : paused) stream.stream_writer.note_unread(connection);
}

void FrontEnd::work() {
  clock_.wake_at(limiter_.work());
  connections_.proxy().work();
  load_monitor_.work();
  resolver_.work();
  if (!clock_.housekeeping) return;
  report_paused_connections();
  resolver_.do_housekeeping();
  const Counters& counters = context_.telemetry.counters;
  const LoadBalancer::Reading own{.sessions = led_logs_.sessions(),
                                  .deliveries = counters[metric::deliveries],
                                  .events = counters[metric::events_published]};
  gossip_.set_load(resolver_.update_loads(own, gossip_.loads_in_site()));
  if (tenants()) {
    tenants()->do_housekeeping(clock_.now);
    name_limits_.recount_if_changed();
    connection_limits_.enforce();
  }
  connections_.announce_new_neighbours();
  connections_.send_heartbeats([this](ConnectionId connection) { return edge_.was_recently_written(connection); });
}

}  // namespace weir
