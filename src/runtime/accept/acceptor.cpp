#include "runtime/accept/acceptor.h"

#include <poll.h>
#include <sys/epoll.h>

#include <thread>

#include "base/check.h"
#include "runtime/os/inbox.h"
#include "runtime/os/log_limiter.h"
#include "runtime/os/process.h"

namespace weir::accept {
namespace {

using Id = BySource::Id;

constexpr std::size_t kReadBytes = 16 << 10;
/// The limit on a handshake and a first message together. It bounds the memory and the work that a client can cause.
constexpr std::size_t kMostBytes = 48 << 10;
/// A port's pending connections are not served while this many of its accepted ones have not been taken.
constexpr std::size_t kMostUntaken = 512;
/// In a queue this long some clients will have given up, so it pays to check before doing the work of a handshake.
constexpr std::size_t kLongQueue = 64;
constexpr int kAcceptsPerPass = 128, kStepsPerPass = 64;
constexpr Duration kLongestPass = 1ms, kAcceptPause = 20ms;

bool has_hung_up(const os::Descriptor& socket) {
  pollfd query{*socket, POLLRDHUP};
  return ::poll(&query, 1, 0) > 0;
}

}  // namespace

class Acceptor::Loop {
 public:
  Loop(std::vector<Listener> listeners, Options options, Metrics& metrics);
  ~Loop();

 private:
  struct Port {
    Listener listener;
    /// Shared with each accepted connection, since one may outlive the acceptor.
    std::shared_ptr<std::atomic<std::size_t>> untaken = std::make_shared<std::atomic<std::size_t>>();
    Instant accept_at = kNever;  ///< Set while connections may be waiting in the kernel's queue.
  };
  struct PendingConnection {
    AcceptedConnection accepted;
    Instant deadline = kNever;
    Instant begun_at = kNever;  ///< When it was first served.
    std::size_t bytes_read = 0;
  };

  void run();
  Instant next_due(Instant now, bool is_stuck) const;
  void wait_for_input(Instant until);
  void accept_from(Port& port, Instant now);
  void make_room();
  bool serve(Instant now);
  bool serve_one(BySource& queue, Instant now);
  bool make_room_for_handshake(const Source& source, Instant now);
  void read(Id id, PendingConnection& pending);
  void hand_over(Id id, PendingConnection& pending);
  void on_tls_failure(PendingConnection& pending);
  bool watch(int operation, int descriptor, std::uint32_t events, Id id);
  void set_deadline(Id id, PendingConnection& pending, Instant deadline);
  void drop(Id id);
  Port& port_of(const PendingConnection& pending) { return ports_[pending.accepted.source.front()]; }

  const Options options_;
  Metrics& metrics_;
  std::vector<Port> ports_;
  os::Descriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  os::Inbox stop_event_;
  std::atomic<bool> is_stopping_ = false;

  /// A port's epoll tag is its index, the stop event's is the next number, and connections have all higher numbers.
  Id last_id_;
  std::map<Id, PendingConnection> pending_;
  std::set<std::pair<Instant, Id>> deadlines_;
  BySource all_pending_, handshaking_;
  /// The connections that have bytes to read. Those that have been read before have their own queue, so that handshakes
  /// in progress get finished.
  BySource unread_queue_, started_queue_;
  Buffer input_;
  os::LogLimiter tls_log_limiter_;
  std::thread thread_;
};

Acceptor::Loop::Loop(std::vector<Listener> listeners, Options options, Metrics& metrics)
    : options_(std::move(options)), metrics_(metrics), last_id_(listeners.size()) {
  WEIR_CHECK(epoll_ && watch(EPOLL_CTL_ADD, stop_event_.event_fd(), EPOLLIN, last_id_));
  for (Listener& listener : listeners) {
    WEIR_CHECK(watch(EPOLL_CTL_ADD, *listener.socket, EPOLLIN | EPOLLET, ports_.size()));
    ports_.push_back({std::move(listener)});
  }
  thread_ = std::thread([this] { run(); });
}

Acceptor::Loop::~Loop() {
  is_stopping_ = true;
  stop_event_.notify();
  thread_.join();
}

void Acceptor::Loop::run() {
  os::name_this_thread("weir-accept");
  for (Instant due; !is_stopping_;) {
    wait_for_input(due);
    const Instant now = Instant::clock::now();
    for (Port& port : ports_)
      if (port.accept_at <= now) accept_from(port, now);
    const bool has_served = serve(now);
    while (!deadlines_.empty() && deadlines_.begin()->first <= now) {
      ++metrics_.dropped_for_timeout;
      drop(deadlines_.begin()->second);
    }
    metrics_.pending = pending_.size();
    metrics_.handshakes = handshaking_.size();
    due = next_due(now, /*is_stuck=*/!has_served);
  }
}

Instant Acceptor::Loop::next_due(Instant now, bool is_stuck) const {
  Instant due = deadlines_.empty() ? now + 1h : deadlines_.begin()->first;
  for (const Port& port : ports_) due = std::min(due, port.accept_at);
  if (unread_queue_.empty() && started_queue_.empty()) return due;
  // Poll while stuck: no event tells us when an accepted connection has been taken.
  return std::min(due, is_stuck ? now + 1ms : now);
}

void Acceptor::Loop::wait_for_input(Instant until) {
  const Duration left = std::max<Duration>(until - Instant::clock::now(), 0s);
  epoll_event events[1024];
  const int count =
      epoll_wait(*epoll_, events, std::size(events), std::chrono::ceil<std::chrono::milliseconds>(left).count());
  for (int index = 0; index < count; ++index) {
    const Id id = events[index].data.u64;
    if (id < ports_.size()) {
      ports_[id].accept_at = Instant();
    } else if (const auto found = pending_.find(id); found != pending_.end()) {
      PendingConnection& pending = found->second;
      const bool is_new = pending.begun_at == kNever;
      (is_new ? unread_queue_ : started_queue_).add(pending.accepted.source, id);
      // The timeout is suspended while the connection waits to be served, since that delay is not the client's fault.
      if (is_new) set_deadline(id, pending, kNever);
    }
  }
}

void Acceptor::Loop::accept_from(Port& port, Instant now) {
  for (int count = 0; count < kAcceptsPerPass; ++count) {
    os::Endpoint from{.length = sizeof from.storage};
    os::Descriptor socket(accept4(*port.listener.socket, reinterpret_cast<sockaddr*>(&from.storage), &from.length,
                                  SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket && errno == ECONNABORTED) continue;
    if (!socket) {
      // When out of descriptors or memory, leave connections in the kernel's queue for a while.
      const bool is_failure = errno != EAGAIN;
      metrics_.accept_failures += is_failure;
      port.accept_at = is_failure ? now + kAcceptPause : kNever;
      return;
    }
    const Id id = ++last_id_;
    if (!watch(EPOLL_CTL_ADD, *socket, EPOLLIN | EPOLLONESHOT, id)) continue;
    const Source source = source_of(&port - ports_.data(), from);
    PendingConnection& pending = pending_[id];
    pending = {{.socket = std::move(socket), .source = source}};
    set_deadline(id, pending, now + options_.timeout);
    all_pending_.add(source, id);
    if (!port.listener.tls && port.listener.check_first_message({}) == FirstMessage::complete) hand_over(id, pending);
    make_room();
  }
}

/// Evicts pending connections beyond the capacity. Accepted connections that have not been taken hold descriptors too,
/// but serve_one() keeps them to about half of the capacity.
void Acceptor::Loop::make_room() {
  std::size_t room = options_.capacity();
  for (const Port& port : ports_) room -= std::min<std::size_t>(room, *port.untaken);
  while (pending_.size() > room) {
    ++metrics_.evicted;
    drop(all_pending_.first_to_drop());
  }
}

/// Returns whether any connection was served.
bool Acceptor::Loop::serve(Instant now) {
  bool has_served = false;
  for (int step = 0; step < kStepsPerPass && !(unread_queue_.empty() && started_queue_.empty()); ++step) {
    // A handshake needs one step from the unread queue and up to two from the other, which is therefore served twice.
    for (BySource* queue : {&started_queue_, &started_queue_, &unread_queue_})
      if (!queue->empty()) has_served |= serve_one(*queue, now);
    if (Instant::clock::now() - now >= kLongestPass) break;
  }
  return has_served;
}

bool Acceptor::Loop::serve_one(BySource& queue, Instant now) {
  const Id id = queue.next_to_serve();
  PendingConnection& pending = pending_.at(id);
  AcceptedConnection& accepted = pending.accepted;
  const Port& port = port_of(pending);
  if (*port.untaken >= std::min(kMostUntaken, options_.capacity() / (2 * ports_.size()) + 1)) return false;
  if (port.listener.tls && !accepted.tls) {
    if (queue.size() > kLongQueue && has_hung_up(accepted.socket)) {
      drop(id);
      return true;
    }
    if (!make_room_for_handshake(accepted.source, now)) return false;
    accepted.tls = std::make_unique<tls::Stream>(port.listener.tls);
    handshaking_.add(accepted.source, id);
  }
  if (pending.begun_at == kNever) {
    pending.begun_at = now;
    set_deadline(id, pending, now + options_.timeout);
  }
  queue.remove(accepted.source, id);
  read(id, pending);
  return true;
}

bool Acceptor::Loop::make_room_for_handshake(const Source& source, Instant now) {
  if (handshaking_.size() < options_.most_handshakes) return true;
  const Id id = handshaking_.first_to_drop();
  const PendingConnection& other = pending_.at(id);
  if (now - other.begun_at < options_.grace && !handshaking_.has_clearly_fewer(source, other.accepted.source))
    return false;
  ++metrics_.evicted;
  drop(id);
  return true;
}

/// Takes one step of the handshake or the first message, and then drops the connection, hands it over or waits for
/// more.
void Acceptor::Loop::read(Id id, PendingConnection& pending) {
  AcceptedConnection& accepted = pending.accepted;
  tls::Stream* const tls = accepted.tls.get();
  const int socket = *accepted.socket;
  input_.clear();
  const ssize_t count =
      tls ? tls->receive(socket, input_, kReadBytes) : ::recv(socket, input_.room(kReadBytes), kReadBytes, 0);
  const bool is_over = count == 0 || (count < 0 && errno != EAGAIN && errno != EINTR);
  if (count > 0 && !tls) input_.commit(count);
  if (count > 0) pending.bytes_read += count;
  accepted.bytes += input_.view();

  if (tls) {
    if (is_over && !tls->failure().empty()) on_tls_failure(pending);
    // A new socket's buffer holds all that a handshake sends, so there is no need ever to wait for room in it.
    Buffer nothing;
    tls->send(socket, nothing);
    if (!tls->outgoing().empty()) return drop(id);
  }
  if (is_over) return drop(id);

  const bool can_carry_data = !tls || tls->is_established() || !accepted.bytes.empty();
  const FirstMessage first_message =
      can_carry_data ? port_of(pending).listener.check_first_message(accepted.bytes) : FirstMessage::incomplete;
  if (first_message == FirstMessage::complete) return hand_over(id, pending);
  if (first_message == FirstMessage::garbage || pending.bytes_read > kMostBytes) {
    ++metrics_.dropped_for_bad_input;
    return drop(id);
  }
  if (!watch(EPOLL_CTL_MOD, socket, EPOLLIN | EPOLLONESHOT, id)) drop(id);
}

void Acceptor::Loop::hand_over(Id id, PendingConnection& pending) {
  const Port& port = port_of(pending);
  watch(EPOLL_CTL_DEL, *pending.accepted.socket, 0, id);
  ++*port.untaken;
  std::shared_ptr<AcceptedConnection> accepted(new AcceptedConnection(std::move(pending.accepted)),
                                               [untaken = port.untaken](AcceptedConnection* taken) {
                                                 delete taken;
                                                 --*untaken;
                                               });
  drop(id);
  port.listener.on_accepted(std::move(accepted));
}

void Acceptor::Loop::on_tls_failure(PendingConnection& pending) {
  const Listener& listener = port_of(pending).listener;
  tls::Stream& tls = *pending.accepted.tls;
  ++metrics_.tls_failures;
  if (const auto message =
          tls_log_limiter_.pass("with " + listener.client_kind + ": " + tls.failure(), Instant::clock::now()))
    os::log("tls_failed", *message);
  if (tls.peer_is_plain()) tls.outgoing().append(listener.reply_to_plaintext);
}

bool Acceptor::Loop::watch(int operation, int descriptor, std::uint32_t events, Id id) {
  epoll_event event{.events = events, .data = {.u64 = id}};
  return epoll_ctl(*epoll_, operation, descriptor, &event) == 0;
}

void Acceptor::Loop::set_deadline(Id id, PendingConnection& pending, Instant deadline) {
  deadlines_.erase({pending.deadline, id});
  pending.deadline = deadline;
  if (deadline != kNever) deadlines_.emplace(deadline, id);
}

void Acceptor::Loop::drop(Id id) {
  PendingConnection& pending = pending_.at(id);
  set_deadline(id, pending, kNever);
  const Source& source = pending.accepted.source;
  for (BySource* set : {&all_pending_, &handshaking_, &unread_queue_, &started_queue_}) set->remove(source, id);
  pending_.erase(id);
}

Acceptor::Acceptor(std::vector<Listener> listeners, Options options, Metrics& metrics)
    : loop_(std::make_unique<Loop>(std::move(listeners), std::move(options), metrics)) {}

Acceptor::~Acceptor() = default;

}  // namespace weir::accept
