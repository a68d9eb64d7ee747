#include "core/flow/relay_watch.h"

#include <algorithm>

#include "core/cluster/settings.h"

namespace weir {
namespace {
/// TCP, TLS, the greetings and the fence take a round trip each.
constexpr int kRoundTripsToFirstAnswer = 4;
/// A relay is first passed over for this many times `failback_delay`.
constexpr int kFirstPause = 10;
constexpr int kMostDoublings = 5;
constexpr std::uint32_t kTurnsForEachBackoff = 3;
}  // namespace

void StreamProbe::do_housekeeping() {
  if (matched_at_ != kNever) return;
  const Link primary = flows_.peers.reach(flows_.placements.of(LogId{stream_}).primary);
  if (!primary || primary == link()) return;
  attach(primary, 0, stream_, 0, 0);
  send(flow::Fence{id(), 1, 0});
}

void StreamProbe::on(const flow::Batch&) {
  matched_at_ = flows_.context.clock.now + kRoundTripsToFirstAnswer * flows_.peers.round_trip(link());
  detach();
}

Duration StreamProbe::head_start() const {
  return matched_at_ == kNever ? Duration{} : flows_.context.clock.now - matched_at_;
}

bool RelayWatch::observe(flow::Stream stream, const StreamReceiver& receiver, const ChildEnd& relay,
                         flow::FenceNumber fence, Duration allowance) {
  const Instant now = flows_.context.clock.now;
  Progress& progress = streams_[stream];
  if (progress.flow != relay.id() || progress.cursor != receiver.cursor() || progress.passed != receiver.passed())
    progress = {relay.id(), receiver.cursor(), receiver.passed(), now};
  const ClusterView& cluster = flows_.context.cluster;
  const Duration period = 2 * flows_.context.settings[setting::heartbeat_timeout];
  const std::uint32_t backoff = cluster.membership.backoff_factor();
  if (now - progress.since < backoff * period) return false;
  if (receiver.passed() >= fence) {
    progress.since = now;
    return true;
  }
  // The children of a large cluster take turns, or all would call a primary just as it takes over.
  const std::uint32_t place = raw(cluster.self) % (kTurnsForEachBackoff * (backoff - 1) + 1);
  if (now - progress.since < (backoff + place) * period) return false;
  if (!progress.probe) progress.probe = std::make_unique<StreamProbe>(flows_, stream);
  progress.probe->do_housekeeping();
  if (progress.probe->head_start() > patience() + allowance) {
    pass_over(relay.link().peer, stream);
    forget(stream);
  }
  return false;
}

/// If one relay after another fails, they are more likely to be overloaded than broken, and each move adds to the load.
Duration RelayWatch::patience() const {
  const int failed =
      std::ranges::count_if(failures_, [this](const auto& entry) { return is_passed_over(entry.first); });
  return Backoff<kMostDoublings>::after(failed).wait(2 * flows_.context.settings[setting::heartbeat_timeout]);
}

void RelayWatch::pass_over(BrokerId relay, flow::Stream stream) {
  Context& context = flows_.context;
  const Instant now = context.clock.now;
  const Duration first_pause = kFirstPause * context.settings[setting::failback_delay];
  const auto [entry, is_new] = failures_.try_emplace(relay);
  Failure& failure = entry->second;
  if (!is_new && now >= failure.until) failure.pause.on_relapse(now - failure.until, first_pause);
  failure.at = now;
  failure.until = now + failure.pause.wait(first_pause);
  context.telemetry.notice("relay_passed_over", context.cluster.name_of(relay) + " passes on nothing of " +
                                                    context.cluster.membership.name_of(LogId{stream}));
}

bool RelayWatch::is_passed_over(BrokerId relay) const {
  if (flows_.peers.gossip().pace_of(relay).gives_up_lanes()) return true;
  const auto found = failures_.find(relay);
  return found != failures_.end() && flows_.context.clock.now < found->second.until;
}

std::vector<BrokerId> RelayWatch::in_order_of_trust(std::vector<BrokerId> relays) const {
  std::ranges::stable_sort(relays, {}, [this](BrokerId relay) {
    const Instant failed_at = failures_.contains(relay) ? failures_.at(relay).at : Instant{};
    return is_passed_over(relay) ? std::optional(failed_at) : std::nullopt;
  });
  return relays;
}

}  // namespace weir
