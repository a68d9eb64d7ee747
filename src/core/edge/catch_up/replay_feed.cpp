#include "core/edge/catch_up/replay_feed.h"

#include "core/cluster/settings.h"
#include "core/edge/sessions/session_group.h"
#include "core/edge/sessions/settings.h"

namespace weir {
namespace {

/// For more filters than this, the edge's own summary is about as tight, and costs nothing to make.
constexpr std::size_t kMostFiltersToSummarise = 1500;
/// Within these two limits, it costs less to send a replay group's summary to every primary than to have the relays
/// fetch all events.
constexpr std::size_t kMostFiltersForPrimaries = 25'000;
constexpr std::uint64_t kLeastEntriesForPrimaries = 256;
/// That summary is made in one turn, so its filters may be only a fraction of those of a heavy session.
constexpr std::uint64_t kSummariesInAHeavySession = 3;

}  // namespace

bool has_failed_over(const FlowTable& flows, const Session& session) {
  return flows.peers.detector().is_silent(flows.context.cluster.layout.home_of(session.group->id()));
}

bool has_lost_its_site(const FlowTable& flows, const Session& session) {
  const ClusterView& cluster = flows.context.cluster;
  const FailureDetector& detector = flows.peers.detector();
  const std::uint32_t site = cluster.membership[cluster.layout.home_of(session.group->id())].site;
  if (site == cluster.membership[cluster.self].site) return false;
  std::size_t down = 0, up = 0;
  for (std::uint32_t id = 0; id < cluster.membership.members.size(); ++id) {
    if (cluster.membership.members[id].site != site) continue;
    down += detector.is_down(BrokerId{id});
    up += detector.is_steady(BrokerId{id});
  }
  return down > std::max<std::size_t>(up, 1);
}

ReplayFeed::ReplayFeed(const Services& services, const ReplayMembers& group, bool reads_before_fence)
    : services_(services),
      group_(group),
      reads_before_fence_(reads_before_fence),
      joined_(group.cursor.size()),
      replays_(group.cursor.size()) {
  for (const SessionRef& member : group.members) {
    const SessionProgress& progress = member->progress();
    if (progress.joined && is_short_of(*progress.sent, *progress.joined)) raise(joined_, *progress.joined);
    if (progress.has_joined_early) join_fence_ = std::max(join_fence_, member->join_fence());
  }
  if (join_fence_ != 0)
    for (flow::Stream stream = 0; stream < joined_.size(); ++stream) unfenced_.insert(stream);
  if (should_read_primaries()) encoded_summary_.emplace(*group.summarise(services.load_marker));
}

/// This is true for sessions that have failed over from a silent broker to one that stayed up. They need a long range,
/// and only that broker's few failover targets want it, so a relay would fetch all events with nobody to share them.
/// If a whole site has failed, each primary would have to serve every edge.
bool ReplayFeed::should_read_primaries() const {
  const Context& context = services_.flows.context;
  const auto has_lost_only_its_broker = [this](const SessionRef& member) {
    return has_failed_over(services_.flows, *member) && !has_lost_its_site(services_.flows, *member);
  };
  // An edge that floods, as it does for borrowed filters, is sent every event anyway.
  return !services_.upstream.is_flooding() && !group_.are_any_borrowing() &&
         context.clock.now - context.clock.started > context.settings[setting::failback_delay] &&
         std::ranges::all_of(group_.members, has_lost_only_its_broker) &&
         group_.bytes_of_filters() <= context.settings[setting::heavy_session_bytes] / kSummariesInAHeavySession &&
         group_.has_at_most(kMostFiltersForPrimaries) &&
         is_behind_by(kLeastEntriesForPrimaries, group_.cursor, *services_.offsets.current());
}

const Summary& ReplayFeed::summary() {
  if (!summary_ && !has_changed_filters_ && group_.has_at_most(kMostFiltersToSummarise))
    summary_ = group_.summarise(services_.load_marker);
  return summary_ ? *summary_ : services_.upstream.summary();
}

std::unique_ptr<Replay> ReplayFeed::replay_for(flow::Stream stream, Offset until) {
  const Offset from = group_.cursor[stream];
  if (encoded_summary_) return std::make_unique<Replay>(services_.flows, stream, from, until, *encoded_summary_);
  return std::make_unique<Replay>(services_.flows, stream, from, until, services_.upstream.uplinks(),
                                  [this]() -> const Summary& { return summary(); });
}

bool ReplayFeed::poll(flow::Stream stream) {
  std::unique_ptr<Replay>& replay = replays_[stream];
  const Offset cursor = group_.cursor[stream], live = services_.offsets.cursor(stream);
  if (!replay && unfenced_.contains(stream)) {
    // The cursor is zero if the edge had never heard from the stream.
    if (!reads_before_fence_ || cursor == 0 || cursor >= live) return false;
    replay = std::make_unique<Replay>(services_.flows, stream, cursor, live);
  } else if (!replay) {
    // If the buffer drops its oldest events during this replay, another is started for those.
    const Offset until = std::max(joined_[stream], services_.buffer.start(stream, live));
    if (cursor < until) replay = replay_for(stream, until);
  }
  return replay ? replay->poll() && !awaits_other_stream(*replay) : services_.buffer.after(stream, cursor).has_value();
}

bool ReplayFeed::awaits_other_stream(const Replay& replay) const {
  if (!replay.has_batch()) return false;
  const flow::Batch next = replay.peek();
  return next.other_stream != 0 && next.other_stream <= group_.cursor.size() &&
         epoch_of(group_.cursor[next.other_stream - 1]) < next.lost_before;
}

wire::EventTime ReplayFeed::next_time(flow::Stream stream) const {
  const std::unique_ptr<Replay>& replay = replays_[stream];
  const flow::Batch batch = replay ? replay->peek() : *services_.buffer.after(stream, group_.cursor[stream]);
  const std::optional<flow::Cut> cut = flow::cut_at(batch, std::numeric_limits<wire::EventTime>::min());
  return cut ? cut->next_time : 0;
}

ReplayFeed::Range ReplayFeed::read(flow::Stream stream, Offset stop, std::optional<wire::EventTime> saved_before,
                                   flow::EventList& events) {
  // The workers must be woken and waited for once for each range, so they get more at a time.
  const Context& context = services_.flows.context;
  const std::size_t enough =
      context.settings[setting::chunk_bytes] * (context.workers.count() > 1 && !group_.is_lone() ? 5 : 1) / 2;
  Range range{group_.cursor[stream], group_.cursor[stream], false, 0};
  const auto read_if_cut = [&](const flow::Batch& batch) {
    const std::optional<flow::Cut> cut = saved_before ? flow::cut_at(batch, *saved_before) : std::nullopt;
    if (!cut) return false;
    const std::size_t bytes = events.bytes();
    events.add(batch, 0, cut->events_before);
    range.to = cut->to;
    constexpr std::size_t kTimesCheaperToSkip = 8;  // The batch is decoded again for each cut.
    range.bytes += events.bytes() - bytes + batch.events.size() / kTimesCheaperToSkip;
    return true;
  };
  if (std::unique_ptr<Replay>& replay = replays_[stream]) {
    range.from = replay->peek().from;
    do {
      if (read_if_cut(replay->peek())) {
        replay->skip_to(range.to);
        break;
      }
      const flow::OwnedBatch owned = *replay->take();
      const flow::Batch batch = owned.get();
      events.add(batch);
      range = {range.from,        batch.to,
               batch.lost,        range.bytes + batch.events.size(),
               batch.lost_before, batch.is_loss_of_values,
               batch.other_stream};
    } while (!range.is_lost && range.bytes < enough && replay->has_batch() && !replay->peek().lost);
    if (replay->is_done()) replay.reset();
    return range;
  }
  while (range.bytes < enough && range.to < stop) {
    const std::optional<flow::Batch> piece = services_.buffer.after(stream, range.to);
    if (!piece || read_if_cut(*piece)) break;
    events.add(*piece);
    range.to = piece->to;
    range.bytes += piece->events.size();
  }
  return range;
}

bool ReplayFeed::note_fenced_streams() {
  const auto is_fenced = [this](flow::Stream stream) {
    if (services_.offsets.passed(stream) < join_fence_) return false;
    joined_[stream] = services_.offsets.cursor(stream);
    return true;
  };
  return std::erase_if(unfenced_, is_fenced) > 0;
}

/// The edge's summary has covered the new filters since the barrier. A replay that was asked for before that ends
/// before it, so only the group's own summary could leave out what they need.
void ReplayFeed::on_filters_changing() {
  has_changed_filters_ = true;
  if (!summary_ && !encoded_summary_) return;
  for (std::unique_ptr<Replay>& replay : replays_) replay.reset();
  summary_.reset();
  encoded_summary_.reset();
}

bool ReplayFeed::is_starved() const {
  const Context& context = services_.flows.context;
  const Instant long_ago = context.clock.now - context.settings[setting::heartbeat_timeout];
  bool is_waiting = awaits_fence();
  for (const auto& replay : replays_) {
    if (replay && !replay->has_waited_since(long_ago) && !awaits_other_stream(*replay)) return false;
    is_waiting |= replay != nullptr;
  }
  return is_waiting;
}

}  // namespace weir
