// The part of TcpNetwork that makes connections.

#include "runtime/net/tcp_network.h"

#include "protocol/client/opening.h"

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

TcpNetwork::TcpNetwork(os::Inbox& inbox, Options options) : inbox_(inbox), options_(std::move(options)) {
  state_of(Lane::clients).write_budget = WriteBudget(options_.client_writes);
}

void TcpNetwork::use_workers(Workers* workers) {
  for (LaneState& lane : lanes_)
    lane.sockets.share_with({workers ? workers : &InlineWorkers::without_a_clock(), options_.share_of_io});
}

std::span<const Lane> TcpNetwork::lanes_of(Turn turn) {
  static constexpr std::array kLanes{Lane::peers, Lane::publishers, Lane::clients};
  const std::span<const Lane> all = kLanes;
  return turn == Turn::whole ? all : turn == Turn::transit ? all.first(2) : all.last(1);
}

Connection* TcpNetwork::find(ConnectionId id, Lane lane) const {
  Connection* const found = find(id);
  return found && found->lane == lane ? found : nullptr;
}

Connection* TcpNetwork::find(ConnectionId id) const {
  Connection* found = slot_of(id) < slots_.size() ? slots_[slot_of(id)].get() : nullptr;
  return found && found->id == id && !found->is_closed ? found : nullptr;
}

Connection& TcpNetwork::add(Lane lane) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const std::uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  ++connections_;
  slots_[slot].reset(new Connection{.id = ConnectionId{++serial_ << kSlotBits | slot}, .lane = lane});
  return *slots_[slot];
}

void TcpNetwork::attach(Connection& connection, os::Descriptor descriptor, std::unique_ptr<tls::Stream> tls,
                        Buffer partial_frame) {
  connection.has_socket = true;
  connection.descriptor = *descriptor;
  connection.arriving.reset(
      new Socket{connection.id, connection.port(), std::move(descriptor), std::move(tls), std::move(partial_frame)});
  touch(connection);
}

ConnectionId TcpNetwork::dial_for_client(std::string_view address) {
  const bool has_room = connections() < options_.most_connections;
  counters_.refused += !has_room;
  return dial(has_room ? address : "", Lane::clients);  // Dialling an empty address fails at once.
}

ConnectionId TcpNetwork::dial(std::string_view text, Lane lane) {
  Connection& connection = add(lane);
  const auto address = os::Address::parse(text);
  const std::string host = address ? address->host : "";
  const auto target = address ? os::Endpoint::numeric({resolver_.known(host), address->port}) : std::nullopt;
  if (target || !address) {
    connect(connection, target, host);
    return connection.id;
  }
  resolver_.resolve(host, [this, id = connection.id, host, number = address->port](const std::string& found) {
    inbox_.post([this, id, host, resolved = os::Endpoint::numeric({found, number})] {
      if (Connection* waiting = find(id)) connect(*waiting, resolved, host);
    });
  });
  return connection.id;
}

void TcpNetwork::connect(Connection& connection, const std::optional<os::Endpoint>& target, const std::string& host) {
  os::Descriptor socket = target ? os::socket_toward(*target, options_.source) : os::Descriptor();
  if (socket && (::connect(*socket, target->get(), target->length) == 0 || errno == EINPROGRESS)) {
    const tls::Context& context = options_.tls.as_client;
    attach(connection, std::move(socket), context ? std::make_unique<tls::Stream>(context, host) : nullptr, {});
  } else {
    connection.status.has_ended = connection.status.is_broken = true;
  }
  resume_input(connection);
}

accept::Listener TcpNetwork::listener(os::Descriptor socket, Port port) {
  const bool is_for_peers = port == Port::peer;
  auto& queue = state_of(is_for_peers ? Lane::peers : Lane::clients).accepted;
  return {.socket = std::move(socket),
          .tls = is_for_peers ? options_.tls.for_peers : options_.tls.for_clients,
          .client_kind = is_for_peers ? "a peer" : "a client",
          .reply_to_plaintext = is_for_peers ? "" : tls_required_reply(),
          .check_first_message = check_first_frame,
          .on_accepted = [this, &queue](std::shared_ptr<accept::AcceptedConnection> accepted) {
            inbox_.post([&queue, accepted = std::move(accepted)] { queue.push_back(accepted); });
          }};
}

void TcpNetwork::take_accepted(Lane lane, Receiver& receiver) {
  auto& queue = state_of(lane).accepted;
  if (queue.empty()) return;
  const Port port = lane == Lane::peers ? Port::peer : Port::client;
  AcceptBudget& budget = state_of(lane).accept_budget;
  const Instant began = Instant::clock::now();
  const Instant stop = began + std::max(options_.client_read_budget / 2, budget.allowance(began));
  for (bool has_time = true; has_time && !queue.empty(); has_time = Instant::clock::now() < stop) {
    const std::shared_ptr<accept::AcceptedConnection> accepted = std::move(queue.front());
    queue.pop_front();
    if (connections() >= options_.most_connections + (port == Port::peer ? options_.more_for_peers : 0)) {
      ++counters_.refused;
      continue;
    }
    ++counters_.accepted;
    counters_.bytes_read += accepted->bytes.size();
    Connection& connection = add(lane);
    connection.caller = os::remote_host(accepted->socket);
    const Bytes bytes = accepted->bytes;
    const std::size_t whole = whole_frames(bytes, port).bytes;
    Buffer frames, rest;
    frames.append(bytes.substr(0, whole));
    rest.append(bytes.substr(whole));
    connection.input_read_at = turn_began_;
    add_input(connection, std::move(frames));
    attach(connection, std::move(accepted->socket), std::move(accepted->tls), std::move(rest));
    receiver.on_accepted(connection.id, port);
    // Read it now, so that a new connection's first frame does not take an established client's place in the queue.
    read(connection, receiver);
  }
  const Instant ended = Instant::clock::now();
  budget.spend(ended - began, ended);
}

void TcpNetwork::close(ConnectionId id) {
  Connection* connection = find(id);
  if (!connection) return;
  connection->is_closed = true;
  touch(*connection);
}

void TcpNetwork::move_to_transit(ConnectionId id) {
  if (Connection* connection = find(id, Lane::clients)) move(*connection, Lane::publishers);
}

void TcpNetwork::move(Connection& connection, Lane to) {
  connection.next_lane = to;
  touch(connection);
}

/// The queues of the old lane may still list it, and pass it over.
void TcpNetwork::finish_moving(Connection& connection) {
  if (connection.has_socket && !connection.arriving)
    connection.arriving = state_of(connection.lane).sockets.remove(connection.id);
  count_awaiting_write(connection, 0);
  connection.lane = connection.next_lane;
  connection.is_lingering = connection.is_queued_to_read = false;
  touch(connection);
  resume_input(connection);
}

Instant TcpNetwork::due(Turn turn) const {
  Instant due = kNever;
  for (const Lane lane : lanes_of(turn)) {
    const LaneState& state = state_of(lane);
    if (!state.to_read.empty() || !state.accepted.empty() || !state.touched.empty()) return Instant();
    if (!state.lingering.empty()) due = std::min(due, state.deadline);
    if (!state.paced.empty()) due = std::min(due, std::max(state.deadline, state.paced.top().first));
  }
  return due;
}

bool TcpNetwork::have_sockets_work(Turn turn) const {
  return std::ranges::any_of(lanes_of(turn), [this](Lane lane) { return state_of(lane).sockets.has_work(); });
}

bool TcpNetwork::have_sockets_news(Turn turn) const {
  return std::ranges::any_of(lanes_of(turn), [this](Lane lane) { return state_of(lane).sockets.has_news(); });
}

}  // namespace weir::net
