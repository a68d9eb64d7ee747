#include "core/flow/uplinks.h"

#include <algorithm>

#include "base/check.h"
#include "core/cluster/settings.h"

namespace weir {
namespace {
/// A new relay sends nothing until it has indexed the summary, which it does in turns with its other children's.
constexpr Duration kTimeToIndexAnEntry = 50us;
}  // namespace

void Uplinks::update_streams(std::uint32_t tier) {
  tier_ = tier;
  std::erase_if(streams_, [&](const auto& uplink) { return !receivers_[uplink->stream()]; });
  for (flow::Stream stream = 0; stream < routes_.size(); ++stream) {
    if (receivers_[stream]) {
      if (tier == 0 && !std::ranges::count(streams_, stream, &StreamUplink::stream))
        streams_.push_back(std::make_unique<StreamUplink>(flows_, summary_, receivers_, stream));
    } else if (RelayUplink* relay = std::exchange(routes_[stream], nullptr)) {
      relay->release_stream(stream);
    }
  }
}

bool Uplinks::keep_attached() {
  WEIR_CHECK(tier_ == 0 ? relays_.empty() : streams_.empty());
  bool needs_fence = false;
  for (const auto& uplink : streams_) needs_fence |= uplink->keep_attached();
  return tier_ == 0 ? needs_fence : assign_relays();
}

bool Uplinks::are_attached() const {
  if (tier_ == 0) return std::ranges::all_of(streams_, [](const auto& uplink) { return uplink->is_attached(); });
  for (flow::Stream stream = 0; stream < routes_.size(); ++stream)
    if (receivers_[stream] && !relay_of(stream)) return false;
  return true;
}

bool Uplinks::watch_relays(flow::FenceNumber fence) {
  const Context& context = flows_.context;
  bool needs_fence = false;
  for (flow::Stream stream = 0; stream < receivers_.size(); ++stream) {
    const RelayUplink* relay = routes_[stream];
    if (!relay || !relay->is_attached() || relay->is_paused() || !receivers_[stream]) {
      watch_.forget(stream);
      continue;
    }
    // A relay of the second tier is given the time to leave a relay of its own.
    Duration allowance = 4 * context.settings[setting::heartbeat_timeout] * (relay->tier() - 1);
    if (!relay->has_delivered()) allowance += kTimeToIndexAnEntry * static_cast<std::int64_t>(summary_.entries());
    needs_fence |= watch_.observe(stream, *receivers_[stream], *relay, fence, allowance);
  }
  return needs_fence;
}

void Uplinks::pause(bool is_paused) {
  for_each([&](Uplink& uplink) { uplink.pause(is_paused); });
}

bool Uplinks::may_flood() const {
  return std::ranges::all_of(routes_, [](const RelayUplink* relay) { return !relay || relay->may_flood(); });
}

bool Uplinks::take_demand_to_flood() {
  bool is_required = false;
  for (const auto& relay : relays_) is_required |= relay->take_demand_to_flood();
  return is_required;
}

bool Uplinks::are_syncing_summary() const { return std::ranges::any_of(streams_, &StreamUplink::is_syncing_summary); }

void Uplinks::send_summary_slices() {
  for (const auto& uplink : streams_) uplink->send_summary_slice();
}

const ChildEnd* Uplinks::relay_of(flow::Stream stream) const {
  const RelayUplink* relay = routes_[stream];
  return relay && relay->is_attached() ? relay : nullptr;
}

Link Uplinks::source_of(flow::Stream stream) const {
  for (const auto& uplink : streams_)
    if (uplink->carries(stream) && uplink->is_attached()) return uplink->link();
  const ChildEnd* relay = relay_of(stream);
  return relay ? relay->link() : Link{};
}

bool Uplinks::assign_relays() {
  Context& context = flows_.context;
  if (!context.clock.housekeeping && are_attached()) return false;
  for (RelayUplink*& relay : routes_)
    if (relay && !relay->is_attached()) relay = nullptr;
  std::erase_if(relays_, [](const auto& relay) { return !relay->is_attached(); });
  if (context.clock.housekeeping)
    for (const auto& relay : relays_) relay->do_housekeeping();
  bool has_moved = false;
  std::vector<const RelayUplink*> awaited;
  const Layout& layout = context.cluster.layout;
  const BrokerId self = context.cluster.self;
  for (std::uint32_t lane = 0; lane < layout.relay_grid(self).lanes_in(tier_); ++lane) {
    const std::vector<BrokerId> relays_of_lane = layout.relays(self, lane, tier_);
    for (flow::Stream stream = 0; stream < routes_.size(); ++stream)
      if (receivers_[stream] && layout.lane_of(stream, self, tier_) == lane)
        has_moved |= assign_stream(stream, relays_of_lane, awaited);
  }
  for (const auto& relay : relays_) relay->send_streams();
  std::erase_if(relays_,
                [&](const auto& relay) { return relay->is_unused() && !std::ranges::count(awaited, relay.get()); });
  return has_moved;
}

bool Uplinks::assign_stream(flow::Stream stream, const std::vector<BrokerId>& relays_of_lane,
                            std::vector<const RelayUplink*>& awaited) {
  RelayUplink* const current = routes_[stream];
  // A small summary can be sent to a new relay at once, so it needs no temporary relay.
  const bool is_large = summary_.entries() * 128 > flows_.context.settings[setting::chunk_bytes];
  RelayUplink* const working = is_trusted(current) ? current : nullptr;
  RelayUplink* next = working || !is_large ? working : temporary_relay(stream);

  if (const Link best = best_relay(relays_of_lane, working)) {
    auto found = std::ranges::find_if(
        relays_, [&](const auto& relay) { return relay->link() == best && relay->tier() == tier_; });
    if (found == relays_.end())
      found = relays_.insert(
          found, std::make_unique<RelayUplink>(flows_, summary_, receivers_, best, tier_, is_large && next));
    if (!next) (*found)->hurry();
    if ((*found)->is_ready())
      next = found->get();
    else
      awaited.push_back(found->get());
  }
  if (!next || next == current) return false;  // A stream is never taken from a relay without being given to another.
  if (current) current->release_stream(stream);
  if (summary_.members() > 0)
    flows_.context.telemetry.notice(!next->is_unused() && !current ? "lane_taken_over" : "relay_changed",
                                    flows_.context.cluster.name_of(next->link().peer));
  next->add_stream(stream);
  routes_[stream] = next;
  return true;
}

/// Returns the link to the first relay in the layout's list that is not known to be down, or a null link if it is
/// better to wait. A working relay is given up only for one that has been up for a while. Relays that are passed
/// over come last.
Link Uplinks::best_relay(const std::vector<BrokerId>& relays, const RelayUplink* current) {
  for (const BrokerId relay : watch_.in_order_of_trust(relays)) {
    const Link link = flows_.peers.reach(relay);
    if (link && (!current || summary_.members() == 0 || flows_.peers.detector().is_steady(relay))) return link;
    if (link && std::ranges::count(relays_, link, [](const auto& uplink) { return uplink->link(); })) return link;
    if (!flows_.peers.detector().is_down(relay)) break;
  }
  return {};
}

/// Chooses another lane's relay to carry the stream for now. All the children of the failed relay make the same choice,
/// so the stream still crosses to the site only once.
RelayUplink* Uplinks::temporary_relay(flow::Stream stream) const {
  const ClusterView& cluster = flows_.context.cluster;
  const std::uint32_t lanes = cluster.layout.relay_grid(cluster.self).lanes_in(tier_);
  const std::uint32_t place = cluster.membership.shape.place_by_site(stream);
  for (std::uint32_t step = 0; step + 1 < lanes; ++step) {
    const std::uint32_t lane = (place + 1 + (place / lanes + step) % (lanes - 1)) % lanes;
    flow::Stream first = 0;
    while (first + 1 < routes_.size() && cluster.layout.lane_of(first, cluster.self, tier_) != lane) ++first;
    if (RelayUplink* relay = routes_[first]; is_trusted(relay) && relay->has_delivered()) return relay;
  }
  return nullptr;
}

}  // namespace weir
