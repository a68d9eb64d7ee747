// The part of TcpNetwork that gathers output, and hands it to the agents.

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "base/prefetch.h"
#include "runtime/net/tcp_network.h"

namespace weir::net {
namespace {

/// Fewer bytes cost less to copy than to share.
constexpr std::size_t kLeastSharedBytes = 512;
/// Few connections can have so much, and they need not queue for the WriteBudget behind thousands that have little.
constexpr std::size_t kBytesWorthAWrite = 8 << 10;

}  // namespace

void TcpNetwork::touch(Connection& connection) {
  if (!std::exchange(connection.is_touched, true)) state_of(connection.port).touched.push_back(connection.id);
}

Buffer& TcpNetwork::output(ConnectionId id) {
  Connection* connection = find(id);
  if (!connection) return discarded_;
  touch(*connection);
  if (connection->output.own.capacity() == 0) connection->output.own = pool_.take();
  if (connection->output.size() == 0) connection->output.began = turn_began_;
  return connection->output.own;
}

void TcpNetwork::share(ConnectionId id, Bytes frames, const std::shared_ptr<const void>& owner) {
  Connection* connection = find(id);
  if (!connection) return;
  Buffer& own = output(id);
  if (frames.size() < kLeastSharedBytes || !connection->agent) return own.append(frames);
  connection->output.splices.push_back({own.size(), frames, owner});
  connection->output.spliced_bytes += frames.size();
}

void TcpNetwork::expedite(ConnectionId id) {
  Connection* connection = find(id);
  if (connection && connection->is_touched) connection->is_expedited = true;
}

void TcpNetwork::prefetch_connection(ConnectionId id) const {
  if (slot_of(id) < slots_.size()) prefetch(slots_[slot_of(id)].get(), Connection::kBytesForOutput);
}

void TcpNetwork::prefetch_output(ConnectionId id) const {
  constexpr std::size_t kUsualBytes = 192;
  const Connection* connection = find(id);
  if (connection && !connection->output.own.empty())
    prefetch_to_write(connection->output.own.view().end(), kUsualBytes);
}

std::size_t TcpNetwork::bytes_held(ConnectionId id) const {
  const Connection* connection = find(id);
  if (!connection) return 0;
  std::size_t bytes = connection->output.own.capacity() + connection->output.spliced_bytes +
                      connection->on_the_way_to_socket() + connection->status.bytes_held;
  for (const Buffer& frames : connection->input) bytes += frames.capacity();
  return bytes;
}

std::size_t TcpNetwork::backlog(ConnectionId id) const {
  const Connection* connection = find(id);
  return connection ? connection->backlog() : 0;
}

Duration TcpNetwork::unacknowledged_for(ConnectionId id) const {
  const Connection* connection = find(id);
  tcp_info info{};
  socklen_t size = sizeof info;
  if (!connection || !connection->agent ||
      ::getsockopt(connection->descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0)
    return {};
  // While the receive window is closed, acknowledgements are rare but nothing is wrong, unless probes go unanswered.
  return info.tcpi_retransmits > 0 || info.tcpi_probes > 2 ? 1ms * info.tcpi_last_ack_recv : 0ms;
}

void TcpNetwork::send_output(Instant now) {
  discarded_.release();
  for (const Port port : {Port::peer, Port::client}) send_output(port, now);
}

void TcpNetwork::send_to_peers() { send_output(Port::peer, Instant::clock::now()); }

/// A port's connections share one deadline. Each of thousands may be nearly idle while the writes to all of them fill
/// several processors. Output for peers has lingered in the core, and an event crosses several links, so it never
/// waits.
void TcpNetwork::send_output(Port which, Instant now) {
  PortState& port = state_of(which);
  const bool was_ended = std::exchange(port.has_batch_ended, false), is_due = was_ended || port.deadline <= now;
  const bool has_lingered = !port.lingering.empty();
  const std::size_t full_bytes = port.is_over_budget ? kBytesWorthAWrite : Linger::kFullBytes;
  for (std::size_t ahead = kConnectionsAhead; const ConnectionId id : port.touched) {
    if (ahead < port.touched.size()) prefetch_connection(port.touched[ahead++]);
    Connection& connection = *slots_[slot_of(id)];
    connection.is_touched = false;
    const bool is_late = std::exchange(connection.is_expedited, false) ||
                         (!connection.is_lingering && port.write_budget.has_been_quiet(now, connection.handed_over_at));
    if (connection.is_closed) {
      destroy(connection);
    } else if (connection.output.size() == 0) {
      pool_.put_back(std::move(connection.output.own));
    } else if (connection.agent && (connection.output.size() >= full_bytes || (is_late && port.is_over_budget))) {
      ++counters_.sent_when_full;
      hand_over(connection);
    } else if (connection.agent && !std::exchange(connection.is_lingering, true)) {
      port.lingering.push_back(id);
    }
  }
  port.touched.clear();

  if (is_due && !port.lingering.empty()) {
    const std::size_t writes = hand_over_lingering(port, now);
    port.linger.on_batch(now, slowdown_ * Linger::cost_of_clients(writes));
    // Whoever ended this batch will end the next at about the same time, and should not be forestalled.
    port.deadline = port.linger.next() + (was_ended ? (port.linger.next() - now) / 2 : Duration{});
    (has_lingered ? counters_.sent_at_deadline : counters_.sent_at_once) += writes;
  }
  for (const auto& agent : port.agents) agent->send(offload_of(port));
}

/// Those that have waited longest go first. Returns the number of writes.
std::size_t TcpNetwork::hand_over_lingering(PortState& port, Instant now) {
  std::size_t writes = 0;
  for (; !port.lingering.empty(); port.lingering.pop_front()) {
    if (port.lingering.size() > kConnectionsAhead) prefetch_connection(port.lingering[kConnectionsAhead]);
    Connection* connection = find(port.lingering.front());
    if (!connection) continue;
    const bool has_output = connection->output.size() > 0;
    if (has_output && !port.write_budget.try_write(now, connection->output.began, slowdown_)) break;
    connection->is_lingering = false;
    writes += has_output;
    hand_over(*connection);
  }
  port.is_over_budget = !port.lingering.empty();
  return writes;
}

void TcpNetwork::hand_over(Connection& connection) {
  if (connection.output.size() == 0) return;
  connection.handed_over += connection.output.size();
  connection.handed_over_at = turn_began_;
  connection.with_agent += connection.output.size();
  connection.agent->commands().push_back({connection.id, std::exchange(connection.output, {})});
}

void TcpNetwork::destroy(Connection& connection) {
  if (connection.agent) {
    hand_over(connection);
    connection.agent->commands().push_back({connection.id, command::Close{}});
    --connection.agent->connections;
  } else {
    --connections_;
  }
  free_slots_.push_back(slot_of(connection.id));
  slots_[free_slots_.back()].reset();
}

}  // namespace weir::net
