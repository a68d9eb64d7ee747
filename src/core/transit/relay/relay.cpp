#include "core/transit/relay/relay.h"

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/flow/batch_frames.h"
#include "core/flow/metrics.h"
#include "core/flow/settings.h"

namespace weir {

Relay::Relay(FlowTable& flows, std::uint32_t tier)
    : Parent(flows.context, flows.peers),
      tier_(tier),
      upstream_(flows, *this, tier),
      downstream_(context_, peers_, &upstream_.summary()),
      replays_(flows, downstream_) {}

template <class Visit>
void Relay::for_each_child(Visit&& visit) {
  for (const auto& child : downstream_.children())
    if (child) visit(static_cast<RelayChild&>(*child));
}

void Relay::on(Link from, const flow::Attach& attach) {
  auto child = std::make_unique<RelayChild>();
  child->streams.resize(context_.cluster.membership.shape.streams);
  downstream_.add(std::move(child), from, attach.flow);
}

void Relay::on(Child& child, const flow::Fence& fence) {
  upstream_.note_membership_size(fence.membership_size);
  static_cast<RelayChild&>(child).wants_replaced = !fence.omits_replaced;
  if (!fence.omits_replaced) upstream_.want_replaced(true);
  child.queue_fence(fence.number, upstream_.request_fence());
}

void Relay::on(Child&, const flow::LowWatermarks& low_watermarks) {
  for (const flow::LowWatermark& low_watermark : low_watermarks.low_watermarks)
    upstream_.add_low_watermark(low_watermark);
}

void Relay::on(Child& base, const flow::Streams& streams) {
  RelayChild& child = static_cast<RelayChild&>(base);
  std::vector<Progress> before(child.streams.size());
  before.swap(child.streams);
  child.wants_a_stream = false;
  for (const flow::Stream stream : streams.streams) {
    if (stream >= before.size()) continue;
    child.streams[stream] = before[stream];
    child.streams[stream].is_wanted = child.wants_a_stream = true;
  }
  update_streams();
}

void Relay::on(Child& child, const flow::Delivered& report) {
  if (report.stream >= delivery_trackers_.size()) return;
  const auto takes_stream = [&](const Child& each) {
    return static_cast<const RelayChild&>(each).streams[report.stream].is_wanted;
  };
  const auto verdict = delivery_trackers_[report.stream].on(child, report, downstream_.subscribers(takes_stream),
                                                            peers_.round_trip(child.link), context_.clock.now);
  if (verdict) upstream_.send(verdict->passed_on(report));
}

flow::Stream Relay::first_stream_of(const Child& child) const {
  const std::vector<Progress>& streams = static_cast<const RelayChild&>(child).streams;
  return std::ranges::find_if(streams, &Progress::is_wanted) - streams.begin();
}

void Relay::update_streams() {
  flow::StreamSet wanted(forwarded_to_.size());
  bool wants_replaced = false;
  for_each_child([&](const RelayChild& child) {
    wants_replaced |= child.wants_replaced;
    for (flow::Stream stream = 0; stream < wanted.size(); ++stream)
      if (child.streams[stream].is_wanted) wanted[stream] = true;
  });
  upstream_.want_replaced(wants_replaced);
  // A stream that is dropped and wanted again resumes at a later offset.
  for (flow::Stream stream = 0; stream < wanted.size(); ++stream) {
    if (wanted[stream]) continue;
    forwarded_to_[stream] = 0;
    pending_.drop(stream);
  }
  upstream_.set_streams(wanted);
}

/// Edges may flood only while we could afford it if all of them did, since they all decide by much the same events.
/// Relays always may: a lane has few, and passing it on to them unmatched is the least that we can do for each.
///
/// A child whose entries are too dear must flood. The others are sent everything until it does, which must not make
/// them give their summaries up.
void Relay::grant_flooding() {
  std::size_t children = 0;
  for_each_child([&](const RelayChild& child) { children += child.wants_a_stream; });
  const bool serves_edges = tier_ >= context_.cluster.layout.relay_tiers(context_.cluster.self);
  const std::uint64_t most_bytes = context_.settings[setting::flood_bytes] / (grants_flooding_ ? 1 : 2);
  grants_flooding_ = !serves_edges || children <= FloodPolicy::kFewSiblings ||
                     upstream_.feed_bytes_per_second() * children <= most_bytes;
  const Instant now = context_.clock.now;
  for_each_child([&](const RelayChild& child) {
    if (child.is_too_dear) shelters_until_ = now + 2 * context_.settings[setting::failback_delay];
  });
  for_each_child([&](RelayChild& child) {
    const bool is_required = std::exchange(child.is_too_dear, false);
    const bool is_granted = grants_flooding_ && (now >= shelters_until_ || child.wants_everything());
    if (is_required) context_.telemetry.notice("summary_too_dear", context_.cluster.name_of(child.link.peer));
    if (std::exchange(child.may_flood, is_granted) != is_granted || is_required)
      peers_.send(child.link, flow::FloodGrant{child.flow, is_granted, is_required});
  });
}

/// A replay costs more than the live events that it stands for, so skipping a child during a burst prolongs the
/// overload. Where memory allows, the children may therefore fall much further behind first.
std::uint64_t Relay::most_backlog() const {
  constexpr std::uint64_t kShareOfMemory = 32, kMostFactor = 16;
  const std::uint64_t least = context_.settings[setting::link_backlog_bytes];
  const std::uint64_t share = context_.settings[setting::memory_limit] / kShareOfMemory / downstream_.children().size();
  return std::clamp(share, least, kMostFactor * least);
}

/// A child stays congested until its link has half drained. Every gap costs the child a round trip, so one long gap is
/// better than many short ones.
bool Relay::is_congested(RelayChild& child) const {
  const std::uint64_t limit = most_backlog();
  const bool is_over = peers_.backlog(child.link) > (child.is_skipped ? limit / 2 : limit);
  if (is_over && !child.is_skipped)
    context_.telemetry.notice("child_skipped", context_.cluster.name_of(child.link.peer));
  child.is_skipped = is_over;
  return is_over;
}

/// Pauses the parents while most children are backed up. A single slow child is skipped, and replays the gap later. But
/// after an outage or in an overload, skipping most of the children would only cause every event to be sent twice, so
/// the events wait in the streams' logs instead. So they do while we are behind ourselves.
void Relay::apply_back_pressure() {
  std::size_t children = 0, backed_up = 0, nearly_skipped = 0;
  for_each_child([&](const RelayChild& child) {
    const bool is_backed_up =
        child.wants_a_stream &&
        (child.is_paused || peers_.backlog(child.link) > context_.settings[setting::link_backlog_bytes] / 4);
    children += child.wants_a_stream;
    backed_up += is_backed_up;
    nearly_skipped += is_backed_up && !child.is_skipped;
  });
  if (2 * backed_up > children) most_backed_up_at_ = context_.clock.now;
  // Wait a little longer for the last few children to drain, or they would fall further behind with each pause.
  const bool waits_for_last = are_children_backed_up_ && nearly_skipped > 0 &&
                              context_.clock.now - most_backed_up_at_ < context_.settings[setting::heartbeat] / 2;
  const bool was_paused = is_paused_;
  are_children_backed_up_ = 2 * backed_up > children || waits_for_last;
  is_paused_ = are_children_backed_up_ ||
               pending_.bytes() > context_.settings[setting::link_backlog_bytes] / (was_paused ? 2 : 1);
  upstream_.pause(is_paused_);
  if (is_paused_ && !was_paused) context_.telemetry.notice("lane_paused");
  // Poll while paused: no event tells us when a child's send buffer has drained.
  if (is_paused_) context_.clock.wake_at(context_.clock.now + context_.settings[setting::heartbeat] / 32);
}

void Relay::consume(const flow::Batch& batch) {
  const auto needs_matching = [](const auto& child) { return child && !child->wants_everything(); };
  if (pending_.empty() && !is_busy() && std::ranges::none_of(downstream_.children(), needs_matching)) {
    offer({&batch, 1});
    return forward({&batch, 1});
  }
  pending_.push(batch, context_.clock.now);
  // A pause takes time to act, and a parent that is a relay may not heed it.
  if (pending_.bytes() <= 3 * context_.settings[setting::link_backlog_bytes]) return;
  settle();
  if (!matching_.empty()) forward(matching_);
  begin_forwarding();
  forward(matching_);
  matching_.clear();
  context_.clock.wake_at(context_.clock.now);
}

void Relay::on_shortage(flow::Stream stream, const Shortage& shortage) {
  for_each_child([&](const RelayChild& child) {
    if (child.streams[stream].is_wanted) peers_.send(child.link, flow::ShortOfRoom{child.flow, stream, shortage});
  });
}

/// A relay that is short of processor time must still take short turns. Otherwise its children take it for dead, and
/// their move to the other relays overloads those too (journal/even-lanes.md).
std::size_t Relay::most_bytes_in_a_turn() const { return 3 * context_.settings[setting::chunk_bytes]; }

bool Relay::is_forwarding_due() {
  return !pending_.empty() && (pending_.bytes() >= most_bytes_in_a_turn() || pending_.has_leftovers() ||
                               context_.clock.housekeeping || context_.clock.due(next_forwarding_));
}

void Relay::begin_forwarding() {
  const Duration waited = context_.clock.now - pending_.oldest();
  const std::size_t before = pending_.bytes();
  // A job costs two wake-ups however small it is, and few events cannot be shared. So a backlog makes larger jobs.
  constexpr std::size_t kMostTurnsOfAJob = 4;
  const std::size_t in_a_turn = most_bytes_in_a_turn();
  const std::size_t most = in_a_turn * std::min(context_.workers.count(), kMostTurnsOfAJob);
  matching_ = pending_.take(std::clamp(before / 2, in_a_turn, most));
  offer(matching_);
  context_.telemetry.timings[metric::relay_wait].record(waited, before - pending_.bytes());
  next_forwarding_ = context_.clock.now + context_.clock.wait(waits::per_child * std::ssize(recipients_));
}

void Relay::offer(std::span<const flow::Batch> batches) {
  recipients_.clear();
  for_each_child([&](RelayChild& child) {
    if (child.wants_a_stream) recipients_.push_back(&child);
  });
  downstream_.begin_offer(batches, recipients_);
}

void Relay::forward(std::span<const flow::Batch> batches) {
  downstream_.end_offer();
  for (std::size_t place = 0; place < batches.size(); ++place) {
    const flow::Batch& batch = batches[place];
    Offset& forwarded_to = forwarded_to_[batch.stream];
    // A stream's batches come with no gap and no overlap.
    WEIR_CHECK(batch.from <= batch.to && (forwarded_to == 0 || batch.from == forwarded_to));
    forwarded_to = batch.to;
    delivery_trackers_[batch.stream].note_available(batch.to, context_.clock.now);
    if (batch.lost) replays_.forget(batch.stream);
    const bool is_continued =
        place + 1 < batches.size() && batches[place + 1].stream == batch.stream && !batches[place + 1].lost;
    for_each_child([&](RelayChild& child) {
      if (child.streams[batch.stream].is_wanted) forward(child, batch, place, is_continued);
    });
  }
}

void Relay::forward(RelayChild& child, const flow::Batch& batch, std::size_t place, bool is_continued) {
  Progress& progress = child.streams[batch.stream];
  SharedBytes events;
  std::uint32_t count = 0;
  bool lost = false;
  if (progress.from != 0) {
    // Skip a congested child, so that it costs us no memory and the others no time. It will see the gap, and replay it.
    if (child.events.empty() && is_congested(child)) {
      progress.from = batch.to;
    } else if (batch.lost) {
      progress.from = batch.from;
      lost = batch.from < batch.to;
    } else {
      const bool is_whole = downstream_.take(child, batch, place, progress.withheld);
      if (is_whole || !is_continued) events = is_whole ? batch.events : SharedBytes(child.events.view());
      count = is_whole ? batch.count : child.events.count();
    }
  }
  for (const Child::PendingFence& fence : child.pending_fences) {
    if (fence.condition > batch.marker) break;
    // The marker must not go back, although the fence that it names may have been dropped from a full queue.
    progress.marker = std::max(progress.marker, fence.number);
    if (progress.from == 0) progress.from = batch.to;
  }
  progress.has_unsent_progress = progress.from != 0;
  if (!events.empty() || lost) send(child, batch.stream, events, count, lost);
}

void Relay::send(RelayChild& child, flow::Stream stream, const SharedBytes& events, std::uint32_t count, bool lost) {
  Progress& progress = child.streams[stream];
  const Offset to = forwarded_to_[stream];
  // We send only a range that we have received, and only to a child whose first fence has passed.
  WEIR_CHECK(progress.from != 0 && progress.from <= to);
  WEIR_CHECK(child.streams[stream].is_wanted);
  flow::send(peers_, child.link,
             {child.flow, stream, progress.from, to, progress.marker, lost, events, count,
              std::exchange(progress.withheld, 0)});
  child.events.clear();
  progress.from = to;
  progress.has_unsent_progress = false;
}

/// Sends batches that have no events. They carry fence markers, and they advance the child's cursors so that the logs
/// can be trimmed.
void Relay::send_progress(RelayChild& child) {
  if (is_congested(child)) return;
  for (flow::Stream stream = 0; stream < child.streams.size(); ++stream)
    if (child.streams[stream].has_unsent_progress) send(child, stream);
}

void Relay::answer_fences() {
  const flow::FenceNumber passed = std::min(upstream_.passed(), pending_.last_fence_not_held());
  for_each_child([&](RelayChild& child) {
    // A fence passes only when it has passed on every stream, so markers alone are not worth a packet until then.
    const bool is_answered = !child.pending_fences.empty() && child.pending_fences.front().condition <= passed;
    while (!child.pending_fences.empty() && child.pending_fences.front().condition <= passed)
      child.pending_fences.pop_front();
    if (is_answered) send_progress(child);
  });
}

void Relay::settle() const {
  if (indexing_) indexing_->job().wait();
  downstream_.selection().wait();
}

void Relay::end_job() {
  if (!matching_.empty() && downstream_.selection().is_done()) {
    forward(matching_);
    matching_.clear();
    answer_fences();  // Answers share the packets of events.
  }
  if (indexing_ && indexing_->job().is_done()) finish_indexing(*std::exchange(indexing_, nullptr));
}

void Relay::work_between_jobs() {
  downstream_.work();
  const bool has_much_to_index = handle_deferred_unless_worth_a_job();
  if (context_.clock.housekeeping) {
    update_streams();
    grant_flooding();
  }
  upstream_.pass_on_waiting();
  if (pending_.empty()) answer_fences();
  replays_.work();
  upstream_.work(downstream_.offered(), downstream_.wanted());
  // Events and entries take turns, so that neither can keep the other waiting.
  const bool forwards = is_forwarding_due() && (has_just_indexed_ || !has_much_to_index);
  has_just_indexed_ = has_much_to_index && !forwards;
  if (forwards) begin_forwarding();
  if (has_just_indexed_) indexing_ = start_indexing();
  end_job();
  if (!is_busy() && (has_much_to_index || is_forwarding_due())) context_.clock.wake_at(context_.clock.now);
}

void Relay::work() {
  end_job();
  bool& housekeeping = context_.clock.housekeeping;
  const bool is_housekeeping = housekeeping;
  owes_housekeeping_ |= is_housekeeping;
  if (!is_busy()) {
    housekeeping = std::exchange(owes_housekeeping_, false);
    work_between_jobs();
    housekeeping = is_housekeeping;
  }
  // The job's end brings a turn, unless somebody has waited for it in settle().
  constexpr Duration kBetweenLooksAtAJob = 5ms;
  if (is_busy()) context_.clock.wake_at(context_.clock.now + kBetweenLooksAtAJob);
  for_each_child([this](RelayChild& child) {
    if (peers_.is_sending_heartbeat(child.link)) send_progress(child);
  });
  apply_back_pressure();
}

}  // namespace weir
