#include "client/inbox.h"

#include "client/channel.h"
#include "wire/publication.h"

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
  Reader in(body);
  const auto publication = wire::Publication::read(in.sized_bytes());
  if (publication.publisher.empty()) return false;  // The event needs no check: a view is safe on any bytes.

  // Callbacks only queue work, so neither the row nor the link's sessions change under this loop.
  Repeats::Row& row = repeats_.row_of(publication.publisher, columns_);
  const bool new_to_all = publication.number > row.top;
  const std::uint16_t frame = ++frame_;
  Delivery delivery{publication.publisher, publication.number, EventView(publication.event)};
  while (!in.empty()) {
    wire::Channel number;
    decode(in, number);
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
    if (!listener.listening || (!surely_new && repeats_.has_had(row, listener.column, publication.number))) continue;
    repeats_.note(row, listener.column, publication.number);
    if (listener.on_event) listener.on_event(delivery);
  }
  return true;
}

}  // namespace weir::client
