#include "core/flow/replay.h"

#include "base/check.h"
#include "core/flow/entries.h"

namespace weir {
namespace {
constexpr std::uint32_t kUnfilteredBatches = 2 * flow::kReplayWindow;
constexpr std::uint64_t kLogEntriesInShortRange = 64;
constexpr std::size_t kBytesInAnEntry = 50;
/// The usual window is enough for a path of up to this length.
constexpr Duration kRoundTripForEachWindow = 50ms;
/// A long path may always have this many batches under way. What is on the wire is in no link's backlog, so a small
/// limit on that is no reason for fewer.
constexpr std::uint64_t kBatchesAlwaysAllowed = 64;
}  // namespace

EncodedSummary::EncodedSummary(const Summary& summary) : entries(summary.entries()) {
  Buffer changes;
  summary.for_each_entry([&](Summary::EntryId entry, const Term& term) {
    flow::write_put(changes, entry, term);
    if (changes.size() < flow::kEntriesFrameBytes) return;
    pieces.emplace_back(changes.view());
    changes.clear();
  });
  pieces.emplace_back(changes.view());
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

Replay::Replay(FlowTable& flows, flow::Stream stream, Offset from, Offset until, const EncodedSummary& description)
    : ChildEnd(flows), stream_(stream), until_(until), received_(from), description_(&description) {}

bool Replay::is_worth_describing() const {
  return summary_ && count_of(until_) > count_of(received_) + kLogEntriesInShortRange &&
         summary_().entries() * kBytesInAnEntry <= flows_.context.settings.chunk_bytes;
}

void Replay::start() {
  WEIR_CHECK(received_ < until_ && arrived_.empty());
  const bool is_described = is_worth_describing();
  patience_ = 0;
  window_ = flow::kReplayWindow;
  if (!is_described && parents_ && parents_->tier() > 0) {
    const ChildEnd* standing = parents_->relay_of(stream_);
    if (standing && may_retry())
      attach(standing->link(), flow::RelayReplay{0, standing->id(), parents_->tier(), stream_, received_, until_});
  } else if (const Link primary = find_primary(stream_)) {
    attach(primary, 0, stream_, received_, until_);
    if (description_) return describe(*description_);
    // A short range is cheaper to take whole than to describe, so a large summary is sent only if the replay goes on.
    is_described ? describe(EncodedSummary(summary_())) : void(patience_ = summary_ ? kUnfilteredBatches : 0);
  }
}

/// A replay moves one window in each round trip. If that is less than the stream's own rate, a gap is never closed.
/// The path may become longer during a replay, so this is done again with each batch.
void Replay::widen_window() {
  const Settings& settings = flows_.context.settings;
  const std::uint64_t wanted = flow::kReplayWindow * (1 + flows_.peers.round_trip(link()) / kRoundTripForEachWindow);
  const std::uint64_t allowed = std::max(kBatchesAlwaysAllowed, settings.link_backlog_bytes / settings.chunk_bytes);
  for (; window_ < std::min(wanted, allowed); ++window_) send(flow::More{id()});
}

void Replay::on(const flow::Batch& batch) {
  if (batch.stream != stream_ || batch.from != received_ || batch.to <= batch.from)
    return flows_.peers.cut(link(), "it replayed the wrong range");
  received_ = batch.to;
  arrived_.emplace_back(batch);
  if (received_ >= until_) return detach();
  if (patience_ > 0 && --patience_ == 0) describe(EncodedSummary(summary_()));
}

void Replay::describe(const EncodedSummary& description) {
  flows_.context.telemetry.notice("replay_filtered");
  flows_.context.telemetry.counters.replay_entries_sent += description.entries;
  for (const std::string& piece : description.pieces) send(flow::Entries{id(), piece});
  send(flow::SummarySynced{id(), 0});
}

std::optional<flow::KeptBatch> Replay::take() {
  if (received_ < until_ && !is_attached() && arrived_.empty()) {
    start();
    widen_window();
  }
  if (flows_.context.clock.housekeeping) flows_.peers.keep(link());
  if (arrived_.empty()) return std::nullopt;
  flows_.context.clock.wake_at(flows_.context.clock.now);
  std::optional<flow::KeptBatch> batch = std::move(arrived_.front());
  arrived_.pop_front();
  WEIR_CHECK(batch->head.to == (arrived_.empty() ? received_ : arrived_.front().head.from));
  taken_at_ = flows_.context.clock.now;
  if (is_attached()) {
    send(flow::More{id()});
    widen_window();
  }
  return batch;
}

std::optional<flow::KeptBatch> Replay::next() {
  if (!arrived_.empty() && flows_.replay_allowance.is_spent())
    return flows_.context.clock.wake_at(flows_.context.clock.now), std::nullopt;
  std::optional<flow::KeptBatch> batch = take();
  if (batch) flows_.replay_allowance.spend(batch->events.size() + 1);
  return batch;
}

}  // namespace weir
