#include "server/event_loop.h"

#include <fmt/core.h>

#include <thread>

#include "os/process.h"

namespace weir::server {
namespace {

constexpr std::uint64_t kInboxTag = 0;
static_assert(kInboxTag < TcpNetwork::kFirstTag);

/// Long enough that peers may come to doubt this broker, so the log should say why.
constexpr Duration kStall = 200ms;

}  // namespace

EventLoop::EventLoop(TcpNetwork::Options network, Duration pace, double strain_limit)
    : network_(poller_, inbox_, network), pacer_(pace), strain_(strain_limit) {
  WEIR_CHECK(poller_.add(inbox_.bell(), EPOLLIN, kInboxTag));
}

void EventLoop::stop() {
  stopping_ = true;
  inbox_.ring();
}

void EventLoop::run(Protocol& protocol) {
  for (Instant due; !stopping_;) due = turn(protocol, due);
}

Instant EventLoop::turn(Protocol& protocol, Instant due) {
  due = std::min(due, network_.due());
  // Work that is already waiting, such as the next slice of a long job, gains nothing from a pause.
  Duration late{};
  if (due > last_turn_ended_ && pacer_.next_turn() > last_turn_ended_) {
    const Instant wake = protocol.holds_a_stream() ? pacer_.next_turn() : pacer_.next_leisurely_turn(due);
    std::this_thread::sleep_until(wake);
    late = Instant::clock::now() - wake;
  }

  bool has_mail = false;
  for (const epoll_event& event : poller_.wait(due)) {
    event.data.u64 == kInboxTag ? void(has_mail = true) : network_.note(event);
  }
  const Instant start = Instant::clock::now();
  protocol.begin_turn(start);
  if (has_mail) inbox_.run_all();
  network_.report_input(protocol, start);
  const Instant read = Instant::clock::now();
  const Instant next = protocol.end_turn();
  const Instant worked = Instant::clock::now();
  network_.send_output(worked);
  const Instant end = Instant::clock::now();
  const Duration taken = end - start;
  strain_.on_turn(end - std::exchange(last_turn_ended_, end), taken, late);
  pacer_.on_turn(start, (strain_.is_crowded() ? 1.5 : 1) * (strain_.is_high() ? 1.75 : 1));
  turns_.record(taken);
  if (taken > kStall) {
    os::log("long_turn", fmt::format("{} ms: {} on input, {} on work, the rest on output", taken / 1ms,
                                     (read - start) / 1ms, (worked - read) / 1ms));
  }
  return next;
}

}  // namespace weir::server
