#pragma once

#include <string>

#include "base/buffer.h"
#include "weir/client_options.h"

namespace weir::stomp {

/// The deliveries that have been read from the cluster and not yet made into MESSAGE frames. A SessionAdapter owns it.
/// One event may become 65,536 frames, so it is stored once, and its copies are taken out one at a time as the client
/// makes room. The queue therefore never holds much more than was read.
class DeliveryQueue {
 public:
  enum class Kind : std::uint8_t { event, snapshot, snapshot_end, left };

  /// One event for one subscription. The views last until the next pop() or trim().
  struct Copy {
    bool is_first = false;  ///< It is the first copy of its event.
    Bytes publisher;
    std::uint64_t number = 0;
    EventView event;
    SubscriptionId subscription = 0;
    Kind kind = Kind::event;
  };

  void push(const Delivery& delivery, Kind kind = Kind::event);
  /// The queue must not be empty.
  Copy pop();

  bool empty() const { return pushed_ == popped_; }
  /// Counts of copies since the start.
  std::uint64_t pushed() const { return pushed_; }
  std::uint64_t popped() const { return popped_; }

  /// Throws all copies away, as if they had been popped.
  void clear();
  /// Gives back its memory, if it is empty and has much.
  void trim();
  std::size_t bytes() const { return empty() ? 0 : records_.capacity() + event_.capacity(); }

 private:
  /// For each event: its publisher and its shape if they differ from the last one's, the rest, and its subscriptions.
  Buffer records_;
  std::string last_publisher_, last_shape_;
  std::uint64_t pushed_ = 0, popped_ = 0;

  // The event whose copies are being popped.
  std::string publisher_, event_;
  std::size_t shape_bytes_ = 0;
  Kind kind_ = Kind::event;
  std::uint64_t number_ = 0, copies_left_ = 0;
};

}  // namespace weir::stomp
