#include "core/transit/relay/relay.h"

#include "base/check.h"
#include "core/cluster/settings.h"

namespace weir {
namespace {
constexpr std::size_t kMostPendingBatches = 64;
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
  // A stream that is dropped and wanted again resumes at a later offset.
  std::erase_if(pending_, [&](const flow::OwnedBatch& batch) { return !(sublanes & sublane_of(batch.head.stream)); });
  for (flow::Stream stream = 0; stream < forwarded_to_.size(); ++stream)
    if (!(sublanes & sublane_of(stream))) forwarded_to_[stream] = 0;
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
  const auto needs_matching = [](const auto& child) { return child && !child->wants_everything(); };
  if (pending_.empty() && std::ranges::none_of(downstream_.children(), needs_matching)) return forward({&batch, 1});
  pending_.emplace_back(batch);
  pending_bytes_ += batch.events.size();
  if (pending_bytes_ > 2 * context_.settings[setting::chunk_bytes] || pending_.size() == kMostPendingBatches)
    forward_pending();
}

void Relay::on_shortage(flow::Stream stream, const Shortage& shortage) {
  for_each_child([&](const RelayChild& child) {
    if (child.sublanes & sublane_of(stream)) peers_.send(child.link, flow::ShortOfRoom{child.flow, stream, shortage});
  });
}

void Relay::forward_pending() {
  boost::container::small_vector<flow::Batch, 16> batches;
  for (const flow::OwnedBatch& batch : pending_) batches.push_back(batch.get());
  if (!batches.empty()) forward({batches.data(), batches.size()});
  pending_.clear();
  pending_bytes_ = 0;
}

void Relay::forward(std::span<const flow::Batch> batches) {
  recipients_.clear();
  for_each_child([&](RelayChild& child) {
    if (child.sublanes) recipients_.push_back(&child);
  });
  downstream_.offer(batches, recipients_);
  for (std::size_t place = 0; place < batches.size(); ++place) {
    const flow::Batch& batch = batches[place];
    Offset& forwarded_to = forwarded_to_[batch.stream];
    // A stream's batches come with no gap and no overlap.
    WEIR_CHECK(batch.from <= batch.to && (forwarded_to == 0 || batch.from == forwarded_to));
    forwarded_to = batch.to;
    for_each_child([&](RelayChild& child) {
      if (child.sublanes & sublane_of(batch.stream)) forward(child, batch, place);
    });
  }
}

void Relay::forward(RelayChild& child, const flow::Batch& batch, std::size_t place) {
  Progress& progress = child.streams[batch.stream];
  Bytes events;
  bool lost = false;
  if (progress.from != 0) {
    // Skip a congested child, so that it costs us no memory and the others no time. It will see the gap, and replay it.
    if (is_congested(child)) {
      progress.from = batch.to;
    } else if (batch.lost) {
      progress.from = batch.from;
      lost = batch.from < batch.to;
    } else {
      const bool is_whole = downstream_.take(child, batch, place, progress.withheld);
      events = is_whole ? batch.events : child.events.view();
    }
  }
  for (const Child::PendingFence& fence : child.pending_fences) {
    if (fence.condition > batch.marker) break;
    // The marker must not go back, although the fence that it names may have been dropped from a full queue.
    progress.marker = std::max(progress.marker, fence.number);
    if (progress.from == 0) progress.from = batch.to;
  }
  progress.has_unsent_progress = progress.from != 0;
  if (!events.empty() || lost) send(child, batch.stream, events, lost);
}

void Relay::send(RelayChild& child, flow::Stream stream, Bytes events, bool lost) {
  Progress& progress = child.streams[stream];
  const Offset to = forwarded_to_[stream];
  // We send only a range that we have received, and only to a child whose first fence has passed.
  WEIR_CHECK(progress.from != 0 && progress.from <= to);
  WEIR_CHECK(child.sublanes & sublane_of(stream));
  peers_.send(child.link, flow::Batch{child.flow, stream, progress.from, to, progress.marker, lost, events, 0,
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
  const flow::FenceNumber passed = upstream_.passed();
  for_each_child([&](RelayChild& child) {
    // A fence passes only when it has passed on every stream, so markers alone are not worth a packet until then.
    const bool is_answered = !child.pending_fences.empty() && child.pending_fences.front().condition <= passed;
    while (!child.pending_fences.empty() && child.pending_fences.front().condition <= passed)
      child.pending_fences.pop_front();
    if (is_answered || context_.clock.housekeeping) send_progress(child);
  });
}

void Relay::work() {
  downstream_.work();
  handle_deferred();
  if (context_.clock.housekeeping) update_sublanes();
  upstream_.repair_gaps();
  forward_pending();
  answer_fences();
  replays_.work();
  apply_back_pressure();
  upstream_.work(downstream_.offered(), downstream_.wanted());
}

}  // namespace weir
