#include "client/reactor.h"

#include <openssl/crypto.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <atomic>
#include <system_error>
#include <utility>

#include "base/prefetch.h"
#include "client/threads.h"

namespace weir::client {
namespace {

/// This is small enough that alarms and the caller's own work are not kept waiting.
constexpr int kEventsPerPoll = 256;
constexpr std::size_t kActorBytes = 256;
constexpr Duration kLongestSleep = 1h;

/// The reactor whose own thread this is, if any.
thread_local Reactor* own_reactor = nullptr;
/// A callback may poll another Loop, so turns can be nested. This is the innermost.
thread_local Reactor::Actor* actor_in_turn = nullptr;

Instant now() { return std::chrono::steady_clock::now(); }

int checked(int result, const char* call) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), call);
  return result;
}

/// Otherwise OpenSSL would do that as the thread ends, and a fork could come while it held its locks.
void free_threads_tls_state() {
  const ForkGuard guard;
  OPENSSL_thread_stop();
}

/// epoll_wait() counts in milliseconds, which is too coarse to pace a feed.
int wait_for_events(int epoll, std::span<epoll_event> events, Duration timeout) {
  static std::atomic<bool> has_pwait2 = true;
  if (timeout > 0s) {
    const timespec time{timeout / 1s, (timeout % 1s) / 1ns};
    if (has_pwait2) {
      const int count = ::epoll_pwait2(epoll, events.data(), events.size(), &time, nullptr);
      if (count >= 0 || errno == EINTR) return count;
      has_pwait2 = false;
    }
    pollfd readable{epoll, POLLIN};
    ::ppoll(&readable, 1, &time, nullptr);
  }
  return ::epoll_wait(epoll, events.data(), events.size(), 0);
}

}  // namespace

Reactor::Reactor() : epoll_(checked(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

Reactor::~Reactor() {
  if (wakeup_fd_ >= 0) ::close(wakeup_fd_);
  ::close(epoll_);
}

/// exit() destroys its caller's thread-local objects before it runs any handler, so this learns of it in time.
struct Reactor::ExitWatch {
  ~ExitWatch() {
    if (!reactor || reactor->is_inherited()) return;
    const Lock held = reactor->lock();
    reactor->has_exited_ = true;
    reactor->progress_.notify_all();
  }

  std::shared_ptr<Reactor> reactor;
};

void Reactor::start_thread(const std::shared_ptr<Reactor>& reactor) {
  reactor->wakeup_fd_ = checked(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd");
  epoll_event event{EPOLLIN | EPOLLET,
                    {.fd = reactor->wakeup_fd_}};  // Each write is an edge, so it need never be read.
  checked(::epoll_ctl(reactor->epoll_, EPOLL_CTL_ADD, reactor->wakeup_fd_, &event), "epoll_ctl");
  const auto watcher = std::make_shared<std::jthread>();
  const auto run = [reactor, watcher](const std::stop_token&) {
    own_reactor = reactor.get();
    thread_local ExitWatch exit_watch;
    exit_watch.reactor = reactor;
    const auto stopping = [&] {
      const Lock held = reactor->lock();
      return reactor->stopping_;
    };
    while (!stopping()) reactor->poll(kLongestSleep);
    own_reactor = nullptr;
    exit_watch.reactor.reset();
    *watcher = {};  // This joins it.
    free_threads_tls_state();
  };
  reactor->threaded_ = true;
  try {
    *watcher = start_library_thread(std::bind_front(&Reactor::watch_for_long_turns, reactor.get()));
    reactor->thread_ = start_library_thread(run);
  } catch (const std::system_error&) {
    reactor->threaded_ = false;  // There is no thread to stop.
    throw;
  }
}

void Reactor::watch_for_long_turns(const std::stop_token& stop) {
  std::condition_variable_any alarm;
  for (Lock held(mutex_); !alarm.wait_for(held, stop, kLongTurn, [&stop] { return stop.stop_requested(); });)
    if (in_turn_ && !has_exited_ && now() - turn_began_ >= kLongTurn) running_->work_during_callback(now());
  free_threads_tls_state();
}

void Reactor::stop_thread() {
  if (!threaded_) return;
  Lock held = lock();
  stopping_ = true;
  wake_thread();
  const bool must_not_wait = (leaves_callbacks_running_ && in_callback_) || has_exited_;
  held.unlock();
  const WaitEdge edge(callers_wait_node(), wait_node_);
  if (edge.may_wait() && !must_not_wait)
    thread_.join();
  else
    thread_.detach();
}

WaitNode* Reactor::callers_wait_node() { return own_reactor ? &own_reactor->wait_node_ : nullptr; }

bool Reactor::runs_elsewhere() const { return threaded_ && own_reactor != this; }

Reactor::Unlocked::Unlocked(Reactor& reactor)
    : reactor_(own_reactor == &reactor && !reactor.in_callback_ ? &reactor : nullptr) {
  if (!reactor_) return;
  reactor_->in_callback_ = true;
  reactor_->mutex_.unlock();
}

Reactor::Unlocked::~Unlocked() {
  if (!reactor_) return;
  reactor_->mutex_.lock();
  reactor_->in_callback_ = false;
  ++reactor_->callbacks_finished_;
  if (reactor_->waiting_for_callback_ > 0) reactor_->progress_.notify_all();
}

void Reactor::wait_for_callback(Lock& lock) {
  if (!in_callback_ || !runs_elsewhere()) return;
  const WaitEdge edge(callers_wait_node(), wait_node_);
  if (!edge.may_wait()) return;
  ++waiting_for_callback_;
  progress_.wait(lock, [this, before = callbacks_finished_] { return callbacks_finished_ != before || has_exited_; });
  --waiting_for_callback_;
}

void Reactor::wake_thread() {
  asleep_ = false;
  ::eventfd_write(wakeup_fd_, 1);
}

Reactor::Actor* Reactor::callers_actor() { return actor_in_turn; }

/// A callback must not wait for another client's thread either, whose own callback might be waiting for this one.
bool Reactor::may_wait() const { return threaded_ ? !actor_in_turn && !is_inherited() && !has_exited_ : !in_turn_; }

bool Reactor::wait(Lock& lock, Duration timeout, const std::function<bool()>& done) {
  const Instant start = now();
  while (!done()) {
    const Duration left = std::min(timeout - (now() - start), kLongestSleep);
    if (left <= 0s || !may_wait()) return false;
    if (threaded_)
      progress_.wait_for(lock, left);
    else
      poll(left);
  }
  return true;
}

Duration Reactor::idle_for() const {
  if (!awake_.empty()) return 0s;
  const Instant due = std::min(alarms_.empty() ? kNever : alarms_.begin()->alarm_, dial_queue_.due()), time = now();
  return std::clamp(due, time, time + kLongestSleep) - time;
}

void Reactor::poll(Duration timeout) {
  Lock held = lock();
  if (in_turn_) return;
  if (!threaded_) fork_depth_ = fork_depth();
  if (timeout > 0s) timeout = std::min(timeout, idle_for());

  epoll_event events[kEventsPerPoll];
  asleep_ = threaded_;
  if (threaded_) held.unlock();
  const int count = wait_for_events(epoll_, events, timeout);
  if (threaded_) held.lock();
  asleep_ = false;

  const std::span ready(events, std::max(count, 0));
  for (const epoll_event& event : ready) prefetch(watcher_of(event.data.fd), kActorBytes);
  for (const epoll_event& event : ready) {
    // The socket may have been closed since, and its number even used again: reading it then finds nothing.
    Actor* actor = watcher_of(event.data.fd);
    if (!actor) continue;
    // A hang-up is seen only after the bytes before it have been read, which may take another turn.
    if (event.events & ~(EPOLLIN | EPOLLOUT)) report_again(event.data.fd);
    if (event.events == EPOLLOUT)
      wake(*actor);
    else
      wake_to_read(*actor, event.data.fd);
  }
  wake_alarmed();
  for (const Instant time = now(); Actor* admitted = dial_queue_.admit(time);) wake(*admitted);
  run_awake();
  if (!awake_.empty()) run_awake();  // Callbacks may have queued work for other actors.
}

/// An actor that has both something to send and something to read gets one turn, and so makes one write.
void Reactor::wake_to_read(Actor& actor, int fd) {
  if (actor.readable_fd_ >= 0) run(actor);
  if (actor.readable_fd_ >= 0 && actor.readable_fd_ != fd)
    report_again(actor.readable_fd_);  // It was not allowed to run.
  actor.readable_fd_ = fd;
  wake(actor);
}

void Reactor::wake_alarmed() {
  for (const Instant time = now(); !alarms_.empty() && alarms_.begin()->alarm_ <= time;) {
    Actor& actor = *alarms_.begin();
    const bool is_due = actor.due_ <= time;
    if (is_due) actor.due_ = kNever;
    set_alarm(actor);
    if (is_due) wake(actor);
  }
}

void Reactor::set_alarm(Actor& actor) {
  actor.set_base_hook::unlink();
  actor.alarm_ = actor.due_;
  if (actor.alarm_ != kNever) alarms_.insert(actor);
}

void Reactor::run_awake() {
  ActorList batch;  // Actors that wake meanwhile wait for the next batch, so that sockets are not starved.
  batch.swap(awake_);
  while (!batch.empty()) {
    if (const auto second = std::next(batch.begin()); second != batch.end()) {
      second->prefetch_for_turn(1);
      if (const auto third = std::next(second); third != batch.end()) third->prefetch_for_turn(0);
    }
    run(batch.front());
  }
  finish_turns();
}

void Reactor::run(Actor& actor) {
  actor.list_base_hook::unlink();
  Supervisor* const supervisor = actor.supervisor_;
  if (actor.retired_ || (supervisor && !supervisor->may_run(actor))) return;
  in_turn_ = true;
  Actor* const outer = std::exchange(actor_in_turn, &actor);
  running_ = &actor;
  turn_began_ = now();
  actor.due_ = actor.turn(turn_began_, std::exchange(actor.readable_fd_, -1));
  if (supervisor) supervisor->on_ran(now() - turn_began_);
  actor_in_turn = outer;
  in_turn_ = false;
  // An alarm that is too early is moved only when it fires, which is cheaper than moving it after every frame.
  if (actor.due_ < actor.alarm_) set_alarm(actor);
}

void Reactor::finish_turns() {
  // Destroying an actor may retire others.
  while (!retired_.empty()) std::exchange(retired_, {});
  if (threaded_) progress_.notify_all();
}

void Reactor::retire(std::unique_ptr<Actor> actor) {
  const Lock held = lock();
  actor->retired_ = true;
  if (in_turn_)
    retired_.push_back(std::move(actor));
  else
    actor.reset();
}

void Reactor::watch(int fd, Actor& actor, std::uint32_t before, std::uint32_t after) {
  if (before == after) return;
  if (watchers_.size() <= static_cast<std::size_t>(fd)) watchers_.resize(fd + 1);
  watchers_[fd] = {after ? &actor : nullptr, after};
  if (after == 0 && is_inherited()) return;
  epoll_event event{after, {.fd = fd}};
  // If this fails, for want of memory, the broker seems silent and the connection is made afresh.
  ::epoll_ctl(epoll_, !before ? EPOLL_CTL_ADD : after ? EPOLL_CTL_MOD : EPOLL_CTL_DEL, fd, &event);
}

void Reactor::report_again(int fd) {
  if (!watcher_of(fd) || !(watchers_[fd].events & EPOLLET)) return;
  epoll_event event{watchers_[fd].events, {.fd = fd}};
  ::epoll_ctl(epoll_, EPOLL_CTL_MOD, fd, &event);
}

}  // namespace weir::client
