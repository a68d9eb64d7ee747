#include "core/transit/relay/relay.h"

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/transit/relay/settings.h"

namespace weir {
namespace {
/// After sending events to this many children or more, the relay waits the whole of `relay_pace`.
constexpr std::size_t kManyChildren = 24;
}  // namespace

Relay::Relay(FlowTable& flows, std::uint32_t tier)
    : Parent(flows.context, flows.peers),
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
  child.queue_fence(fence.number, upstream_.request_fence());
}

void Relay::on(Child&, const flow::LowWatermarks& low_watermarks) {
  for (const flow::LowWatermark& low_watermark : low_watermarks.low_watermarks)
    upstream_.add_low_watermark(low_watermark);
}

void Relay::on(Child& base, const flow::Sublanes& sublanes) {
  RelayChild& child = static_cast<RelayChild&>(base);
  child.sublanes = sublanes.sublanes;
  for (flow::Stream stream = 0; stream < child.streams.size(); ++stream)
    if (!(child.sublanes & sublane_of(stream))) child.streams[stream] = {};
  update_sublanes();
}

void Relay::update_sublanes() {
  flow::SublaneSet sublanes = 0;
  for_each_child([&](const RelayChild& child) { sublanes |= child.sublanes; });
  // Forget what is pending for dropped sublanes. One that is wanted again resumes at a later offset, and must not be
  // merged with an earlier range.
  for (flow::Stream stream = 0; stream < pending_.size(); ++stream)
    if (!(sublanes & sublane_of(stream))) pending_[stream] = {};
  upstream_.set_sublanes(sublanes &
                         ~flow::SublaneSet{0} >> (flow::kMostSublanes - context_.cluster.membership.shape.sublanes()));
}

/// A child stays congested until its link has half drained. Every gap costs the child a round trip, so one long gap is
/// better than many short ones.
bool Relay::is_congested(RelayChild& child) const {
  const std::uint64_t limit = context_.settings[setting::link_backlog_bytes];
  const bool is_over = peers_.backlog(child.link) > (child.is_skipped ? limit / 2 : limit);
  if (is_over && !child.is_skipped)
    context_.telemetry.notice("child_skipped", context_.cluster.name_of(child.link.peer));
  child.is_skipped = is_over;
  return is_over;
}

/// Pauses the parents while most children are backed up. A single slow child is skipped, and replays the gap later. But
/// after an outage or in an overload, skipping most of the children would only cause every event to be sent twice, so
/// the events wait in the streams' logs instead.
void Relay::apply_back_pressure() {
  std::size_t children = 0, backed_up = 0, nearly_skipped = 0;
  for_each_child([&](const RelayChild& child) {
    const bool is_backed_up =
        child.sublanes != 0 && peers_.backlog(child.link) > context_.settings[setting::link_backlog_bytes] / 4;
    children += child.sublanes != 0;
    backed_up += is_backed_up;
    nearly_skipped += is_backed_up && !child.is_skipped;
  });
  if (2 * backed_up > children) most_backed_up_at_ = context_.clock.now;
  // Wait a little longer for the last few children to drain, or they would fall further behind with each pause.
  const bool waits_for_last = is_paused_ && nearly_skipped > 0 &&
                              context_.clock.now - most_backed_up_at_ < context_.settings[setting::heartbeat] / 2;
  const bool was_paused = is_paused_;
  is_paused_ = 2 * backed_up > children || waits_for_last;
  upstream_.pause(is_paused_);
  if (is_paused_ && !was_paused) context_.telemetry.notice("lane_paused");
  // Poll while paused: no event tells us when a child's send buffer has drained.
  if (is_paused_) context_.clock.wake_at(context_.clock.now + context_.settings[setting::heartbeat] / 32);
}

void Relay::consume(const flow::Batch& batch) {
  PendingBatch& pending = pending_[batch.stream];
  WEIR_CHECK(batch.from <= batch.to);
  // A stream's batches come with no gap and no overlap, and its markers never go back.
  WEIR_CHECK(!pending.header || pending.header->to == 0 || batch.from == pending.header->to);
  WEIR_CHECK(!pending.header || batch.marker >= pending.header->marker);
  if (batch.lost) forward(pending);
  const Offset from = pending.header ? pending.header->from : batch.from;
  pending.header = {0, batch.stream, from, batch.to, batch.marker, batch.lost};
  pending.events.add(batch);
  if (batch.lost || pending.events.bytes() > context_.settings[setting::chunk_bytes]) forward(pending);
}

void Relay::on_shortage(flow::Stream stream, const Shortage& shortage) {
  for_each_child([&](const RelayChild& child) {
    if (child.sublanes & sublane_of(stream)) peers_.send(child.link, flow::ShortOfRoom{child.flow, stream, shortage});
  });
}

void Relay::forward(PendingBatch& pending) {
  if (!pending.header) return;
  const flow::Batch batch = *pending.header;
  pending.header.reset();
  WEIR_CHECK(pending.forwarded_to == 0 || batch.from == pending.forwarded_to);
  pending.forwarded_to = batch.to;
  for_each_child([&](RelayChild& child) {
    Progress& progress = child.streams[batch.stream];
    if (progress.from == 0) return;
    // Skip a congested child, so that it costs us no memory and the others no time. It will see the gap, and replay it.
    if (is_congested(child))
      progress.from = batch.to;
    else if (batch.lost)
      progress.from = batch.from;
    else
      downstream_.add_recipient(child, false);
  });
  downstream_.offer(pending.events.each());
  pending.events.clear();
  downstream_.clear_recipients();

  for_each_child([&](RelayChild& child) {
    Progress& progress = child.streams[batch.stream];
    if (!(child.sublanes & sublane_of(batch.stream))) return;
    const bool was_started = progress.from != 0;
    for (const Child::PendingFence& fence : child.pending_fences) {
      if (fence.condition > batch.marker) break;
      // The marker must not go back, although the fence that it names may have been dropped from a full queue.
      progress.marker = std::max(progress.marker, fence.number);
      if (progress.from == 0) progress.from = batch.to;
    }
    progress.has_unsent_progress = progress.from != 0;
    const bool lost = batch.lost && was_started && progress.from < batch.to;
    child.was_sent_events |= !child.events.empty();
    if (!child.events.empty() || lost) send(child, batch.stream, lost);
  });
}

void Relay::send(RelayChild& child, flow::Stream stream, bool lost) {
  Progress& progress = child.streams[stream];
  const Offset to = pending_[stream].forwarded_to;
  // We send only a range that we have received, and only to a child whose first fence has passed.
  WEIR_CHECK(progress.from != 0 && progress.from <= to);
  WEIR_CHECK(child.sublanes & sublane_of(stream));
  peers_.send(child.link,
              flow::Batch{child.flow, stream, progress.from, to, progress.marker, lost, child.events.view()});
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

/// Forwards all that is pending. One socket write costs as much as dozens of events, so a relay with many children
/// serves them all together and then waits for more events to collect.
void Relay::beat() {
  for (PendingBatch& pending : pending_) forward(pending);
  const flow::FenceNumber passed = upstream_.passed();
  std::size_t written = 0;
  for_each_child([&](RelayChild& child) {
    // A fence passes only when it has passed on every stream, so markers alone are not worth a packet until then.
    const bool is_answered = !child.pending_fences.empty() && child.pending_fences.front().condition <= passed;
    while (!child.pending_fences.empty() && child.pending_fences.front().condition <= passed)
      child.pending_fences.pop_front();
    if (is_answered || context_.clock.housekeeping) send_progress(child);
    written += child.was_sent_events;
    child.was_sent_events = false;
  });
  next_beat_ = context_.clock.now + context_.clock.priority.stretched(context_.settings[setting::relay_pace]) *
                                        std::min(written, kManyChildren) / kManyChildren;
}

void Relay::work() {
  downstream_.work();
  handle_deferred();
  if (context_.clock.housekeeping) update_sublanes();
  upstream_.repair_gaps();
  if (context_.clock.housekeeping || context_.clock.due(next_beat_)) beat();
  replays_.work();
  apply_back_pressure();
  upstream_.work(downstream_.offered(), downstream_.wanted());
}

}  // namespace weir
