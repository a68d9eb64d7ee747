#pragma once

#include <deque>

#include "client/links.h"
#include "client/repeats.h"

namespace weir::client {

/// All of a session that a delivery needs. Those of one client lie side by side, to take few cache lines.
struct Listener {
  std::function<void(const Delivery&)> on_event;
  std::uint32_t column = 0;      ///< In the table of repeats.
  std::uint16_t last_frame = 0;  ///< Wraps round, so it can only show that a frame has not yet named this session.
  bool listening = true;
};

/// Hands events to sessions, and drops those that a session has had already.
class Inbox {
 public:
  /// The listener stays where it is until it is removed.
  Listener& add(std::function<void(const Delivery&)> on_event);
  void remove(Listener& listener);

  /// Takes the body of a `deliveries` frame. Returns false if it is malformed.
  bool deliver(const Link& link, Bytes body);
  void end_turn() { repeats_.settle(); }

 private:
  /// To the sessions that `in` goes on to list.
  bool hand_out(const Link& link, Repeats::Row& row, Delivery delivery, Reader& in);
  bool read_subscriptions(Reader& in, std::span<const SubscriptionId>& subscriptions);

  Buffer event_;  ///< The one being handed out, made whole.
  std::vector<SubscriptionId> subscriptions_;
  std::uint32_t columns_ = 0;
  std::uint16_t frame_ = 0;
  Repeats repeats_;
  std::deque<Listener> listeners_;  ///< By column.
  std::vector<std::uint32_t> free_columns_;
};

}  // namespace weir::client
