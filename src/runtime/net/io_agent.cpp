#include "runtime/net/io_agent.h"

#include "runtime/os/process.h"
#include "runtime/os/try_thread.h"
#include "runtime/os/wait.h"

namespace weir::net {
namespace {

/// Waking, reading little from each socket, and waking the loop cost about as much as this many writes.
constexpr std::size_t kWakeUpCost = 16;

void move_reports(Reports& from, Reports& to) {
  move_all(from.list, to.list);
  move_all(from.in_sockets, to.in_sockets);
  move_all(from.in_output, to.in_output);
  to.counters += std::exchange(from.counters, {});
  to.input_delay = from.input_delay;
  to.is_urgent |= std::exchange(from.is_urgent, false);
}

}  // namespace

IoAgent::IoAgent(Port port, std::atomic<std::size_t>& open_sockets, os::Inbox& loop, Duration linger)
    : sockets_(port, open_sockets), linger_(linger), loop_(loop) {}

IoAgent::~IoAgent() {
  if (thread_.joinable()) {
    std::unique_lock lock(mutex_);
    mailbox_.is_stopping = true;
    lock.unlock();
    wanted_.notify_one();
    wake_.notify();
    thread_.join();
  }
  step(/*should_poll=*/false, /*should_read=*/false);
}

// ---- On the loop's thread ----

void IoAgent::use_thread(bool is_wanted) {
  if (!is_wanted && !is_on_thread_) return;
  if (!thread_.joinable() && !os::try_to_start_thread([this] { thread_ = std::thread(&IoAgent::run_thread, this); }))
    return;
  std::unique_lock lock(mutex_);
  if (std::exchange(mailbox_.is_thread_wanted, is_wanted) == is_wanted) return;
  if (is_wanted) is_on_thread_ = mailbox_.is_thread_running = true;
  lock.unlock();
  wanted_.notify_one();
  wake_.notify();
}

void IoAgent::send() {
  if (unsent_.empty() && !has_work()) return;
  std::unique_lock lock(mutex_);
  const bool was_empty = mailbox_.commands.empty();
  move_all(unsent_, mailbox_.commands);
  lock.unlock();
  if (!is_on_thread_) {
    if (step(/*should_poll=*/false, /*should_read=*/false)) loop_.notify();
  } else if (was_empty) {
    wake_.notify();
  }
}

Reports& IoAgent::collect(bool is_descriptor_readable) {
  if (is_on_thread_) {
    const std::lock_guard lock(mutex_);
    is_on_thread_ = mailbox_.is_thread_running;
    // The thread may have left commands, and input that it had not looked for.
    is_descriptor_readable = true;
  }
  if (!is_on_thread_ && (is_descriptor_readable || sockets_.has_work()))
    step(is_descriptor_readable, /*should_read=*/true);
  collected_.counters = {};
  const std::lock_guard lock(mutex_);
  move_reports(mailbox_.reports, collected_);
  return collected_;
}

// ---- On either thread ----

bool IoAgent::step(bool should_poll, bool should_read) {
  const Instant began = Instant::clock::now();
  std::unique_lock lock(mutex_);
  applying_.swap(mailbox_.commands);
  lock.unlock();
  sockets_.apply(applying_, reporting_);
  applying_.clear();
  if (should_poll) sockets_.poll(reporting_);
  sockets_.write(reporting_);
  if (should_read) sockets_.read(reporting_);
  reporting_.counters.busy += Instant::clock::now() - began;

  lock.lock();
  const bool must_notify = reporting_.is_urgent && !mailbox_.reports.is_urgent;
  move_reports(reporting_, mailbox_.reports);
  return must_notify;
}

// ---- On its own thread ----

void IoAgent::run_thread() {
  os::name_this_thread("weir-io");
  while (wait_until_wanted()) {
    linger_.on_batch(Instant::clock::now(), kWakeUpCost);
    if (step(/*should_poll=*/true, /*should_read=*/true)) loop_.notify();
    if (!sockets_.has_work()) wait_for_work();
  }
}

bool IoAgent::wait_until_wanted() {
  std::unique_lock lock(mutex_);
  while (!mailbox_.is_thread_wanted && !mailbox_.is_stopping) {
    if (std::exchange(mailbox_.is_thread_running, false)) loop_.notify();
    wanted_.wait(lock);
  }
  return !mailbox_.is_stopping;
}

/// Output has lingered in the loop already, so only input lingers here.
void IoAgent::wait_for_work() {
  pollfd awaited[] = {{wake_.event_fd(), POLLIN}, {sockets_.descriptor(), POLLIN}};
  if (linger_.next() <= Instant::clock::now() || !os::wait_for_any(std::span(awaited, 1), linger_.next()))
    os::wait_for_any(awaited, kNever);
  if (awaited[0].revents) wake_.clear_notification();
}

}  // namespace weir::net
