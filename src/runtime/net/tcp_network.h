#pragma once

#include <array>
#include <atomic>
#include <deque>

#include "ports/network.h"
#include "runtime/accept/acceptor.h"
#include "runtime/net/buffer_pool.h"
#include "runtime/net/client_pace.h"
#include "runtime/net/connection.h"
#include "runtime/net/poller.h"
#include "runtime/net/read_queue.h"
#include "runtime/net/socket_writer.h"
#include "runtime/net/tls_contexts.h"
#include "runtime/os/inbox.h"
#include "runtime/os/log_limiter.h"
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
/// otherwise. In a turn it serves peers before clients, and limits how much it reads from each connection, so that no
/// connection can starve another. Clients are read in the order of a ReadQueue, so that no tenant can either.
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
    Duration client_pace = 12ms;  ///< Least time between writes to clients, when there are many to write to.
    Duration most_extra_client_rest = 100ms;  ///< Added when the machine cannot keep up with those writes.
    std::size_t socket_writer_writes = 12;
    std::size_t most_unread_bytes = 64 << 20;  ///< A client that has more waiting for it is not read.
    TlsContexts tls;
  };

  struct Counters {
    std::uint64_t reads = 0, writes = 0, bytes_read = 0, bytes_written = 0;
    std::uint64_t accepted = 0, refused = 0, dropped_for_bad_input = 0, tls_failures = 0;
  };

  /// Poller tags below this are free for others.
  static constexpr std::uint64_t kFirstTag = 1;

  TcpNetwork(Poller& poller, os::Inbox& inbox, Options options) : poller_(poller), inbox_(inbox), options_(options) {}

  /// Makes a listener for an Acceptor, which hands a connection to this network once its first frame has arrived.
  accept::Listener listener(os::Descriptor socket, Port port);

  // A turn calls these three in this order.
  void on_poll_event(const epoll_event& event);
  void report_input(Receiver& receiver, bool from_clients = true);
  /// Writes to peers. Writes to clients may be put off to a later turn.
  void send_output(Instant now);

  /// Returns when a turn is needed even if the poller reports nothing. That is in the past if input is left over. Input
  /// from clients does not count before `clients_turn`.
  Instant due(Instant clients_turn = {}) const;
  /// The sockets for which the last turn called expedite().
  const std::vector<int>& expedited_sockets() const { return expedited_sockets_; }

  const Counters& counters() const { return counters_; }
  /// Any thread may call this.
  std::size_t connections() const { return connections_; }

  ConnectionId dial(std::string_view address) override { return dial(address, Port::peer); }
  ConnectionId dial_for_client(std::string_view address) override;
  Buffer& output(ConnectionId connection) override;
  std::size_t backlog(ConnectionId connection) const override;
  std::size_t partial_bytes(ConnectionId connection) const override;
  std::size_t bytes_held(ConnectionId connection) const override;
  Duration unacknowledged_for(ConnectionId connection) const override;
  void pause_input(ConnectionId connection, bool paused) override;
  void set_input_group(ConnectionId connection, InputGroup group) override;
  Duration input_delay(ConnectionId connection) const override;
  void expedite(ConnectionId connection) override;
  void send_to_peers() override { write_queued(Port::peer); }
  void close(ConnectionId connection) override;

 private:
  /// A connection's id has a serial number in its high bits and its index in `slots_` in the low bits, so finding a
  /// connection needs no hashing, and a stale id never matches a reused slot.
  static constexpr int kSlotBits = 24;
  static std::size_t slot_of(ConnectionId id) { return raw(id) & ((1 << kSlotBits) - 1); }

  /// Returns null if the connection has been closed.
  Connection* find(ConnectionId id) const;
  Connection& add(Port port);
  ConnectionId dial(std::string_view address, Port port);
  void attach(Connection& connection, os::Descriptor socket);
  void connect(Connection& connection, const std::optional<os::Endpoint>& target);
  void take_accepted(Port port, Receiver& receiver);

  bool is_input_suspended(const Connection& connection) const;
  void queue_to_read(Connection& connection);
  void read_queued(Port port, Receiver& receiver, Instant stop);
  void read(Connection& connection, Receiver& receiver);
  bool report_frames(Connection& connection, Buffer& bytes, Receiver& receiver, bool& is_out_of_time);
  void drop(Connection& connection, Receiver& receiver);
  void on_tls_failure(const Connection& connection);

  // tcp_network_output.cpp
  void queue_to_write(Connection& connection);
  void write_queued(Port port);
  void write(Connection& connection);
  /// Returns false if the connection should be written on this thread instead.
  bool hand_to_socket_writer(Connection& connection);
  /// Returns false if the socket writer is still busy.
  bool collect_from_socket_writer(Port port, Instant now);

  Poller& poller_;
  os::Inbox& inbox_;
  const Options options_;
  os::Resolver resolver_;
  std::array<std::deque<std::shared_ptr<accept::AcceptedConnection>>, 2> accepted_;  ///< By port.

  /// Null where the slot is free.
  std::vector<std::unique_ptr<Connection>> slots_;
  std::vector<std::uint32_t> free_slots_;
  std::uint64_t serial_ = 0;
  std::atomic<std::size_t> connections_ = 0;

  std::array<ReadQueue, 2> to_read_;                  ///< By port.
  std::array<std::vector<Connection*>, 2> to_write_;  ///< By port.
  std::vector<int> expedited_sockets_;
  Buffer shared_input_, discarded_;
  BufferPool pool_;
  ClientPace client_pace_{options_.client_pace, options_.most_extra_client_rest};
  Instant next_client_writes_, next_collection_ = kNever;
  Counters counters_;
  os::LogLimiter tls_log_limiter_;
  /// By port. They are declared last so that their threads end before any socket closes.
  std::array<SocketWriter, 2> socket_writers_;
};

}  // namespace weir::net
