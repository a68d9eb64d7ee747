#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <deque>
#include <span>

#include "runtime/net/exchange.h"
#include "runtime/net/read_queue.h"
#include "runtime/os/log_limiter.h"

namespace weir::net {

struct WholeFrames {
  std::size_t bytes = 0;
  bool is_garbage_next = false;
};
/// Measures the whole frames at the start of `input`.
WholeFrames whole_frames(Bytes input, Port port);

/// Some of a port's sockets. It does all their system calls and TLS, as Commands tell it to, and says what happened in
/// Reports. An IoAgent owns it, and one thread at a time may call it. It never blocks, and it reads and writes in short
/// slices, so that neither holds up the other.
class SocketSet {
 public:
  /// It lowers `open_sockets` for each one that it closes.
  SocketSet(Port port, std::atomic<std::size_t>& open_sockets);

  /// It is readable while poll() would find something.
  int descriptor() const { return *epoll_; }
  /// Whether read() or write() has something to do.
  bool has_work() const { return !to_read_.empty() || !to_write_.empty(); }
  /// Roughly how long that will take, and how much some commands would add.
  Duration cost_of_work() const { return has_work() ? queued_cost_ : Duration{}; }
  static Duration cost_of(std::span<const Command> commands);

  void apply(std::span<Command> commands, Reports& reports);
  void poll(Reports& reports);
  void read(Reports& reports);
  void write(Reports& reports);

 private:
  struct Socket {
    ConnectionId id;
    os::Descriptor descriptor;
    std::unique_ptr<tls::Stream> tls;
    Buffer partial_frame, unsent;
    Output next;  ///< It follows `unsent`, and waits here only until the socket's turn to write.
    std::uint64_t received = 0, read_up_to = 0, taken = 0;
    std::size_t last_read_bytes = 0;
    InputGroup group = 0;
    Instant queued_to_read_at, unsent_since;

    bool is_readable = false;  ///< There may be input or an end of stream that epoll will not report again.
    bool is_writable = false;  ///< The kernel took all of the last write, or has since announced room.
    bool has_hung_up = false;  ///< The other side will send no more.
    bool has_ended = false, is_broken = false;
    bool is_queued_to_read = false, is_queued_to_write = false;
    bool was_full = false;  ///< The last write left something unsent.

    bool can_be_read() const { return is_readable && !has_ended && received < read_up_to; }
    bool has_to_send(const Buffer& bytes) const { return tls ? tls->has_to_send(bytes) : !bytes.empty(); }
    bool has_to_send() const { return has_to_send(unsent); }
  };

  /// Returns null if the socket has been closed.
  Socket* find(ConnectionId id) const;
  void prefetch_socket(ConnectionId id) const;
  void apply(ConnectionId id, command::Open& open, Reports& reports);
  void apply(ConnectionId id, Output& output, Reports& reports);
  void apply(ConnectionId id, const command::Read& read, Reports& reports);
  void apply(ConnectionId id, command::Close, Reports& reports);

  void queue_to_read(Socket& socket);
  void queue_to_write(Socket& socket);
  void read(Socket& socket, Instant now, Reports& reports);
  /// Appends one read to `into`, and returns false at the end of the stream.
  bool receive(Socket& socket, Buffer& into);
  void end_input(Socket& socket, Reports& reports);
  void write(Socket& socket, Reports& reports);
  /// Writes as much as the kernel takes, and returns the number of bytes.
  std::size_t send(Socket& socket, Reports& reports);
  static std::size_t send(Socket& socket, Buffer& bytes, Reports& reports);
  void report(const Socket& socket, Reports& reports, Buffer frames = {}, Buffer spare = {}) const;

  const Port port_;
  std::atomic<std::size_t>& open_sockets_;
  os::Descriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  std::vector<epoll_event> events_;
  std::vector<std::unique_ptr<Socket>> slots_;  ///< Null where a slot is free or is another set's.
  ReadQueue to_read_;
  std::deque<ConnectionId> to_write_;
  Duration queued_cost_{};  ///< Of all that has joined those queues since both were empty.
  Buffer shared_input_, shared_output_;
  std::uint64_t reads_ = 0, writes_ = 0;
  os::LogLimiter tls_log_limiter_;
};

}  // namespace weir::net
