#pragma once

#include <poll.h>

#include <array>
#include <atomic>
#include <deque>
#include <queue>

#include "base/metric.h"
#include "ports/network.h"
#include "ports/state_lock.h"
#include "runtime/accept/acceptor.h"
#include "runtime/dns/resolver.h"
#include "runtime/net/accept_budget.h"
#include "runtime/net/buffer_pool.h"
#include "runtime/net/connection.h"
#include "runtime/net/socket_set.h"
#include "runtime/net/tls_contexts.h"
#include "runtime/net/write_budget.h"
#include "runtime/os/inbox.h"
#include "runtime/os/log_limiter.h"
#include "runtime/os/socket.h"

namespace weir::net {

/// Receives the network's input. The calls mean the same as those of Broker.
class Receiver {
 public:
  virtual ~Receiver() = default;
  virtual void on_accepted(ConnectionId connection, Port port) = 0;
  virtual void on_frame(ConnectionId connection, Bytes frame) = 0;
  virtual void on_closed(ConnectionId connection) = 0;
  virtual bool is_for_transit(ConnectionId, Bytes /*frame*/) const { return false; }
};

/// Implements Network over TCP. EventLoop owns it. It keeps the buffers that the core sees, which the StateLock guards.
/// The sockets and their TLS are in one SocketSet for each Lane, which only that lane's thread uses, and without the
/// lock. So a heartbeat never waits behind thousands of writes to clients.
///
/// In a turn it serves peers before clients, and limits how much it reports of each connection, so that no connection
/// can starve another. Clients are served in the order of a ReadQueue, so that no tenant can either.
class TcpNetwork final : public Network {
 public:
  struct Options {
    std::optional<os::Endpoint> source;  ///< Where outgoing connections come from.
    /// Clients are refused beyond `most_connections`, and peers beyond `more_for_peers` more, so that descriptors
    /// remain for the disk and etcd.
    std::size_t most_connections = 1000, more_for_peers = 0;
    /// A turn stops reading from clients after this long, and the next turn starts with those that it missed. New
    /// connections may take half as long again, and more if none have come for a while.
    Duration client_read_budget = 2ms;
    /// After this long on one client's frames, the rest of what has been read waits for the connection's next turn.
    Duration longest_client_read = 20ms;
    WriteBudget::Options client_writes;
    Duration share_of_io{};                    ///< See SocketSet::Sharing.
    std::size_t most_unread_bytes = 64 << 20;  ///< A client that has more waiting for it is not read.
    TlsContexts tls;
  };

  struct Counters : IoCounters {
    std::uint64_t accepted = 0, refused = 0;
    /// Why output was handed to a socket.
    std::uint64_t sent_at_once = 0, sent_when_full = 0, sent_at_deadline = 0;
    std::uint64_t paced = 0;  ///< Times that output had to wait for its connection's WritePace.
  };

  TcpNetwork(os::Inbox& inbox, Options options);

  /// Heavy batches are shared with these from now on. Call it with null before they are destroyed.
  void use_workers(Workers* workers);
  /// Set it while transit has a thread of its own.
  void use_lock(StateLock* lock) { lock_ = lock; }

  /// Makes a listener for an Acceptor, which hands a connection to this network once its first frame has arrived.
  accept::Listener listener(os::Descriptor socket, Port port);

  // A turn calls these in this order, for its own lanes. The first two and the last need no lock.
  /// Adds the descriptors that become readable when there is input.
  void add_descriptors(Turn turn, std::vector<pollfd>& awaited) const;
  /// `awaited` is the result of waiting for those.
  void read_sockets(Turn turn, std::span<const pollfd> awaited);
  void report_input(Turn turn, Receiver& receiver);
  /// Gives the sockets all output but that of the shard's clients, which may wait for `linger` after the last.
  void hand_over_output(Turn turn, Instant now);
  void write_sockets(Turn turn);

  /// From now on writes count as `slowdown` times dearer (see loop::Contention), and linger for so long.
  void set_pace(double slowdown, Duration linger) {
    slowdown_ = slowdown;
    linger_ = linger;
  }
  /// Returns when such a turn is needed even if nothing arrives. That is in the past if input or output is left over.
  Instant due(Turn turn) const;
  /// These are as in SocketSet. Only the sockets' thread may ask, and it needs no lock.
  bool have_sockets_work(Turn turn) const;
  bool have_sockets_news(Turn turn) const;

  const Counters& counters() const { return counters_; }
  /// The values of the timings in metrics.h.
  const metric::Values<DurationHistogram>& timings() const { return timings_; }
  /// Any thread may call this.
  std::size_t connections() const { return connections_; }

  ConnectionId dial(std::string_view address) override { return dial(address, Lane::peers); }
  ConnectionId dial_for_client(std::string_view address) override;
  Buffer& output(ConnectionId connection) override;
  void share(ConnectionId connection, Bytes frames, const std::shared_ptr<const void>& owner) override;
  std::shared_ptr<const void> retain(Bytes input) override;
  void prefetch_connection(ConnectionId connection) const override;
  void prefetch_output(ConnectionId connection) const override;
  std::size_t backlog(ConnectionId connection) const override;
  std::size_t awaiting_write(Port port) const override;
  std::string caller(ConnectionId id) const override { return find(id) ? find(id)->caller : Network::caller(id); }
  std::size_t partial_bytes(ConnectionId connection) const override;
  std::size_t bytes_held(ConnectionId connection) const override;
  Duration unacknowledged_for(ConnectionId connection) const override;
  bool is_writable(ConnectionId connection) const override;
  void pause_input(ConnectionId connection, bool paused) override;
  void set_input_group(ConnectionId connection, InputGroup group) override;
  Duration input_delay(ConnectionId connection) const override;
  void end_batch(Port port) override { state_of(Lane::clients).has_batch_ended |= port == Port::client; }
  void expedite(ConnectionId connection) override;
  void send_to_peers() override;
  void send_to_clients() override;
  void move_to_transit(ConnectionId connection) override;
  void close(ConnectionId connection) override;

 private:
  /// In a list of connections, each is fetched into the cache this many places ahead.
  static constexpr std::size_t kConnectionsAhead = 6;

  struct LaneState {
    std::deque<std::shared_ptr<accept::AcceptedConnection>> accepted;
    AcceptBudget accept_budget;
    ReadQueue to_read;
    Duration input_delay{};             ///< Of the sockets.
    std::vector<ConnectionId> touched;  ///< Those for which something must be done to their sockets.
    std::deque<ConnectionId> lingering;
    /// Those that linger until then for their WritePace, the earliest first.
    using Paced = std::pair<Instant, ConnectionId>;
    std::priority_queue<Paced, std::vector<Paced>, std::greater<>> paced;
    std::size_t awaiting_write = 0;  ///< The sum of its connections'.
    WriteBudget write_budget{{}};
    bool is_over_budget = false;  ///< The last batch left some connections for a later one.
    Instant deadline;
    bool has_batch_ended = false;
    SocketSet sockets;
  };

  static std::span<const Lane> lanes_of(Turn turn);
  LaneState& state_of(Lane lane) { return lanes_[raw(lane)]; }
  const LaneState& state_of(Lane lane) const { return lanes_[raw(lane)]; }
  /// Returns null if the connection has been closed.
  Connection* find(ConnectionId id) const;
  /// Also returns null if it has left that lane.
  Connection* find(ConnectionId id, Lane lane) const;
  Connection& add(Lane lane);
  ConnectionId dial(std::string_view address, Lane lane);
  void connect(Connection& connection, const std::optional<os::Endpoint>& target, const std::string& host);
  void attach(Connection& connection, os::Descriptor descriptor, std::unique_ptr<tls::Stream> tls,
              Buffer partial_frame);
  void take_accepted(Lane lane, Receiver& receiver);
  void move(Connection& connection, Lane to);
  void finish_moving(Connection& connection);

  // tcp_network_input.cpp
  void take_results(Lane lane);
  void take_result(Socket& socket);
  static void add_input(Connection& connection, Buffer frames);
  bool is_input_suspended(const Connection& connection) const;
  /// Call it whenever the connection or its socket may have become ready to be read.
  void resume_input(Connection& connection);
  void read_queued(Lane lane, Receiver& receiver, Instant stop);
  void read(Connection& connection, Receiver& receiver);
  void give_up_if_retained(Buffer& input);

  // tcp_network_output.cpp
  void touch(Connection& connection);
  void hand_over_output(Lane lane, Instant now);
  void update_socket(Connection& connection);
  std::size_t hand_over_lingering(Lane lane, Instant now);
  Instant next_write_of(const Connection& connection) const;
  /// Returns what the write will cost.
  Duration hand_over(Connection& connection);
  void count_awaiting_write(Connection& connection, std::size_t bytes);
  void destroy(Connection& connection);

  os::Inbox& inbox_;
  const Options options_;
  dns::Resolver resolver_;
  StateLock* lock_ = nullptr;

  /// Null where the slot is free.
  std::vector<std::unique_ptr<Connection>> slots_;
  std::vector<std::uint32_t> free_slots_;
  std::uint64_t serial_ = 0;
  std::atomic<std::size_t> connections_ = 0;

  Bytes reported_frame_;
  /// The owner that retain() has given out. The input's memory is moved into it when the reading of that stops.
  std::shared_ptr<Buffer> retained_;
  Buffer discarded_;
  BufferPool pool_;
  Counters counters_;
  metric::Values<DurationHistogram> timings_;
  os::LogLimiter tls_log_limiter_;
  double slowdown_ = 1;
  Duration linger_{};
  Instant turn_began_;
  std::array<LaneState, 3> lanes_;
};

}  // namespace weir::net
