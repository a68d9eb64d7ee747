#pragma once

#include <mutex>
#include <variant>
#include <vector>

#include "runtime/os/descriptor.h"
#include "weir/client.h"

namespace weir::python {

// What the library's callbacks say, copied so that it outlasts them.

struct Delivered {
  std::string publisher;
  std::uint64_t number;
  std::string event;
  std::vector<SubscriptionId> subscriptions;
};
struct Published {
  Error outcome;
  std::string id;
};
struct Changed {
  Error outcome;
  Tag tag;
  ChangeOp op;
  SubscriptionId id;
};
struct Moved {
  bool connected;
  std::string broker, reason;
};
using Letter = std::variant<Delivered, Published, Changed, Moved, Checkpoint, Ending>;

/// A native client on a thread of its own, and the queue from that thread to Python. The thread never needs the GIL,
/// so a failover goes ahead however busy the interpreter is.
class Mailbox {
 public:
  /// If it `holds_checkpoints`, they are queued in their place among the events, and are for the reader to confirm.
  Mailbox(ClientOptions options, bool holds_checkpoints);

  Client& client() { return client_; }
  /// Readable while there are letters.
  int fd() const { return *bell_; }

  /// From a callback. Once many bytes are waiting the client stops reading, and the brokers keep the rest.
  void post(Letter letter, std::size_t bytes = 0);
  std::vector<Letter> take();

 private:
  os::Descriptor bell_;
  std::mutex mutex_;
  std::vector<Letter> letters_;
  std::size_t bytes_ = 0;
  Client client_;  ///< Last, so that its thread is the first thing to go.
};

}  // namespace weir::python
