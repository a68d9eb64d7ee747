#pragma once

#include <poll.h>

#include <atomic>

#include "base/duration_histogram.h"
#include "runtime/loop/pacer.h"
#include "runtime/loop/strain.h"
#include "runtime/net/tcp_network.h"

namespace weir::loop {

/// What the loop drives. The calls mean what Broker's do.
class Protocol : public net::Receiver {
 public:
  virtual void begin_turn(Instant now) = 0;
  virtual Instant end_turn() = 0;
  virtual bool holds_a_stream() const { return true; }
  virtual bool awaits_the_disk() const { return false; }
};

/// The one thread that owns a broker's state: wait, take in all that has happened, write once to each connection.
class EventLoop {
 public:
  EventLoop(net::TcpNetwork::Options network, Duration pace, double strain_limit = 1);

  net::TcpNetwork& network() { return network_; }
  const net::TcpNetwork& network() const { return network_; }
  const Strain& strain() const { return strain_; }
  const DurationHistogram& turns() const { return turns_; }

  /// From any thread. The task runs within a turn.
  void post(os::Inbox::Task task) { inbox_.post(std::move(task)); }
  /// An eventfd that brings on a turn when it is rung.
  int bell() const { return inbox_.bell(); }
  /// From any thread, or a signal handler.
  void stop();

  void run(Protocol& protocol);
  /// Waits for something to do, but not past `due`, and does it. Returns when the protocol's next turn is due.
  Instant turn(Protocol& protocol, Instant due);

 private:
  /// Returns false if it was cut short by something that events are waiting for.
  bool rest_until(Instant end, const Protocol& protocol);

  net::Poller poller_;
  os::Inbox inbox_;
  net::TcpNetwork network_;
  Pacer pacer_;
  Strain strain_;
  Instant last_turn_ended_ = Instant::clock::now();
  std::vector<pollfd> awaited_;
  bool is_early_ = false;  ///< The latest turn came before its time, for the sake of events that were waiting.
  DurationHistogram turns_;
  std::atomic<bool> stopping_ = false;
};

}  // namespace weir::loop
