#pragma once

#include <atomic>
#include <exception>
#include <thread>

#include "base/duration_histogram.h"
#include "runtime/loop/contention.h"
#include "runtime/loop/fair_lock.h"
#include "runtime/net/tcp_network.h"

namespace weir::loop {

/// What the event loop drives. The calls mean the same as those of Broker.
class Protocol : public net::Receiver {
 public:
  virtual bool allows_transit_thread() const { return false; }
  virtual bool may_take_transit_turn(Instant /*now*/) { return true; }
  virtual void begin_turn(Turn turn, Instant now) = 0;
  virtual void note_only_input() {}
  virtual Instant end_turn() = 0;
  virtual bool take_news_for_shard() { return false; }
  virtual Duration wait(Duration /*row*/) const { return {}; }
};

/// The event loop of a broker. In each turn it waits, reads the sockets, runs the tasks that other threads have posted,
/// passes the network's input to the protocol, lets the protocol work, and writes the output. The broker process owns
/// it. The thread that calls run() takes whole turns, or else those of the shard while transit has a thread.
///
/// Those two threads hold one lock while they call the protocol or use the network's buffers. They sleep, read and
/// write without it. A busy thread rests after each turn, and neither input nor the other thread wakes it meanwhile.
class EventLoop : private StateLock {
 public:
  /// The sums of both threads.
  struct Times {
    DurationHistogram turns;
    DurationHistogram turns_by_time;  ///< The value of metric::turn.
    Duration on_input{}, on_output{};
    Duration on_lock{};  ///< Spent waiting for it.
  };

  explicit EventLoop(const net::TcpNetwork::Options& network);
  ~EventLoop() override;

  net::TcpNetwork& network() { return network_; }
  const net::TcpNetwork& network() const { return network_; }
  /// What a turn of the shard holds.
  StateLock& shards_lock() { return *this; }
  /// See Contention. It is that of the thread that waits more.
  double slowdown() const { return std::max(main_.contention.slowdown(), transit_.contention.slowdown()); }
  const Times& times() const { return times_; }

  /// Any thread may call this. The task runs within a turn, and never in one of transit.
  void post(os::Inbox::Task task) { main_.inbox.post(std::move(task)); }
  /// An eventfd. Writing to it causes such a turn even during a rest.
  int event_fd(Turn turn) const { return (turn == Turn::transit ? transit_ : main_).inbox.event_fd(); }
  /// Causes a turn other than transit's, as input would. Any thread may call this.
  void notify() { main_.notify(); }
  /// Any thread or signal handler may call this.
  void stop();

  /// Takes turns until stop(). Transit has a thread while the broker is busy, since an idle one is quicker and cheaper
  /// if nothing has to pass between threads. It throws what the protocol does, on either thread.
  void run(Protocol& protocol);
  /// Waits for something to do, but not past `due`, and does it. Returns when the protocol's next turn is due.
  Instant turn(Protocol& protocol, Instant due);
  /// Call these between turns. If no thread can be started, turns stay whole.
  void start_transit(Protocol& protocol);
  void stop_transit();

 private:
  /// What belongs to one of the two threads.
  struct Side {
    void notify();

    os::Inbox inbox;
    os::Inbox news;  ///< It is notified of what can wait until the rest is over.
    std::atomic<bool> has_news = false;
    std::vector<pollfd> awaited;
    std::optional<os::OwnThreadTimes> thread_times;
    Contention contention;
    Instant rests_until;
    /// Of the last turn, which has yet to be added to the Times.
    Duration took{}, on_input{}, on_output{};
  };

  void lock() override;
  void unlock() override;
  void take_lock();

  void run_transit(Protocol& protocol);
  Instant turn(Turn turn, Protocol& protocol, Instant due);
  /// Returns whether anything but input ended the wait.
  bool wait(Turn turn, Instant due);
  void record_last_turn(Side& side, Instant now);
  Side& side_of(Turn turn) { return turn == Turn::transit ? transit_ : main_; }

  Side main_, transit_;
  net::TcpNetwork network_;
  FairLock lock_;
  std::atomic<Duration> time_to_spin_{};
  Times times_;
  std::atomic<bool> stopping_ = false, is_transit_stopping_ = false;
  std::exception_ptr failure_;  ///< What a turn threw. No other begins after that.
  bool has_two_threads_ = false;
  std::atomic<Instant> last_busy_{Instant::min()};
  std::thread transit_thread_;
};

}  // namespace weir::loop
