#include "core/edge/rounds/round_scheduler.h"

#include "core/cluster/settings.h"
#include "core/edge/sessions/metrics.h"
#include "core/edge/sessions/settings.h"

namespace weir {

RoundScheduler::RoundScheduler(Context& context, Network& network, Dispatcher& dispatcher, LiveOffsets& offsets,
                               Listener& listener)
    : context_(context), network_(network), dispatcher_(dispatcher), offsets_(offsets), listener_(listener) {}

void RoundScheduler::consume(const flow::Batch& batch) { dispatcher_.gather_live(batch); }

Instant RoundScheduler::next_round() const {
  if (dispatcher_.gathered().empty() && next_round_ <= context_.clock.now) return kNever;
  return dispatcher_.is_next_round_full() ? context_.clock.now : next_round_;
}

bool RoundScheduler::is_round_due() {
  TurnClock& clock = context_.clock;
  if (dispatcher_.gathered().empty() || !clock.due(next_round())) return false;
  if (listener_.has_room_to_write()) return true;
  // Poll: no event tells us when small writes have been made.
  constexpr int kPollsInAHeartbeat = 128;
  clock.wake_at(clock.now + context_.settings[setting::heartbeat] / kPollsInAHeartbeat);
  return false;
}

/// The edge's other work may be long, and would limit the rate of live events if it came after every round.
bool RoundScheduler::run_if_due() {
  if (!is_round_due()) return false;
  run_round();
  while (dispatcher_.is_next_round_full() && dispatcher_.has_time_for_another_round() && is_round_due()) run_round();
  if (!dispatcher_.gathered().empty()) context_.clock.wake_at(next_round());
  return true;
}

void RoundScheduler::run_round() {
  const Instant now = context_.clock.now;
  const Duration waited = now - dispatcher_.gathered().began();
  if (dispatcher_.is_full()) context_.clock.wake_at(now);  // There is about to be room for more.
  Stopwatch stopwatch(context_.work_clock);
  std::size_t bytes = 0;
  const bool is_complete = dispatcher_.run_round([&](const flow::Batch& batch) {
    bytes += batch.events.size() + sizeof batch;
    offsets_.on_batch(batch);
    listener_.on_round_starting(batch);
  });
  last_round_took_ = waited + stopwatch.lap() * 1ns;
  context_.telemetry.timings[metric::round_wait].record(waited, bytes);
  context_.telemetry.timings[metric::round].record(last_round_took_, bytes);
  listener_.on_round_finished(is_complete);
  const std::vector<ClientConnection*>& written = dispatcher_.writer().written();
  most_written_ = std::max(most_written_, written.size());
  // A round that began early, because it was full, leaves its output to be sent with the next.
  if (next_round_ <= now) {
    const std::ptrdiff_t connections = std::exchange(most_written_, 0);
    context_.clock.count_work(connections);
    next_round_ = now + context_.clock.wait(std::max(waits::round, waits::per_connection * connections));
    network_.end_batch(Port::client);
  }
  listener_.on_round_sent(written);
}

}  // namespace weir
