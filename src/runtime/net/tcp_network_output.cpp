// The part of TcpNetwork that gathers output, and hands it to the sockets.

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "base/prefetch.h"
#include "runtime/net/tcp_network.h"

namespace weir::net {
namespace {

/// Fewer bytes cost less to copy than to share.
constexpr std::size_t kLeastSharedBytes = 512;
/// Few connections can have so much, and they need not queue for the WriteBudget behind thousands that have little.
constexpr std::size_t kBytesWorthAWrite = 8 << 10;
/// A write of this size costs little more for each byte than a larger one, so it need not linger.
constexpr std::size_t kFullBytes = 64 << 10;
/// Writes to clients are made in batches of about this long, so that their thread also reads and works.
constexpr Duration kLongestBatch = 2ms;

}  // namespace

void TcpNetwork::touch(Connection& connection) {
  if (!std::exchange(connection.is_touched, true)) state_of(connection.lane).touched.push_back(connection.id);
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
  if (frames.size() < kLeastSharedBytes || !connection->has_socket) return own.append(frames);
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
  std::size_t bytes = connection->output.own.capacity() + connection->output.spliced_bytes + connection->being_written +
                      connection->status.bytes_held;
  for (const Buffer& frames : connection->input) bytes += frames.capacity();
  return bytes;
}

std::size_t TcpNetwork::backlog(ConnectionId id) const {
  const Connection* connection = find(id);
  return connection ? connection->backlog() : 0;
}

bool TcpNetwork::is_writable(ConnectionId id) const {
  const Connection* connection = find(id);
  pollfd wanted{.fd = connection ? connection->descriptor : -1, .events = POLLOUT};
  return ::poll(&wanted, 1, 0) == 1 && wanted.revents == POLLOUT;
}

std::size_t TcpNetwork::awaiting_write(Port port) const {
  const LaneState& lane = state_of(port == Port::peer ? Lane::peers : Lane::clients);
  std::size_t bytes = lane.awaiting_write;
  for (const ConnectionId id : lane.touched)
    bytes += slots_[slot_of(id)]->not_yet_offered() - slots_[slot_of(id)]->awaiting_write;
  return bytes;
}

Duration TcpNetwork::unacknowledged_for(ConnectionId id) const {
  const Connection* connection = find(id);
  tcp_info info{};
  socklen_t size = sizeof info;
  if (!connection || !connection->has_socket ||
      ::getsockopt(connection->descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0)
    return {};
  // While the receive window is closed, acknowledgements are rare but nothing is wrong, unless probes go unanswered.
  return info.tcpi_retransmits > 0 || info.tcpi_probes > 2 ? 1ms * info.tcpi_last_ack_recv : 0ms;
}

void TcpNetwork::hand_over_output(Turn turn, Instant now) {
  discarded_.release();
  for (const Lane lane : lanes_of(turn)) hand_over_output(lane, now);
}

void TcpNetwork::write_sockets(Turn turn) {
  for (const Lane lane : lanes_of(turn)) {
    state_of(lane).sockets.begin_writing();
    state_of(lane).sockets.finish_writing();
  }
}

void TcpNetwork::send_to_peers() {
  hand_over_output(Turn::transit, Instant::clock::now());
  write_sockets(Turn::transit);
}

void TcpNetwork::send_to_clients() {
  LaneState& clients = state_of(Lane::clients);
  clients.has_batch_ended = true;
  hand_over_output(Lane::clients, Instant::clock::now());
  if (!clients.sockets.has_work()) return;
  const Unlocked unlocked(lock_);
  clients.sockets.begin_writing();
}

/// A lane's connections share one deadline. Each of thousands may be nearly idle while the writes to all of them fill
/// several processors. Transit's output has waited for a tick already, so it never lingers.
void TcpNetwork::hand_over_output(Lane lane, Instant now) {
  LaneState& state = state_of(lane);
  if (state.sockets.is_writing()) {
    const Unlocked unlocked(lock_);
    state.sockets.finish_writing();
  }
  take_results(lane);
  const bool is_throttled = state.is_over_budget || !state.paced.empty();
  for (; !state.paced.empty() && state.paced.top().first <= now; state.paced.pop())
    state.lingering.push_back(state.paced.top().second);
  const bool was_ended = std::exchange(state.has_batch_ended, false), has_lingered = !state.lingering.empty();
  const std::size_t full_bytes = is_throttled ? kBytesWorthAWrite : kFullBytes;
  for (std::size_t ahead = kConnectionsAhead; const ConnectionId id : state.touched) {
    if (ahead < state.touched.size()) prefetch_connection(state.touched[ahead++]);
    Connection& connection = *slots_[slot_of(id)];
    connection.is_touched = false;
    update_socket(connection);
    const bool is_late =
        std::exchange(connection.is_expedited, false) ||
        (!connection.is_lingering && state.write_budget.has_been_quiet(now, connection.handed_over_at));
    if (connection.is_closed) {
      destroy(connection);
    } else if (connection.next_lane != lane) {
      finish_moving(connection);
    } else if (connection.output.size() == 0) {
      pool_.put_back(std::move(connection.output.own));
    } else if (connection.has_socket && (connection.output.size() >= full_bytes || (is_late && is_throttled))) {
      ++counters_.sent_when_full;
      hand_over(connection);
    } else if (connection.has_socket && !std::exchange(connection.is_lingering, true)) {
      state.lingering.push_back(id);
    }
  }
  state.touched.clear();

  if (state.lingering.empty() || (!was_ended && state.deadline > now)) return;
  // Whoever ended this batch will end the next at about the same time, and should not be forestalled.
  if (lane == Lane::clients) state.deadline = now + (was_ended ? linger_ * 3 / 2 : linger_);
  (has_lingered ? counters_.sent_at_deadline : counters_.sent_at_once) += hand_over_lingering(lane, now);
}

void TcpNetwork::update_socket(Connection& connection) {
  count_awaiting_write(connection, connection.not_yet_offered());
  SocketSet& sockets = state_of(connection.lane).sockets;
  if (connection.arriving) sockets.add(std::move(connection.arriving));
  if (connection.has_socket && std::exchange(connection.has_new_allowance, false))
    sockets.allow_reading(connection.id, connection.read_up_to, connection.input_group);
}

/// Those that have waited longest go first. Returns the number of writes.
std::size_t TcpNetwork::hand_over_lingering(Lane lane, Instant now) {
  LaneState& state = state_of(lane);
  std::size_t writes = 0;
  Duration room = lane == Lane::peers ? Duration::max() : state.sockets.work_in(kLongestBatch);
  for (; !state.lingering.empty() && room > 0s; state.lingering.pop_front()) {
    if (state.lingering.size() > kConnectionsAhead) {
      prefetch_connection(state.lingering[kConnectionsAhead]);
      state.sockets.prefetch_socket(state.lingering[kConnectionsAhead]);
    }
    Connection* connection = find(state.lingering.front(), lane);
    if (!connection || !connection->is_lingering) continue;
    const bool has_output = connection->output.size() > 0;
    if (const Instant next = next_write_of(*connection); has_output && lane == Lane::clients && next > now) {
      state.paced.emplace(next, connection->id);
      ++counters_.paced;
      continue;
    }
    if (has_output && !state.write_budget.try_write(now, connection->output.began, slowdown_)) break;
    connection->is_lingering = false;
    writes += has_output;
    room -= hand_over(*connection);
  }
  state.is_over_budget = !state.lingering.empty() && room > 0s;
  if (state.is_over_budget) state.deadline = std::max(state.deadline, now + kLongestBatch);
  if (!state.lingering.empty() && !state.is_over_budget) state.deadline = now;
  return writes;
}

/// A few connections cannot fill a path with small packets, so the gap is limited by their number.
Instant TcpNetwork::next_write_of(const Connection& connection) const {
  constexpr Duration kMostGapForEachConnection = 100us;
  return connection.handed_over_at +
         std::min({connection.status.write_gap, kMostGapForEachConnection * static_cast<std::int64_t>(connections()),
                   options_.client_writes.longest_wait});
}

Duration TcpNetwork::hand_over(Connection& connection) {
  if (connection.output.size() == 0) return {};
  connection.handed_over_at = turn_began_;
  connection.being_written += connection.output.size();
  return state_of(connection.lane).sockets.send(connection.id, std::exchange(connection.output, {}));
}

void TcpNetwork::count_awaiting_write(Connection& connection, std::size_t bytes) {
  state_of(connection.lane).awaiting_write += bytes - std::exchange(connection.awaiting_write, bytes);
}

void TcpNetwork::destroy(Connection& connection) {
  count_awaiting_write(connection, 0);
  if (connection.has_socket) {
    hand_over(connection);
    state_of(connection.lane).sockets.close(connection.id);
  }
  --connections_;
  free_slots_.push_back(slot_of(connection.id));
  slots_[free_slots_.back()].reset();
}

}  // namespace weir::net
