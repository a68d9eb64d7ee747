// The network: making connections, and reading them.

#include "server/tcp_network.h"

#include "os/process.h"
#include "wire/client_messages.h"

namespace weir::server {
namespace {

constexpr std::size_t kReadBytes = 256 << 10;
/// A longer remainder is not worth copying to the shared buffer and back.
constexpr std::size_t kShortRemainderBytes = 32 << 10;
/// So that strangers cannot make a secure broker hold much for them.
constexpr std::size_t kMostHelloBytes = 4 << 10;
constexpr int kAcceptsPerTurn = 128;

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
  slots_[slot].reset(new Connection{.id = ConnectionId{++serial_ << kSlotBits | slot}, .port = port});
  return *slots_[slot];
}

void TcpNetwork::attach(Connection& connection, os::Descriptor socket) {
  connection.socket = std::move(socket);
  if (connection.socket && poller_.add(*connection.socket, EPOLLIN | EPOLLOUT | EPOLLRDHUP, raw(connection.id))) return;
  connection.broken = connection.readable = true;
  queue_to_read(connection);
}

ConnectionId TcpNetwork::dial(std::string_view text) {
  Connection& connection = add(Port::peer);
  const auto address = os::Address::parse(text);
  if (address && options_.tls.as_caller)
    connection.tls = std::make_unique<tls::Stream>(options_.tls.as_caller, address->host);
  const auto target = address ? resolver_.known(*address) : std::nullopt;
  if (target || !address) return connect(connection, target), connection.id;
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

void TcpNetwork::listen(os::Descriptor listener, Port port) {
  WEIR_CHECK(poller_.add(*listener, EPOLLIN, kFirstTag + listeners_.size()));
  listeners_.push_back({std::move(listener), port});
}

void TcpNetwork::accept_from(Listener& listener, Receiver& receiver, Instant now) {
  for (int count = 0; count < kAcceptsPerTurn; ++count) {
    os::Descriptor socket(accept4(*listener.socket, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) {
      if (errno == ECONNABORTED) continue;
      // When out of descriptors or memory, leave the callers in the kernel's queue for a while.
      counters_.accept_failures += errno != EAGAIN;
      listener.due = errno == EAGAIN ? kNever : now + 50ms;
      return;
    }
    if (connections() >= options_.most_connections + (listener.port == Port::peer ? options_.more_for_peers : 0)) {
      ++counters_.turned_away;
      continue;
    }
    ++counters_.accepted;
    Connection& connection = add(listener.port);
    if (const tls::Context& tls = listener.port == Port::peer ? options_.tls.for_peers : options_.tls.for_clients)
      connection.tls = std::make_unique<tls::Stream>(tls);
    connection.writable = true;
    attach(connection, std::move(socket));
    newcomers_.push_back({connection.id, now + options_.first_frame_patience});
    receiver.on_accepted(connection.id, listener.port);
  }
}

void TcpNetwork::drop_silent(Receiver& receiver, Instant now) {
  for (; !newcomers_.empty(); newcomers_.pop_front()) {
    Connection* connection = find(newcomers_.front().id);
    if (!connection || connection->has_spoken) continue;
    if (newcomers_.front().deadline > now) return;
    if (connection->paused) continue;
    ++counters_.dropped_for_silence;
    drop(*connection, receiver);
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

void TcpNetwork::on_tls_failure(Connection& connection) {
  ++counters_.tls_failures;
  // Anyone can cause these, and so must not be able to fill the log with them.
  if (const Instant now = Instant::clock::now(); now >= next_tls_complaint_) {
    next_tls_complaint_ = now + 1s;
    os::log("tls_failed",
            (connection.port == Port::peer ? "with a peer: " : "with a client: ") + connection.tls->failure());
  }
  if (connection.port != Port::client || !connection.tls->peer_is_plain()) return;
  wire::write(
      connection.tls->outgoing(),
      wire::Ended{0, Code::unauthenticated, "this cluster needs TLS and a credential (WEIR_CA, WEIR_CREDENTIAL)"});
}

// ---- Input ----

void TcpNetwork::note(const epoll_event& event) {
  if (event.data.u64 - kFirstTag < listeners_.size()) {
    listeners_[event.data.u64 - kFirstTag].due = Instant();
    return;
  }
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
  if (!to_read_[raw(Port::peer)].empty()) return Instant();
  Instant due = newcomers_.empty() ? kNever : newcomers_.front().deadline;
  if (!to_read_[raw(Port::client)].empty()) due = std::min(due, clients_turn);
  due = std::min(due, next_collection_);
  if (couriers_[raw(Port::client)].has_parcels() || !to_write_[raw(Port::client)].empty())
    due = std::min(due, next_client_writes_);
  for (const Listener& listener : listeners_) due = std::min(due, listener.due);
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

/// Requests make answers, so a client that does not read must not be able to go on asking.
bool TcpNetwork::is_held_back(const Connection& connection) const {
  return connection.paused || (connection.port == Port::client && connection.backlog() > options_.most_unread_bytes);
}

void TcpNetwork::queue_to_read(Connection& connection) {
  const bool has_news = is_held_back(connection) ? connection.broken : connection.readable || connection.unreported;
  if (has_news && !std::exchange(connection.queued_to_read, true)) {
    to_read_[raw(connection.port)].push_back(connection.id);
  }
}

void TcpNetwork::report_input(Receiver& receiver, Instant now, bool from_clients) {
  expedited_sockets_.clear();
  for (Listener& listener : listeners_) {
    if (listener.due <= now) accept_from(listener, receiver, now);
  }
  read_queued(Port::peer, receiver, kNever);
  if (!from_clients) return;
  read_queued(Port::client, receiver, Instant::clock::now() + options_.client_read_budget);
  drop_silent(receiver, now);
}

void TcpNetwork::read_queued(Port port, Receiver& receiver, Instant stop) {
  auto& queue = to_read_[raw(port)];
  for (std::size_t left = queue.size(); left > 0; --left) {
    Connection* connection = find(queue.front());
    queue.pop_front();
    if (!connection) continue;
    connection->queued_to_read = false;
    read(*connection, receiver);
    if (!connection->closed) queue_to_read(*connection);
    if (stop != kNever && Instant::clock::now() >= stop) return;
  }
}

void TcpNetwork::read(Connection& connection, Receiver& receiver) {
  if (is_held_back(connection)) {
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
  // What a pause held back is reported before any more is read, or pausing would not bound memory.
  if (!connection.unreported) {
    const std::size_t before = bytes.size();
    if (!connection.receive(bytes, kReadBytes)) return drop(connection, receiver);
    if (connection.tls && connection.has_to_send()) output(connection.id);  // The handshake has moved on.
    ++counters_.reads;
    counters_.bytes_read += bytes.size() - before;
  }
  if (!report_frames(connection, bytes, receiver)) {
    ++counters_.dropped_for_garbage;
    return drop(connection, receiver);
  }
  connection.unreported = is_held_back(connection) && !bytes.empty();
  if (shared) connection.input.append(bytes.view());
  if (connection.input.empty()) connection.input.release();
}

/// Consumes the frames that it reports. Returns false if what follows them is no frame.
bool TcpNetwork::report_frames(Connection& connection, Buffer& bytes, Receiver& receiver) {
  const std::size_t limit = connection.port == Port::peer ? wire::kMaxPeerFrameBytes : wire::kMaxClientFrameBytes;
  Bytes rest = bytes.view(), frame;
  const bool is_stranger = !connection.has_spoken && connection.tls && rest.size() >= wire::kLengthBytes;
  if (is_stranger && load<std::uint32_t>(rest.data()) > kMostHelloBytes) return false;
  auto split = wire::Split::incomplete;
  while (!is_held_back(connection) && !connection.closed &&
         (split = wire::split_frame(rest, frame, limit)) == wire::Split::frame) {
    connection.has_spoken = true;
    receiver.on_frame(connection.id, frame);
  }
  bytes.consume(bytes.size() - rest.size());
  return split != wire::Split::garbage;
}

}  // namespace weir::server
