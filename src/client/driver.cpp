#include "client/driver.h"

#include <sys/epoll.h>
#include <unistd.h>

#include <system_error>

#include "client/servers.h"
#include "client/tls_config.h"

namespace weir::client {
namespace {

/// Only the first look-up of a name is waited for, so polling for its end costs little.
constexpr Duration kLookUpPollInterval = 5ms;

std::uint64_t fresh_seed() {
  std::uint64_t seed = 0;
  if (::getentropy(&seed, sizeof seed) != 0) throw std::system_error(errno, std::generic_category(), "getentropy");
  return seed;
}

}  // namespace

std::shared_ptr<Driver> Driver::make(std::shared_ptr<Reactor> reactor, ClientOptions options) {
  if (options.seed == 0) options.seed = fresh_seed();
  return {new Driver(*reactor, std::move(options)), [reactor](Driver* driver) {
            if (reactor->has_lost_its_thread()) return;  // It is the parent's, and goes when this process exits.
            reactor->retire(std::unique_ptr<Driver>(driver));
            reactor->stop_thread();
          }};
}

/// An error is given to every request, in place of an attempt to connect.
static Result<tls::Context> configure(ClientOptions& options) {
  if (Error error = check_servers(options.servers); error.code != Code::ok) return error;
  return configure_tls(options);
}

Driver::Driver(Reactor& reactor, ClientOptions options)
    : reactor_(reactor),
      source_host_(options.source_host),
      tls_(configure(options)),
      authority_(options.ca),
      core_(std::move(options), *this) {}

Driver::~Driver() {
  for (const auto& connection : connections_) watch(*connection, 0);
}

Instant Driver::turn(Instant now, int readable_fd) {
  // When a timeout is due, read every socket before the core takes a broker for silent. In an overloaded process, epoll
  // may not have reported the socket yet.
  const bool overdue = now >= core_.next_timeout();
  core_.prefetch_for_turn(2);
  core_.begin_turn(now);
  last_worked_ = now;
  // The pause is applied as this turn ends, and when it is lifted epoll reports the socket again.
  const bool may_read = !may_read_ || may_read_();
  for (std::size_t index = 0; index < connections_.size(); ++index) {  // The core may dial meanwhile.
    Connection& connection = *connections_[index];
    if (connection.closed || connection.ticket.is_waiting()) continue;
    connection.socket.connect_if_resolved();
    if (connection.socket.is_pending()) continue;
    if (connection.socket.fd() < 0) {
      fail(connection);
    } else if (may_read && (overdue || connection.socket.fd() == readable_fd) && !connection.paused) {
      read(connection);
    }
  }
  const Instant due = core_.end_turn();
  for (const auto& connection : connections_) flush(*connection);
  connections_.erase(
      std::remove_if(connections_.begin(), connections_.end(), [](const auto& one) { return one->closed; }),
      connections_.end());
  discarded_.release();
  const auto is_resolving = [](const auto& connection) {
    return connection->socket.is_pending() && !connection->ticket.is_waiting();
  };
  return std::ranges::any_of(connections_, is_resolving) ? std::min(due, now + kLookUpPollInterval) : due;
}

void Driver::work_between_slow_callbacks() {
  core_.call_between_deliveries([this] {
    if (const Instant now = Instant::clock::now(); now - last_worked_ >= Reactor::kLongTurn) work_during_callback(now);
  });
}

void Driver::work_during_callback(Instant now) {
  last_worked_ = now;
  core_.work_during_callback(now);
  for (const auto& connection : connections_) flush(*connection);
}

void Driver::prefetch_for_turn(int step) const {
  core_.prefetch_for_turn(step);
  for (const auto& connection : connections_) {
    if (step == 0) {
      prefetch(connection.get(), sizeof *connection);
    } else {
      prefetch(connection->output.view().data());
      if (const tls::Stream* tls = connection->socket.tls()) prefetch(tls, sizeof *tls);
    }
  }
}

void Driver::read(Connection& connection) {
  const Socket::Received received = connection.socket.receive(reactor_.input());
  if (received.closed) return fail(connection);
  if (received.more) reactor_.report_again(connection.socket.fd());
  connection.has_plaintext |= !received.bytes.empty();
  has_trusted_ |= connection.has_plaintext;
  if (connection.has_plaintext) connection.ticket.finish();
  const Bytes rest = pass_frames(connection, complete_partial(connection, received.bytes));
  connection.partial.append(rest);
  trim(connection.partial);
}

Bytes Driver::complete_partial(Connection& connection, Bytes fresh) {
  Buffer& partial = connection.partial;
  while (!partial.empty() && !fresh.empty() && !connection.closed) {
    const std::size_t body = partial.size() < wire::kLengthBytes ? 0 : load<std::uint32_t>(partial.data());
    const Bytes piece = fresh.substr(0, wire::kLengthBytes + body - partial.size());
    partial.append(piece);
    fresh.remove_prefix(piece.size());
    if (pass_frames(connection, partial.view()).empty()) partial.clear();
  }
  return fresh;
}

/// Returns the bytes after the last whole frame. The core pauses input only when a turn ends, so none is held back.
Bytes Driver::pass_frames(Connection& connection, Bytes input) {
  for (Bytes frame; !connection.closed;) {
    const wire::Split split = wire::split_frame(input, frame, wire::kMaxClientFrameBytes);
    if (split == wire::Split::incomplete) return input;
    if (split == wire::Split::frame)
      core_.on_frame(connection.id, frame);
    else
      fail(connection);
  }
  return {};
}

/// Returns the TLS error that made the connection fail, if any. A bad certificate is final only if no broker has been
/// trusted yet, since one such broker must not end the sessions of a client that has reached others.
/// One that is out of date says nothing about the other brokers.
std::optional<Error> Driver::tls_error_of(const Connection& connection) const {
  if (!tls_) return tls_.error();
  const tls::Stream* tls = connection.socket.tls();
  if (!tls || tls->failure().empty()) return std::nullopt;
  const bool is_final = tls->distrusts_peer() && !tls->is_peer_out_of_date() && !has_trusted_;
  return Error{is_final ? Code::unauthenticated : Code::unavailable, "TLS with the broker failed: " + tls->failure()};
}

void Driver::fail(Connection& connection) {
  connection.closed = true;
  if (const auto error = tls_error_of(connection)) return core_.on_failed(connection.id, *error);
  core_.on_closed(connection.id);
}

void Driver::flush(Connection& connection) {
  if (connection.socket.fd() < 0) {
    if (!connection.closed && !connection.socket.is_pending()) wake();  // The next turn reports it.
    return;
  }
  if (connection.socket.has_to_send(connection.output)) connection.socket.send(connection.output);
  trim(connection.output);
  const std::uint32_t in = connection.paused ? 0u : EPOLLIN,
                      out = connection.socket.has_to_send(connection.output) ? EPOLLOUT : 0u;
  watch(connection, connection.closed ? 0 : in && !out ? Reactor::kEdgeTriggeredRead : in | out);
}

void Driver::trim(Buffer& buffer) const {
  if (buffer.empty() && buffer.capacity() > kept_bytes_) buffer.release();
}

std::size_t Driver::buffered_bytes() const {
  std::size_t bytes = core_.split_frame_bytes();
  for (const auto& connection : connections_) {
    bytes += connection->output.bytes_held() + connection->partial.bytes_held();
    if (const tls::Stream* tls = connection->socket.tls()) bytes += tls->outgoing().bytes_held();
  }
  return bytes;
}

std::size_t Driver::arriving_bytes() const {
  std::size_t bytes = core_.split_frame_bytes();
  for (const auto& connection : connections_) {
    const Bytes partial = connection->partial.view();
    if (partial.size() >= wire::kLengthBytes) bytes += load<std::uint32_t>(partial.data());
  }
  return bytes;
}

void Driver::watch(Connection& connection, std::uint32_t events) {
  reactor_.watch(connection.socket.fd(), *this, connection.watched, events);
  connection.watched = events;
}

Driver::Connection* Driver::find(ConnectionId id) const {
  for (const auto& connection : connections_) {
    if (connection->id == id && !connection->closed) return connection.get();
  }
  return nullptr;
}

ConnectionId Driver::dial(std::string_view address) {
  // A pipe can be read only once.
  if (std::error_code ignored; tls_ && *tls_ && std::filesystem::is_regular_file(authority_, ignored))
    if (Result<tls::Context> latest = context_for(authority_)) tls_ = std::move(latest);
  // If TLS could not be configured, we dial an empty address. That fails at once, and reports the TLS error.
  ++last_id_;
  auto made = std::make_unique<Connection>(ConnectionId{last_id_}, tls_ ? address : "", tls_ ? *tls_ : tls::Context(),
                                           source_host_);
  if (tls_ && *tls_) {
    const bool is_connected =
        std::ranges::any_of(connections_, [](const auto& one) { return one->has_plaintext && !one->closed; });
    reactor_.dial_queue().add(made->ticket, *this, /*goes_first=*/is_connected, Instant::clock::now());
  }
  if (!made->ticket.is_waiting()) made->socket.connect_if_resolved();
  return connections_.emplace_back(std::move(made))->id;
}

bool Driver::is_waiting_to_dial(ConnectionId id) const {
  const Connection* connection = find(id);
  return connection && connection->ticket.is_waiting();
}

Buffer& Driver::output(ConnectionId id) {
  Connection* connection = find(id);
  return connection ? connection->output : discarded_;
}

std::size_t Driver::partial_bytes(ConnectionId id) const {
  const Connection* connection = find(id);
  if (!connection) return 0;
  // On a slow link one TLS record may take longer than a broker may be silent.
  const tls::Stream* tls = connection->has_plaintext ? connection->socket.tls() : nullptr;
  return connection->partial.size() + (tls ? tls->unfinished_bytes() : 0);
}

std::size_t Driver::backlog(ConnectionId id) const {
  const Connection* connection = find(id);
  return connection ? connection->output.size() : 0;
}

Duration Driver::round_trip(ConnectionId id) const {
  const Connection* connection = find(id);
  return connection ? connection->socket.round_trip() : Duration{};
}

Duration Driver::unacknowledged_for(ConnectionId id) const {
  const Connection* connection = find(id);
  return connection ? connection->socket.unacknowledged_for() : Duration{};
}

void Driver::pause_input(ConnectionId id, bool paused) {
  if (Connection* connection = find(id)) connection->paused = paused;
}

void Driver::close(ConnectionId id) {
  if (Connection* connection = find(id)) connection->closed = true;
}

}  // namespace weir::client
