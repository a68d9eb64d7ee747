// The half of TcpNetwork that makes connections and reads from them.

#include "runtime/net/tcp_network.h"

#include "protocol/client_messages.h"
#include "runtime/os/process.h"

namespace weir::net {
namespace {

constexpr std::size_t kReadBytes = 256 << 10;
/// A partial frame longer than this is not worth copying to the shared buffer and back.
constexpr std::size_t kShortRemainderBytes = 32 << 10;
/// This limits the memory that a connection can use before it has authenticated.
constexpr std::size_t kMostHelloBytes = 4 << 10;

accept::FirstMessage check_first_frame(Bytes bytes) {
  Bytes frame;
  const wire::Split split = wire::split_frame(bytes, frame, kMostHelloBytes);
  if (split == wire::Split::frame) return accept::FirstMessage::complete;
  return split == wire::Split::incomplete ? accept::FirstMessage::incomplete : accept::FirstMessage::garbage;
}

std::string tls_required_reply() {
  Buffer frame;
  wire::write(frame, wire::Ended{0, Code::unauthenticated,
                                 "this cluster needs TLS and a credential (WEIR_CA, WEIR_CREDENTIAL)"});
  return std::string(frame.view());
}

}  // namespace

// ---- Making and finding connections ----

Connection* TcpNetwork::find(ConnectionId id) const {
  Connection* found = slot_of(id) < slots_.size() ? slots_[slot_of(id)].get() : nullptr;
  return found && found->id == id && !found->closed ? found : nullptr;
}

Connection& TcpNetwork::add(Port port) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const std::uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  ++connections_;
  slots_[slot].reset(new Connection{.id = ConnectionId{++serial_ << kSlotBits | slot}, .port = port});
  return *slots_[slot];
}

void TcpNetwork::attach(Connection& connection, os::Descriptor socket) {
  connection.socket = std::move(socket);
  if (connection.socket && poller_.add(*connection.socket, EPOLLIN | EPOLLOUT | EPOLLRDHUP, raw(connection.id))) return;
  connection.broken = connection.readable = true;
  queue_to_read(connection);
}

ConnectionId TcpNetwork::dial_for_client(std::string_view address) {
  const bool has_room = connections() < options_.most_connections;
  counters_.refused += !has_room;
  return dial(has_room ? address : "", Port::client);  // Dialling an empty address fails at once.
}

ConnectionId TcpNetwork::dial(std::string_view text, Port port) {
  Connection& connection = add(port);
  const auto address = os::Address::parse(text);
  if (address && options_.tls.as_client)
    connection.tls = std::make_unique<tls::Stream>(options_.tls.as_client, address->host);
  const auto target = address ? resolver_.known(*address) : std::nullopt;
  if (target || !address) {
    connect(connection, target);
    return connection.id;
  }
  resolver_.resolve(*address, [this, id = connection.id](std::optional<os::Endpoint> resolved) {
    inbox_.post([this, id, resolved] {
      if (Connection* waiting = find(id)) connect(*waiting, resolved);
    });
  });
  return connection.id;
}

void TcpNetwork::connect(Connection& connection, const std::optional<os::Endpoint>& target) {
  os::Descriptor socket = target ? os::socket_toward(*target, options_.source) : os::Descriptor();
  if (socket && ::connect(*socket, target->get(), target->length) != 0 && errno != EINPROGRESS) socket = {};
  attach(connection, std::move(socket));
}

accept::Listener TcpNetwork::listener(os::Descriptor socket, Port port) {
  const bool is_for_peers = port == Port::peer;
  return {.socket = std::move(socket),
          .tls = is_for_peers ? options_.tls.for_peers : options_.tls.for_clients,
          .client_kind = is_for_peers ? "a peer" : "a client",
          .reply_to_plaintext = is_for_peers ? "" : tls_required_reply(),
          .check_first_message = check_first_frame,
          .on_accepted = [this, port](std::shared_ptr<accept::AcceptedConnection> accepted) {
            inbox_.post([this, port, accepted = std::move(accepted)] { accepted_[raw(port)].push_back(accepted); });
          }};
}

void TcpNetwork::take_accepted(Port port, Receiver& receiver) {
  auto& queue = accepted_[raw(port)];
  if (queue.empty()) return;
  const Instant stop = Instant::clock::now() + options_.client_read_budget / 2;
  for (bool has_time = true; has_time && !queue.empty(); has_time = Instant::clock::now() < stop) {
    const std::shared_ptr<accept::AcceptedConnection> accepted = std::move(queue.front());
    queue.pop_front();
    if (connections() >= options_.most_connections + (port == Port::peer ? options_.more_for_peers : 0)) {
      ++counters_.refused;
      continue;
    }
    ++counters_.accepted;
    counters_.bytes_read += accepted->bytes.size();
    Connection& connection = add(port);
    connection.tls = std::move(accepted->tls);
    connection.input.append(accepted->bytes);
    connection.writable = connection.unreported = true;
    attach(connection, std::move(accepted->socket));
    receiver.on_accepted(connection.id, port);
    // Read it now, so that a new connection's first frame does not take an established client's place in the queue.
    if (!connection.closed) read(connection, receiver);
    if (!connection.closed) queue_to_read(connection);
  }
}

void TcpNetwork::close(ConnectionId id) {
  Connection* connection = find(id);
  if (!connection) return;
  connection->closed = true;
  queue_to_write(*connection);
}

void TcpNetwork::drop(Connection& connection, Receiver& receiver) {
  if (connection.tls && !connection.tls->failure().empty()) on_tls_failure(connection);
  close(connection.id);
  receiver.on_closed(connection.id);
}

void TcpNetwork::on_tls_failure(const Connection& connection) {
  ++counters_.tls_failures;
  const std::string with = connection.port == Port::peer ? "with a peer: " : "with a client: ";
  if (const auto line = tls_log_limiter_.pass(with + connection.tls->failure(), Instant::clock::now()))
    os::log("tls_failed", *line);
}

// ---- Input ----

void TcpNetwork::on_poll_event(const epoll_event& event) {
  Connection* connection = find(ConnectionId{event.data.u64});
  if (!connection) return;
  if (event.events & (EPOLLERR | EPOLLHUP)) connection->broken = true;
  if (event.events & EPOLLRDHUP) connection->hung_up = true;
  if (event.events & ~EPOLLOUT) {
    connection->readable = true;
    queue_to_read(*connection);
  }
  if (event.events & EPOLLOUT) {
    connection->writable = true;
    if (connection->has_to_send()) queue_to_write(*connection);
  }
}

Instant TcpNetwork::due(Instant clients_turn) const {
  const auto has_input = [this](Port port) { return !to_read_[raw(port)].empty() || !accepted_[raw(port)].empty(); };
  if (has_input(Port::peer)) return Instant();
  Instant due = next_collection_;
  if (has_input(Port::client)) due = std::min(due, clients_turn);
  if (socket_writers_[raw(Port::client)].has_batch() || !to_write_[raw(Port::client)].empty())
    due = std::min(due, next_client_writes_);
  return due;
}

void TcpNetwork::expedite(ConnectionId id) {
  if (const Connection* connection = find(id); connection && connection->socket)
    expedited_sockets_.push_back(*connection->socket);
}

void TcpNetwork::pause_input(ConnectionId id, bool paused) {
  Connection* connection = find(id);
  if (!connection) return;
  connection->paused = paused;
  queue_to_read(*connection);
}

void TcpNetwork::set_input_group(ConnectionId id, InputGroup group) {
  if (Connection* connection = find(id)) connection->input_group = group;
}

Duration TcpNetwork::input_delay(ConnectionId id) const {
  const Connection* connection = find(id);
  return connection && connection->queued_to_read ? Instant::clock::now() - connection->queued_to_read_at : Duration{};
}

/// Every request adds a reply to the output, so a client that is not reading its replies is not read either.
bool TcpNetwork::is_input_suspended(const Connection& connection) const {
  return connection.paused || (connection.port == Port::client && connection.backlog() > options_.most_unread_bytes);
}

void TcpNetwork::queue_to_read(Connection& connection) {
  const bool has_input =
      is_input_suspended(connection) ? connection.broken : connection.readable || connection.unreported;
  if (has_input && !connection.queued_to_read) {
    connection.queued_to_read = true;
    connection.queued_to_read_at = Instant::clock::now();
    to_read_[raw(connection.port)].push({connection.id, connection.input_group});
  }
}

void TcpNetwork::report_input(Receiver& receiver, bool from_clients) {
  expedited_sockets_.clear();
  take_accepted(Port::peer, receiver);
  read_queued(Port::peer, receiver, kNever);
  if (!from_clients) return;
  take_accepted(Port::client, receiver);
  read_queued(Port::client, receiver, Instant::clock::now() + options_.client_read_budget);
}

void TcpNetwork::read_queued(Port port, Receiver& receiver, Instant stop) {
  ReadQueue& queue = to_read_[raw(port)];
  Instant now = Instant::clock::now();
  for (std::size_t left = queue.size(); left > 0; --left) {
    const auto [id, group] = queue.pop();
    Connection* connection = find(id);
    if (!connection) continue;
    connection->queued_to_read = false;
    read(*connection, receiver);
    const Instant began = std::exchange(now, Instant::clock::now());
    queue.charge(group, now - began);
    if (!connection->closed) queue_to_read(*connection);
    if (now >= stop) return;
  }
}

void TcpNetwork::read(Connection& connection, Receiver& receiver) {
  if (is_input_suspended(connection)) {
    if (connection.broken) drop(connection, receiver);
    return;
  }
  const bool shared = !connection.unreported && connection.input.size() <= kShortRemainderBytes;
  Buffer& bytes = shared ? shared_input_ : connection.input;
  if (shared) {
    shared_input_.clear();
    shared_input_.append(connection.input.view());
    connection.input.release();
  }
  // Frames that a pause held back are reported before more is read. Otherwise pausing would not bound memory.
  if (!connection.unreported) {
    const std::size_t before = bytes.size();
    if (!connection.receive(bytes, kReadBytes)) return drop(connection, receiver);
    if (connection.tls && connection.has_to_send()) output(connection.id);  // TLS has a message of its own to send.
    ++counters_.reads;
    counters_.bytes_read += bytes.size() - before;
  }
  bool is_out_of_time = false;
  if (!report_frames(connection, bytes, receiver, is_out_of_time)) {
    ++counters_.dropped_for_bad_input;
    return drop(connection, receiver);
  }
  connection.unreported = (is_out_of_time || is_input_suspended(connection)) && !bytes.empty();
  if (shared) connection.input.append(bytes.view());
  if (connection.input.empty()) connection.input.release();
  if (connection.port == Port::client) connection.input.release_spare();
}

/// Consumes the frames that it reports. Returns false if the bytes after them cannot be a valid frame.
bool TcpNetwork::report_frames(Connection& connection, Buffer& bytes, Receiver& receiver, bool& is_out_of_time) {
  const std::size_t limit = connection.port == Port::peer ? wire::kMaxPeerFrameBytes : wire::kMaxClientFrameBytes;
  Bytes rest = bytes.view(), frame;
  auto split = wire::Split::incomplete;
  const Instant stop = connection.port == Port::peer ? kNever : Instant::clock::now() + options_.longest_client_read;
  while (!is_input_suspended(connection) && !connection.closed && !is_out_of_time) {
    split = wire::split_frame(rest, frame, limit);
    if (split != wire::Split::frame) break;
    receiver.on_frame(connection.id, frame);
    is_out_of_time = stop != kNever && Instant::clock::now() >= stop;
  }
  bytes.consume(bytes.size() - rest.size());
  return split != wire::Split::garbage;
}

}  // namespace weir::net
