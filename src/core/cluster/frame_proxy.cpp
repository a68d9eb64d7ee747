#include "core/cluster/frame_proxy.h"

#include "base/check.h"
#include "core/cluster/link_messages.h"
#include "core/cluster/settings.h"
#include "protocol/client/connection.h"
#include "protocol/frame.h"

namespace weir {
namespace {

/// The two ends time out long before this. It matters only when both have died without closing their connections, or
/// when a client has stopped reading. That client connects again once it reads, and loses nothing.
constexpr Duration kMostIdleTime = 12 * kLongestRoundTrip, kBetweenIdleChecks = 1s;
/// The far broker cannot see that a client has been cut off from us, and would soon blame it for not confirming.
constexpr Duration kMostUnacknowledged = 3 * kLongestRoundTrip;
constexpr std::uint64_t kMostClientBacklogBytes = 256 << 10;
constexpr std::size_t kMostCandidates = 24;
/// No frame of a handshake is this long, and nothing else may be sent during one.
constexpr std::size_t kLargeFrameBytes = 16 << 10;

}  // namespace

void FrameProxy::open(ConnectionId caller, std::string_view address, Bytes first_frame) {
  const ConnectionId onward = callers_ == Callers::peers ? network_.dial(address) : network_.dial_for_client(address);
  WEIR_CHECK(!owns(caller) && !owns(onward));
  sides_[caller] = {onward, clock_.now, /*is_caller=*/true};
  sides_[onward] = {caller, clock_.now};
  on_frame(caller, first_frame);
}

bool FrameProxy::is_backed_up(ConnectionId connection) const {
  const std::uint64_t most = settings_[setting::link_backlog_bytes] / 4;
  return network_.backlog(connection) > (callers_ == Callers::peers ? most : std::min(most, kMostClientBacklogBytes));
}

void FrameProxy::on_frame(ConnectionId connection, Bytes frame) {
  Side& side = sides_.at(connection);
  side.received_at = clock_.now;
  side.is_between_parts = false;
  if (callers_ == Callers::clients && !side.is_caller)
    wire::dispatch<wire::Part>(frame,
                               [&](const wire::Part& part) { side.is_between_parts = part.bytes_to_follow > 0; });
  Buffer& output = network_.output(side.other);
  output.append_fixed(static_cast<std::uint32_t>(frame.size()));
  output.append(frame);
  if (!is_backed_up(side.other)) return;
  paused_.insert(connection);
  network_.pause_input(connection, true);
}

void FrameProxy::on_closed(ConnectionId connection) {
  const Side side = sides_.at(connection);
  for (const ConnectionId each : {connection, side.other}) {
    network_.close(each);
    paused_.erase(each);
    const bool was_one_of_a_pair = sides_.erase(each) == 1;
    WEIR_CHECK(was_one_of_a_pair);
  }
  if (on_closed_) on_closed_(side.is_caller ? connection : side.other);
}

void FrameProxy::work() {
  if (sides_.empty()) return;
  std::erase_if(paused_, [this](ConnectionId connection) {
    if (is_backed_up(other_side(connection))) return false;
    network_.pause_input(connection, false);
    return true;
  });
  // No event tells us when a backlog has drained, so poll.
  if (!paused_.empty()) clock_.wake_at(clock_.now + settings_[setting::heartbeat] / 32);
  if (clock_.now >= next_look_at_frames_) vouch_for_slow_frames();
  if (clock_.now >= next_idle_check_) close_idle_pairs();
}

/// On a direct connection the receiver would see the frame arrive. Here it sees nothing until the frame is whole, and
/// would give up on the sender. So it is sent a frame that means nothing.
void FrameProxy::vouch_for_slow_frames() {
  next_look_at_frames_ = clock_.now + settings_[setting::heartbeat];
  for (auto& [connection, side] : sides_) {
    const std::size_t before = std::exchange(side.partial_bytes, network_.partial_bytes(connection));
    if (side.partial_bytes == before || side.partial_bytes < kLargeFrameBytes) continue;
    side.received_at = clock_.now;
    if (callers_ == Callers::peers) {
      wire::write(network_.output(side.other), link_messages::NewKnownWrite{});
    } else if (side.is_between_parts) {
      wire::write(network_.output(side.other), wire::Part{.bytes_to_follow = 1});
    } else if (!side.is_caller) {
      wire::write(network_.output(side.other), wire::Heartbeat{});
    }
  }
}

void FrameProxy::close_idle_pairs() {
  next_idle_check_ = clock_.now + kBetweenIdleChecks;
  std::vector<ConnectionId> idle;
  for (const auto& [connection, side] : sides_) {
    const Instant received_at = std::max(side.received_at, sides_.at(side.other).received_at);
    const bool is_cut_off =
        callers_ == Callers::clients &&
        network_.unacknowledged_for(connection) > kMostUnacknowledged + settings_[setting::heartbeat_timeout];
    if (side.is_caller &&
        (is_cut_off || clock_.now - received_at > kMostIdleTime + settings_[setting::heartbeat_timeout]))
      idle.push_back(connection);
    // The client cannot tell that this leg has begun to lose its large packets, since heartbeats still come back.
    const bool is_leg_to_a_clients_broker = callers_ == Callers::clients && !side.is_caller;
    if (is_leg_to_a_clients_broker &&
        network_.unacknowledged_for(connection) > settings_[setting::heartbeat_timeout] + 4 * kLongestRoundTrip)
      idle.push_back(connection);
  }
  for (const ConnectionId connection : idle)
    if (owns(connection)) on_closed(connection);
}

std::vector<BrokerId> proxy_candidates(const ClusterView& cluster, BrokerId peer) {
  std::vector<BrokerId> list;
  const auto add = [&](BrokerId broker) {
    const bool is_third = broker != cluster.self && broker != peer && !cluster.membership[broker].retired;
    if (is_third && list.size() < kMostCandidates && !std::ranges::count(list, broker)) list.push_back(broker);
  };
  const std::vector<BrokerId> ours = cluster.layout.neighbours(cluster.self), theirs = cluster.layout.neighbours(peer);
  for (std::size_t rank = 0; rank < std::max(ours.size(), theirs.size()); ++rank) {
    if (rank < ours.size()) add(ours[rank]);
    if (rank < theirs.size()) add(theirs[rank]);
  }
  // A small cluster may have nobody else but a broker that is draining, which is nobody's neighbour.
  for (std::uint32_t id = 0; id < cluster.membership.members.size(); ++id) add(BrokerId{id});
  return list;
}

}  // namespace weir
