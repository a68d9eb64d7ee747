#include "runtime/loop/event_loop.h"

#include <fmt/core.h>

#include <cmath>
#include <thread>

#include "runtime/os/process.h"

namespace weir::loop {
namespace {

constexpr std::uint64_t kInboxTag = 0;
static_assert(kInboxTag < net::TcpNetwork::kFirstTag);

/// A turn this long may make peers suspect that the broker is dead, so it is logged.
constexpr Duration kStall = 200ms;

/// An event waits for several turns but only two beats, so turns slow down less than beats do.
constexpr double kStretchOfTurns = 0.7;

}  // namespace

EventLoop::EventLoop(net::TcpNetwork::Options network, Duration pace, double strain_limit)
    : network_(poller_, inbox_, network), pacer_(pace), strain_(strain_limit) {
  WEIR_CHECK(poller_.add(inbox_.event_fd(), EPOLLIN, kInboxTag));
}

void EventLoop::stop() {
  stopping_ = true;
  inbox_.notify();
}

void EventLoop::run(Protocol& protocol) {
  for (Instant due; !stopping_;) due = turn(protocol, due);
}

bool EventLoop::rest_until(Instant end, const Protocol& protocol) {
  awaited_.clear();
  if (strain_.has_time_to_spare()) {
    for (const int socket : network_.expedited_sockets()) awaited_.push_back({socket, POLLIN});
    if (protocol.awaits_the_disk()) awaited_.push_back({inbox_.event_fd(), POLLIN});
  }
  if (awaited_.empty()) {
    std::this_thread::sleep_until(end);
    return true;
  }
  const Duration left = end - Instant::clock::now();
  const timespec timeout{left / 1s, left % 1s / 1ns};
  return left <= 0s || ppoll(awaited_.data(), awaited_.size(), &timeout, nullptr) <= 0 || Instant::clock::now() >= end;
}

Instant EventLoop::turn(Protocol& protocol, Instant due) {
  due = std::min(due, network_.due(is_early_ ? pacer_.next_turn() : Instant()));
  is_early_ = false;
  // Work that is already waiting, such as the next slice of a long job, gains nothing from a pause.
  Duration late{};
  if (due > last_turn_ended_ && pacer_.next_turn() > last_turn_ended_) {
    const Instant wake = protocol.holds_a_stream() ? pacer_.next_turn() : pacer_.next_leisurely_turn(due);
    is_early_ = !rest_until(wake, protocol);
    late = Instant::clock::now() - wake;
  }

  bool has_tasks = false;
  for (const epoll_event& event : poller_.wait(due)) {
    if (event.data.u64 == kInboxTag) {
      has_tasks = true;
    } else {
      network_.on_poll_event(event);
    }
  }
  if (has_tasks) inbox_.clear_notification();
  const Instant start = Instant::clock::now();
  protocol.begin_turn(start);
  if (has_tasks) inbox_.run_all();
  // Clients are read only in regular turns. Otherwise every reply would bring a new request and defeat the pacing.
  network_.report_input(protocol, /*from_clients=*/!is_early_);
  const Instant read = Instant::clock::now();
  const Instant next = protocol.end_turn();
  const Instant worked = Instant::clock::now();
  network_.send_output(worked);
  const Instant end = Instant::clock::now();
  const Duration taken = end - start;
  strain_.on_turn(end - last_turn_ended_, taken, late);
  last_turn_ended_ = end;
  if (!is_early_) pacer_.on_turn(start, std::pow(strain_.pressure().stretch, kStretchOfTurns));
  turns_.record(taken);
  if (taken > kStall) {
    os::log("long_turn", fmt::format("{} ms: {} on input, {} on work, the rest on output", taken / 1ms,
                                     (read - start) / 1ms, (worked - read) / 1ms));
  }
  return next;
}

}  // namespace weir::loop
