#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <span>

#include "ports/workers.h"
#include "runtime/net/read_queue.h"
#include "runtime/net/socket.h"

namespace weir::net {

/// The sockets that one thread serves for one purpose. That thread alone calls it, and needs no lock to do so.
/// TcpNetwork owns it.
///
/// The owner does the reads and writes itself. Only a batch that would take it longer than a share is divided with
/// workers, which are woken once for it and wake nobody when they end.
class SocketSet {
 public:
  struct Sharing {
    Workers* workers = &InlineWorkers::without_a_clock();
    Duration share{};  ///< One worker is woken for each so much work in a batch.
  };

  SocketSet();
  ~SocketSet() { finish_writing(); }

  void share_with(Sharing sharing);
  /// How much work a batch may have, if it is to take about that long.
  Duration work_in(Duration time) const { return time * static_cast<int>(scratch_.size()); }

  /// It is readable while poll() would find something.
  int descriptor() const { return *epoll_; }
  /// Whether read() or begin_writing() has something to do.
  bool has_work() const { return !to_read_.empty() || !to_write_.empty(); }
  /// Whether the core may be waiting for something that take_served() would show.
  bool has_news() const { return has_awaited_; }
  /// How long sockets are waiting to be read.
  Duration input_delay() const { return input_delay_; }

  // These must not be called between begin_writing() and finish_writing().
  void add(std::unique_ptr<Socket> socket);
  std::unique_ptr<Socket> remove(ConnectionId id);
  /// Sends what it can without waiting, and closes.
  void close(ConnectionId id) { remove(id)->write(scratch_.front()); }
  void allow_reading(ConnectionId id, std::uint64_t up_to, InputGroup group);
  /// Queues the output for begin_writing(), and returns what that will cost.
  Duration send(ConnectionId id, Output output);
  void prefetch_socket(ConnectionId id) const;
  void poll();
  /// Reads sockets until their costs add up to `most`. The groups share that equally.
  void read(Duration most);

  /// Does a light batch of writes, or leaves a heavy one to workers so that the caller can do something else.
  void begin_writing();
  /// Helps with what is left of that, and waits for it.
  void finish_writing();
  bool is_writing() const { return job_ != nullptr; }

  /// Calls `take` with each socket that has been read, written or broken since the last call.
  template <class Take>
  void take_served(const Take& take) {
    for (const ConnectionId id : served_) {
      Socket* const socket = find(id);
      if (!socket) continue;
      socket->is_served = false;
      take(*socket);
    }
    served_.clear();
    has_awaited_ = false;
  }
  /// The caller takes what has been counted in these.
  std::span<IoScratch> scratch() { return scratch_; }

 private:
  using Action = void (Socket::*)(IoScratch&);

  /// Returns null if the socket has left the set.
  Socket* find(ConnectionId id) const;
  void queue_to_read(Socket& socket);
  void queue_to_write(Socket& socket);
  void note_served(Socket& socket);
  /// These do `action` to each socket of `batch_`.
  void begin_batch(Action action, Duration cost);
  void work_on_batch(IoScratch& scratch);
  void finish_batch();

  os::Descriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  std::vector<epoll_event> events_;
  std::vector<std::unique_ptr<Socket>> slots_;  ///< Null where a slot is free or is another set's.
  ReadQueue to_read_;
  std::vector<ConnectionId> to_write_, served_;
  Duration input_delay_{};
  bool has_awaited_ = false;
  Sharing sharing_;
  std::vector<IoScratch> scratch_ = std::vector<IoScratch>(1);  ///< The owner's, and one for each part of a job.

  std::vector<Socket*> batch_;
  Action action_ = nullptr;
  std::size_t threads_ = 1;
  std::atomic<std::size_t> next_in_batch_ = 0;
  std::unique_ptr<Job> job_;
};

}  // namespace weir::net
