#include "core/transit/relay/relay_replays.h"

#include <algorithm>

#include "base/check.h"

namespace weir {
namespace {
/// How many bytes can be unpacked or copied in the time that one takes to match.
constexpr std::ptrdiff_t kCopiesForEachMatch = 8;
}  // namespace

void RelayReplays::on(Link from, const flow::RelayReplay& request) {
  const Child* child = downstream_.find(from, request.under);
  if (!child || request.stream >= flows_.context.cluster.membership.shape.streams || request.until <= request.from)
    return flows_.peers.send(from, flow::Dismiss{request.flow});
  viewers_.push_back({from, request, child->slot, child->mark()});
}

std::list<RelayReplays::Viewer>::iterator RelayReplays::find(Link from, flow::Id flow) {
  return std::ranges::find_if(viewers_,
                              [&](const Viewer& viewer) { return viewer.request.flow == flow && viewer.link == from; });
}

bool RelayReplays::receive(Link from, const flow::More& more) {
  const auto viewer = find(from, more.flow);
  return viewer != viewers_.end() && (++viewer->credit, true);
}

bool RelayReplays::receive(Link from, const flow::Detach& detach) {
  const auto viewer = find(from, detach.flow);
  return viewer != viewers_.end() && (viewers_.erase(viewer), true);
}

bool RelayReplays::follow_child(Viewer& viewer) {
  const Child* child = downstream_.children()[viewer.slot].get();
  if (!child || child->flow != viewer.request.under || child->link != viewer.link) {
    flows_.peers.send(viewer.link, flow::Dismiss{viewer.request.flow});
    return false;
  }
  if (!viewer.first_round && child->has_reached(viewer.mark)) viewer.first_round = round_;
  return true;
}

/// Rounds favour by turns the longest replays, whose matching serves the most others, and the shortest, which must not
/// wait for those.
void RelayReplays::put_in_order() {
  const auto left = [](const Viewer& viewer) {
    return static_cast<std::int64_t>(count_of(viewer.request.until) - count_of(viewer.cursor));
  };
  viewers_.sort([&](const Viewer& a, const Viewer& b) { return round_ % 2 ? left(a) > left(b) : left(a) < left(b); });
}

void RelayReplays::work() {
  Context& context = flows_.context;
  if (context.clock.housekeeping || bytes_since_trim_ > context.settings.replay_cache_bytes / 8) trim();
  if (viewers_.empty()) return;
  ++round_;
  viewers_.remove_if([&](Viewer& viewer) { return !follow_child(viewer); });
  put_in_order();
  budget_ = flows_.replay_allowance.bytes();
  for (Viewer& viewer : viewers_)
    if (viewer.first_round) advance(viewer);
  viewers_.remove_if([](const Viewer& viewer) { return viewer.sent >= viewer.request.until; });
  if (budget_ <= 0) context.clock.wake_at(context.clock.now);
}

void RelayReplays::advance(Viewer& viewer) {
  const flow::RelayReplay& request = viewer.request;
  ReplayCache& replay_cache = replay_caches_.try_emplace(request.stream, flows_, request.stream).first->second;
  while (budget_ > 0 && viewer.wants_more()) {
    ReplayCache::Stretch* const stretch = replay_cache.after(viewer.cursor, request.until);
    if (!stretch) break;
    events_.clear();
    events_.add(stretch->get());
    budget_ -= 1 + stretch->events.size() / kCopiesForEachMatch;
    if (stretch->picked_in_round < viewer.first_round) pick(*stretch);
    // Unpacking a stretch costs more than one child's share of it, so all who are at this place get theirs now.
    for (Viewer& other : viewers_)
      if (other.can_take(*stretch)) serve(*stretch, other);
  }
}

bool RelayReplays::Viewer::can_take(const ReplayCache::Stretch& stretch) const {
  return wants_more() && request.stream == stretch.head.stream && stretch.head.from <= cursor &&
         cursor < stretch.head.to && first_round != 0 && first_round <= stretch.picked_in_round;
}

void RelayReplays::serve(const ReplayCache::Stretch& stretch, Viewer& viewer) {
  const std::size_t chunk = flows_.context.settings.chunk_bytes;
  const bool lost = stretch.head.lost;
  if (lost && viewer.sent != viewer.cursor) send(viewer);
  copy(stretch, viewer);
  // Each batch spends a round trip's credit, so a sparse replay goes on until it has something to show.
  if (lost || viewer.cursor == viewer.request.until || viewer.events.size() >= chunk / 2 ||
      viewer.scanned_bytes >= 8 * chunk)
    send(viewer, lost);
}

void RelayReplays::pick(ReplayCache::Stretch& stretch) {
  stretch.picks.assign(downstream_.children().size(), {});
  stretch.picked_in_round = round_;
  std::uint32_t count = 0;
  downstream_.match(events_.each(), [&](const flow::Event&, const BatchMatcher::Tags& slots) {
    for (const std::uint32_t slot : slots)
      if (auto& picks = stretch.picks[slot]; picks.empty() || picks.back() != count) picks.push_back(count);
    ++count;
  });
  flows_.context.telemetry.counters.replay_events_scanned += count;
  budget_ -= stretch.events.size();
  bytes_since_trim_ += stretch.bytes();
}

void RelayReplays::copy(const ReplayCache::Stretch& stretch, Viewer& viewer) {
  const Offset to = std::min(stretch.head.to, viewer.request.until);
  WEIR_CHECK(stretch.head.from <= viewer.cursor && viewer.cursor < to);
  WEIR_CHECK(viewer.slot < stretch.picks.size());  // The events were picked after this child had come.
  const std::size_t had = viewer.events.size();
  for (const std::uint32_t pick : stretch.picks[viewer.slot]) {
    const flow::Event event = events_[pick];
    if (event.offset <= viewer.cursor || event.offset > to) continue;
    viewer.events.add(event);
    ++flows_.context.telemetry.counters.replay_events_sent;
  }
  viewer.cursor = to;
  viewer.scanned_bytes += stretch.events.size();
  budget_ -= (viewer.events.size() - had) / kCopiesForEachMatch;
}

void RelayReplays::send(Viewer& viewer, bool lost) {
  WEIR_CHECK(viewer.sent < viewer.cursor && viewer.cursor <= viewer.request.until);
  flows_.peers.send(viewer.link, flow::Batch{viewer.request.flow, viewer.request.stream, viewer.sent, viewer.cursor, 0,
                                             lost, viewer.events.view()});
  viewer.events.clear();
  viewer.sent = viewer.cursor;
  viewer.scanned_bytes = 0;
  if (viewer.credit > 0) --viewer.credit;
}

void RelayReplays::trim() {
  bytes_since_trim_ = 0;
  for (auto& [stream, replay_cache] : replay_caches_)
    replay_cache.trim(flows_.context.settings.replay_cache_bytes / replay_caches_.size());
  std::erase_if(replay_caches_, [](const auto& replay_cache) { return replay_cache.second.is_empty(); });
}

}  // namespace weir
