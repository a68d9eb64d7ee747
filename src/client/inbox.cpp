#include "client/inbox.h"

#include "client/channel.h"
#include "wire/abridge.h"

namespace weir::client {

Listener& Inbox::add(std::function<void(const Delivery&)> on_event) {
  if (free_columns_.empty()) return listeners_.emplace_back(Listener{std::move(on_event), columns_++});
  const std::uint32_t column = free_columns_.back();
  free_columns_.pop_back();
  return listeners_[column] = {std::move(on_event), column};
}

void Inbox::remove(Listener& listener) {
  const auto on_event = std::exchange(listener.on_event, nullptr);  // It may own other sessions, so it dies last.
  free_columns_.push_back(listener.column);
  free_columns_.size() == columns_ ? repeats_.clear() : repeats_.clear_column(listener.column);
}

inline bool Inbox::read_subscriptions(Reader& in, std::span<const SubscriptionId>& subscriptions) {
  const std::uint64_t count = in.varint();
  if (count > in.rest().size()) return false;
  if (count > subscriptions_.size()) subscriptions_.resize(count);
  for (std::size_t index = 0; index < count; ++index) subscriptions_[index] = unzigzag(in.varint());
  subscriptions = {subscriptions_.data(), count};
  return in.ok();
}

bool Inbox::deliver(const Link& link, Bytes body) {
  wire::Abridged read;
  Repeats::Row* row = nullptr;
  for (Reader in(body); !in.empty();) {
    if (!read.read_next(in)) return false;  // The event needs no check: a view is safe on any bytes.
    // Callbacks only queue work, so neither the row nor the link's sessions change under this loop.
    if (read.has_new_publisher) row = &repeats_.row_of(read.publisher, columns_);
    if (read.has_new_shape) event_.clear(), event_.append(read.shape);
    event_.shrink_to(read.shape.size());
    event_.commit_to(store_bytes(event_.room(read.values.size()), read.values));
    if (!hand_out(link, *row, {read.publisher, read.number, EventView(event_.view())}, in)) return false;
  }
  return true;
}

inline bool Inbox::hand_out(const Link& link, Repeats::Row& row, Delivery delivery, Reader& in) {
  const bool new_to_all = delivery.number > row.top;
  const std::uint16_t frame = ++frame_;
  for (wire::Channel number; decode(in, number), number != 0;) {
    if (!read_subscriptions(in, delivery.subscriptions)) return false;
    const auto found = link.sessions.find(number);
    if (found == link.sessions.end()) {
      // Normally the broker has not yet seen our Close. An event ahead of its Opened must not be dropped and confirmed.
      if (const auto early = link.channels.find(number); early != link.channels.end() && early->second->listening())
        return false;
      continue;
    }
    Listener& listener = *found->second;
    const bool surely_new = std::exchange(listener.last_frame, frame) != frame && new_to_all;
    if (!listener.listening || (!surely_new && repeats_.has_had(row, listener.column, delivery.number))) continue;
    repeats_.note(row, listener.column, delivery.number);
    if (listener.on_event) listener.on_event(delivery);
  }
  return in.ok();
}

}  // namespace weir::client
