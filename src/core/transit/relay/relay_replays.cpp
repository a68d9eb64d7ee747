#include "core/transit/relay/relay_replays.h"

#include <algorithm>

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/flow/metrics.h"
#include "core/transit/relay/settings.h"

namespace weir {
namespace {
/// How many bytes can be decoded or copied in the time that it takes to match one.
constexpr std::ptrdiff_t kCopiesForEachMatch = 8;
}  // namespace

void RelayReplays::on(Link from, const flow::RelayReplay& request) {
  const Child* child = downstream_.find(from, request.under);
  if (!child || request.stream >= flows_.context.cluster.membership.shape.streams || request.until <= request.from)
    return flows_.peers.send(from, flow::FlowEnded{request.flow});
  replays_.push_back({from, request, child->slot, child->deferred_end()});
}

std::list<RelayReplays::ChildReplay>::iterator RelayReplays::find(Link from, flow::Id flow) {
  return std::ranges::find_if(
      replays_, [&](const ChildReplay& replay) { return replay.request.flow == flow && replay.link == from; });
}

bool RelayReplays::receive(Link from, const flow::ReplayCredit& credit) {
  const auto replay = find(from, credit.flow);
  if (replay == replays_.end()) return false;
  ++replay->credit;
  return true;
}

bool RelayReplays::receive(Link from, const flow::Detach& detach) {
  const auto replay = find(from, detach.flow);
  if (replay == replays_.end()) return false;
  replays_.erase(replay);
  return true;
}

bool RelayReplays::check_child(ChildReplay& replay) {
  const Child* child = downstream_.children()[replay.slot].get();
  if (!child || child->flow != replay.request.under || child->link != replay.link) {
    flows_.peers.send(replay.link, flow::FlowEnded{replay.request.flow});
    return false;
  }
  if (!replay.first_round && child->has_handled(replay.summary_complete_at)) replay.first_round = round_;
  return true;
}

/// Odd rounds serve the longest replays first, because most others can reuse their matches. Even rounds serve the
/// shortest first, so that those do not wait for the long ones.
void RelayReplays::sort_replays() {
  const auto left = [](const ChildReplay& replay) {
    return static_cast<std::int64_t>(count_of(replay.request.until) - count_of(replay.cursor));
  };
  replays_.sort(
      [&](const ChildReplay& a, const ChildReplay& b) { return round_ % 2 ? left(a) > left(b) : left(a) < left(b); });
}

void RelayReplays::work() {
  Context& context = flows_.context;
  if (context.clock.housekeeping || bytes_since_trim_ > context.settings[setting::replay_cache_bytes] / 8) trim();
  if (replays_.empty()) return;
  ++round_;
  replays_.remove_if([&](ChildReplay& replay) { return !check_child(replay); });
  sort_replays();
  budget_ = flows_.replay_allowance.bytes();
  for (ChildReplay& replay : replays_)
    if (replay.first_round) advance(replay);
  replays_.remove_if([](const ChildReplay& replay) { return replay.sent >= replay.request.until; });
  if (budget_ <= 0) context.clock.wake_at(context.clock.now);
}

void RelayReplays::advance(ChildReplay& replay) {
  const flow::RelayReplay& request = replay.request;
  ReplayCache& cache = caches_.try_emplace(request.stream, flows_, request.stream).first->second;
  while (budget_ > 0 && replay.wants_more()) {
    ReplayCache::Chunk* const chunk = cache.after(replay.cursor, request.until);
    if (!chunk) break;
    events_.clear();
    events_.add(chunk->get());
    budget_ -= 1 + chunk->events.size() / kCopiesForEachMatch;
    if (chunk->matched_in_round < replay.first_round) match(*chunk);
    // Decoding a chunk costs more than copying one child's events from it, so every replay at this place is served now.
    for (ChildReplay& other : replays_)
      if (other.can_take(*chunk)) serve(*chunk, other);
  }
}

bool RelayReplays::ChildReplay::can_take(const ReplayCache::Chunk& chunk) const {
  return wants_more() && request.stream == chunk.head.stream && chunk.head.from <= cursor && cursor < chunk.head.to &&
         first_round != 0 && first_round <= chunk.matched_in_round;
}

void RelayReplays::serve(const ReplayCache::Chunk& chunk, ChildReplay& replay) {
  const std::size_t chunk_bytes = flows_.context.settings[setting::chunk_bytes];
  const bool lost = chunk.head.lost;
  if (lost && replay.sent != replay.cursor) send(replay);
  copy(chunk, replay);
  // Each batch uses one credit, which takes a round trip to return, so a sparse replay reads on until it has enough to
  // send.
  if (lost || replay.cursor == replay.request.until || replay.events.size() >= chunk_bytes / 2 ||
      replay.scanned_bytes >= 8 * chunk_bytes)
    send(replay, chunk.head);
}

void RelayReplays::match(ReplayCache::Chunk& chunk) {
  chunk.matches.assign(downstream_.children().size(), {});
  chunk.matched_in_round = round_;
  std::uint32_t count = 0;
  const auto is_of_stream = [&](const ChildReplay& replay) { return replay.request.stream == chunk.head.stream; };
  const std::size_t recipients =
      std::min<std::size_t>(std::ranges::count_if(replays_, is_of_stream), chunk.matches.size());
  Stopwatch stopwatch(flows_.context.work_clock);
  downstream_.match(events_, recipients, [&](const flow::Event&, const BatchMatcher::Tags& slots) {
    for (const std::uint32_t slot : slots)
      if (auto& matches = chunk.matches[slot]; matches.empty() || matches.back() != count) matches.push_back(count);
    ++count;
  });
  flows_.context.telemetry.counters[metric::replay_events_scanned] += count;
  constexpr std::uint64_t kMostNanosecondsForAByte = 10;  // Dearer summaries use the budget up sooner.
  budget_ -= std::max<std::uint64_t>(chunk.events.size(), stopwatch.lap() / kMostNanosecondsForAByte);
  bytes_since_trim_ += chunk.bytes();
}

void RelayReplays::copy(const ReplayCache::Chunk& chunk, ChildReplay& replay) {
  const Offset to = std::min(chunk.head.to, replay.request.until);
  WEIR_CHECK(chunk.head.from <= replay.cursor && replay.cursor < to);
  WEIR_CHECK(replay.slot < chunk.matches.size());  // The chunk was matched after this child attached.
  const std::size_t had = replay.events.size();
  for (const std::uint32_t index : chunk.matches[replay.slot]) {
    const flow::Event event = events_[index];
    if (event.offset <= replay.cursor || event.offset > to) continue;
    replay.events.add(event);
    ++flows_.context.telemetry.counters[metric::replay_events_sent];
  }
  replay.cursor = to;
  replay.scanned_bytes += chunk.events.size();
  budget_ -= (replay.events.size() - had) / kCopiesForEachMatch;
}

void RelayReplays::send(ChildReplay& replay, const flow::Batch& source) {
  WEIR_CHECK(replay.sent < replay.cursor && replay.cursor <= replay.request.until);
  flows_.peers.send(replay.link, flow::Batch{replay.request.flow, replay.request.stream, replay.sent, replay.cursor, 0,
                                             source.lost, replay.events.view(), 0, 0, source.lost_before,
                                             source.is_loss_of_values, source.other_stream});
  replay.events.clear();
  replay.sent = replay.cursor;
  replay.scanned_bytes = 0;
  if (replay.credit > 0) --replay.credit;
}

void RelayReplays::trim() {
  bytes_since_trim_ = 0;
  for (auto& [stream, cache] : caches_)
    cache.trim(flows_.context.settings[setting::replay_cache_bytes] / caches_.size());
  std::erase_if(caches_, [](const auto& cache) { return cache.second.is_empty(); });
}

}  // namespace weir
