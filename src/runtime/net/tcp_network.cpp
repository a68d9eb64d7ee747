// The part of TcpNetwork that makes connections.

#include "runtime/net/tcp_network.h"

#include "protocol/client_messages.h"

namespace weir::net {
namespace {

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

TcpNetwork::TcpNetwork(os::Inbox& inbox, Options options)
    : inbox_(inbox),
      options_(std::move(options)),
      ports_{PortState(/*linger=*/{}), PortState(options_.linger, options_.client_writes)} {
  for (const auto& [port, count] :
       {std::pair(Port::peer, options_.peer_agents), {Port::client, options_.client_agents}})
    while (state_of(port).agents.size() < count)
      state_of(port).agents.push_back(std::make_unique<IoAgent>(port, connections_, news_));
}

void TcpNetwork::use_workers(Workers* workers) {
  for (const PortState& port : ports_)
    for (const auto& agent : port.agents) agent->end_job();
  workers_ = workers && workers->count() > 1 ? workers : nullptr;
}

Offload TcpNetwork::offload_of(const PortState& port) const {
  // An event crosses several links between brokers, and would wait for a worker twice on each.
  const int factor = &port == &ports_[raw(Port::peer)] ? 4 : 1;
  return {workers_, factor * options_.least_offloaded / static_cast<int>(agents_in_use(port))};
}

/// Each agent that is in use may wake a worker for its batch, so few connections use few agents.
std::size_t TcpNetwork::agents_in_use(const PortState& port) const {
  constexpr std::size_t kConnectionsForAnAgent = 100;
  return std::min(port.agents.size(), 2 + connections() / kConnectionsForAnAgent);
}

Connection* TcpNetwork::find(ConnectionId id) const {
  Connection* found = slot_of(id) < slots_.size() ? slots_[slot_of(id)].get() : nullptr;
  return found && found->id == id && !found->is_closed ? found : nullptr;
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

void TcpNetwork::attach(Connection& connection, command::Open open) {
  const PortState& port = state_of(connection.port);
  const std::span in_use(port.agents.data(), agents_in_use(port));
  connection.agent = std::ranges::min_element(in_use, {}, &IoAgent::connections)->get();
  ++connection.agent->connections;
  connection.descriptor = *open.socket;
  connection.agent->commands().push_back({connection.id, std::move(open)});
  touch(connection);
}

ConnectionId TcpNetwork::dial_for_client(std::string_view address) {
  const bool has_room = connections() < options_.most_connections;
  counters_.refused += !has_room;
  return dial(has_room ? address : "", Port::client);  // Dialling an empty address fails at once.
}

ConnectionId TcpNetwork::dial(std::string_view text, Port port) {
  Connection& connection = add(port);
  const auto address = os::Address::parse(text);
  const std::string host = address ? address->host : "";
  const auto target = address ? resolver_.known(*address) : std::nullopt;
  if (target || !address) {
    connect(connection, target, host);
    return connection.id;
  }
  resolver_.resolve(*address, [this, id = connection.id, host](std::optional<os::Endpoint> resolved) {
    inbox_.post([this, id, host, resolved] {
      if (Connection* waiting = find(id)) connect(*waiting, resolved, host);
    });
  });
  return connection.id;
}

void TcpNetwork::connect(Connection& connection, const std::optional<os::Endpoint>& target, const std::string& host) {
  os::Descriptor socket = target ? os::socket_toward(*target, options_.source) : os::Descriptor();
  if (socket && (::connect(*socket, target->get(), target->length) == 0 || errno == EINPROGRESS)) {
    const tls::Context& context = options_.tls.as_client;
    attach(connection, {std::move(socket), context ? std::make_unique<tls::Stream>(context, host) : nullptr});
  } else {
    connection.status.has_ended = connection.status.is_broken = true;
  }
  resume_input(connection);
}

accept::Listener TcpNetwork::listener(os::Descriptor socket, Port port) {
  const bool is_for_peers = port == Port::peer;
  return {.socket = std::move(socket),
          .tls = is_for_peers ? options_.tls.for_peers : options_.tls.for_clients,
          .client_kind = is_for_peers ? "a peer" : "a client",
          .reply_to_plaintext = is_for_peers ? "" : tls_required_reply(),
          .check_first_message = check_first_frame,
          .on_accepted = [this, port](std::shared_ptr<accept::AcceptedConnection> accepted) {
            inbox_.post([this, port, accepted = std::move(accepted)] { state_of(port).accepted.push_back(accepted); });
          }};
}

void TcpNetwork::take_accepted(Port port, Receiver& receiver) {
  auto& queue = state_of(port).accepted;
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
    connection.caller = os::remote_host(accepted->socket);
    const Bytes bytes = accepted->bytes;
    const std::size_t whole = whole_frames(bytes, port).bytes;
    Buffer frames, rest;
    frames.append(bytes.substr(0, whole));
    rest.append(bytes.substr(whole));
    connection.input_read_at = turn_began_;
    add_input(connection, std::move(frames));
    attach(connection, {std::move(accepted->socket), std::move(accepted->tls), std::move(rest)});
    receiver.on_accepted(connection.id, port);
    // Read it now, so that a new connection's first frame does not take an established client's place in the queue.
    read(connection, receiver);
  }
}

void TcpNetwork::close(ConnectionId id) {
  Connection* connection = find(id);
  if (!connection) return;
  connection->is_closed = true;
  touch(*connection);
}

Instant TcpNetwork::due() const {
  Instant due = kNever;
  for (const PortState& port : ports_) {
    if (!port.to_read.empty() || !port.accepted.empty() || !port.touched.empty()) return Instant();
    for (const auto& agent : port.agents) due = std::min(due, agent->due());
    if (!port.lingering.empty()) due = std::min(due, port.deadline);
  }
  return due;
}

}  // namespace weir::net
