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
      load_monitor_(services.context, connections_, led_logs_) {
  if (!tenants()) return;
  tenant_lease_.emplace(services.context, services.peers, *tenants());
  context_.tenants.may_be_restored = logs_.began_with_none() || !services.seals.are_all_intact();
}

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

bool FrontEnd::is_for_transit(ConnectionId connection, Bytes frame) const {
  const ConnectionTable::Client* client = connections_.find(connection);
  return client && client->has_published && wire::dispatch<wire::Publish, wire::Ping>(frame, [](const auto&) {});
}

void FrontEnd::on_closed(ConnectionId connection) { connections_.on_closed(connection); }

void FrontEnd::on(ConnectionId connection, const wire::Open& open) {
  for (auto& [log, stream] : logs_.streams()) stream.stream_writer.note_open(connection, open.instance);
  resolver_.open(connection, open);
}

void FrontEnd::on(ConnectionId connection, const wire::Publish& publish) {
  connections_.note_publishing(connection);
  if (context_.turn != Turn::transit && !edge_.has_sessions(connection)) network_.move_to_transit(connection);
  for (auto& [log, stream] : logs_.streams())
    if (stream.stream_writer.publish({connection, publish.channel}, publish)) return;
}

void FrontEnd::on(ConnectionId connection, const wire::Change& change) {
  edge_.change({connection, change.channel}, change);
}

void FrontEnd::on(ConnectionId connection, const wire::Confirm& confirm) {
  if (confirm.checkpoint == 0)
    edge_.note_client_full(connection, confirm.is_full);
  else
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

void FrontEnd::work() {
  Tenancy& tenancy = context_.tenants;
  tenancy.may_be_restored = tenancy.may_be_restored && !logs_.check_for_restore();
  tenancy.timeline = context_.restores.timeline();
  gossip_.is_sure_of_timeline = !tenancy.may_be_restored;
  clock_.wake_at(limiter_.work());
  connections_.proxy().work();
  load_monitor_.work();
  resolver_.work();
  if (!clock_.housekeeping) return;
  resolver_.do_housekeeping();
  const Counters& counters = context_.telemetry.counters;
  const LoadBalancer::Reading own{.sessions = led_logs_.sessions(),
                                  .deliveries = counters[metric::deliveries],
                                  .events = counters[metric::events_published]};
  gossip_.set_load(resolver_.update_loads(own, gossip_.loads_in_site()));
  if (tenants()) {
    tenants()->do_housekeeping(clock_.now);
    tenant_lease_->do_housekeeping();
    authenticator_.close_doubtful_connections();
    authenticator_.close_expired_connections();
    name_limits_.recount_if_changed();
    connection_limits_.enforce();
  }
  const bool gives_up = gossip_.pace_of(context_.cluster.self).gives_up_everything();
  if (!std::exchange(has_given_up_, gives_up) && gives_up)
    connections_.close_all({Code::unavailable, "this broker has too little processor time"});
  connections_.announce_new_neighbours();
  connections_.send_heartbeats([this](ConnectionId connection) { return edge_.was_recently_written(connection); });
}

}  // namespace weir
