#include "route/intake.h"

#include <algorithm>

#include "route/entries.h"

namespace weir {
namespace {
constexpr std::size_t kMostTimedFences = 1024;
}

Intake::Intake(Switchboard& board, Consumer& consumer)
    : Intake(board, consumer, std::nullopt, board.context.layout.relay_tiers(board.context.self),
             board.context.settings.edge_tick) {}

Intake::Intake(Switchboard& board, Consumer& consumer, std::uint32_t lane, std::uint32_t tier)
    : Intake(board, consumer, lane, tier - 1, board.context.settings.relay_tick) {}

Intake::Intake(Switchboard& board, Consumer& consumer, std::optional<std::uint32_t> lane, std::uint32_t parent_tier,
               Duration tick)
    : board_(board), lane_(lane), tick_(tick), summary_(make_summary(board.context.settings.summary_policy)) {
  const Shape& shape = board_.context.roster.shape;
  taps_.resize(shape.streams);
  for (flow::Stream stream = 0; stream < shape.streams; ++stream)
    if (!lane_ || stream % shape.lanes == *lane_)
      taps_[stream] = std::make_unique<Tap>(board_, stream, *summary_, consumer);
  connect(parent_tier);
}

void Intake::connect(std::uint32_t parent_tier) {
  const Shape& shape = board_.context.roster.shape;
  parent_tier_ = parent_tier;
  uplinks_.clear();
  for (std::uint32_t number = 0; number < (parent_tier == 0 ? shape.streams : shape.lanes); ++number)
    if (!lane_ || number % shape.lanes == *lane_)
      uplinks_.push_back(std::make_unique<Uplink>(board_, parent_tier, number, *summary_, taps_));
}

bool Intake::is_attached() const {
  return passed() > 0 && std::ranges::all_of(uplinks_, [](const auto& uplink) { return uplink->is_attached(); });
}

flow::FenceNumber Intake::request_fence() { return requested_ = sent_ + 1; }

flow::FenceNumber Intake::passed() const {
  flow::FenceNumber least = sent_;
  for (const auto& tap : taps_)
    if (tap) least = std::min(least, tap->passed());
  return least;
}

void Intake::pull() {
  for (const auto& tap : taps_)
    if (tap) tap->work();
}

void Intake::narrow() {
  Context& context = board_.context;
  const bool was_resting = summary_->is_resting();
  if (was_resting && !narrowing_.is_worthwhile(context.now, summary_->members())) return;
  context.wake_at(summary_->work(context.now));
  if (was_resting && !summary_->is_resting()) narrowing_.on_begun(context.now, summary_->members());
}

void Intake::push(std::uint64_t pulled, std::uint64_t wanted) {
  Context& context = board_.context;
  if (context.chores && !lane_ && parent_tier_ != context.layout.relay_tiers(context.self))
    connect(context.layout.relay_tiers(context.self));
  narrowing_.observe(pulled, wanted);
  narrow();
  time_fences();
  for (const auto& uplink : uplinks_)
    if (uplink->tend()) request_fence();

  if (requested_ > sent_ && context.due(next_fence_)) {
    send_changes();
    note_roster_size(context.roster.members.size());
    for (const auto& uplink : uplinks_) uplink->fence(requested_, roster_size_);
    sent_ = requested_;
    next_fence_ = context.now + tick_;
    context.counters.fences += !lane_;
    if (!lane_ && timed_.size() < kMostTimedFences) timed_.emplace_back(sent_, context.now);
  }
  if (!context.chores) return;
  send_changes();  // Narrowing has no fence of its own.
  for (const auto& uplink : uplinks_) uplink->send_floors(floors_);
  floors_.clear();
}

void Intake::time_fences() {
  Context& context = board_.context;
  const flow::FenceNumber done = timed_.empty() ? 0 : passed();
  for (; !timed_.empty() && timed_.front().first <= done; timed_.pop_front())
    context.timings.fence.record(context.now - timed_.front().second);
}

void Intake::send_changes() {
  Counters& counters = board_.context.counters;
  const auto change = [&](Summary::EntryId entry, const Term* term) {
    encoded_.clear();
    term ? flow::write_put(encoded_, entry, *term) : flow::write_drop(encoded_, entry);
    for (const auto& uplink : uplinks_) uplink->change(entry, term, encoded_.view());
    ++(lane_ ? counters.relay_summary_updates : counters.edge_summary_updates);
  };
  summary_->take_changes([&](Summary::EntryId entry, const Term& term) { change(entry, &term); },
                         [&](Summary::EntryId entry) { change(entry, nullptr); });
  for (const auto& uplink : uplinks_) uplink->flush();
}

}  // namespace weir
