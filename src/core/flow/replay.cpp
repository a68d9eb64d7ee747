#include "core/flow/replay.h"

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/flow/entries.h"
#include "core/flow/metrics.h"

namespace weir {
namespace {
/// After this many batches, a replay that began unfiltered sends its summary.
constexpr std::uint32_t kUnfilteredBatches = 2 * flow::kReplayWindow;
constexpr std::uint64_t kLogEntriesInShortRange = 64;
constexpr std::size_t kTypicalEntryBytes = 50;
/// A larger summary is never sent, because the replay of each stream would have it indexed again, all in one turn.
constexpr std::size_t kMostSummaryBytes = 1 << 20;
/// The default window is enough for a round trip of up to this length.
constexpr Duration kRoundTripForEachWindow = 50ms;
/// A replay may always have this many batches in flight. Batches on the wire are not in any link's backlog, so a small
/// `link_backlog_bytes` is no reason to allow fewer.
constexpr std::uint64_t kBatchesAlwaysAllowed = 64;
/// A relay may send nothing of a replay for this many times `heartbeat_timeout`.
constexpr int kTimeoutsToWaitForRelay = 6;
}  // namespace

EncodedSummary::EncodedSummary(const Summary& summary, std::size_t most_bytes) : entries(summary.entries()) {
  if (entries > most_bytes / kTypicalEntryBytes) return;
  Buffer changes;
  std::size_t bytes = 0;
  summary.for_each_entry([&](Summary::EntryId entry, const SummaryEntry& term) {
    if (bytes > most_bytes) return;
    flow::write_put(changes, entry, term);
    if (changes.size() < flow::kEntriesFrameBytes) return;
    bytes += frames.emplace_back(changes.view()).size();
    changes.clear();
  });
  if (bytes + frames.emplace_back(changes.view()).size() > most_bytes) frames.clear();
}

Replay::Replay(FlowTable& flows, flow::Stream stream, Offset from, Offset until)
    : ChildEnd(flows), stream_(stream), until_(until), received_(from) {}

Replay::Replay(FlowTable& flows, flow::Stream stream, Offset from, Offset until, const Parents& parents,
               std::function<const Summary&()> summary)
    : ChildEnd(flows),
      stream_(stream),
      until_(until),
      received_(from),
      parents_(&parents),
      summary_(std::move(summary)) {}

Replay::Replay(FlowTable& flows, flow::Stream stream, Offset from, Offset until, const EncodedSummary& encoded_summary)
    : ChildEnd(flows), stream_(stream), until_(until), received_(from), encoded_summary_(&encoded_summary) {}

std::optional<EncodedSummary> Replay::summary_within(std::size_t bytes) const {
  EncodedSummary encoded(summary_(), bytes);
  if (encoded.frames.empty()) return std::nullopt;
  return encoded;
}

/// The relay may be waiting for a stream that is out of reach, so it is left only for a primary that is well linked.
bool Replay::should_leave_relay() {
  const Context& context = flows_.context;
  const Instant long_ago = context.clock.now - kTimeoutsToWaitForRelay * context.settings[setting::heartbeat_timeout];
  if (!context.clock.housekeeping || asked_relay_at_ > long_ago || !has_waited_since(long_ago)) return false;
  const BrokerId primary = flows_.placements.of(LogId{stream_}).primary;
  return flows_.peers.reach(primary) && flows_.peers.detector().is_steady(primary);
}

void Replay::start(bool may_ask_relay) {
  WEIR_CHECK(received_ < until_ && arrived_.empty());
  const bool is_long = summary_ && count_of(until_) > count_of(received_) + kLogEntriesInShortRange;
  const auto small_summary = is_long ? summary_within(flows_.context.settings[setting::chunk_bytes]) : std::nullopt;
  unfiltered_batches_left_ = 0;
  window_ = flow::kReplayWindow;
  asked_relay_at_ = kNever;
  if (may_ask_relay && !small_summary && parents_ && parents_->tier_of(stream_) > 0) {
    asked_relay_at_ = flows_.context.clock.now;
    const ChildEnd* live = parents_->relay_of(stream_);
    if (live && may_retry())
      attach(live->link(), flow::RelayReplay{0, live->id(), parents_->tier_of(stream_), stream_, received_, until_});
  } else if (const Link primary = find_primary(stream_)) {
    attach(primary, 0, stream_, received_, until_);
    if (encoded_summary_) return send_summary(*encoded_summary_);
    // For a short range, receiving every event costs less than sending a large summary. Such a summary is therefore
    // sent only if the replay turns out to be long.
    if (small_summary)
      send_summary(*small_summary);
    else if (summary_)
      unfiltered_batches_left_ = kUnfilteredBatches;
  }
}

/// A replay moves one window in each round trip. If that is slower than the stream grows, the gap never closes, so the
/// window is widened for a long round trip. This is repeated for each batch, because the round trip may grow.
void Replay::widen_window() {
  const Settings& settings = flows_.context.settings;
  const std::uint64_t wanted = flow::kReplayWindow * (1 + flows_.peers.round_trip(link()) / kRoundTripForEachWindow);
  const std::uint64_t allowed =
      std::max(kBatchesAlwaysAllowed, settings[setting::link_backlog_bytes] / settings[setting::chunk_bytes]);
  for (; window_ < std::min(wanted, allowed); ++window_) send(flow::ReplayCredit{id()});
}

void Replay::on(const flow::Batch& batch) {
  if (batch.stream != stream_ || batch.from != received_ || batch.to <= batch.from)
    return flows_.peers.disconnect(link(), "it replayed the wrong range");
  received_ = batch.to;
  arrived_.emplace_back(batch);
  if (received_ >= until_) return detach();
  if (unfiltered_batches_left_ == 0 || --unfiltered_batches_left_ > 0) return;
  if (const auto summary = summary_within(kMostSummaryBytes)) send_summary(*summary);
}

void Replay::send_summary(const EncodedSummary& encoded_summary) {
  flows_.context.telemetry.notice("replay_filtered");
  flows_.context.telemetry.counters[metric::replay_entries_sent] += encoded_summary.entries;
  for (const std::string& frame : encoded_summary.frames) send(flow::Entries{id(), frame});
  send(flow::SummarySynced{id(), 0});
}

bool Replay::poll() {
  const bool leaves_relay = should_leave_relay();
  if (leaves_relay) detach();
  if (received_ < until_ && !is_attached() && arrived_.empty()) {
    start(/*may_ask_relay=*/!leaves_relay);
    widen_window();
  }
  return has_batch();
}

std::optional<flow::OwnedBatch> Replay::take() {
  if (!poll()) return std::nullopt;
  flows_.context.clock.wake_at(flows_.context.clock.now);
  std::optional<flow::OwnedBatch> batch = std::move(arrived_.front());
  arrived_.pop_front();
  WEIR_CHECK(batch->head.to == (arrived_.empty() ? received_ : arrived_.front().head.from));
  taken_at_ = flows_.context.clock.now;
  if (is_attached()) {
    send(flow::ReplayCredit{id()});
    widen_window();
  }
  return batch;
}

std::optional<flow::OwnedBatch> Replay::next() {
  if (!arrived_.empty() && flows_.replay_allowance.is_spent()) {
    flows_.context.clock.wake_at(flows_.context.clock.now);
    return std::nullopt;
  }
  std::optional<flow::OwnedBatch> batch = take();
  if (batch) flows_.replay_allowance.spend(batch->events.size() + 1);
  return batch;
}

}  // namespace weir
