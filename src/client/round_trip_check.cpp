#include "client/round_trip_check.h"

namespace weir::client {

void RoundTripCheck::send_pings() {
  if (links_.paused()) return;
  for (const auto& link : links_.all()) {
    if (!link->welcomed || link->is_trial || link->last_ping == number_) continue;
    link->last_ping = number_;
    links_.send(*link, wire::Ping{number_});
  }
}

std::string_view RoundTripCheck::awaited_by(const Channel& channel) const {
  // While reading is paused, it is the application that is awaited.
  if (channel.ended() || links_.paused()) return {};
  const Search& search = channel.search;
  if (const Link* link = search.current.link) return link->last_pong == number_ ? Bytes() : link->address;
  if (std::ranges::none_of(links_.all(), &Link::welcomed)) return book_.given(0);

  const Bytes address = search.likely_address.empty() ? Bytes(book_.given(0)) : search.likely_address;
  const auto has_answered = [&](const auto& link) { return link->address == address && link->last_pong == number_; };
  // A first opening or a deletion may have to wait for its tenant's quota. Any other channel must be open again.
  const bool may_wait = !search.ever_opened || search.erasing;
  return may_wait && std::ranges::any_of(links_.all(), has_answered) ? Bytes() : address;
}

}  // namespace weir::client
