#include "cluster/forwarder.h"

#include "base/check.h"
#include "wire/frame.h"

namespace weir {
namespace {

/// The brokers at the ends hang up long before this. It matters only when both have vanished without a word.
constexpr Duration kMostIdleTime = 12 * kLongestRoundTrip;
constexpr std::size_t kMostForwarders = 24;

}  // namespace

void Forwarder::open(ConnectionId caller, std::string_view address, Bytes first_frame) {
  const ConnectionId onward = network_.dial(address);
  WEIR_CHECK(!owns(caller) && !owns(onward));
  sides_[caller] = {onward, context_.now};
  sides_[onward] = {caller, context_.now};
  on_frame(caller, first_frame);
}

bool Forwarder::is_backed_up(ConnectionId connection) const {
  return network_.backlog(connection) > context_.settings.link_backlog_bytes / 4;
}

void Forwarder::on_frame(ConnectionId connection, Bytes frame) {
  Side& side = sides_.at(connection);
  side.heard_at = context_.now;
  Buffer& output = network_.output(side.other);
  output.append_fixed(static_cast<std::uint32_t>(frame.size()));
  output.append(frame);
  if (!is_backed_up(side.other)) return;
  side.is_paused = true;
  network_.pause_input(connection, true);
}

void Forwarder::on_closed(ConnectionId connection) {
  for (const ConnectionId each : {connection, sides_.at(connection).other}) {
    network_.close(each);
    const bool was_one_of_a_pair = sides_.erase(each) == 1;
    WEIR_CHECK(was_one_of_a_pair);
  }
}

void Forwarder::work() {
  std::vector<ConnectionId> idle;
  for (auto& [connection, side] : sides_) {
    if (side.is_paused && !is_backed_up(side.other)) {
      side.is_paused = false;
      network_.pause_input(connection, false);
    }
    // No event tells us when a backlog has drained, so poll.
    if (side.is_paused) context_.wake_at(context_.now + context_.settings.heartbeat / 32);
    const Instant heard_at = std::max(side.heard_at, sides_.at(side.other).heard_at);
    if (connection < side.other && context_.now - heard_at > kMostIdleTime + context_.settings.silence)
      idle.push_back(connection);
  }
  for (const ConnectionId connection : idle) on_closed(connection);
}

std::vector<BrokerId> possible_forwarders(const Context& context, BrokerId peer) {
  std::vector<BrokerId> list;
  const auto add = [&](BrokerId broker) {
    const bool is_third = broker != context.self && broker != peer && !context.roster[broker].retired;
    if (is_third && list.size() < kMostForwarders && !std::ranges::count(list, broker)) list.push_back(broker);
  };
  const std::vector<BrokerId> ours = context.layout.neighbours(context.self), theirs = context.layout.neighbours(peer);
  for (std::size_t rank = 0; rank < std::max(ours.size(), theirs.size()); ++rank) {
    if (rank < ours.size()) add(ours[rank]);
    if (rank < theirs.size()) add(theirs[rank]);
  }
  // A small cluster may have nobody else but a broker that is draining, which is nobody's neighbour.
  for (std::uint32_t id = 0; id < context.roster.members.size(); ++id) add(BrokerId{id});
  return list;
}

}  // namespace weir
