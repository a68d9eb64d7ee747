#pragma once

#include <mutex>
#include <variant>
#include <vector>

#include "runtime/os/descriptor.h"
#include "weir/client.h"

namespace weir::python {

// The arguments of the library's callbacks, copied so that they outlive the call.

struct Delivered {
  enum class Kind { event, snapshot, left };
  Kind kind;
  Time time;
  std::string publisher;
  std::uint64_t number;
  std::string event;
  std::vector<SubscriptionId> subscriptions;
};
struct Published {
  Error outcome;
  std::string id;  ///< Empty for a duplicate.
};
struct Changed {
  Error outcome;
  ChangeOp op;
  SubscriptionId id;
};
struct SnapshotEnded {
  Changed change;  ///< With the reason why rows may be missing, if there is one.
};
struct CaughtUp {};
struct StatusChanged {
  bool connected;
  std::string broker, reason;
  bool resumed;
};
struct Waiting {
  std::string reason;
};
struct Unreachable {
  std::string address, reason;
};
using Notification = std::variant<Delivered, Published, Changed, SnapshotEnded, CaughtUp, StatusChanged, Waiting,
                                  Unreachable, Checkpoint, Ending>;

/// A native client on a thread of its own, and the queue from that thread to Python. The thread never needs the GIL,
/// so a failover goes ahead however busy the interpreter is.
class Mailbox {
 public:
  /// If `holds_checkpoints` is set, checkpoints are queued in order among the events, and the reader must confirm them.
  Mailbox(ClientOptions options, bool holds_checkpoints);

  Client& client() { return client_; }
  /// A file descriptor that is readable while notifications are queued.
  int fd() const { return *wakeup_fd_; }

  /// Call from a callback. Once many bytes are queued the client stops reading, and the brokers keep the rest.
  void post(Notification notification, std::size_t bytes = 0);
  std::vector<Notification> take();
  /// The client reads on during this call, however much is queued, since the reply comes behind that.
  Result<HeldFilters> subscriptions(Session& session, Timeout timeout);

 private:
  os::Descriptor wakeup_fd_;
  std::mutex mutex_;
  std::vector<Notification> notifications_;
  std::size_t bytes_ = 0;
  int listings_ = 0;
  Client client_;  ///< It is declared last, so that its thread stops before the rest is destroyed.
};

}  // namespace weir::python
