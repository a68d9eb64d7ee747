// The half of TcpNetwork that writes, either on the event loop's thread or through a SocketWriter.

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "runtime/net/tcp_network.h"

namespace weir::net {
namespace {

constexpr Duration kSocketWriterPoll = 200us;
constexpr std::size_t kMostHandedOverBytes = 1 << 20;

/// Puts the bytes of `earlier` in front of those of `later`. Afterwards `earlier` is good only as a spare buffer.
void prepend(Buffer& earlier, Buffer& later) {
  if (earlier.empty()) return;
  earlier.append(later.view());
  earlier.swap(later);
}

}  // namespace

Buffer& TcpNetwork::output(ConnectionId id) {
  Connection* connection = find(id);
  if (!connection) return discarded_;
  if (!connection->queued_to_write) {
    if (connection->output.capacity() == 0) connection->output = pool_.take();
    queue_to_write(*connection);
  }
  return connection->output;
}

std::size_t TcpNetwork::partial_bytes(ConnectionId id) const {
  const Connection* connection = find(id);
  if (!connection) return 0;
  // Only a peer is timed out by this figure. A client is charged for it as memory.
  const bool counts_records = connection->tls && connection->port == Port::peer;
  return connection->input.size() + (counts_records ? connection->tls->unfinished_bytes() : 0);
}

std::size_t TcpNetwork::bytes_held(ConnectionId id) const {
  const Connection* connection = find(id);
  if (!connection) return 0;
  return connection->input.capacity() + connection->with_socket_writer + connection->output.capacity() +
         (connection->tls ? connection->tls->outgoing().capacity() : 0);
}

std::size_t TcpNetwork::backlog(ConnectionId id) const {
  const Connection* connection = find(id);
  return connection ? connection->backlog() : 0;
}

Duration TcpNetwork::unacknowledged_for(ConnectionId id) const {
  const Connection* connection = find(id);
  tcp_info info{};
  socklen_t size = sizeof info;
  if (!connection || !connection->socket || ::getsockopt(*connection->socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0)
    return {};
  // While the receive window is closed, acknowledgements are rare but nothing is wrong, unless probes go unanswered.
  return info.tcpi_retransmits > 0 || info.tcpi_probes > 2 ? 1ms * info.tcpi_last_ack_recv : 0ms;
}

void TcpNetwork::queue_to_write(Connection& connection) {
  if (connection.queued_to_write) return;
  connection.queued_to_write = true;
  to_write_[raw(connection.port)].push_back(&connection);
}

void TcpNetwork::send_output(Instant now) {
  discarded_.release();
  collect_from_socket_writer(Port::peer, now);
  write_queued(Port::peer);
  next_collection_ = socket_writers_[raw(Port::peer)].has_batch() ? now + kSocketWriterPoll : kNever;
  if (!collect_from_socket_writer(Port::client, now)) {
    next_client_writes_ = std::max(next_client_writes_, now + kSocketWriterPoll);
    return;
  }
  if (now < next_client_writes_) return;

  next_client_writes_ = now + client_pace_.rest_after(to_write_[raw(Port::client)].size());
  write_queued(Port::client);
}

bool TcpNetwork::hand_to_socket_writer(Connection& connection) {
  SocketWriter& socket_writer = socket_writers_[raw(connection.port)];
  // A connection with a large backlog is written on this thread, so that the backlog is never copied.
  if (connection.closed || connection.broken || !connection.writable || connection.output.empty() ||
      connection.output.size() > kMostHandedOverBytes || (connection.tls && !connection.tls->outgoing().empty()))
    return false;
  // `writable` is cleared before the write, since clearing it afterwards could erase an EPOLLOUT that came meanwhile.
  connection.queued_to_write = connection.writable = false;
  connection.with_socket_writer = connection.output.size();
  socket_writer.batch().push_back(
      {connection.id, *connection.socket, connection.tls.get(), std::exchange(connection.output, {})});
  return true;
}

bool TcpNetwork::collect_from_socket_writer(Port port, Instant now) {
  SocketWriter& socket_writer = socket_writers_[raw(port)];
  if (socket_writer.is_busy()) return false;
  if (port == Port::client && socket_writer.has_batch()) client_pace_.on_round(socket_writer.last_batch_times(), now);
  for (SocketWriter::PendingWrite& pending : socket_writer.batch()) {
    Connection& connection = *slots_[slot_of(pending.connection)];
    counters_.writes += pending.sent > 0;
    counters_.bytes_written += pending.sent;
    connection.with_socket_writer = 0;
    connection.writable |= !pending.is_full;
    if (pending.is_broken) connection.broken = connection.readable = true;
    prepend(pending.bytes, connection.output);
    if (connection.tls) prepend(pending.encrypted, connection.tls->outgoing());
    if (connection.has_to_send()) queue_to_write(connection);
    pool_.put_back(std::move(pending.bytes));
    if (!connection.closed) queue_to_read(connection);
  }
  socket_writer.batch().clear();
  return true;
}

void TcpNetwork::write_queued(Port port) {
  auto& queue = to_write_[raw(port)];
  SocketWriter& socket_writer = socket_writers_[raw(port)];

  if (queue.size() >= options_.socket_writer_writes && !socket_writer.has_batch()) {
    std::erase_if(queue, [this](Connection* next) { return hand_to_socket_writer(*next); });
    if (socket_writer.has_batch()) socket_writer.start_batch();
  }
  // A connection that is with the socket writer stays queued, and so stays open, until its batch has been collected.
  std::erase_if(queue, [this](Connection* next) {
    const bool is_on_this_thread = !next->with_socket_writer;
    if (is_on_this_thread) write(*next);
    return is_on_this_thread;
  });
}

void TcpNetwork::write(Connection& connection) {
  connection.queued_to_write = false;
  const bool was_suspended = is_input_suspended(connection);
  const std::size_t sent = connection.send();
  counters_.writes += sent > 0;
  counters_.bytes_written += sent;
  if (connection.output.empty()) pool_.put_back(std::move(connection.output));
  if (connection.port == Port::client) {
    connection.output.release_spare();
    if (connection.tls) connection.tls->outgoing().release_spare();
  }
  if (connection.closed) {
    free_slots_.push_back(slot_of(connection.id));
    slots_[free_slots_.back()].reset();
    --connections_;
  } else if (connection.broken || was_suspended) {
    queue_to_read(connection);
  }
}

}  // namespace weir::net
