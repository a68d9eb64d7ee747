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
/// Of a handshake and an opening message together. It bounds both the memory and the work that a caller can cause.
constexpr std::size_t kMostBytes = 48 << 10;
/// A port's callers are not served while so many of its arrivals have not been taken.
constexpr std::size_t kMostUntaken = 512;
/// With so many in line, some will have given up, and it pays to look before doing the work of a handshake.
constexpr std::size_t kLongLine = 64;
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
    /// Shared with each arrival, since one may outlive the acceptor.
    std::shared_ptr<std::atomic<std::size_t>> untaken = std::make_shared<std::atomic<std::size_t>>();
    Instant accept_at = kNever;  ///< Set while callers may be waiting in the kernel's queue.
  };
  struct Caller {
    Arrival arrival;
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
  bool serve_one(BySource& line, Instant now);
  bool make_room_for_handshake(const Source& source, Instant now);
  void read(Id id, Caller& caller);
  void hand_over(Id id, Caller& caller);
  void on_tls_failure(Caller& caller);
  bool watch(int operation, int descriptor, std::uint32_t events, Id id);
  void set_deadline(Id id, Caller& caller, Instant deadline);
  void drop(Id id);
  Port& port_of(const Caller& caller) { return ports_[caller.arrival.source.front()]; }

  const Options options_;
  Metrics& metrics_;
  std::vector<Port> ports_;
  os::Descriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  os::Inbox stop_bell_;
  std::atomic<bool> is_stopping_ = false;

  /// To epoll, a port is known by its index, the bell by the number after, and callers by all higher numbers.
  Id last_id_;
  std::map<Id, Caller> callers_;
  std::set<std::pair<Instant, Id>> deadlines_;
  BySource everyone_, handshaking_;
  /// Those with bytes to read. Callers that we have heard before have their own line, so that handshakes get finished.
  BySource first_line_, later_line_;
  Buffer input_;
  os::LogLimiter tls_complaints_;
  std::thread thread_;
};

Acceptor::Loop::Loop(std::vector<Listener> listeners, Options options, Metrics& metrics)
    : options_(std::move(options)), metrics_(metrics), last_id_(listeners.size()) {
  WEIR_CHECK(epoll_ && watch(EPOLL_CTL_ADD, stop_bell_.bell(), EPOLLIN, last_id_));
  for (Listener& listener : listeners) {
    WEIR_CHECK(watch(EPOLL_CTL_ADD, *listener.socket, EPOLLIN | EPOLLET, ports_.size()));
    ports_.push_back({std::move(listener)});
  }
  thread_ = std::thread([this] { run(); });
}

Acceptor::Loop::~Loop() {
  is_stopping_ = true;
  stop_bell_.ring();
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
      ++metrics_.dropped_for_silence;
      drop(deadlines_.begin()->second);
    }
    metrics_.waiting = callers_.size();
    due = next_due(now, /*is_stuck=*/!has_served);
  }
}

Instant Acceptor::Loop::next_due(Instant now, bool is_stuck) const {
  Instant due = deadlines_.empty() ? now + 1h : deadlines_.begin()->first;
  for (const Port& port : ports_) due = std::min(due, port.accept_at);
  if (first_line_.empty() && later_line_.empty()) return due;
  // Poll while stuck: no event tells us when an arrival has been taken.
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
    } else if (const auto found = callers_.find(id); found != callers_.end()) {
      Caller& caller = found->second;
      const bool is_new = caller.begun_at == kNever;
      (is_new ? first_line_ : later_line_).add(caller.arrival.source, id);
      // The wait for its first turn is not the caller's fault, however long a crowd makes it.
      if (is_new) set_deadline(id, caller, kNever);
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
      // When out of descriptors or memory, leave the callers in the kernel's queue for a while.
      const bool is_failure = errno != EAGAIN;
      metrics_.accept_failures += is_failure;
      port.accept_at = is_failure ? now + kAcceptPause : kNever;
      return;
    }
    const Id id = ++last_id_;
    if (!watch(EPOLL_CTL_ADD, *socket, EPOLLIN | EPOLLONESHOT, id)) continue;
    const Source source = source_of(&port - ports_.data(), from);
    Caller& caller = callers_[id] = {{.socket = std::move(socket), .source = source}};
    set_deadline(id, caller, now + options_.patience);
    everyone_.add(source, id);
    if (!port.listener.tls && port.listener.judge({}) == Opening::complete) hand_over(id, caller);
    make_room();
  }
}

/// Arrivals that have not been taken hold descriptors too, but are kept to half of the room.
void Acceptor::Loop::make_room() {
  std::size_t room = options_.capacity();
  for (const Port& port : ports_) room -= std::min<std::size_t>(room, *port.untaken);
  while (callers_.size() > room) {
    ++metrics_.evicted;
    drop(everyone_.first_to_drop());
  }
}

/// Returns whether anyone was served.
bool Acceptor::Loop::serve(Instant now) {
  bool has_served = false;
  for (int step = 0; step < kStepsPerPass && !(first_line_.empty() && later_line_.empty()); ++step) {
    // A handshake takes one step from the first line and one or two from the other, which must keep up.
    for (BySource* line : {&later_line_, &later_line_, &first_line_})
      if (!line->empty()) has_served |= serve_one(*line, now);
    if (Instant::clock::now() - now >= kLongestPass) break;
  }
  return has_served;
}

bool Acceptor::Loop::serve_one(BySource& line, Instant now) {
  const Id id = line.next_to_serve();
  Caller& caller = callers_.at(id);
  Arrival& arrival = caller.arrival;
  const Port& port = port_of(caller);
  if (*port.untaken >= std::min(kMostUntaken, options_.capacity() / (2 * ports_.size()) + 1)) return false;
  if (port.listener.tls && !arrival.tls) {
    if (line.size() > kLongLine && has_hung_up(arrival.socket)) {
      drop(id);
      return true;
    }
    if (!make_room_for_handshake(arrival.source, now)) return false;
    arrival.tls = std::make_unique<tls::Stream>(port.listener.tls);
    handshaking_.add(arrival.source, id);
  }
  if (caller.begun_at == kNever) {
    caller.begun_at = now;
    set_deadline(id, caller, now + options_.patience);
  }
  line.remove(arrival.source, id);
  read(id, caller);
  return true;
}

bool Acceptor::Loop::make_room_for_handshake(const Source& source, Instant now) {
  if (handshaking_.size() < options_.most_handshakes) return true;
  const Id id = handshaking_.first_to_drop();
  const Caller& other = callers_.at(id);
  if (now - other.begun_at < options_.grace && !handshaking_.has_clearly_fewer(source, other.arrival.source))
    return false;
  ++metrics_.evicted;
  drop(id);
  return true;
}

/// Takes one step of the caller's handshake or opening message. Then the caller is dropped, handed over or watched.
void Acceptor::Loop::read(Id id, Caller& caller) {
  Arrival& arrival = caller.arrival;
  tls::Stream* const tls = arrival.tls.get();
  const int socket = *arrival.socket;
  input_.clear();
  const ssize_t count =
      tls ? tls->receive(socket, input_, kReadBytes) : ::recv(socket, input_.room(kReadBytes), kReadBytes, 0);
  const bool is_over = count == 0 || (count < 0 && errno != EAGAIN && errno != EINTR);
  if (count > 0 && !tls) input_.commit(count);
  if (count > 0) caller.bytes_read += count;
  arrival.bytes += input_.view();

  if (tls) {
    if (is_over && !tls->failure().empty()) on_tls_failure(caller);
    // A new socket's buffer holds all that a handshake sends, so there is no need ever to wait for room in it.
    Buffer nothing;
    tls->send(socket, nothing);
    if (!tls->outgoing().empty()) return drop(id);
  }
  if (is_over) return drop(id);

  const bool may_speak = !tls || tls->is_established() || !arrival.bytes.empty();
  const Opening opening = may_speak ? port_of(caller).listener.judge(arrival.bytes) : Opening::incomplete;
  if (opening == Opening::complete) return hand_over(id, caller);
  if (opening == Opening::garbage || caller.bytes_read > kMostBytes) {
    ++metrics_.dropped_for_garbage;
    return drop(id);
  }
  if (!watch(EPOLL_CTL_MOD, socket, EPOLLIN | EPOLLONESHOT, id)) drop(id);
}

void Acceptor::Loop::hand_over(Id id, Caller& caller) {
  const Port& port = port_of(caller);
  watch(EPOLL_CTL_DEL, *caller.arrival.socket, 0, id);
  ++*port.untaken;
  std::shared_ptr<Arrival> arrival(new Arrival(std::move(caller.arrival)), [untaken = port.untaken](Arrival* taken) {
    delete taken;
    --*untaken;
  });
  drop(id);
  port.listener.on_arrival(std::move(arrival));
}

void Acceptor::Loop::on_tls_failure(Caller& caller) {
  const Listener& listener = port_of(caller).listener;
  tls::Stream& tls = *caller.arrival.tls;
  ++metrics_.tls_failures;
  if (const auto line = tls_complaints_.pass("with " + listener.caller + ": " + tls.failure(), Instant::clock::now()))
    os::log("tls_failed", *line);
  if (tls.peer_is_plain()) tls.outgoing().append(listener.answer_to_plain);
}

bool Acceptor::Loop::watch(int operation, int descriptor, std::uint32_t events, Id id) {
  epoll_event event{.events = events, .data = {.u64 = id}};
  return epoll_ctl(*epoll_, operation, descriptor, &event) == 0;
}

void Acceptor::Loop::set_deadline(Id id, Caller& caller, Instant deadline) {
  deadlines_.erase({std::exchange(caller.deadline, deadline), id});
  if (deadline != kNever) deadlines_.emplace(deadline, id);
}

void Acceptor::Loop::drop(Id id) {
  Caller& caller = callers_.at(id);
  set_deadline(id, caller, kNever);
  const Source& source = caller.arrival.source;
  for (BySource* set : {&everyone_, &handshaking_, &first_line_, &later_line_}) set->remove(source, id);
  callers_.erase(id);
}

Acceptor::Acceptor(std::vector<Listener> listeners, Options options, Metrics& metrics)
    : loop_(std::make_unique<Loop>(std::move(listeners), std::move(options), metrics)) {}

Acceptor::~Acceptor() = default;

}  // namespace weir::accept
