#include "tests/sim/world/process.h"

#include "base/check.h"
#include "protocol/client/frames.h"

namespace weir::sim {

Process::Process(SimNetwork& network, Host& host)
    : network_(network), host_(host), clock_base_(network.world().random().between(1s, Duration(1000h))) {}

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

void Process::wake_for_input() { schedule_turn(time_until(earliest_turn()) + world().random().between(5us, 60us)); }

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
  time_at_work_ += std::min(between_turns_, clock() - last_turn_) / kTimesTheWaitWhenStarved;
  const Instant due = work(task, std::exchange(was_woken_, false));

  discarded_.clear();
  std::erase_if(open_, [](const Socket* socket) { return !socket->owner; });
  send_output();
  rests_until_ = clock() + time_between_turns();
  last_turn_ = clock();
  if (due == kNever) return;
  schedule_turn(time_until(due <= clock() ? last_turn_ + between_turns_ : std::max(due, earliest_turn())) + 20us);
}

Instant Process::work(const std::function<void()>& task, bool was_woken) {
  begin_turn(clock());
  if (!was_woken && !task && !has_tasks()) note_only_input();
  if (task) task();
  run_tasks();
  read_sockets([](ConnectionId) { return true; });
  return end_turn();
}

void Process::run_tasks() {
  for (const auto& posted : std::exchange(tasks_, {})) posted();
}

bool Process::has_input(const Choice& is_chosen) const {
  return std::ranges::any_of(open_, [&](const Socket* socket) {
    return socket->owner && !socket->input_paused && (!socket->received.empty() || socket->peer_closed) &&
           is_chosen(socket->id);
  });
}

void Process::read_sockets(const Choice& is_chosen) {
  const std::size_t count = open_.size(), first = world().random().below(count + 1);
  for (std::size_t i = 0; i < count; ++i) {
    Socket& socket = *open_[(first + i) % count];
    if ((!socket.received.empty() || socket.peer_closed) && !socket.awaits_accepting && is_chosen(socket.id))
      read(socket);
  }
}

void Process::send_output() {
  for (Socket* socket : open_) {
    if (!socket->owner || socket->unsent.empty()) continue;
    if (writing_time_ > Duration{} && port_of(socket->id) == Port::client) {
      if (!std::exchange(socket->is_queued_to_write, true)) to_write_.push_back(socket);
    } else {
      write(*socket);
    }
  }
  write_queued();
}

std::size_t Process::write(Socket& socket) {
  const std::size_t before = socket.unsent.size();
  network_.transmit(socket);
  socket.awaiting_write = 0;
  return before - socket.unsent.size();
}

void Process::write_queued() {
  for (; !to_write_.empty(); to_write_.pop_front()) {
    if (world().now() < next_write_) return schedule_turn(next_write_ - world().now());
    Socket& socket = *to_write_.front();
    socket.is_queued_to_write = false;
    if (socket.owner) next_write_ = world().now() + writing_time_ * static_cast<std::int64_t>(write(socket));
  }
}

void Process::read(Socket& socket) {
  Bytes input = socket.received.view(), frame;
  while (socket.owner && !socket.input_paused) {
    if (world().now() < next_read_) {
      network_.consume(socket, socket.received.size() - input.size());
      return schedule_turn(next_read_ - world().now());
    }
    const wire::Split split = wire::split_frame(input, frame, wire::kMaxPeerFrameBytes);
    WEIR_CHECK(split != wire::Split::garbage);
    if (split == wire::Split::incomplete) break;
    if (leaves_unread(socket.id, frame))
      return network_.consume(socket, socket.received.size() - input.size() - wire::kLengthBytes - frame.size());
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
  if (!socket.peer_closed || socket.input_paused || leaves_unread(socket.id, {})) return;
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
  socket.awaits_accepting = true;
  post([this, &socket] {
    socket.awaits_accepting = false;
    on_accepted(socket.id, socket.address);
  });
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

void Process::share(ConnectionId connection, Bytes frames, const std::shared_ptr<const void>&) {
  output(connection).append(frames);
  if (Socket* socket = find(connection)) socket->awaiting_write += frames.size();
}

std::size_t Process::awaiting_write(Port port) const {
  std::size_t bytes = 0;
  for (const Socket* socket : open_)
    if (socket->awaiting_write > 0 && socket->owner && port_of(socket->id) == port) bytes += socket->awaiting_write;
  return bytes;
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

bool Process::is_writable(ConnectionId connection) const {
  const Socket* socket = find(connection);
  return socket && network_.room_in(*socket) > 0;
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
