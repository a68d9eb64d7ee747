#include "runtime/loop/event_loop.h"

#include <fmt/core.h>

#include "runtime/os/process.h"
#include "runtime/os/wait.h"

namespace weir::loop {
namespace {

/// A turn this long may make peers suspect that the broker is dead, so it is logged.
constexpr Duration kStall = 200ms;

/// An event waits for several turns on its way, so their cost makes none of those waits longer than half a millisecond.
std::size_t most_cost_of_a_turn(Duration linger) {
  const double factor = std::clamp<double>(500.0us / std::max<Duration>(linger, 1us), 1.0, 2.0);
  return static_cast<std::size_t>(factor * factor);
}

}  // namespace

EventLoop::EventLoop(const net::TcpNetwork::Options& network)
    : network_(inbox_, network), linger_(network.linger), most_cost_of_a_turn_(most_cost_of_a_turn(network.linger)) {}

void EventLoop::stop() {
  stopping_ = true;
  inbox_.notify();
}

void EventLoop::run(Protocol& protocol) {
  for (Instant due; !stopping_;) due = turn(protocol, due);
}

Instant EventLoop::turn(Protocol& protocol, Instant due) {
  due = std::min(due, network_.due());
  // Work that is already waiting, such as the next slice of a long job, gains nothing from a pause.
  if (pollfd inbox{inbox_.event_fd(), POLLIN}; std::min(due, linger_.next()) > last_turn_ended_)
    os::wait_for_any({&inbox, 1}, linger_.next());
  const bool has_tasks = network_.wait(due);
  if (has_tasks) inbox_.clear_notification();
  const Instant start = Instant::clock::now();
  if (contention_.wants_sample(start)) contention_.on_sample(start, thread_times_.read());
  network_.set_slowdown(slowdown());
  const std::uint64_t calls_before = network_.calls_for_peers();
  protocol.begin_turn(start);
  if (has_tasks) inbox_.run_all();
  if (!has_tasks && !network_.was_notified()) protocol.note_only_input();
  network_.report_input(protocol);
  const Instant read = Instant::clock::now();
  const Instant next = protocol.end_turn();
  const Instant worked = Instant::clock::now();
  network_.send_output(worked);
  const Instant end = Instant::clock::now();
  const Duration taken = end - start;
  last_turn_ended_ = end;
  linger_.on_batch(start, slowdown() * std::clamp<std::size_t>((network_.calls_for_peers() - calls_before) * 2 / 3, 1,
                                                               most_cost_of_a_turn_));
  turns_.record(taken);
  turns_by_time_.record(taken, taken / 1us);
  time_on_input_ += read - start;
  time_on_output_ += end - worked;
  if (taken > kStall) {
    os::log("long_turn", fmt::format("{} ms: {} on input, {} on work, the rest on output", taken / 1ms,
                                     (read - start) / 1ms, (worked - read) / 1ms));
  }
  return next;
}

}  // namespace weir::loop
