#pragma once

#include <mutex>

#include "ports/workers.h"
#include "runtime/net/socket_set.h"
#include "runtime/os/inbox.h"

namespace weir::net {

/// Which batches of reads and writes leave the event loop. Waking a worker costs more than a few small ones do.
struct Offload {
  Workers* workers = nullptr;  ///< With none, the loop does them all.
  Duration least_cost{};
};

/// Runs a SocketSet, and carries batches of Commands to it and of Reports back. The event loop does a light batch
/// itself. A heavy one is a job for a worker, which goes on until the set has nothing left to do. TcpNetwork owns it,
/// and only the loop's thread may call it.
///
/// The queues need no limits of their own. Input is bounded by command::Read, and output counts in Network::backlog().
class IoAgent {
 public:
  /// It notifies `loop` when there are urgent reports that the loop would not otherwise come for.
  IoAgent(Port port, std::atomic<std::size_t>& open_sockets, os::Inbox& loop);
  /// Carries out the commands that have been sent.
  ~IoAgent();

  /// Unless a worker has the set, the loop must wait for this descriptor. The end of the job causes a turn.
  bool is_on_worker() const { return job_ != nullptr; }
  int descriptor() const { return sockets_.descriptor(); }
  /// When it needs a turn even if nothing happens.
  Instant due() const;
  /// Returns once no worker has the set.
  void end_job();

  std::size_t connections = 0;  ///< TcpNetwork counts them here.

  /// Commands wait here for send().
  std::vector<Command>& commands() { return unsent_; }
  void send(const Offload& offload);
  /// Returns what has happened since the last call. The caller must empty the list.
  Reports& collect(bool is_descriptor_readable, const Offload& offload);

 private:
  /// What the loop and the worker share.
  struct Mailbox {
    std::vector<Command> commands;
    Reports reports;
    int turns = 0;  ///< Since the job was started.
  };

  /// While there is a job, this needs the lock.
  bool has_work() const { return !mailbox_.commands.empty() || sockets_.has_work(); }
  /// Returns false if the work is left to the loop.
  bool start_job(const Offload& offload);
  void run_job();
  /// Returns whether the loop has yet to hear of urgent reports.
  bool step(bool should_poll, bool should_read);

  // Whichever thread has the set uses these.
  SocketSet sockets_;
  std::vector<Command> applying_;
  Reports reporting_;

  std::mutex mutex_;
  Mailbox mailbox_;
  os::Inbox& loop_;

  // Only the loop uses these.
  std::vector<Command> unsent_;
  Reports collected_;
  Instant take_back_at_;
  std::unique_ptr<Job> job_;
};

}  // namespace weir::net
