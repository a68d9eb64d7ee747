// The part of TcpNetwork that reads the sockets, and passes input to the receiver.

#include "base/check.h"
#include "protocol/frame.h"
#include "runtime/net/metrics.h"
#include "runtime/net/tcp_network.h"
#include "runtime/os/process.h"

namespace weir::net {
namespace {

/// A client's turn ends with the buffer that takes it past this much.
constexpr std::size_t kBytesPerTurn = 256 << 10;
/// Less input than this is added to the last buffer that is waiting, so that small reads cannot multiply buffers.
constexpr std::size_t kLeastOwnBuffer = 16 << 10;

/// How far a socket may be read ahead of the receiver. When many clients are waiting for that, their input is
/// better left in the kernel.
/// Only one that has just sent much gets more than a turn's worth, so that it is not held to the loop's pace.
std::size_t read_ahead(const Connection& connection, std::size_t waiting) {
  constexpr std::size_t kMost = 4 << 20, kForAllClients = 16 << 20, kLeast = 16 << 10;
  if (connection.port() == Port::peer) return kMost;
  const std::size_t wanted = std::clamp(4 * connection.last_reported_bytes, kBytesPerTurn, kMost);
  return std::clamp(kForAllClients / (waiting + 1), kLeast, wanted);
}

void record(std::vector<IoScratch::Wait>& waits, DurationHistogram& histogram) {
  for (const IoScratch::Wait& wait : waits) histogram.record(wait.time, wait.bytes);
  waits.clear();
}

}  // namespace

void TcpNetwork::add_descriptors(Turn turn, std::vector<pollfd>& awaited) const {
  for (const Lane lane : lanes_of(turn)) awaited.push_back({state_of(lane).sockets.descriptor(), POLLIN});
}

void TcpNetwork::read_sockets(Turn turn, std::span<const pollfd> awaited) {
  for (const Lane lane : lanes_of(turn)) {
    SocketSet& sockets = state_of(lane).sockets;
    if (std::ranges::find(awaited, sockets.descriptor(), &pollfd::fd)->revents) sockets.poll();
    // Every peer is read, or one might be taken for silent.
    sockets.read(lane == Lane::peers ? Duration::max() : sockets.work_in(options_.client_read_budget / 2));
  }
}

void TcpNetwork::report_input(Turn turn, Receiver& receiver) {
  turn_began_ = Instant::clock::now();
  const Duration budget = std::min(options_.client_read_budget, options_.longest_client_read);
  for (const Lane lane : lanes_of(turn)) {
    take_results(lane);
    take_accepted(lane, receiver);
    read_queued(lane, receiver, lane == Lane::peers ? kNever : Instant::clock::now() + budget);
  }
}

void TcpNetwork::take_results(Lane lane) {
  LaneState& state = state_of(lane);
  const bool is_peer = lane == Lane::peers;
  state.input_delay = state.sockets.input_delay();
  state.sockets.take_served([this](Socket& socket) { take_result(socket); });
  for (IoScratch& scratch : state.sockets.scratch()) {
    record(scratch.in_sockets, timings_[is_peer ? metric::peer_socket : metric::client_socket]);
    record(scratch.in_output, timings_[is_peer ? metric::peer_output : metric::client_output]);
    counters_ += std::exchange(scratch.counters, {});
    for (const std::string& failure : std::exchange(scratch.tls_failures, {})) {
      ++counters_.tls_failures;
      const std::string with = is_peer ? "with a peer: " : "with a client: ";
      if (const auto line = tls_log_limiter_.pass(with + failure, turn_began_)) os::log("tls_failed", *line);
    }
  }
}

void TcpNetwork::take_result(Socket& socket) {
  if (socket.next.own.empty()) pool_.put_back(std::move(socket.next.own));
  Connection* connection = find(socket.id);
  if (!connection) return;
  connection->status = socket.status();
  connection->being_written = 0;
  count_awaiting_write(*connection, connection->not_yet_offered());
  if (connection->input.empty()) connection->input_read_at = turn_began_;
  add_input(*connection, std::move(socket.frames));
  resume_input(*connection);
}

void TcpNetwork::add_input(Connection& connection, Buffer frames) {
  if (frames.empty()) return;
  connection.input_bytes += frames.size();
  if (!connection.input.empty() && frames.size() < kLeastOwnBuffer) {
    connection.input.back().append(frames.view());
  } else {
    connection.input.push_back(std::move(frames));
  }
}

std::size_t TcpNetwork::partial_bytes(ConnectionId id) const {
  const Connection* connection = find(id);
  return connection ? connection->input_bytes + connection->status.partial_bytes : 0;
}

void TcpNetwork::pause_input(ConnectionId id, bool paused) {
  Connection* connection = find(id);
  if (!connection) return;
  connection->is_paused = paused;
  resume_input(*connection);
}

void TcpNetwork::set_input_group(ConnectionId id, InputGroup group) {
  Connection* connection = find(id);
  if (!connection || std::exchange(connection->input_group, group) == group) return;
  connection->has_new_allowance = true;
  touch(*connection);
}

Duration TcpNetwork::input_delay(ConnectionId id) const {
  const Connection* connection = find(id);
  if (!connection) return {};
  return state_of(connection->lane).input_delay +
         (connection->is_queued_to_read ? Instant::clock::now() - connection->queued_to_read_at : Duration{});
}

/// Every request adds a reply to the output, so a client that is not reading its replies is not read either.
bool TcpNetwork::is_input_suspended(const Connection& connection) const {
  return connection.is_paused ||
         (connection.port() == Port::client && connection.backlog() > options_.most_unread_bytes);
}

void TcpNetwork::resume_input(Connection& connection) {
  LaneState& lane = state_of(connection.lane);
  const SocketStatus& status = connection.status;
  const bool is_suspended = is_input_suspended(connection);
  const bool has_news = is_suspended ? status.is_broken : !connection.input.empty() || status.has_ended;
  if (has_news && !std::exchange(connection.is_queued_to_read, true)) {
    connection.queued_to_read_at = Instant::clock::now();
    lane.to_read.push({connection.id, connection.input_group});
  }
  if (is_suspended || !connection.has_socket) return;
  // The socket is told only when it has used half of its allowance, so a quiet one is seldom told.
  const std::size_t allowance = read_ahead(connection, lane.to_read.size());
  if (connection.read_up_to + connection.input_bytes > status.received + allowance / 2) return;
  connection.read_up_to = status.received + allowance - connection.input_bytes;
  connection.has_new_allowance = true;
  touch(connection);
}

void TcpNetwork::read_queued(Lane lane, Receiver& receiver, Instant stop) {
  ReadQueue& queue = state_of(lane).to_read;
  Instant now = Instant::clock::now();
  while (!queue.empty()) {
    const auto [id, group] = queue.pop();
    Connection* connection = find(id, lane);
    if (!connection || !std::exchange(connection->is_queued_to_read, false)) continue;
    const std::size_t bytes = connection->input_bytes;
    read(*connection, receiver);
    const Instant began = std::exchange(now, Instant::clock::now());
    timings_[lane == Lane::peers ? metric::peer_input : metric::client_input].record(now - connection->input_read_at,
                                                                                     bytes - connection->input_bytes);
    queue.charge(group, now - began);
    if (now >= stop) return;
  }
}

std::shared_ptr<const void> TcpNetwork::retain(Bytes input) {
  constexpr std::size_t kLeastBytes = 2 << 10;
  const bool is_in_frame = std::less_equal()(reported_frame_.begin(), input.begin()) &&
                           std::less_equal()(input.end(), reported_frame_.end());
  if (input.size() < kLeastBytes || !is_in_frame) return nullptr;
  if (!retained_) retained_ = std::make_shared<Buffer>();
  return retained_;
}

void TcpNetwork::give_up_if_retained(Buffer& input) {
  if (!retained_) return;
  retained_->swap(input);
  input.append(retained_->view());
  retained_.reset();
}

void TcpNetwork::read(Connection& connection, Receiver& receiver) {
  const Instant stop = connection.port() == Port::peer ? kNever : Instant::clock::now() + options_.longest_client_read;
  std::vector<Buffer>& input = connection.input;
  std::size_t reported = 0;
  while (!input.empty() && !connection.is_closed && !is_input_suspended(connection)) {
    Bytes rest = input.front().view(), frame;
    WEIR_CHECK(wire::split_frame(rest, frame, rest.size()) == wire::Split::frame);
    if (connection.lane == Lane::publishers && !receiver.is_for_transit(connection.id, frame)) {
      move(connection, Lane::clients);
      break;
    }
    const std::size_t bytes = input.front().size() - rest.size();
    connection.input_bytes -= bytes;
    reported_frame_ = frame;
    receiver.on_frame(connection.id, frame);
    reported_frame_ = {};
    reported += bytes;
    input.front().consume(bytes);
    if (rest.empty()) {
      give_up_if_retained(input.front());
      input.erase(input.begin());
    }
    if (stop != kNever && ((rest.empty() && reported >= kBytesPerTurn) || Instant::clock::now() >= stop)) break;
  }
  connection.last_reported_bytes = reported;
  if (!input.empty()) give_up_if_retained(input.front());
  if (connection.is_closed || (connection.lane == Lane::publishers && connection.next_lane == Lane::clients)) return;
  if (is_input_suspended(connection) ? connection.status.is_broken : input.empty() && connection.status.has_ended) {
    if (connection.lane == Lane::publishers) return move(connection, Lane::clients);
    close(connection.id);
    return receiver.on_closed(connection.id);
  }
  if (!input.empty()) input.front().release_spare();
  resume_input(connection);
}

}  // namespace weir::net
