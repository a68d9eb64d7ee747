#include "core/flow/uplinks.h"

#include <algorithm>

#include "base/check.h"
#include "core/cluster/settings.h"

namespace weir {
namespace {
/// A new relay sends nothing until it has indexed the summary, which it does in turns with its other children's.
constexpr Duration kTimeToIndexAnEntry = 50us;
}  // namespace

void Uplinks::set_sublanes(flow::SublaneSet sublanes, std::uint32_t tier) {
  const Shape& shape = flows_.context.cluster.membership.shape;
  const flow::SublaneSet added = sublanes & ~sublanes_;
  sublanes_ = sublanes;
  if (tier != tier_) relays_.clear();
  tier_ = tier;
  for (const auto& relay : relays_) relay->release_sublanes(~sublanes);
  std::erase_if(streams_,
                [&](const auto& uplink) { return !(flow::sublane_of(uplink->stream(), shape.sublanes()) & sublanes); });
  for (flow::Stream stream = 0; tier == 0 && stream < shape.streams; ++stream)
    if (flow::sublane_of(stream, shape.sublanes()) & added)
      streams_.push_back(std::make_unique<StreamUplink>(flows_, summary_, receivers_, stream));
}

bool Uplinks::keep_attached() {
  WEIR_CHECK(tier_ == 0 ? relays_.empty() : streams_.empty());
  bool needs_fence = false;
  for (const auto& uplink : streams_) needs_fence |= uplink->keep_attached();
  return tier_ == 0 ? needs_fence : assign_relays();
}

flow::SublaneSet Uplinks::served_sublanes() const {
  flow::SublaneSet sublanes = 0;
  for (const auto& relay : relays_) {
    WEIR_CHECK(!(sublanes & relay->sublanes()));  // A sublane has one relay at a time.
    if (relay->is_attached()) sublanes |= relay->sublanes();
  }
  WEIR_CHECK(!(sublanes & ~sublanes_));
  return sublanes;
}

bool Uplinks::are_attached() const {
  return tier_ == 0 ? std::ranges::all_of(streams_, [](const auto& uplink) { return uplink->is_attached(); })
                    : served_sublanes() == sublanes_;
}

bool Uplinks::watch_relays(flow::FenceNumber fence) {
  const Context& context = flows_.context;
  bool needs_fence = false;
  for (flow::Stream stream = 0; stream < receivers_.size(); ++stream) {
    const RelayUplink* relay = relay_serving(stream % context.cluster.membership.shape.sublanes());
    if (!relay || !relay->is_attached() || !receivers_[stream]) {
      watch_.forget(stream);
      continue;
    }
    // A relay of the second tier is given the time to leave a relay of its own.
    Duration allowance = 4 * context.settings[setting::heartbeat_timeout] * (tier_ - 1);
    if (!relay->has_delivered()) allowance += kTimeToIndexAnEntry * static_cast<std::int64_t>(summary_.entries());
    needs_fence |= watch_.observe(stream, *receivers_[stream], *relay, fence, allowance);
  }
  return needs_fence;
}

void Uplinks::pause(bool is_paused) {
  for (const auto& uplink : streams_) uplink->pause(is_paused);
}

bool Uplinks::are_syncing_summary() const { return std::ranges::any_of(streams_, &StreamUplink::is_syncing_summary); }

void Uplinks::send_summary_slices() {
  for (const auto& uplink : streams_) uplink->send_summary_slice();
}

const ChildEnd* Uplinks::relay_of(flow::Stream stream) const {
  const RelayUplink* relay = relay_serving(stream % flows_.context.cluster.membership.shape.sublanes());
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
  std::erase_if(relays_, [](const auto& relay) { return !relay->is_attached(); });
  if (context.clock.housekeeping)
    for (const auto& relay : relays_) relay->do_housekeeping();
  bool has_moved = false;
  std::vector<const RelayUplink*> awaited;
  for (std::uint32_t sublane = 0; sublane < context.cluster.membership.shape.sublanes(); ++sublane)
    if (sublanes_ >> sublane & 1) has_moved |= assign_sublane(sublane, awaited);
  std::erase_if(relays_,
                [&](const auto& relay) { return relay->is_unused() && !std::ranges::count(awaited, relay.get()); });
  return has_moved;
}

bool Uplinks::assign_sublane(std::uint32_t sublane, std::vector<const RelayUplink*>& awaited) {
  RelayUplink* const current = relay_serving(sublane);
  // A small summary can be sent to a new relay at once, so it needs no temporary relay.
  const bool is_large = summary_.entries() * 128 > flows_.context.settings[setting::chunk_bytes];
  RelayUplink* const working = is_trusted(current) ? current : nullptr;
  RelayUplink* next = working || !is_large ? working : temporary_relay(sublane);

  if (const Link best = best_relay(sublane, working)) {
    auto found = std::ranges::find(relays_, best, [](const auto& relay) { return relay->link(); });
    if (found == relays_.end())
      found = relays_.insert(
          found, std::make_unique<RelayUplink>(flows_, summary_, receivers_, best, tier_, is_large && next));
    if (!next) (*found)->hurry();
    if ((*found)->is_ready())
      next = found->get();
    else
      awaited.push_back(found->get());
  }
  if (!next || next == current) return false;  // A sublane is never taken from a relay without being given to another.
  if (current) current->release_sublanes(flow::SublaneSet{1} << sublane);
  if (summary_.members() > 0)
    flows_.context.telemetry.notice(next->sublanes() && !current ? "lane_taken_over" : "relay_changed",
                                    flows_.context.cluster.name_of(next->link().peer));
  next->add_sublanes(flow::SublaneSet{1} << sublane);
  return true;
}

/// Returns the link to the first relay in the layout's list that is not known to be down, or a null link if it is
/// better to wait. A working relay is given up only for one that has been up for a while. Relays that are passed
/// over come last.
Link Uplinks::best_relay(std::uint32_t sublane, const RelayUplink* current) {
  Context& context = flows_.context;
  const std::uint32_t lane = sublane % context.cluster.membership.shape.lanes;
  for (const BrokerId relay :
       watch_.in_order_of_trust(context.cluster.layout.relays(context.cluster.self, lane, tier_))) {
    const Link link = flows_.peers.reach(relay);
    if (link && (!current || summary_.members() == 0 || flows_.peers.detector().is_steady(relay))) return link;
    if (link && std::ranges::count(relays_, link, [](const auto& uplink) { return uplink->link(); })) return link;
    if (!flows_.peers.detector().is_down(relay)) break;
  }
  return {};
}

RelayUplink* Uplinks::relay_serving(std::uint32_t sublane) const {
  const auto found = std::ranges::find_if(relays_, [&](const auto& relay) { return relay->sublanes() >> sublane & 1; });
  return found == relays_.end() ? nullptr : found->get();
}

/// Chooses another lane's relay to carry the sublane for now. All the children of the failed relay make the same
/// choice, so the sublane still crosses to the site only once.
RelayUplink* Uplinks::temporary_relay(std::uint32_t sublane) const {
  const std::uint32_t lanes = flows_.context.cluster.membership.shape.lanes;
  for (std::uint32_t step = 0; step + 1 < lanes; ++step) {
    const std::uint32_t lane = (sublane + 1 + (sublane / lanes + step) % (lanes - 1)) % lanes;
    if (RelayUplink* relay = relay_serving(lane); is_trusted(relay) && relay->has_delivered()) return relay;
  }
  return nullptr;
}

}  // namespace weir
