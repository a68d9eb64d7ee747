#include "route/replay.h"

#include "route/entries.h"

namespace weir {
namespace {
constexpr std::uint32_t kUnfilteredBatches = 2 * flow::kReplayWindow;
constexpr std::uint64_t kLogEntriesInShortRange = 64;
/// About one batch's worth of bytes.
constexpr std::size_t kEntriesInSmallSummary = 2500;
}  // namespace

Replay::Replay(Switchboard& board, flow::Stream stream, Position from, Position until,
               std::function<const Summary&()> summary)
    : ChildEnd(board), stream_(stream), until_(until), received_(from), summary_(std::move(summary)) {}

void Replay::start(Link primary) {
  attach(primary, 0, stream_, received_, until_);
  batches_ = 0;
  const bool is_long = count_of(until_) > count_of(received_) + kLogEntriesInShortRange;
  if (!is_long || summary_().entries() > kEntriesInSmallSummary) return;
  batches_ = kUnfilteredBatches;
  send_summary();
}

void Replay::on(const flow::Batch& batch) {
  if (batch.stream != stream_ || batch.from != received_ || batch.to < batch.from)
    return board_.peers.cut(link(), "it replayed the wrong range");
  received_ = batch.to;
  arrived_.emplace_back(batch);
  if (received_ >= until_) return detach();
  if (++batches_ == kUnfilteredBatches) send_summary();
}

void Replay::send_summary() {
  board_.context.notice("replay_filtered");
  board_.context.counters.replay_entries_sent += summary_().entries();
  Buffer changes;
  summary_().for_each_entry([&](Summary::EntryId entry, const Term& term) {
    flow::write_put(changes, entry, term);
    if (changes.size() < flow::kEntriesFrameBytes) return;
    send(flow::Entries{id(), changes.view()});
    changes.clear();
  });
  send(flow::Entries{id(), changes.view()});
  send(flow::Steered{id(), 0});
}

std::optional<flow::KeptBatch> Replay::next() {
  if (received_ < until_ && !is_attached() && arrived_.empty()) {
    if (const Link primary = find_primary(stream_)) start(primary);
  }
  if (board_.context.chores && is_attached()) board_.peers.reach(link().peer);
  if (arrived_.empty()) return std::nullopt;
  board_.context.wake_at(board_.context.now);
  if (board_.replay_budget <= 0) return std::nullopt;
  std::optional<flow::KeptBatch> batch = std::move(arrived_.front());
  arrived_.pop_front();
  board_.replay_budget -= batch->events.size() + 1;
  if (is_attached()) send(flow::More{id()});
  return batch;
}

}  // namespace weir
