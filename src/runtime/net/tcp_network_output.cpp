// The network: writing, on this thread or by way of the socket writer.

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "runtime/net/tcp_network.h"

namespace weir::net {
namespace {

constexpr Duration kSocketWriterPoll = 200us;
constexpr std::size_t kMostParcelBytes = 1 << 20;

/// Leaves `earlier` as a spare.
void put_back(Buffer& earlier, Buffer& later) {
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
  return connection ? connection->input.size() : 0;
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
  // While the other side's window is shut, acknowledgements are rare but nothing is resent.
  return info.tcpi_retransmits > 0 ? 1ms * info.tcpi_last_ack_recv : 0ms;
}

void TcpNetwork::queue_to_write(Connection& connection) {
  if (!std::exchange(connection.queued_to_write, true)) to_write_[raw(connection.port)].push_back(&connection);
}

void TcpNetwork::send_output(Instant now) {
  discarded_.release();
  collect_from_socket_writer(Port::peer, now);
  write_queued(Port::peer);
  next_collection_ = couriers_[raw(Port::peer)].has_parcels() ? now + kSocketWriterPoll : kNever;
  if (!collect_from_socket_writer(Port::client, now))
    return void(next_client_writes_ = std::max(next_client_writes_, now + kSocketWriterPoll));
  if (now < next_client_writes_) return;

  next_client_writes_ = now + client_pace_.rest_after(to_write_[raw(Port::client)].size());
  write_queued(Port::client);
}

bool TcpNetwork::hand_to_socket_writer(Connection& connection) {
  SocketWriter& socket_writer = couriers_[raw(connection.port)];
  // One that is far behind is left to this thread, so that its backlog is never copied.
  if (connection.closed || connection.broken || !connection.writable || connection.output.empty() ||
      connection.output.size() > kMostParcelBytes || (connection.tls && !connection.tls->outgoing().empty()))
    return false;
  // Cleared now and not afterwards, or the kernel's word that there is room again could be overwritten.
  connection.queued_to_write = connection.writable = false;
  connection.with_socket_writer = connection.output.size();
  socket_writer.parcels().push_back(
      {connection.id, *connection.socket, connection.tls.get(), std::exchange(connection.output, {})});
  return true;
}

bool TcpNetwork::collect_from_socket_writer(Port port, Instant now) {
  SocketWriter& socket_writer = couriers_[raw(port)];
  if (socket_writer.is_out()) return false;
  if (port == Port::client && socket_writer.has_parcels()) client_pace_.on_round(socket_writer.last_round(), now);
  for (SocketWriter::Parcel& parcel : socket_writer.parcels()) {
    Connection& connection = *slots_[slot_of(parcel.connection)];
    counters_.writes += parcel.sent > 0;
    counters_.bytes_written += parcel.sent;
    connection.with_socket_writer = 0;
    connection.writable |= !parcel.is_full;
    if (parcel.is_broken) connection.broken = connection.readable = true;
    put_back(parcel.bytes, connection.output);
    if (connection.tls) put_back(parcel.sealed, connection.tls->outgoing());
    if (connection.has_to_send()) queue_to_write(connection);
    pool_.give(std::move(parcel.bytes));
    if (!connection.closed) queue_to_read(connection);
  }
  socket_writer.parcels().clear();
  return true;
}

void TcpNetwork::write_queued(Port port) {
  auto& queue = to_write_[raw(port)];
  SocketWriter& socket_writer = couriers_[raw(port)];

  if (queue.size() >= options_.socket_writer_writes && !socket_writer.has_parcels()) {
    std::erase_if(queue, [this](Connection* next) { return hand_to_socket_writer(*next); });
    if (socket_writer.has_parcels()) socket_writer.set_out();
  }
  // One that is with the socket writer keeps its place in the queue, and its socket, until the socket writer is back.
  std::erase_if(queue, [this](Connection* next) {
    const bool is_here = !next->with_socket_writer;
    if (is_here) write(*next);
    return is_here;
  });
}

void TcpNetwork::write(Connection& connection) {
  connection.queued_to_write = false;
  const bool was_held_back = is_held_back(connection);
  const std::size_t sent = connection.send();
  counters_.writes += sent > 0;
  counters_.bytes_written += sent;
  if (connection.output.empty()) pool_.give(std::move(connection.output));
  if (connection.closed) {
    free_slots_.push_back(slot_of(connection.id));
    slots_[free_slots_.back()].reset();
    --connections_;
  } else if (connection.broken || was_held_back) {
    queue_to_read(connection);
  }
}

}  // namespace weir::net
