#pragma once

#include <poll.h>

#include <array>
#include <atomic>
#include <deque>

#include "base/linger.h"
#include "base/metric.h"
#include "ports/network.h"
#include "runtime/accept/acceptor.h"
#include "runtime/net/buffer_pool.h"
#include "runtime/net/connection.h"
#include "runtime/net/io_agent.h"
#include "runtime/net/read_queue.h"
#include "runtime/net/tls_contexts.h"
#include "runtime/net/write_budget.h"
#include "runtime/os/inbox.h"
#include "runtime/os/resolver.h"

namespace weir::net {

/// Receives the network's input. The calls mean the same as those of Broker.
class Receiver {
 public:
  virtual ~Receiver() = default;
  virtual void on_accepted(ConnectionId connection, Port port) = 0;
  virtual void on_frame(ConnectionId connection, Bytes frame) = 0;
  virtual void on_closed(ConnectionId connection) = 0;
};

/// Implements Network over TCP. EventLoop owns it, and only the loop's thread may call it, except where a method says
/// otherwise. It keeps the buffers that the core sees, and leaves the sockets and TLS to IoAgents. Peers and clients
/// have separate agents, so a heartbeat never waits behind thousands of writes to clients.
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
    /// connections may take half as long again.
    Duration client_read_budget = 2ms;
    /// After this long on one client's frames, the rest of what has been read waits for the connection's next turn.
    Duration longest_client_read = 20ms;
    Duration linger{};
    WriteBudget::Options client_writes;
    /// Among how many agents each port's sockets may be divided, and so how many workers can serve it at once.
    std::size_t peer_agents = 1, client_agents = 1;
    /// A batch goes to workers if it would take the loop this long, or for peers four times as long.
    Duration least_offloaded{};
    std::size_t most_unread_bytes = 64 << 20;  ///< A client that has more waiting for it is not read.
    TlsContexts tls;
  };

  struct Counters : IoCounters {
    std::uint64_t accepted = 0, refused = 0;
    /// Why output was handed to a socket.
    std::uint64_t sent_at_once = 0, sent_when_full = 0, sent_at_deadline = 0;
  };

  TcpNetwork(os::Inbox& inbox, Options options);

  /// Heavy batches go to these from now on. Call it with null before they are destroyed.
  void use_workers(Workers* workers);

  /// Makes a listener for an Acceptor, which hands a connection to this network once its first frame has arrived.
  accept::Listener listener(os::Descriptor socket, Port port);

  // A turn calls these three in this order.
  /// Sleeps until there is input, the inbox is notified or `deadline` comes. Returns whether the inbox was.
  bool wait(Instant deadline);
  /// Whether notify() had been called when the last wait ended.
  bool was_notified() const { return awaited_[1].revents != 0; }
  void report_input(Receiver& receiver);
  /// Sends the output that need not linger.
  void send_output(Instant now);

  /// Writes count as so many times dearer from now on. See loop::Contention.
  void set_slowdown(double slowdown) { slowdown_ = slowdown; }

  /// Returns when a turn is needed even if nothing arrives. That is in the past if input or output is left over.
  Instant due() const;

  /// Ends the next wait(), as input would. Any thread may call this.
  void notify() { news_.notify(); }
  /// How many reads and writes there have been on links to peers.
  std::uint64_t calls_for_peers() const { return calls_for_peers_; }

  const Counters& counters() const { return counters_; }
  /// The values of the timings in metrics.h.
  const metric::Values<DurationHistogram>& timings() const { return timings_; }
  /// Any thread may call this.
  std::size_t connections() const { return connections_; }

  ConnectionId dial(std::string_view address) override { return dial(address, Port::peer); }
  ConnectionId dial_for_client(std::string_view address) override;
  Buffer& output(ConnectionId connection) override;
  void share(ConnectionId connection, Bytes frames, const std::shared_ptr<const void>& owner) override;
  std::shared_ptr<const void> retain(Bytes input) override;
  void prefetch_connection(ConnectionId connection) const override;
  void prefetch_output(ConnectionId connection) const override;
  std::size_t backlog(ConnectionId connection) const override;
  std::string caller(ConnectionId id) const override { return find(id) ? find(id)->caller : Network::caller(id); }
  std::size_t partial_bytes(ConnectionId connection) const override;
  std::size_t bytes_held(ConnectionId connection) const override;
  Duration unacknowledged_for(ConnectionId connection) const override;
  void pause_input(ConnectionId connection, bool paused) override;
  void set_input_group(ConnectionId connection, InputGroup group) override;
  Duration input_delay(ConnectionId connection) const override;
  void end_batch(Port port) override { state_of(port).has_batch_ended = true; }
  void expedite(ConnectionId connection) override;
  void send_to_peers() override;
  void close(ConnectionId connection) override;

 private:
  /// In a list of connections, each is fetched into the cache this many places ahead.
  static constexpr std::size_t kConnectionsAhead = 6;

  struct PortState {
    explicit PortState(Duration linger, WriteBudget::Options writes = {}) : linger(linger), write_budget(writes) {}

    std::deque<std::shared_ptr<accept::AcceptedConnection>> accepted;
    ReadQueue to_read;
    Duration input_delay{};             ///< In the agent that is furthest behind.
    std::vector<ConnectionId> touched;  ///< Written to or closed in this turn.
    std::deque<ConnectionId> lingering;
    Linger linger;
    WriteBudget write_budget;
    bool is_over_budget = false;  ///< The last batch left some connections for a later one.
    Instant deadline;
    bool has_batch_ended = false;
    std::vector<std::unique_ptr<IoAgent>> agents;
  };

  PortState& state_of(Port port) { return ports_[raw(port)]; }
  /// Returns null if the connection has been closed.
  Connection* find(ConnectionId id) const;
  Offload offload_of(const PortState& port) const;
  std::size_t agents_in_use(const PortState& port) const;
  Connection& add(Port port);
  ConnectionId dial(std::string_view address, Port port);
  void connect(Connection& connection, const std::optional<os::Endpoint>& target, const std::string& host);
  void attach(Connection& connection, command::Open open);
  void take_accepted(Port port, Receiver& receiver);

  // tcp_network_input.cpp
  void collect_reports(Port which);
  void take_report(Report& report);
  static void add_input(Connection& connection, Buffer frames);
  bool is_input_suspended(const Connection& connection) const;
  /// Call it whenever the connection may have become ready to be read, by the loop or by its agent.
  void resume_input(Connection& connection);
  void read_queued(Port port, Receiver& receiver, Instant stop);
  void read(Connection& connection, Receiver& receiver);
  void give_up_if_retained(Buffer& input);

  // tcp_network_output.cpp
  void touch(Connection& connection);
  void send_output(Port which, Instant now);
  std::size_t hand_over_lingering(PortState& port, Instant now);
  void hand_over(Connection& connection);
  void destroy(Connection& connection);

  os::Inbox& inbox_;
  os::Inbox news_;  ///< It is notified of what may wait while the loop lingers, such as agents' reports.
  const Options options_;
  os::Resolver resolver_;

  /// Null where the slot is free.
  std::vector<std::unique_ptr<Connection>> slots_;
  std::vector<std::uint32_t> free_slots_;
  std::uint64_t serial_ = 0;
  std::atomic<std::size_t> connections_ = 0;

  std::vector<pollfd> awaited_;  ///< The inbox, and the agents whose work is with the loop.
  Bytes reported_frame_;
  /// The owner that retain() has given out. The input's memory is moved into it when the reading of that stops.
  std::shared_ptr<Buffer> retained_;
  Buffer discarded_;
  BufferPool pool_;
  Counters counters_;
  std::uint64_t calls_for_peers_ = 0;
  metric::Values<DurationHistogram> timings_;
  Workers* workers_ = nullptr;
  double slowdown_ = 1;
  Instant turn_began_;
  std::array<PortState, 2> ports_;  ///< Last, so that the agents' jobs end first.
};

}  // namespace weir::net
