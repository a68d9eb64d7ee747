#pragma once

#include <atomic>

#include "base/duration_histogram.h"
#include "base/linger.h"
#include "runtime/loop/contention.h"
#include "runtime/net/tcp_network.h"
#include "runtime/workers/thread_work_clock.h"

namespace weir::loop {

/// What the event loop drives. The calls mean the same as those of Broker.
class Protocol : public net::Receiver {
 public:
  virtual void begin_turn(Instant now) = 0;
  virtual void note_only_input() {}
  virtual Instant end_turn() = 0;
};

/// The event loop of a broker. In each turn it waits, runs the tasks that other threads have posted, passes the
/// network's input to the protocol, lets the protocol work, and writes the output. The broker process owns it. The
/// thread that calls run() is the only one that touches the broker's state. Its turns are batches (base/linger.h).
class EventLoop {
 public:
  explicit EventLoop(const net::TcpNetwork::Options& network);

  net::TcpNetwork& network() { return network_; }
  const net::TcpNetwork& network() const { return network_; }
  /// Only the loop's thread may read it.
  WorkClock& work_clock() { return work_clock_; }
  /// See Contention.
  double slowdown() const { return contention_.slowdown(); }
  const DurationHistogram& turns() const { return turns_; }
  /// The value of metric::turn.
  const DurationHistogram& turns_by_time() const { return turns_by_time_; }
  /// The parts of all turns that went on input and on output.
  Duration time_on_input() const { return time_on_input_; }
  Duration time_on_output() const { return time_on_output_; }

  /// Any thread may call this. The task runs within a turn.
  void post(os::Inbox::Task task) { inbox_.post(std::move(task)); }
  /// An eventfd. Writing to it causes a turn, without lingering.
  int event_fd() const { return inbox_.event_fd(); }
  /// Any thread or signal handler may call this.
  void stop();

  void run(Protocol& protocol);
  /// Waits for something to do, but not past `due`, and does it. Returns when the protocol's next turn is due.
  Instant turn(Protocol& protocol, Instant due);

 private:
  os::Inbox inbox_;
  net::TcpNetwork network_;
  Linger linger_;
  const std::size_t most_cost_of_a_turn_;
  workers::ThreadWorkClock work_clock_;
  os::OwnThreadTimes thread_times_;
  Contention contention_;
  Instant last_turn_ended_ = Instant::clock::now();
  DurationHistogram turns_, turns_by_time_;
  Duration time_on_input_{}, time_on_output_{};
  std::atomic<bool> stopping_ = false;
};

}  // namespace weir::loop
