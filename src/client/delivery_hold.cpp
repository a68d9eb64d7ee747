#include "client/delivery_hold.h"

namespace weir::client {
namespace {

/// A live session that its broker stops has to catch up, which a brief hold is not worth. The request is repeated after
/// as much again, since an edge ignores it while the connection has had no session.
constexpr std::size_t kBytesBeforeAskingToStop = 1 << 20;
/// What is on its way when a broker stops is at most `client_backlog_bytes`, and what the sockets hold.
constexpr std::size_t kMostBytesOfALink = 128 << 20;

std::size_t memory_for(Bytes frame) { return frame.size() + 2 * sizeof(DeliveryHold::Frame); }

}  // namespace

bool DeliveryHold::review() {
  std::erase_if(overflows_, [](const std::weak_ptr<void>& overflow) { return overflow.expired(); });
  return !overflows_.empty();
}

bool DeliveryHold::keep(Link& link, Bytes frame) {
  if (link.held_bytes > kMostBytesOfALink) return false;
  frames_.push_back({link.connection, std::string(frame)});
  const std::size_t before = std::exchange(link.held_bytes, link.held_bytes + memory_for(frame));
  if (before / kBytesBeforeAskingToStop != link.held_bytes / kBytesBeforeAskingToStop) {
    link.has_asked_to_stop = true;
    links_.send(link, wire::Confirm{.is_full = true});
  }
  return true;
}

void DeliveryHold::drop_oldest() {
  if (Link* const link = links_.find(oldest().connection)) {
    link->held_bytes -= memory_for(oldest().bytes);
    if (link->held_bytes == 0 && std::exchange(link->has_asked_to_stop, false))
      links_.send(*link, wire::Confirm{.is_full = false});
  }
  frames_.pop_front();
}

void DeliveryHold::forget(const Link& link) {
  frames_.remove_if([&link](const Frame& frame) { return frame.connection == link.connection; });
}

}  // namespace weir::client
