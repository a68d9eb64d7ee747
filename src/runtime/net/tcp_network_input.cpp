// The part of TcpNetwork that takes the agents' reports, and passes input to the receiver.

#include "protocol/frame.h"
#include "runtime/net/metrics.h"
#include "runtime/net/tcp_network.h"
#include "runtime/os/wait.h"

namespace weir::net {
namespace {

/// A client's turn ends with the buffer that takes it past this much.
constexpr std::size_t kBytesPerTurn = 256 << 10;
/// Less input than this is added to the last buffer that is waiting, so that small reads cannot multiply buffers.
constexpr std::size_t kLeastOwnBuffer = 16 << 10;

/// How far a connection's agent may read ahead of the loop. When many clients are waiting for the loop, their input is
/// better left in the kernel.
/// Only one that has just sent much gets more than a turn's worth, so that it is not held to the loop's pace.
std::size_t read_ahead(const Connection& connection, std::size_t waiting) {
  constexpr std::size_t kMost = 4 << 20, kForAllClients = 16 << 20, kLeast = 16 << 10;
  if (connection.port == Port::peer) return kMost;
  const std::size_t wanted = std::clamp(4 * connection.last_reported_bytes, kBytesPerTurn, kMost);
  return std::clamp(kForAllClients / (waiting + 1), kLeast, wanted);
}

void record(std::vector<Wait>& waits, DurationHistogram& histogram) {
  for (const Wait& wait : waits) histogram.record(wait.time, wait.bytes);
  waits.clear();
}

}  // namespace

bool TcpNetwork::wait(Instant deadline) {
  awaited_.assign({{inbox_.event_fd(), POLLIN}, {news_.event_fd(), POLLIN}});
  for (const PortState& port : ports_)
    for (const auto& agent : port.agents)
      if (!agent->is_on_worker()) awaited_.push_back({agent->descriptor(), POLLIN});
  os::wait_for_any(awaited_, deadline);
  if (awaited_[1].revents) news_.clear_notification();
  return awaited_.front().revents != 0;
}

void TcpNetwork::report_input(Receiver& receiver) {
  turn_began_ = Instant::clock::now();
  const Duration budget = std::min(options_.client_read_budget, options_.longest_client_read);
  for (const Port port : {Port::peer, Port::client}) {
    collect_reports(port);
    take_accepted(port, receiver);
    read_queued(port, receiver, port == Port::peer ? kNever : Instant::clock::now() + budget);
  }
}

void TcpNetwork::collect_reports(Port which) {
  PortState& port = state_of(which);
  const bool is_peer = which == Port::peer;
  port.input_delay = {};
  for (const auto& agent : port.agents) {
    const auto awaited = std::ranges::find(awaited_, agent->descriptor(), &pollfd::fd);
    Reports& reports = agent->collect(awaited != awaited_.end() && awaited->revents != 0, offload_of(port));
    for (std::size_t ahead = kConnectionsAhead; Report & report : reports.list) {
      if (ahead < reports.list.size())
        prefetch(slots_[slot_of(reports.list[ahead++].connection)].get(), sizeof(Connection));
      take_report(report);
    }
    reports.list.clear();
    record(reports.in_sockets, timings_[is_peer ? metric::peer_socket : metric::client_socket]);
    record(reports.in_output, timings_[is_peer ? metric::peer_output : metric::client_output]);
    counters_ += reports.counters;
    if (is_peer) calls_for_peers_ += reports.counters.reads + reports.counters.writes;
    port.input_delay = std::max(port.input_delay, reports.input_delay);
  }
}

void TcpNetwork::take_report(Report& report) {
  pool_.put_back(std::move(report.spare));
  Connection* connection = find(report.connection);
  if (!connection) return;
  connection->status = report.status;
  connection->with_agent = connection->on_the_way_to_socket() + report.status.unsent;
  if (connection->input.empty()) connection->input_read_at = report.read_at;
  add_input(*connection, std::move(report.frames));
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
  if (!connection || std::exchange(connection->input_group, group) == group || !connection->agent) return;
  connection->agent->commands().push_back({id, command::Read{connection->read_up_to, group}});
}

Duration TcpNetwork::input_delay(ConnectionId id) const {
  const Connection* connection = find(id);
  if (!connection) return {};
  return ports_[raw(connection->port)].input_delay +
         (connection->is_queued_to_read ? Instant::clock::now() - connection->queued_to_read_at : Duration{});
}

/// Every request adds a reply to the output, so a client that is not reading its replies is not read either.
bool TcpNetwork::is_input_suspended(const Connection& connection) const {
  return connection.is_paused || (connection.port == Port::client && connection.backlog() > options_.most_unread_bytes);
}

void TcpNetwork::resume_input(Connection& connection) {
  PortState& port = state_of(connection.port);
  const SocketStatus& status = connection.status;
  const bool is_suspended = is_input_suspended(connection);
  const bool has_news = is_suspended ? status.is_broken : !connection.input.empty() || status.has_ended;
  if (has_news && !std::exchange(connection.is_queued_to_read, true)) {
    connection.queued_to_read_at = Instant::clock::now();
    port.to_read.push({connection.id, connection.input_group});
  }
  if (is_suspended || !connection.agent) return;
  // The agent is told only when it has used half of its allowance, so a quiet connection needs almost no commands.
  const std::size_t allowance = read_ahead(connection, port.to_read.size());
  if (connection.read_up_to + connection.input_bytes > status.received + allowance / 2) return;
  connection.read_up_to = status.received + allowance - connection.input_bytes;
  connection.agent->commands().push_back({connection.id, command::Read{connection.read_up_to, connection.input_group}});
}

void TcpNetwork::read_queued(Port port, Receiver& receiver, Instant stop) {
  ReadQueue& queue = state_of(port).to_read;
  Instant now = Instant::clock::now();
  while (!queue.empty()) {
    const auto [id, group] = queue.pop();
    Connection* connection = find(id);
    if (!connection) continue;
    connection->is_queued_to_read = false;
    const std::size_t bytes = connection->input_bytes;
    read(*connection, receiver);
    const Instant began = std::exchange(now, Instant::clock::now());
    timings_[port == Port::peer ? metric::peer_input : metric::client_input].record(now - connection->input_read_at,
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
  const Instant stop = connection.port == Port::peer ? kNever : Instant::clock::now() + options_.longest_client_read;
  std::vector<Buffer>& input = connection.input;
  std::size_t reported = 0;
  while (!input.empty() && !connection.is_closed && !is_input_suspended(connection)) {
    Bytes rest = input.front().view(), frame;
    WEIR_CHECK(wire::split_frame(rest, frame, rest.size()) == wire::Split::frame);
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
  if (connection.is_closed) return;
  if (is_input_suspended(connection) ? connection.status.is_broken : input.empty() && connection.status.has_ended) {
    close(connection.id);
    return receiver.on_closed(connection.id);
  }
  if (!input.empty()) input.front().release_spare();
  resume_input(connection);
}

}  // namespace weir::net
