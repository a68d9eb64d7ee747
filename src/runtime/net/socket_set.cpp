#include "runtime/net/socket_set.h"

#include <sys/socket.h>

#include "base/check.h"
#include "base/prefetch.h"
#include "protocol/frame.h"
#include "runtime/os/process.h"
#include "runtime/os/socket.h"

namespace weir::net {
namespace {

constexpr std::size_t kLeastRead = 4 << 10, kMostRead = 256 << 10;
/// Decrypting needs room for a record that was begun earlier, and then for one more.
constexpr std::size_t kRoomForRecords = 32 << 10;
/// Input up to this size is copied out of the shared buffer. More takes the buffer with it.
constexpr std::size_t kMostCopiedBytes = 64 << 10;
constexpr std::size_t kMostKeptBytes = 4 << 20;
/// The core may be waiting for a write as large as this to leave before it produces more.
constexpr std::size_t kLargeWriteBytes = 16 << 10;
/// A socket must keep up with its sender even when the loop, which may be running this, takes milliseconds for a turn.
constexpr int kMostReadsInARow = 4;
/// With thousands of sockets none is in the cache, so each is fetched this many places ahead.
constexpr int kSocketsAhead = 4;
constexpr Duration kSlice = 500us;
/// One read and one write in so many is timed. It is prime, so that connections that take turns are all seen.
constexpr std::uint64_t kTimedOneIn = 17;

Duration cost_of_a_read(std::size_t bytes) { return 6us + Duration(bytes * 2 / 3); }
Duration cost_of_a_write(std::size_t bytes) { return 14us + Duration(bytes * 2 / 3); }

}  // namespace

WholeFrames whole_frames(Bytes input, Port port) {
  const std::size_t limit = port == Port::peer ? wire::kMaxPeerFrameBytes : wire::kMaxClientFrameBytes;
  for (Bytes rest = input, frame;;) {
    const wire::Split split = wire::split_frame(rest, frame, limit);
    if (split != wire::Split::frame) return {input.size() - rest.size(), split == wire::Split::garbage};
  }
}

SocketSet::SocketSet(Port port, std::atomic<std::size_t>& open_sockets)
    : port_(port), open_sockets_(open_sockets), events_(256) {
  WEIR_CHECK(epoll_);
}

SocketSet::Socket* SocketSet::find(ConnectionId id) const {
  Socket* found = slots_[slot_of(id)].get();
  return found && found->id == id ? found : nullptr;
}

void SocketSet::prefetch_socket(ConnectionId id) const {
  if (slot_of(id) < slots_.size()) prefetch(slots_[slot_of(id)].get(), sizeof(Socket));
}

void SocketSet::report(const Socket& socket, Reports& reports, Buffer frames, Buffer spare) const {
  SocketStatus status{.received = socket.received,
                      .taken = socket.taken,
                      .unsent = socket.unsent.size() + socket.next.size(),
                      .partial_bytes = socket.partial_frame.size(),
                      .bytes_held = socket.partial_frame.capacity() + socket.unsent.capacity() +
                                    socket.next.own.capacity() + socket.next.spliced_bytes,
                      .has_ended = socket.has_ended,
                      .is_broken = socket.is_broken};
  if (socket.tls) {
    status.unsent += socket.tls->outgoing().size();
    status.bytes_held += socket.tls->outgoing().capacity();
    // Only a peer is timed out by this figure. A client is charged for it as memory.
    if (port_ == Port::peer) status.partial_bytes += socket.tls->unfinished_bytes();
  }
  reports.list.push_back({socket.id, status, std::move(frames), std::move(spare)});
  reports.is_urgent |= socket.is_broken;
}

// ---- Commands ----

Duration SocketSet::cost_of(std::span<const Command> commands) {
  Duration cost{};
  for (const Command& command : commands)
    if (const auto* output = std::get_if<Output>(&command.action)) cost += cost_of_a_write(output->size());
  return cost;
}

void SocketSet::apply(std::span<Command> commands, Reports& reports) {
  for (std::size_t ahead = kSocketsAhead; Command & command : commands) {
    if (ahead < commands.size()) prefetch_socket(commands[ahead++].connection);
    std::visit([&](auto& action) { apply(command.connection, action, reports); }, command.action);
  }
}

void SocketSet::apply(ConnectionId id, command::Open& open, Reports& reports) {
  if (slot_of(id) >= slots_.size()) slots_.resize(slot_of(id) + 1);
  slots_[slot_of(id)].reset(new Socket{id, std::move(open.socket), std::move(open.tls), std::move(open.partial_frame)});
  Socket& socket = *find(id);
  os::stamp_input(socket.descriptor);
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.u64 = raw(id)}};
  socket.has_ended = socket.is_broken = epoll_ctl(*epoll_, EPOLL_CTL_ADD, *socket.descriptor, &event) != 0;
  // A socket that is still connecting refuses the first write, and is then announced as writable.
  socket.is_writable = true;
  if (whole_frames(socket.partial_frame.view(), port_).is_garbage_next) {
    ++reports.counters.dropped_for_bad_input;
    end_input(socket, reports);
  }
  report(socket, reports);
}

void SocketSet::apply(ConnectionId id, Output& output, Reports&) {
  Socket& socket = *find(id);
  socket.taken += output.size();
  if (socket.next.size() > 0) socket.next.move_to(socket.unsent);
  if (socket.unsent.empty()) socket.unsent_since = output.began;
  socket.next = std::move(output);
  queue_to_write(socket);
}

void SocketSet::apply(ConnectionId id, const command::Read& read, Reports&) {
  Socket& socket = *find(id);
  socket.read_up_to = read.up_to;
  socket.group = read.group;
  queue_to_read(socket);
}

void SocketSet::apply(ConnectionId id, command::Close, Reports& reports) {
  send(*find(id), reports);
  slots_[slot_of(id)].reset();
  --open_sockets_;
}

// ---- Input ----

void SocketSet::poll(Reports& reports) {
  int count;
  do {
    count = epoll_wait(*epoll_, events_.data(), events_.size(), 0);
    for (int index = 0; index < count; ++index) {
      if (index + kSocketsAhead < count) prefetch_socket(ConnectionId{events_[index + kSocketsAhead].data.u64});
      const std::uint32_t events = events_[index].events;
      Socket* socket = find(ConnectionId{events_[index].data.u64});
      if (!socket) continue;  // A child process still has a copy of the descriptor.
      socket->has_hung_up |= (events & EPOLLRDHUP) != 0;
      socket->is_readable |= (events & ~EPOLLOUT) != 0;
      socket->is_writable |= (events & EPOLLOUT) != 0;
      if (events & (EPOLLERR | EPOLLHUP) && !std::exchange(socket->is_broken, true)) report(*socket, reports);
      queue_to_read(*socket);
      if (socket->is_writable && socket->has_to_send()) queue_to_write(*socket);
    }
    if (count == std::ssize(events_)) events_.resize(2 * events_.size());
  } while (count < 0 && errno == EINTR);
}

void SocketSet::queue_to_read(Socket& socket) {
  if (!socket.can_be_read() || socket.is_queued_to_read) return;
  socket.is_queued_to_read = true;
  socket.queued_to_read_at = Instant::clock::now();
  queued_cost_ = cost_of_work() + cost_of_a_read(socket.last_read_bytes);
  to_read_.push({socket.id, socket.group});
}

void SocketSet::read(Reports& reports) {
  Instant now = Instant::clock::now();
  // Every peer is read, or one might be taken for silent.
  const Instant stop = port_ == Port::peer ? kNever : now + kSlice;
  for (std::size_t left = to_read_.size(); left > 0 && now < stop; --left) {
    const auto [id, group] = to_read_.pop();
    Socket* socket = find(id);
    if (!socket) continue;
    socket->is_queued_to_read = false;
    reports.input_delay = now - socket->queued_to_read_at;
    const std::uint64_t received = socket->received;
    read(*socket, now, reports);
    for (int reads = 1; reads < kMostReadsInARow && socket->can_be_read(); ++reads) read(*socket, now, reports);
    socket->last_read_bytes = socket->received - received;
    const Instant began = std::exchange(now, Instant::clock::now());
    to_read_.charge(group, now - began);
    queue_to_read(*socket);
  }
  if (to_read_.empty()) reports.input_delay = {};
}

void SocketSet::read(Socket& socket, Instant now, Reports& reports) {
  const bool is_shared = socket.partial_frame.size() <= kMostCopiedBytes;
  Buffer& bytes = is_shared ? shared_input_ : socket.partial_frame;
  if (is_shared) {
    shared_input_.clear();
    shared_input_.append(socket.partial_frame.view());
    socket.partial_frame.release();
  }
  const std::size_t before = bytes.size();
  const auto age = ++reads_ % kTimedOneIn == 0 ? os::age_of_input(socket.descriptor) : std::nullopt;
  const bool is_open = receive(socket, bytes);
  if (age) reports.in_sockets.push_back({*age, bytes.size() - before});
  socket.received += bytes.size() - before;
  ++reports.counters.reads;
  reports.counters.bytes_read += bytes.size() - before;
  if (socket.tls && socket.has_to_send()) queue_to_write(socket);  // The handshake has moved on.

  const WholeFrames whole = whole_frames(bytes.view(), port_);
  Buffer frames;
  if (whole.bytes > kMostCopiedBytes) {
    frames.swap(bytes);
    socket.partial_frame.append(frames.view().substr(whole.bytes));
    frames.shrink_to(whole.bytes);
  } else {
    frames.append(bytes.view().substr(0, whole.bytes));
    bytes.consume(whole.bytes);
    if (is_shared) socket.partial_frame.append(bytes.view());
  }
  reports.counters.dropped_for_bad_input += whole.is_garbage_next;
  if (!is_open || whole.is_garbage_next) end_input(socket, reports);
  reports.is_urgent = true;
  report(socket, reports, std::move(frames));
  reports.list.back().read_at = now;
}

bool SocketSet::receive(Socket& socket, Buffer& into) {
  const std::size_t most = std::clamp<std::uint64_t>(socket.read_up_to - socket.received, kLeastRead, kMostRead);
  char* const room = into.room(most + kRoomForRecords);
  const ssize_t count =
      socket.tls ? socket.tls->receive(*socket.descriptor, into, most) : recv(*socket.descriptor, room, most, 0);
  if (count <= 0) {
    socket.is_readable = false;
    return count < 0 && errno == EAGAIN && !socket.is_broken;
  }
  if (!socket.tls) into.commit(count);
  // A short read means that the socket is empty, which saves a system call to find that out. But if the other side has
  // closed, one more read is needed to report the end of the stream.
  socket.is_readable = static_cast<std::size_t>(count) == most || socket.has_hung_up || socket.is_broken;
  return true;
}

void SocketSet::end_input(Socket& socket, Reports& reports) {
  socket.has_ended = reports.is_urgent = true;
  if (!socket.tls || socket.tls->failure().empty()) return;
  ++reports.counters.tls_failures;
  const std::string with = port_ == Port::peer ? "with a peer: " : "with a client: ";
  if (const auto line = tls_log_limiter_.pass(with + socket.tls->failure(), Instant::clock::now()))
    os::log("tls_failed", *line);
}

// ---- Output ----

void SocketSet::queue_to_write(Socket& socket) {
  if (std::exchange(socket.is_queued_to_write, true)) return;
  queued_cost_ = cost_of_work() + cost_of_a_write(socket.unsent.size() + socket.next.size());
  to_write_.push_back(socket.id);
}

void SocketSet::write(Reports& reports) {
  const Instant stop = Instant::clock::now() + kSlice;
  for (bool has_time = true; has_time && !to_write_.empty(); has_time = Instant::clock::now() < stop) {
    const auto waiting = [this](std::size_t place) {
      return place < to_write_.size() ? find(to_write_[place]) : nullptr;
    };
    if (to_write_.size() > 3) prefetch_socket(to_write_[3]);
    if (const Socket* third = waiting(2)) prefetch(third->tls.get(), sizeof(tls::Stream));
    if (const Socket* second = waiting(1)) {
      if (second->tls) second->tls->prefetch_state();
      second->next.prefetch_bytes();
    }
    if (Socket* socket = find(to_write_.front())) write(*socket, reports);
    to_write_.pop_front();
  }
}

void SocketSet::write(Socket& socket, Reports& reports) {
  socket.is_queued_to_write = false;
  const std::size_t sent = send(socket, reports);
  if (++writes_ % kTimedOneIn == 0 && socket.unsent_since != Instant())
    reports.in_output.push_back({Instant::clock::now() - socket.unsent_since, sent});
  reports.is_urgent |= sent >= kLargeWriteBytes || (sent > 0 && socket.was_full);
  socket.was_full = socket.has_to_send();
  Buffer spare = std::move(socket.next.own);
  if (socket.unsent.empty()) socket.unsent.release();
  if (port_ == Port::client) {
    socket.unsent.release_spare();
    if (socket.tls) socket.tls->outgoing().release_spare();
  }
  queue_to_read(socket);
  report(socket, reports, {}, std::move(spare));
}

/// The kernel nearly always takes everything, so the bytes are put together in one buffer that stays in the cache.
std::size_t SocketSet::send(Socket& socket, Reports& reports) {
  Output& next = socket.next;
  if (!socket.unsent.empty()) {
    next.move_to(socket.unsent);
    return send(socket, socket.unsent, reports);
  }
  Buffer& bytes = next.splices.empty() ? next.own : shared_output_;
  if (!next.splices.empty()) next.move_to(bytes);
  const std::size_t sent = send(socket, bytes, reports);
  if (!bytes.empty()) socket.unsent.swap(bytes);
  if (shared_output_.capacity() > kMostKeptBytes) shared_output_.release();
  return sent;
}

std::size_t SocketSet::send(Socket& socket, Buffer& bytes, Reports& reports) {
  if (socket.is_broken) bytes.clear();
  if (socket.is_broken || !socket.is_writable || !socket.has_to_send(bytes)) return 0;
  const ssize_t count = socket.tls ? socket.tls->send(*socket.descriptor, bytes)
                                   : ::send(*socket.descriptor, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (count < 0 && (socket.tls || errno != EAGAIN)) socket.is_broken = socket.is_readable = true;
  if (count > 0 && !socket.tls) bytes.consume(count);
  socket.is_writable = !socket.has_to_send(bytes);
  if (count <= 0) return 0;
  ++reports.counters.writes;
  reports.counters.bytes_written += count;
  return count;
}

}  // namespace weir::net
