#include "core/transit/relay/relay.h"

#include "base/check.h"

namespace weir {
namespace {
/// Sending events to this many children, or more, earns the whole of `relay_pace` as a rest.
constexpr std::size_t kManyChildren = 24;
}  // namespace

Relay::Relay(FlowTable& flows, std::uint32_t tier)
    : Parent(flows.context, flows.peers),
      upstream_(flows, *this, tier),
      downstream_(context_, peers_, &upstream_.summary()),
      relay_replays_(flows, downstream_) {}

template <class Visit>
void Relay::for_each_child(Visit&& visit) {
  for (const auto& child : downstream_.children())
    if (child) visit(static_cast<Subscriber&>(*child));
}

void Relay::on(Link from, const flow::Attach& attach) {
  auto child = std::make_unique<Subscriber>();
  child->streams.resize(context_.cluster.membership.shape.streams);
  downstream_.add(std::move(child), from, attach.flow);
}

void Relay::on(Child& child, const flow::Fence& fence) {
  upstream_.note_membership_size(fence.membership_size);
  child.wait(fence.number, upstream_.request_fence());
}

void Relay::on(Child&, const flow::LowWatermarks& low_watermarks) {
  for (const flow::LowWatermark& low_watermark : low_watermarks.low_watermarks)
    upstream_.add_low_watermark(low_watermark);
}

void Relay::on(Child& asking, const flow::Sublanes& sublanes) {
  Subscriber& child = static_cast<Subscriber&>(asking);
  child.sublanes = sublanes.sublanes;
  for (flow::Stream stream = 0; stream < child.streams.size(); ++stream)
    if (!(child.sublanes & sublane_of(stream))) child.streams[stream] = {};
  want_sublanes();
}

void Relay::want_sublanes() {
  flow::SublaneSet sublanes = 0;
  for_each_child([&](const Subscriber& child) { sublanes |= child.sublanes; });
  // A sublane that comes back starts further on, and must not be joined to what is left of it from before.
  for (flow::Stream stream = 0; stream < gathered_.size(); ++stream)
    if (!(sublanes & sublane_of(stream))) gathered_[stream] = {};
  upstream_.want(sublanes &
                 ~flow::SublaneSet{0} >> (flow::kMostSublanes - context_.cluster.membership.shape.sublanes()));
}

/// It stays so until the link has half drained: every gap costs the child a round trip, so one long is better than
/// many.
bool Relay::is_congested(Subscriber& child) const {
  const std::uint64_t limit = context_.settings.link_backlog_bytes;
  const bool is_over = peers_.backlog(child.link) > (child.is_skipped ? limit / 2 : limit);
  if (is_over && !child.is_skipped)
    context_.telemetry.notice("child_skipped", context_.cluster.name_of(child.link.peer));
  return child.is_skipped = is_over;
}

/// One slow child is skipped. But after an outage, or in an overload, events come faster than most can take them, and
/// skipping them all would only have every event sent twice. Then the whole lane runs behind instead.
void Relay::push_back() {
  std::size_t children = 0, backed_up = 0, nearly_skipped = 0;
  for_each_child([&](const Subscriber& child) {
    const bool is_backed_up =
        child.sublanes != 0 && peers_.backlog(child.link) > context_.settings.link_backlog_bytes / 4;
    children += child.sublanes != 0;
    backed_up += is_backed_up;
    nearly_skipped += is_backed_up && !child.is_skipped;
  });
  if (2 * backed_up > children) most_backed_up_at_ = context_.clock.now;
  // The last few get a moment more, or they would start each round a little further behind.
  const bool waits_for_last =
      is_paused_ && nearly_skipped > 0 && context_.clock.now - most_backed_up_at_ < context_.settings.heartbeat / 2;
  const bool was_paused = std::exchange(is_paused_, 2 * backed_up > children || waits_for_last);
  upstream_.pause(is_paused_);
  if (is_paused_ && !was_paused) context_.telemetry.notice("lane_paused");
  if (is_paused_)
    context_.clock.wake_at(context_.clock.now + context_.settings.heartbeat / 32);  // Draining wakes nobody.
}

void Relay::consume(const flow::Batch& batch) {
  Gathered& gathered = gathered_[batch.stream];
  WEIR_CHECK(batch.from <= batch.to);
  // A stream's batches come with no gap and no overlap, and its markers never go back.
  WEIR_CHECK(!gathered.span || gathered.span->to == 0 || batch.from == gathered.span->to);
  WEIR_CHECK(!gathered.span || batch.marker >= gathered.span->marker);
  if (batch.lost) hand_out(gathered);
  const Offset from = gathered.span ? gathered.span->from : batch.from;
  gathered.span = {0, batch.stream, from, batch.to, batch.marker, batch.lost};
  gathered.events.add(batch);
  if (batch.lost || gathered.events.bytes() > context_.settings.chunk_bytes) hand_out(gathered);
}

void Relay::on_shortage(flow::Stream stream, const Shortage& shortage) {
  for_each_child([&](const Subscriber& child) {
    if (child.sublanes & sublane_of(stream)) peers_.send(child.link, flow::ShortOfRoom{child.flow, stream, shortage});
  });
}

void Relay::hand_out(Gathered& gathered) {
  if (!gathered.span) return;
  const flow::Batch batch = *std::exchange(gathered.span, std::nullopt);
  WEIR_CHECK(gathered.handed_out == 0 || batch.from == gathered.handed_out);
  gathered.handed_out = batch.to;
  for_each_child([&](Subscriber& child) {
    Progress& progress = child.streams[batch.stream];
    if (progress.from == 0) return;
    // A slow child must not cost us memory or the others time. It will see the gap, and ask for it.
    if (is_congested(child))
      progress.from = batch.to;
    else if (batch.lost)
      progress.from = batch.from;
    else
      downstream_.choose(child, false);
  });
  downstream_.offer(gathered.events.each());
  gathered.events.clear();
  downstream_.clear_choice();

  for_each_child([&](Subscriber& child) {
    Progress& progress = child.streams[batch.stream];
    if (!(child.sublanes & sublane_of(batch.stream))) return;
    const bool was_started = progress.from != 0;
    for (const Child::Waiting& waiting : child.waiting) {
      if (waiting.condition > batch.marker) break;
      // The fence that it was last told of may have given up its place in a full queue.
      progress.marker = std::max(progress.marker, waiting.fence);
      if (progress.from == 0) progress.from = batch.to;
    }
    progress.has_news = progress.from != 0;
    const bool lost = batch.lost && was_started && progress.from < batch.to;
    child.was_sent_events |= !child.events.empty();
    if (!child.events.empty() || lost) send(child, batch.stream, lost);
  });
}

void Relay::send(Subscriber& child, flow::Stream stream, bool lost) {
  Progress& progress = child.streams[stream];
  const Offset to = gathered_[stream].handed_out;
  // We vouch only for a range that we have pulled, and only to a child whose first fence has passed.
  WEIR_CHECK(progress.from != 0 && progress.from <= to);
  WEIR_CHECK(child.sublanes & sublane_of(stream));
  peers_.send(child.link,
              flow::Batch{child.flow, stream, progress.from, to, progress.marker, lost, child.events.view()});
  child.events.clear();
  progress.from = to;
  progress.has_news = false;
}

/// Batches with no events: they carry markers, and move cursors on so that the logs can be trimmed.
void Relay::send_news(Subscriber& child) {
  if (is_congested(child)) return;
  for (flow::Stream stream = 0; stream < child.streams.size(); ++stream)
    if (child.streams[stream].has_news) send(child, stream);
}

/// A write costs as much as dozens of events, so a relay with many children serves them all together and then rests.
void Relay::beat() {
  for (Gathered& gathered : gathered_) hand_out(gathered);
  const flow::FenceNumber passed = upstream_.passed();
  std::size_t written = 0;
  for_each_child([&](Subscriber& child) {
    // A child can do nothing with some of the markers, so they are not worth a packet until all are in.
    const bool is_answered = !child.waiting.empty() && child.waiting.front().condition <= passed;
    while (!child.waiting.empty() && child.waiting.front().condition <= passed) child.waiting.pop_front();
    if (is_answered || context_.clock.housekeeping) send_news(child);
    written += std::exchange(child.was_sent_events, false);
  });
  next_beat_ = context_.clock.now + context_.clock.priority.stretched(context_.settings.relay_pace) *
                                        std::min(written, kManyChildren) / kManyChildren;
}

void Relay::work() {
  downstream_.work();
  handle_deferred();
  if (context_.clock.housekeeping) want_sublanes();
  upstream_.repair_gaps();
  if (context_.clock.housekeeping || context_.clock.due(next_beat_)) beat();
  relay_replays_.work();
  push_back();
  upstream_.work(downstream_.offered(), downstream_.wanted());
}

}  // namespace weir
