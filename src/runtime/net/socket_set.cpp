#include "runtime/net/socket_set.h"

#include "base/check.h"
#include "runtime/os/socket.h"

namespace weir::net {

SocketSet::SocketSet() : events_(256) { WEIR_CHECK(epoll_); }

void SocketSet::share_with(Sharing sharing) {
  finish_writing();
  sharing_ = sharing;
  scratch_.resize(sharing.workers->count());
}

Socket* SocketSet::find(ConnectionId id) const {
  Socket* found = slots_[slot_of(id)].get();
  return found && found->id == id ? found : nullptr;
}

void SocketSet::prefetch_socket(ConnectionId id) const {
  if (slot_of(id) < slots_.size()) prefetch(slots_[slot_of(id)].get(), sizeof(Socket));
}

void SocketSet::add(std::unique_ptr<Socket> added) {
  Socket& socket = *added;
  if (slot_of(socket.id) >= slots_.size()) slots_.resize(slot_of(socket.id) + 1);
  slots_[slot_of(socket.id)] = std::move(added);
  os::stamp_input(socket.descriptor);
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.u64 = raw(socket.id)}};
  if (epoll_ctl(*epoll_, EPOLL_CTL_ADD, *socket.descriptor, &event) != 0) socket.has_ended = socket.is_broken = true;
  if (!socket.has_ended && whole_frames(socket.partial_frame.view(), socket.port).is_garbage_next) {
    ++scratch_.front().counters.dropped_for_bad_input;
    socket.has_ended = true;
  }
  socket.is_queued_to_read = socket.is_queued_to_write = socket.is_served = false;
  socket.is_awaited = socket.has_ended;
  note_served(socket);
  if (socket.next.size() > 0) queue_to_write(socket);
}

std::unique_ptr<Socket> SocketSet::remove(ConnectionId id) {
  WEIR_CHECK(!job_);
  epoll_ctl(*epoll_, EPOLL_CTL_DEL, *find(id)->descriptor, nullptr);
  return std::move(slots_[slot_of(id)]);
}

void SocketSet::note_served(Socket& socket) {
  if (!std::exchange(socket.is_served, true)) served_.push_back(socket.id);
  has_awaited_ |= std::exchange(socket.is_awaited, false);
  queue_to_read(socket);
  if (socket.is_writable && !socket.is_broken && socket.has_to_send()) queue_to_write(socket);
}

// ---- Input ----

void SocketSet::allow_reading(ConnectionId id, std::uint64_t up_to, InputGroup group) {
  Socket& socket = *find(id);
  socket.read_up_to = up_to;
  socket.group = group;
  queue_to_read(socket);
}

void SocketSet::poll() {
  constexpr int kSocketsAhead = 4;
  int count;
  do {
    count = epoll_wait(*epoll_, events_.data(), events_.size(), 0);
    for (int index = 0; index < count; ++index) {
      if (index + kSocketsAhead < count) prefetch_socket(ConnectionId{events_[index + kSocketsAhead].data.u64});
      const std::uint32_t events = events_[index].events;
      Socket& socket = *find(ConnectionId{events_[index].data.u64});
      socket.has_hung_up |= (events & EPOLLRDHUP) != 0;
      socket.is_readable |= (events & ~EPOLLOUT) != 0;
      socket.is_writable |= (events & EPOLLOUT) != 0;
      if (events & (EPOLLERR | EPOLLHUP) && !std::exchange(socket.is_broken, true)) note_served(socket);
      queue_to_read(socket);
      if (socket.is_writable && socket.has_to_send()) queue_to_write(socket);
    }
    if (count == std::ssize(events_)) events_.resize(2 * events_.size());
  } while (count < 0 && errno == EINTR);
}

void SocketSet::queue_to_read(Socket& socket) {
  if (!socket.can_be_read() || std::exchange(socket.is_queued_to_read, true)) return;
  socket.queued_to_read_at = Instant::clock::now();
  to_read_.push({socket.id, socket.group});
}

void SocketSet::read(Duration most) {
  if (to_read_.empty()) return;
  const Instant now = Instant::clock::now();
  Duration cost{};
  while (!to_read_.empty() && (batch_.empty() || cost < most)) {
    const auto [id, group] = to_read_.pop();
    Socket* const socket = find(id);
    // One that has left and come back may be in the queue twice.
    if (!socket || !std::exchange(socket->is_queued_to_read, false)) continue;
    input_delay_ = now - socket->queued_to_read_at;
    to_read_.charge(group, socket->cost_of_reading());
    cost += socket->cost_of_reading();
    batch_.push_back(socket);
  }
  if (to_read_.empty()) input_delay_ = {};
  begin_batch(&Socket::read, cost);
  finish_batch();
}

// ---- Output ----

Duration SocketSet::send(ConnectionId id, Output output) {
  Socket& socket = *find(id);
  if (socket.next.size() > 0) socket.next.move_to(socket.unsent);
  if (socket.unsent.empty()) socket.unsent_since = output.began;
  socket.next = std::move(output);
  queue_to_write(socket);
  return socket.cost_of_writing();
}

void SocketSet::queue_to_write(Socket& socket) {
  if (!std::exchange(socket.is_queued_to_write, true)) to_write_.push_back(socket.id);
}

void SocketSet::begin_writing() {
  WEIR_CHECK(!job_);
  Duration cost{};
  for (const ConnectionId id : to_write_) {
    Socket* const socket = find(id);
    if (!socket || !std::exchange(socket->is_queued_to_write, false)) continue;
    cost += socket->cost_of_writing();
    batch_.push_back(socket);
  }
  to_write_.clear();
  begin_batch(&Socket::write, cost);
  if (!job_) finish_batch();
}

void SocketSet::finish_writing() {
  if (job_) finish_batch();
}

// ---- Batches ----

void SocketSet::begin_batch(Action action, Duration cost) {
  action_ = action;
  next_in_batch_ = 0;
  const std::size_t helpers = std::min<std::size_t>(
      {static_cast<std::size_t>(cost / std::max(sharing_.share, 1ns)), batch_.size(), scratch_.size() - 1});
  threads_ = 1 + helpers;
  if (helpers == 0) return;
  job_ = sharing_.workers->start(Workers::Priority::sockets, helpers,
                                 [this](std::size_t part, Worker) { work_on_batch(scratch_[1 + part]); });
}

/// A thread takes a few sockets at a time. With thousands none is in the cache, so what the next need is fetched ahead.
void SocketSet::work_on_batch(IoScratch& scratch) {
  constexpr std::size_t kLeastRunsForEach = 4, kLongestRun = 32;
  const std::size_t length = std::clamp<std::size_t>(batch_.size() / (kLeastRunsForEach * threads_), 1, kLongestRun);
  const Instant began = Instant::clock::now();
  for (std::size_t first; (first = next_in_batch_.fetch_add(length)) < batch_.size();) {
    const auto run = std::span(batch_).subspan(first, std::min(length, batch_.size() - first));
    for (std::size_t place = 0; place < run.size(); ++place) {
      if (place + 3 < run.size()) prefetch(run[place + 3], sizeof(Socket));
      if (place + 2 < run.size()) prefetch(run[place + 2]->tls.get(), sizeof(tls::Stream));
      if (place + 1 < run.size()) run[place + 1]->prefetch();
      (run[place]->*action_)(scratch);
    }
  }
  scratch.counters.busy += Instant::clock::now() - began;
}

/// The owner takes whatever is left, so busy workers cannot hold the sockets up.
void SocketSet::finish_batch() {
  work_on_batch(scratch_.front());
  job_.reset();
  for (Socket* const socket : batch_) note_served(*socket);
  batch_.clear();
}

}  // namespace weir::net
