#pragma once

#include <deque>

#include "client/links.h"
#include "client/repeats.h"

namespace weir::client {

/// All of a session that a delivery needs. Those of one client lie side by side, to take few cache lines.
struct Listener {
  std::function<void(const Delivery&)> on_event;
  std::uint32_t column = 0;  ///< In the table of repeats.
  bool listening = true;
};

/// Hands events to sessions, and drops those that a session has had already.
///
/// A delivery needs a route, a row, a cell and a listener, and on a busy machine none is in the cache. So events are
/// taken in batches, and each is gone through three times, every pass fetching what the next will need.
class Inbox {
 public:
  /// The listener stays where it is until it is removed.
  Listener& add(std::function<void(const Delivery&)> on_event);
  void remove(Listener& listener);

  /// Takes the body of a `deliveries` frame. Returns false if it is malformed.
  bool deliver(Link& link, Bytes body);
  std::size_t repeats_bytes() const { return repeats_.bytes(); }
  void warm_up() const {
    if (columns_ > 0) prefetch(&listeners_.front(), sizeof(Listener));
  }

 private:
  struct Batch;

  bool read(const Link& link, Reader& in, Batch& batch) const;
  void look_up(Link& link, Batch& batch);
  bool hand_out(const Link& link, Batch& batch);

  std::uint32_t columns_ = 0;
  Repeats repeats_;
  std::deque<Listener> listeners_;  ///< By column.
  std::vector<std::uint32_t> free_columns_;
};

}  // namespace weir::client
