#include "runtime/loop/event_loop.h"

#include <fmt/core.h>

#include "base/waits.h"
#include "runtime/os/process.h"
#include "runtime/os/try_thread.h"
#include "runtime/os/wait.h"

namespace weir::loop {
namespace {

/// A turn this long may make peers suspect that the broker is dead, so it is logged.
constexpr Duration kStall = 200ms;
/// Starting a thread takes as long as a few turns, so it is kept through short pauses.
#ifdef WEIR_SANITIZED
constexpr Duration kIdleAfter = 1h;  // Most tests are nearly idle, and a sanitizer would then see only one thread.
#else
constexpr Duration kIdleAfter = 1s;
#endif

}  // namespace

EventLoop::EventLoop(const net::TcpNetwork::Options& network) : network_(main_.inbox, network) {
  main_.thread_times.emplace();
}

EventLoop::~EventLoop() { stop_transit(); }

void EventLoop::stop() {
  stopping_ = true;
  main_.inbox.notify();
}

void EventLoop::Side::notify() {
  if (!has_news.exchange(true)) news.notify();
}

// ---- The two threads ----

void EventLoop::run(Protocol& protocol) {
  bool was_busy = false;
  for (Instant due; !stopping_;) {
    due = turn(protocol, due);
    const bool is_busy = last_busy_.load() > Instant::clock::now() - kIdleAfter;
    if (is_busy == was_busy || (is_busy && !protocol.allows_transit_thread())) continue;
    was_busy = is_busy;
    if (is_busy)
      start_transit(protocol);
    else
      stop_transit();
    main_.inbox.notify();
  }
  stop_transit();
}

Instant EventLoop::turn(Protocol& protocol, Instant due) {
  try {
    return turn(has_two_threads_ ? Turn::shard : Turn::whole, protocol, due);
  } catch (...) {
    stop_transit();
    throw;
  }
}

void EventLoop::start_transit(Protocol& protocol) {
  has_two_threads_ = true;
  is_transit_stopping_ = false;
  network_.use_lock(this);
  const auto start = [&] { transit_thread_ = std::thread([this, &protocol] { run_transit(protocol); }); };
  if (!os::try_to_start_thread(start)) stop_transit();
}

void EventLoop::stop_transit() {
  is_transit_stopping_ = true;
  transit_.inbox.notify();
  if (transit_thread_.joinable()) transit_thread_.join();
  transit_.contention = {};
  has_two_threads_ = false;
  network_.use_lock(nullptr);
}

void EventLoop::run_transit(Protocol& protocol) {
  os::name_this_thread("weir-transit");
  transit_.thread_times.emplace();
  try {
    for (Instant due; !is_transit_stopping_;) due = turn(Turn::transit, protocol, due);
  } catch (...) {
    main_.inbox.notify();  // Its next turn throws the same.
  }
}

void EventLoop::take_lock() {
  const Instant began = Instant::clock::now();
  lock_.lock(time_to_spin_.load(std::memory_order_relaxed));
  times_.on_lock += Instant::clock::now() - began;
}

void EventLoop::lock() {
  if (has_two_threads_) take_lock();
}

/// What the shard has written for peers need not wait for the end of its turn.
void EventLoop::unlock() {
  if (!has_two_threads_) return;
  const bool has_news = network_.due(Turn::transit) != kNever;
  lock_.unlock();
  if (has_news) transit_.notify();
}

// ---- A turn ----

bool EventLoop::wait(Turn turn, Instant due) {
  Side& side = side_of(turn);
  std::vector<pollfd>& awaited = side.awaited;
  awaited.assign({{side.inbox.event_fd(), POLLIN}});
  if (turn == Turn::whole) awaited.push_back({transit_.inbox.event_fd(), POLLIN});
  // Work that is already waiting, such as the next slice of a long job, gains nothing from a rest. The shard's rest is
  // long, so it also ends for a timer.
  const Instant now = Instant::clock::now();
  if (network_.have_sockets_work(turn)) due = now;
  const Instant rests_until = turn == Turn::shard ? std::min(due, side.rests_until) : side.rests_until;
  if (std::min(due, rests_until) > now) os::wait_for_any(awaited, rests_until);

  const std::size_t news = awaited.size();
  awaited.push_back({side.news.event_fd(), POLLIN});
  network_.add_descriptors(turn, awaited);
  const bool have_sockets_news = network_.have_sockets_news(turn);
  os::wait_for_any(awaited, have_sockets_news ? now : due);
  if (awaited.front().revents) side.inbox.clear_notification();
  if (turn == Turn::whole && awaited[1].revents) transit_.inbox.clear_notification();
  if (awaited[news].revents) {
    side.news.clear_notification();
    side.has_news = false;
  }
  return have_sockets_news || std::ranges::any_of(std::span(awaited).first(news + 1), &pollfd::revents);
}

Instant EventLoop::turn(Turn turn, Protocol& protocol, Instant due) {
  Side& side = side_of(turn);
  const bool was_notified = wait(turn, due);
  const Instant woke = Instant::clock::now();
  network_.read_sockets(turn, side.awaited);

  take_lock();
  std::unique_lock guard(lock_, std::adopt_lock);
  Instant start = Instant::clock::now();
  while (turn == Turn::transit && !is_transit_stopping_ && !protocol.may_take_transit_turn(start)) {
    guard.unlock();
    main_.notify();
    std::this_thread::sleep_for(waits::turn);
    guard.lock();
    start = Instant::clock::now();
  }
  if (failure_) std::rethrow_exception(failure_);
  record_last_turn(side, start);
  time_to_spin_.store(os::time_to_spin(slowdown()), std::memory_order_relaxed);
  Instant next, read;
  try {
    protocol.begin_turn(turn, start);
    if (turn != Turn::transit && side.awaited.front().revents) side.inbox.run_all();
    if (!was_notified) protocol.note_only_input();
    network_.set_pace(slowdown(), protocol.wait(waits::round));
    network_.report_input(turn, protocol);
    read = Instant::clock::now();
    next = protocol.end_turn();
  } catch (...) {
    failure_ = std::current_exception();
    throw;
  }
  const Instant worked = Instant::clock::now();
  if (turn == Turn::shard) transit_.notify();
  network_.hand_over_output(turn, worked);
  next = std::min(next, network_.due(turn));
  side.rests_until = woke + protocol.wait(turn == Turn::shard ? waits::round : waits::turn);
  const Turn other = turn == Turn::shard ? Turn::transit : Turn::shard;
  const bool has_news = (turn == Turn::transit && protocol.take_news_for_shard()) ||
                        (turn != Turn::whole && network_.due(other) == Instant());
  guard.unlock();

  if (has_news) side_of(other).notify();
  network_.write_sockets(turn);
  const Instant end = Instant::clock::now();
  side.took = end - woke;
  side.on_input = read - woke;
  side.on_output = end - worked;
  if (side.rests_until > woke || side.took > waits::round) last_busy_ = end;
  if (side.took > kStall) {
    os::log("long_turn", fmt::format("{} ms: {} on input, {} on work, the rest on output", side.took / 1ms,
                                     side.on_input / 1ms, (worked - read) / 1ms));
  }
  return next;
}

void EventLoop::record_last_turn(Side& side, Instant now) {
  if (side.contention.wants_sample(now)) side.contention.on_sample(now, side.thread_times->read());
  if (side.took == Duration{}) return;
  times_.turns.record(side.took);
  times_.turns_by_time.record(side.took, side.took / 1us);
  times_.on_input += side.on_input;
  times_.on_output += side.on_output;
}

}  // namespace weir::loop
