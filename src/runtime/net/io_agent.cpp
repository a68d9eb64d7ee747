#include "runtime/net/io_agent.h"

namespace weir::net {
namespace {

/// If every worker is busy for this long, the loop takes the job back. So slow filters cannot hold up the sockets.
constexpr Duration kLongestWaitForAWorker = 1ms;
/// After this many turns a job lets other work have its thread. Only a turn starts the next job, so a limit in time
/// would starve the sockets whenever turns are long.
constexpr int kMostTurnsOfAJob = 32;

void move_reports(Reports& from, Reports& to) {
  move_all(from.list, to.list);
  move_all(from.in_sockets, to.in_sockets);
  move_all(from.in_output, to.in_output);
  to.counters += std::exchange(from.counters, {});
  to.input_delay = from.input_delay;
  to.is_urgent |= std::exchange(from.is_urgent, false);
}

}  // namespace

IoAgent::IoAgent(Port port, std::atomic<std::size_t>& open_sockets, os::Inbox& loop)
    : sockets_(port, open_sockets), loop_(loop) {}

IoAgent::~IoAgent() {
  end_job();
  step(/*should_poll=*/false, /*should_read=*/false);
}

// ---- On the loop's thread ----

Instant IoAgent::due() const {
  if (job_) return take_back_at_;
  return has_work() ? Instant() : kNever;
}

void IoAgent::end_job() { job_.reset(); }

bool IoAgent::start_job(const Offload& offload) {
  if (!offload.workers || !has_work()) return false;
  if (sockets_.cost_of_work() + SocketSet::cost_of(mailbox_.commands) < offload.least_cost) return false;
  take_back_at_ = Instant::clock::now() + kLongestWaitForAWorker;
  mailbox_.turns = 0;
  job_ = offload.workers->start(Workers::Priority::sockets, 1, [this](std::size_t, Worker) { run_job(); });
  return true;
}

void IoAgent::send(const Offload& offload) {
  if (job_ && job_->is_done()) end_job();
  if (unsent_.empty() && (job_ || !has_work())) return;
  std::unique_lock lock(mutex_);
  move_all(unsent_, mailbox_.commands);
  lock.unlock();
  if (job_ || start_job(offload)) return;
  if (step(/*should_poll=*/false, /*should_read=*/false)) loop_.notify();
}

Reports& IoAgent::collect(bool is_descriptor_readable, const Offload& offload) {
  bool was_taken_back = false;
  if (job_) {
    if (take_back_at_ <= Instant::clock::now()) {
      take_back_at_ = kNever;
      was_taken_back = job_->cancel_unless_begun();
    }
    if (job_->is_done()) end_job();
    is_descriptor_readable = true;  // The loop has not been waiting for it.
  }
  if (!job_ && (is_descriptor_readable || has_work())) {
    if (is_descriptor_readable) sockets_.poll(reporting_);
    if (was_taken_back || !start_job(offload)) step(/*should_poll=*/false, /*should_read=*/true);
    if (was_taken_back) start_job(offload);  // A step is short, and the rest must not wait for the next turn.
  }
  collected_.counters = {};
  const std::lock_guard lock(mutex_);
  mailbox_.turns += job_ != nullptr;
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
  sockets_.write(reporting_);
  if (should_poll) sockets_.poll(reporting_);
  if (should_read) sockets_.read(reporting_);
  reporting_.counters.busy += Instant::clock::now() - began;

  lock.lock();
  const bool must_notify = reporting_.is_urgent && !mailbox_.reports.is_urgent;
  move_reports(reporting_, mailbox_.reports);
  return must_notify;
}

// ---- On a worker ----

void IoAgent::run_job() {
  const auto should_go_on = [this] {
    const std::lock_guard lock(mutex_);
    return mailbox_.turns < kMostTurnsOfAJob && has_work();
  };
  for (;;) {
    const bool must_notify = step(/*should_poll=*/true, /*should_read=*/true);
    if (!should_go_on()) return;
    if (must_notify) loop_.notify();
  }
}

}  // namespace weir::net
