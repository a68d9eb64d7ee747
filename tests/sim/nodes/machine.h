#pragma once

#include <set>

#include "core/broker/broker.h"
#include "tests/sim/world/drive.h"
#include "tests/sim/world/etcd.h"
#include "tests/sim/world/sim_workers.h"

namespace weir::sim {

/// One run of the production broker. Its Machine owns it.
///
/// With workers it has two threads, as the server does. The shard then hears of its work only after a random delay, and
/// transit's turns come before the shard's, after them, or wherever those let go of the lock.
class BrokerProcess final : public Process, private StateLock {
 public:
  BrokerProcess(SimNetwork& network, Host& host, Drive& drive, Etcd& etcd, BrokerOptions options,
                SimWorkers::Conditions workers, bool has_address);

  /// Is called with each frame from a client, just before the broker gets it.
  std::function<void(Bytes frame)> on_client_frame;

  /// Is called in the turn in which the broker stops because of a DiskError.
  std::function<void()> on_disk_error;

  /// While the first is set the shard takes no turns. While the second is, all turns are whole.
  bool is_shard_stuck = false, has_one_thread = false;

  SimWorkers& workers() { return workers_; }

  void begin_stopping() {
    turn([this] { broker_->begin_stopping(); });
  }
  void announce_stop() {
    turn([this] { broker_->announce_stop(); });
  }

  /// Sends an admin request. `reply` is never called if the process dies first.
  void ask_verbatim(std::string json, std::function<void(std::string)> reply);
  /// The same, as the command line would. If it is an order that lacks its "revision" or its "moment", the broker is
  /// first asked for those, and if it cannot say, `done` gets that error.
  void ask(std::string request, std::function<void(std::string)> done);

 private:
  /// The server changes between one thread and two as its load does.
  static constexpr int kPercentOfWholeTurns = 5;

  Instant work(const std::function<void()>& task, bool was_woken) override;
  void take_transit_turn();
  void take_shard_turn(const std::function<void()>& task);
  void wake_shard();
  void unlock() override;
  void lock() override {}
  bool leaves_unread(ConnectionId connection, Bytes frame) override;
  ConnectionId dial_for_client(std::string_view address) override { return *shards_.insert(dial(address)).first; }
  void move_to_transit(ConnectionId connection) override { shards_.erase(connection); }

  void begin_turn(Instant now) override { begin_turn(Turn::whole, now); }
  void begin_turn(Turn turn, Instant now);
  void note_only_input() override {
    if (!has_stopped_) broker_->note_only_input();
  }
  Instant end_turn() override;
  Duration time_between_turns() const override { return broker_ ? broker_->wait(waits::turn) : Duration{}; }
  void on_accepted(ConnectionId connection, std::string_view address) override;
  void on_frame(ConnectionId connection, Bytes frame) override;
  void on_closed(ConnectionId connection) override;
  void on_killed() override { broker_.reset(); }
  Port port_of(ConnectionId connection) const override {
    return clients_.contains(connection) ? Port::client : Port::peer;
  }

  /// Does nothing if the broker has stopped.
  void call_broker(const std::function<void()>& call);

  std::string peer_address_;
  bool has_stopped_ = false;
  std::set<ConnectionId> clients_;
  std::set<ConnectionId> shards_;  ///< Those that transit does not read.
  std::optional<std::uint64_t> flushed_;
  Turn turn_ = Turn::whole;
  Instant transit_due_, shard_due_;
  bool has_news_for_transit_ = false, is_shard_waking_ = false;
  const Duration longest_wake_;
  Random random_;
  SimWorkers workers_;
  std::unique_ptr<Broker> broker_;
};

enum class Crash {
  killed,     ///< SIGKILL: its peers hear at once, and the kernel still has what it wrote.
  power_cut,  ///< Its peers hear nothing, and writes that were not flushed may be lost.
};

/// One broker's network address and disk, and the processes that it has run. The Cluster owns it. At most one of the
/// processes is alive.
class Machine {
 public:
  Machine(SimNetwork& network, Etcd& etcd, BrokerOptions options, Duration flush_time);

  const std::string& name() const { return options_.self.name; }
  const Member& member() const { return options_.self; }
  /// A change takes effect at the next start.
  Settings& settings() { return options_.settings; }
  std::uint64_t& folder_identity() { return options_.runtime.folder_identity; }
  std::uint64_t& drill() { return options_.drill; }
  Host& host() { return host_; }
  Drive& drive() { return drive_; }
  /// The latest process, which may be dead.
  BrokerProcess& process() { return *processes_.back(); }
  bool up() const { return !processes_.empty() && processes_.back()->alive(); }

  /// start() does nothing if the machine is up, and crash() does nothing if it is down.
  void start();
  void crash(Crash how = Crash::killed);
  /// Stops it as SIGTERM does, which takes half a second.
  void stop();

  std::function<void(Bytes frame)> on_client_frame;
  std::vector<std::function<void()>> on_next_memory_reading;
  SimWorkers::Conditions workers;   ///< A change takes effect at the next start.
  std::uint64_t memory_in_use = 0;  ///< The memory use that its processes are told of.
  Duration time_of_day_error{};     ///< How far its time of day is ahead.
  bool gone = false;                ///< Dead for good, or retired: nobody should wait for it.
  bool is_replaced = false;         ///< It is gone, and another machine has its name.
  bool has_address = true;          ///< Otherwise calls to its address reach another machine, though it can still dial.

 private:
  SimNetwork& network_;
  Etcd& etcd_;
  BrokerOptions options_;
  Host& host_;
  Drive drive_;
  std::vector<std::unique_ptr<BrokerProcess>> processes_;
};

}  // namespace weir::sim
