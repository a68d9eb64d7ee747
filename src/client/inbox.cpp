#include "client/inbox.h"

#include "client/session_channel.h"
#include "wire/publication.h"

namespace weir::client {

std::uint32_t Inbox::add_column() {
  if (free_columns_.empty()) return columns_++;
  const std::uint32_t column = free_columns_.back();
  free_columns_.pop_back();
  return column;
}

void Inbox::remove_column(std::uint32_t column) {
  free_columns_.push_back(column);
  if (free_columns_.size() == columns_) return rows_.clear();
  for (auto& [publisher, row] : rows_) {
    if (column < row.size()) row[column] = 0;
  }
}

Inbox::Row& Inbox::row_of(Bytes publisher) {
  auto found = rows_.find(publisher);
  if (found == rows_.end()) found = rows_.emplace(publisher, Row()).first;
  if (found->second.size() < columns_) found->second.resize(columns_, 0);
  return found->second;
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
  std::uint64_t* const highest = row_of(publication.publisher).data();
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
    const SessionChannel& session = *found->second;
    if (publication.number <= highest[session.column()] || !session.listening()) continue;
    highest[session.column()] = publication.number;
    session.deliver(delivery);
  }
  return true;
}

}  // namespace weir::client
