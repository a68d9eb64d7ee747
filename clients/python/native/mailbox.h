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
  Checkpoint checkpoint;  ///< Confirming it confirms exactly this delivery and those before it.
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
  bool resumed, is_standing_by;
};
struct Waiting {
  std::string reason;
};
struct Unreachable {
  std::string address, reason;
};
using Notification = std::variant<Delivered, Published, Changed, SnapshotEnded, CaughtUp, StatusChanged, Waiting,
                                  Unreachable, Checkpoint, Ending>;

os::Descriptor make_wakeup_fd();

/// A native client on a thread of its own, and the queue from that thread to Python. The thread never needs the GIL,
/// so a failover goes ahead however busy the interpreter is.
class Mailbox {
 public:
  /// If `holds_checkpoints` is set, checkpoints are queued in order among the events, and the reader must confirm them.
  Mailbox(ClientOptions options, bool holds_checkpoints);

  /// Neither this nor read_on() may be called after disconnect().
  Client& client() { return *client_; }
  /// Its publisher or session must have been destroyed.
  void disconnect() { client_.reset(); }
  /// A file descriptor that is readable while notifications are queued.
  int fd() const { return *wakeup_fd_; }

  /// Call from a callback. Once many bytes are queued the client stops reading, and the brokers keep the rest.
  void post(Notification notification, std::size_t bytes = 0);
  std::vector<Notification> take();
  /// The client reads on for as long as the result is kept, however much is queued, for a reply that comes behind that.
  std::shared_ptr<void> read_on();

 private:
  os::Descriptor wakeup_fd_;
  std::mutex mutex_;
  std::vector<Notification> notifications_;
  std::size_t bytes_ = 0;
  std::weak_ptr<void> reading_on_;
  std::optional<Client> client_;  ///< It is declared last, so that its thread stops before the rest is destroyed.
};

}  // namespace weir::python
