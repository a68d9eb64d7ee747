#include "core/flow/upstream.h"

#include <algorithm>

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/flow/entries.h"
#include "core/flow/metrics.h"
#include "core/flow/settings.h"
#include "matching/summary/tuning.h"
#include "matching/summary/unmerged.h"

namespace weir {
namespace {
constexpr std::size_t kMostTimedFences = 1024;
}  // namespace

Upstream::Upstream(FlowTable& flows, BatchSink& sink) : Upstream(flows, sink, 0) {
  set_streams(flow::StreamSet(receivers_.size(), true));
}

Upstream::Upstream(FlowTable& flows, BatchSink& sink, std::uint32_t tier)
    : flows_(flows),
      sink_(sink),
      relay_tier_(tier),
      summary_(make_policy()),
      receivers_(flows.context.cluster.membership.shape.streams),
      flood_policy_({.sample = 6 * flows.context.settings[setting::heartbeat],
                     .sample_events = flows.context.settings[setting::flood_sample_events],
                     .agreement = flows.context.settings[setting::failback_delay]}),
      feed_rate_(flows.context.settings[setting::failback_delay], flows.context.clock.now) {}

/// A relay's summary stands for a whole site and goes to every stream, so its members are merged into boxes. Primaries
/// hold several of them during a failover, and have no tenant to shed for that.
std::unique_ptr<Summary> Upstream::make_policy() const {
  constexpr std::uint64_t kShareOfMemory = 4;
  constexpr std::uint64_t kFewestEntriesOfARelay = 1 << 17;  // A dozen boxes for each of 10,000 keys.
  const std::uint64_t memory = flows_.context.settings[setting::memory_limit];
  std::uint64_t most_bytes = memory / std::max(kShareOfMemory, is_edge() ? siblings() : 1);
  if (memory > 0 && !is_edge()) most_bytes = std::max(most_bytes, kFewestEntriesOfARelay * summary::kBytesOfAnEntry);
  if (floods_ || is_merged()) return make_summary(floods_ ? "flood" : "merged", most_bytes);
  using enum summary::Remainders;
  return std::make_unique<summary::UnmergedSummary>(flows_.context.settings[setting::relays_run_filters] ? whole
                                                                                                         : exclusions);
}

std::size_t Upstream::children_in_site() const {
  const RelayGrid& grid = flows_.context.cluster.layout.relay_grid(flows_.context.cluster.self);
  return is_edge() ? std::max(grid.edges, 1u) : relay_tier_ == 1 ? 1 : grid.blocks;
}

std::size_t Upstream::siblings() const {
  const ClusterView& cluster = flows_.context.cluster;
  const std::size_t in_site = children_in_site(), blocks = cluster.layout.relay_grid(cluster.self).blocks;
  if (parent_tier() == 0) return in_site * cluster.membership.shape.sites;
  return is_edge() ? (in_site + blocks - 1) / blocks : in_site;
}

std::uint32_t Upstream::parent_tier() const {
  return is_edge() ? flows_.context.cluster.layout.relay_tiers(flows_.context.cluster.self) : relay_tier_ - 1;
}

void Upstream::set_streams(const flow::StreamSet& streams) {
  for (flow::Stream stream = 0; stream < receivers_.size(); ++stream) {
    if (!streams.at(stream))
      receivers_[stream].reset();
    else if (!receivers_[stream])
      receivers_[stream] = std::make_unique<StreamReceiver>(flows_, stream, summary_, uplinks_, sink_);
  }
  uplinks_.update_streams(parent_tier());
}

void Upstream::send(flow::Delivered report) {
  uplinks_.for_each([&](const Uplink& uplink) {
    report.flow = uplink.id();
    if (uplink.carries(report.stream)) flows_.peers.send(uplink.link(), report);
  });
}

bool Upstream::is_attached() const { return passed() > 0 && uplinks_.are_attached(); }

flow::FenceNumber Upstream::request_fence() { return requested_ = sent_ + 1; }

void Upstream::want_replaced(bool is_wanted) {
  if (std::exchange(wants_replaced_, is_wanted) != is_wanted) request_fence();
}

flow::FenceNumber Upstream::passed() const {
  flow::FenceNumber least = sent_;
  for (const auto& receiver : receivers_)
    if (receiver) least = std::min(least, receiver->passed());
  return least;
}

/// The streams take turns at filling the sink, so that all of them move however long the backlog of one is.
void Upstream::pass_on_waiting() {
  for (std::size_t left = receivers_.size(); left > 0 && !sink_.is_full(); --left) {
    if (receivers_[next_to_pass_]) receivers_[next_to_pass_]->work();
    next_to_pass_ = (next_to_pass_ + 1) % receivers_.size();
  }
  if (is_edge()) pause(sink_.is_full());
}

bool Upstream::is_flooding_cheap() const {
  return floods_ || feed_rate_.withheld_per_second() <= flows_.context.settings[setting::brief_flood_events];
}

void Upstream::note_brief_flood() {
  brief_flood_ends_ = flows_.context.clock.now + flows_.context.settings[setting::failback_delay];
}

void Upstream::choose_precision(std::uint64_t wanted) {
  Context& context = flows_.context;
  uplinks_.for_each([&](Uplink& uplink) { uplink.take_traffic(totals_); });
  totals_.wanted = wanted;
  totals_.added = summary_.added();
  totals_.removed = summary_.removed();
  totals_.updates = summary_.counters().puts + summary_.counters().drops;
  feed_rate_.observe(context.clock.now, totals_);

  if (uplinks_.take_demand_to_flood()) flood_policy_.require_flooding(context.clock.now);

  // An edge that floods makes its relays flood too, so it answers for its share of what crosses to its site.
  const double sites = context.cluster.membership.shape.sites;
  const bool floods =
      flood_policy_.decide(context.clock.now, totals_,
                           {.members = summary_.members(),
                            .siblings = siblings(),
                            .share_between_sites = (1 - 1 / sites) / children_in_site(),
                            .is_settled = !summary_.is_switching() && !uplinks_.are_syncing_summary() &&
                                          context.clock.now >= brief_flood_ends_,
                            .is_relay = !is_edge(),
                            .is_merged = is_merged(),
                            .is_behind = behind() > context.settings[setting::heartbeat] + 2 * quickest_fence_,
                            .may_flood = may_flood()});
  if (summary_.is_switching()) return;
  if (floods != floods_) {
    floods_ = floods;
    context.telemetry.notice(floods ? "flooding_began" : "flooding_ended", is_edge() ? "at the edge" : "at a relay");
  } else if (!choose_whether_to_merge() || floods_) {
    return;
  }
  summary_.switch_to(make_policy());
  narrowing_ = {};
}

/// A parent holds the summaries of all its children, and has no tenant to shed for them. So each has a share of its
/// memory, which is taken to be like ours. Returns whether the choice has changed.
bool Upstream::choose_whether_to_merge() {
  constexpr std::size_t kSharesOfTheParent = 4;
  const std::uint64_t most_bytes = flows_.context.settings[setting::memory_limit] / (siblings() + kSharesOfTheParent);
  if (most_bytes > 0 && summary_.unbounded_bytes() > most_bytes) {
    too_many_members_ = summary_.members() + 1;
    flows_.context.telemetry.notice("summary_merged", "this edge's filters would take too much of its relays' memory");
    return true;
  }
  if (2 * summary_.members() >= too_many_members_) return false;
  too_many_members_ = 0;
  return true;
}

void Upstream::narrow() {
  Context& context = flows_.context;
  if (summary_.is_switching()) {
    context.clock.wake_at(summary_.work(context.clock.now));
    // A relay may need many seconds for these entries. Fences among them show the RelayWatch that it is at work.
    if (context.clock.housekeeping && parent_tier() > 0) request_fence();
    return send_changes();
  }
  if (summary_.has_lost_a_wide_member()) narrowing_.suspect_uncovering(context.clock.now, summary_.members());
  const bool was_resting = summary_.is_between_sweeps();
  if (was_resting && !narrowing_.is_worthwhile(context.clock.now, summary_.members())) return;
  if (!was_resting && !context.clock.due(last_narrowing_slice_ + narrowing_.pause(summary_.members()))) return;
  last_narrowing_slice_ = context.clock.now;
  context.clock.wake_at(summary_.work(context.clock.now));
  if (was_resting && !summary_.is_between_sweeps()) narrowing_.on_begun(context.clock.now, summary_.members());
}

void Upstream::work(std::uint64_t pulled, std::uint64_t wanted) {
  Context& context = flows_.context;
  if (context.clock.housekeeping && is_edge())
    uplinks_.update_streams(parent_tier());  // The site may have grown a tier.
  if (context.clock.housekeeping) choose_precision(wanted);
  narrowing_.observe(pulled, wanted);
  narrow();
  time_fences();
  if (context.clock.housekeeping && uplinks_.watch_relays(sent_)) request_fence();
  if (uplinks_.keep_attached()) request_fence();
  sync_summary();
  send_fence();
  if (!context.clock.housekeeping) return;
  send_changes();  // The changes that narrowing makes are not followed by a fence, so they are sent here.
  uplinks_.for_each([&](Uplink& uplink) { uplink.send_low_watermarks(low_watermarks_); });
  low_watermarks_.clear();
}

void Upstream::send_fence() {
  Context& context = flows_.context;
  const bool accepts_all = floods_ && !summary_.is_switching() && summary_.members() > 0;
  if (!accepts_all) flood_fence_ = 0;
  if (requested_ > sent_ && may_fence()) {
    WEIR_CHECK(requested_ == sent_ + 1);  // Fences are numbered without gaps.
    send_changes();
    note_membership_size(context.cluster.membership.members.size());
    uplinks_.for_each([&](Uplink& uplink) { uplink.fence({0, requested_, membership_size_, !wants_replaced_}); });
    sent_ = requested_;
    if (accepts_all && !flood_fence_) flood_fence_ = sent_;
    next_fence_ = context.clock.now + context.clock.wait(waits::fence);
    context.telemetry.counters[metric::fences] += is_edge();
    if (is_edge() && fences_in_flight_.size() < kMostTimedFences)
      fences_in_flight_.emplace_back(sent_, context.clock.now);
  }
}

void Upstream::sync_summary() {
  Context& context = flows_.context;
  if (!uplinks_.are_syncing_summary() || !context.clock.due(next_sync_slice_)) return;
  send_changes();
  uplinks_.send_summary_slices();
  next_sync_slice_ = context.clock.now + context.settings[setting::heartbeat] / 32;
  if (uplinks_.are_syncing_summary()) context.clock.wake_at(next_sync_slice_);
}

void Upstream::time_fences() {
  Context& context = flows_.context;
  const flow::FenceNumber done = fences_in_flight_.empty() ? 0 : passed();
  for (; !fences_in_flight_.empty() && fences_in_flight_.front().first <= done; fences_in_flight_.pop_front()) {
    last_fence_took_ = context.clock.now - fences_in_flight_.front().second;
    if (quickest_fence_ == Duration{} || last_fence_took_ < quickest_fence_) quickest_fence_ = last_fence_took_;
    last_fence_passed_at_ = context.clock.now;
    context.telemetry.timings[metric::fence].record(last_fence_took_);
  }
}

Duration Upstream::behind() const {
  constexpr Duration kStillTelling = 3s;
  const Instant now = flows_.context.clock.now;
  return std::max(now - last_fence_passed_at_ < kStillTelling ? last_fence_took_ : Duration{},
                  fences_in_flight_.empty() ? Duration{} : now - fences_in_flight_.front().second);
}

void Upstream::send_changes() {
  Counters& counters = flows_.context.telemetry.counters;
  auto& updates = is_edge() ? counters[metric::edge_summary_updates] : counters[metric::relay_summary_updates];
  const auto change = [&](Summary::EntryId entry, const SummaryEntry* term) {
    encoded_.clear();
    if (term)
      flow::write_put(encoded_, entry, *term);
    else
      flow::write_drop(encoded_, entry);
    uplinks_.for_each([&](Uplink& uplink) { uplink.change(entry, term, encoded_.view()); });
    ++updates;
  };
  summary_.take_changes([&](Summary::EntryId entry, const SummaryEntry& term) { change(entry, &term); },
                        [&](Summary::EntryId entry) { change(entry, nullptr); });
  uplinks_.for_each([&](Uplink& uplink) { uplink.flush(); });
}

}  // namespace weir
