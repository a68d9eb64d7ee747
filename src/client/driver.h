#pragma once

#include <boost/container/small_vector.hpp>

#include "client/core.h"
#include "client/reactor.h"
#include "client/socket.h"

namespace weir::client {

/// Connects one client's Core to real sockets. It is the core's Network, and the Reactor gives it its turns. The Client
/// and all its publishers and sessions share ownership of it. Every call needs the reactor's lock.
class Driver final : public Reactor::Actor, private Network {
 public:
  /// When its last owner releases it, the driver is destroyed under the reactor's lock, and the reactor's thread stops.
  static std::shared_ptr<Driver> make(std::shared_ptr<Reactor> reactor, ClientOptions options);
  ~Driver() override;

  Reactor& reactor() { return reactor_; }
  /// Returns the core, and asks for a turn, in which whatever the caller queues will be done.
  Core& core() {
    wake();
    return core_;
  }
  Checkpoint checkpoint() { return core_.checkpoint(); }
  void confirm(Checkpoint checkpoint) {
    if (core_.confirm(checkpoint)) wake();
  }
  void wake() { reactor_.wake(*this); }

  /// The memory that its connections' buffers take. A gateway uses this to limit each of its clients.
  std::size_t buffered_bytes() const;
  /// The full size of the frames that have begun to arrive.
  std::size_t arriving_bytes() const;
  std::size_t dedup_table_bytes() const { return core_.dedup_table_bytes(); }
  /// See Core::awaited_broker(). It needs no turn.
  std::string awaited_broker() { return core_.awaited_broker(); }
  /// `may_read` is called at the start of each turn. It may return false only if it has paused the core's reading.
  void ask_before_reading(std::function<bool()> may_read) { may_read_ = std::move(may_read); }
  /// For a reactor without threads, where nothing can be sent during a slow callback, but only between two.
  void work_between_slow_callbacks();
  /// An empty buffer keeps no more memory than this.
  void set_idle_buffer_limit(std::size_t bytes) { kept_bytes_ = bytes; }

 private:
  struct Connection {
    Connection(ConnectionId id, std::string_view address, const tls::Context& tls, const std::string& source_host)
        : id(id), socket(address, tls, source_host) {}

    ConnectionId id;
    Socket socket;
    DialQueue<Reactor::Actor>::Ticket ticket;
    std::uint32_t watched = 0;
    bool paused = false, closed = false;
    bool has_plaintext = false;  ///< Whether anything has come after the handshake.
    Buffer output;
    Buffer partial;  ///< The part of a frame that has arrived so far.
  };

  Driver(Reactor& reactor, ClientOptions options);

  Instant turn(Instant now, int readable_fd) override;
  void work_during_callback(Instant now) override;
  void prefetch_for_turn(int step) const override;
  void read(Connection& connection);
  Bytes complete_partial(Connection& connection, Bytes fresh);
  Bytes pass_frames(Connection& connection, Bytes input);
  void fail(Connection& connection);
  std::optional<Error> tls_error_of(const Connection& connection) const;
  void flush(Connection& connection);
  void trim(Buffer& buffer) const;
  void watch(Connection& connection, std::uint32_t events);
  Connection* find(ConnectionId id) const;

  ConnectionId dial(std::string_view address) override;
  bool is_waiting_to_dial(ConnectionId id) const override;
  Buffer& output(ConnectionId id) override;
  std::size_t backlog(ConnectionId id) const override;
  std::size_t partial_bytes(ConnectionId id) const override;
  Duration round_trip(ConnectionId id) const override;
  Duration unacknowledged_for(ConnectionId id) const override;
  void pause_input(ConnectionId id, bool paused) override;
  void close(ConnectionId id) override;

  Reactor& reactor_;
  boost::container::small_vector<std::unique_ptr<Connection>, 2> connections_;
  std::uint64_t last_id_ = 0;
  Instant last_worked_;  ///< When the turn began, or last sent anything.
  Buffer discarded_;
  std::size_t kept_bytes_ = 128 << 10;
  std::function<bool()> may_read_;
  bool has_trusted_ = false;  ///< Whether some broker's certificate has been accepted.
  const std::string source_host_;
  Result<tls::Context> tls_;
  const std::string authority_;  ///< Its file, which may be renewed while the client runs.
  Core core_;
};

}  // namespace weir::client
