#include "tests/sim/world/process.h"

#include "base/check.h"
#include "protocol/client_messages.h"

namespace weir::sim {

Process::Process(SimNetwork& network, Host& host, Duration linger)
    : network_(network),
      host_(host),
      clock_base_(network.world().random().between(1s, Duration(1000h))),
      turn_linger_(linger),
      output_linger_(linger) {}

Instant Process::clock() const { return clock_base_ + network_.world().now() * clock_percent_ / 100; }

void Process::set_clock_rate(int percent) {
  const Instant before = clock();
  clock_percent_ = percent;
  clock_base_ += before - clock();
  wake();
}

void Process::kill() {
  if (!std::exchange(alive_, false)) return;
  network_.stop_listening(*this);
  for (Socket* socket : open_) {
    if (!socket->owner) continue;
    socket->owner = nullptr;
    network_.abandon(*socket);
    if (host_.powered) network_.close(*socket);
  }
  tasks_.clear();
  on_killed();
}

Duration Process::time_until(Instant due) const {
  return (std::clamp(due, clock(), clock() + 1h) - clock()) * 100 / clock_percent_;
}

void Process::wake() {
  was_woken_ = true;
  wake_for_input();
}

void Process::wake_for_input() { schedule_turn(time_until(turn_linger_.next()) + world().random().between(5us, 60us)); }

void Process::post(std::function<void()> task) {
  if (!alive_) return;
  tasks_.push_back(std::move(task));
  wake();
}

void Process::schedule_turn(Duration delay) {
  if (!running() || world().now() + delay >= next_turn_) return;
  next_turn_ = world().now() + delay;
  world().after(delay, [this] {
    if (next_turn_ != world().now()) return;  // An earlier turn has made this one needless.
    next_turn_ = Duration::max();
    if (running()) turn();
  });
}

void Process::turn(const std::function<void()>& task) {
  ++turns_;
  begin_turn(clock());
  if (!std::exchange(was_woken_, false) && !task && tasks_.empty()) note_only_input();
  if (task) task();
  for (const auto& posted : std::exchange(tasks_, {})) posted();
  const std::size_t count = open_.size(), first = world().random().below(count + 1);
  for (std::size_t i = 0; i < count; ++i) read(*open_[(first + i) % count]);
  Instant due = end_turn();

  discarded_.clear();
  std::erase_if(open_, [](const Socket* socket) { return !socket->owner; });
  if (send_output()) due = std::min(due, output_linger_.next());
  turn_linger_.on_batch(clock());
  if (due != kNever) schedule_turn(time_until(due <= clock() ? due : std::max(due, turn_linger_.next())) + 20us);
}

bool Process::send_output() {
  const bool is_due = std::exchange(has_batch_ended_, false) || output_linger_.next() <= clock();
  std::size_t writes = 0;
  bool is_any_lingering = false;
  for (Socket* socket : open_) {
    if (!socket->owner || socket->unsent.empty()) continue;
    const std::size_t before = socket->unsent.size();
    if (is_due || before >= Linger::kFullBytes) {
      network_.transmit(*socket);
      writes += socket->unsent.size() < before;
    } else {
      is_any_lingering = true;
    }
  }
  if (is_due && writes > 0) output_linger_.on_batch(clock(), writes);
  return is_any_lingering;
}

void Process::read(Socket& socket) {
  if (socket.received.empty() && !socket.peer_closed) return;
  Bytes input = socket.received.view(), frame;
  while (socket.owner && !socket.input_paused) {
    if (world().now() < next_read_) {
      network_.consume(socket, socket.received.size() - input.size());
      return schedule_turn(next_read_ - world().now());
    }
    const wire::Split split = wire::split_frame(input, frame, wire::kMaxPeerFrameBytes);
    WEIR_CHECK(split != wire::Split::garbage);
    if (split == wire::Split::incomplete) break;
    const auto type = static_cast<wire::ClientType>(frame.front());
    const bool is_for_a_client = type >= wire::ClientType::welcome && type <= wire::ClientType::part;
    WEIR_CHECK(!is_for_a_client || frame.size() <= wire::kMaxClientFrameBytes);
    last_read_ = world().now();
    next_read_ = last_read_ + reading_time_ * std::ssize(frame);
    if (world().tracing(Trace::frames))
      world().note(host_.name, "  <- {} on {}: {:02x}", socket.peer->host->name, raw(socket.id),
                   fmt::join(std::basic_string<std::uint8_t>(frame.begin(),
                                                             frame.begin() + std::min<std::size_t>(frame.size(), 40)),
                             " "));
    // A copy, so that a sanitizer catches a core that keeps a view of it.
    std::string copy(frame);
    if (network_.tamper) network_.tamper(copy);
    on_frame(socket.id, copy);
  }
  if (!socket.owner || (socket.input_paused && input.size() == socket.received.size())) return;
  network_.consume(socket, socket.received.size() - input.size());
  if (!socket.peer_closed || socket.input_paused) return;
  close(socket.id);
  on_closed(socket.id);
}

bool Process::awaits_more(const Socket& socket) const {
  Bytes input = socket.received.view(), frame;
  return running() && !socket.input_paused &&
         wire::split_frame(input, frame, wire::kMaxPeerFrameBytes) == wire::Split::incomplete;
}

ConnectionId Process::adopt(Socket& socket) {
  socket.owner = this;
  socket.id = ConnectionId{by_id_.size()};
  by_id_.push_back(&socket);
  open_.push_back(&socket);
  return socket.id;
}

void Process::accept(Socket& socket) {
  adopt(socket);
  post([this, &socket] { on_accepted(socket.id, socket.address); });
}

Socket* Process::find(ConnectionId connection) const {
  Socket* socket = raw(connection) < by_id_.size() ? by_id_[raw(connection)] : nullptr;
  return socket && socket->owner ? socket : nullptr;
}

ConnectionId Process::dial(std::string_view address) { return adopt(network_.dial(*this, address)); }

Buffer& Process::output(ConnectionId connection) {
  Socket* socket = find(connection);
  return socket ? socket->unsent : discarded_;
}

std::size_t Process::backlog(ConnectionId connection) const {
  const Socket* socket = find(connection);
  return socket ? socket->unsent.size() : 0;
}

std::size_t Process::partial_bytes(ConnectionId connection) const {
  const Socket* socket = find(connection);
  if (!socket || socket->received.empty()) return 0;
  // A slow reader stands for a slow link, on which the next frame keeps arriving. The pause was for the one before it.
  if (network_.world().now() < next_read_) return 1 + (network_.world().now() - last_read_) / reading_time_;
  return socket->received.size();
}

Duration Process::round_trip(ConnectionId connection) const {
  const Socket* socket = find(connection);
  return socket && socket->connected ? 2 * SimNetwork::distance(*socket->host, *socket->peer->host) : Duration{};
}

Duration Process::unacknowledged_for(ConnectionId connection) const {
  const Socket* socket = find(connection);
  if (!socket || !socket->peer->stuck || socket->peer->inbound.empty()) return {};
  return network_.world().now() - socket->peer->inbound.front().arrival;
}

void Process::pause_input(ConnectionId connection, bool paused) {
  Socket* socket = find(connection);
  if (socket && std::exchange(socket->input_paused, paused) && !paused) wake();
}

void Process::close(ConnectionId connection) {
  Socket* socket = find(connection);
  if (!socket) return;
  socket->owner = nullptr;
  network_.close(*socket);
}

}  // namespace weir::sim
