#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/linger.h"
#include "runtime/net/socket_set.h"
#include "runtime/os/inbox.h"

namespace weir::net {

/// Runs a SocketSet, either on the event loop's thread or on one of its own, and carries batches of Commands to it and
/// of Reports back. TcpNetwork owns it, and only the loop's thread may call it.
///
/// The queues need no limits of their own. Input is bounded by command::Read, and output counts in Network::backlog().
class IoAgent {
 public:
  /// Its thread notifies `loop` when there are urgent reports.
  IoAgent(Port port, std::atomic<std::size_t>& open_sockets, os::Inbox& loop, Duration linger);
  /// Carries out the commands that have been sent.
  ~IoAgent();

  /// Asks for the work to move to its own thread, or back. It stays with the loop if no thread can be started, and
  /// comes back in a later collect().
  void use_thread(bool is_wanted);
  bool is_on_thread() const { return is_on_thread_; }

  /// While the work is with the loop, the loop must wait for this descriptor, and must not sleep if has_work().
  int descriptor() const { return sockets_.descriptor(); }
  bool has_work() const { return !is_on_thread_ && sockets_.has_work(); }

  /// Commands wait here for send().
  std::vector<Command>& commands() { return unsent_; }
  void send();
  /// Returns what has happened since the last call. The caller must empty the list.
  Reports& collect(bool is_descriptor_readable);

 private:
  /// What the two threads share.
  struct Mailbox {
    std::vector<Command> commands;
    Reports reports;
    bool is_thread_wanted = false, is_thread_running = false, is_stopping = false;
  };

  void run_thread();
  /// Returns false if the thread should end.
  bool wait_until_wanted();
  void wait_for_work();
  /// Returns whether the loop must now be notified.
  bool step(bool should_poll, bool should_read);

  // Whichever thread has the work uses these.
  SocketSet sockets_;
  std::vector<Command> applying_;
  Reports reporting_;
  Linger linger_;

  std::mutex mutex_;
  Mailbox mailbox_;
  std::condition_variable wanted_;
  os::Inbox wake_;
  os::Inbox& loop_;

  // Only the loop uses these.
  std::vector<Command> unsent_;
  Reports collected_;
  bool is_on_thread_ = false;
  std::thread thread_;  ///< Started when first needed.
};

}  // namespace weir::net
