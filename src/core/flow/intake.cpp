#include "core/flow/intake.h"

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "core/flow/entries.h"

namespace weir {
namespace {
constexpr std::size_t kMostTimedFences = 1024;
}

Intake::Intake(Switchboard& board, Consumer& consumer) : Intake(board, consumer, 0) {
  want(~flow::StrandSet{0} >> (flow::kMostStrands - board.context.roster.shape.strands()));
}

Intake::Intake(Switchboard& board, Consumer& consumer, std::uint32_t tier)
    : board_(board),
      consumer_(consumer),
      relay_tier_(tier),
      summary_(make_summary(board.context.settings.summary_policy, is_edge())),
      taps_(board.context.roster.shape.streams) {}

std::uint32_t Intake::parent_tier() const {
  return is_edge() ? board_.context.layout.relay_tiers(board_.context.self) : relay_tier_ - 1;
}

void Intake::want(flow::StrandSet strands) {
  WEIR_CHECK(std::bit_width(strands) <= board_.context.roster.shape.strands());
  strands_ = strands;
  uplinks_.want(strands, parent_tier());
  for (flow::Stream stream = 0; stream < taps_.size(); ++stream) {
    if (!(flow::strand_of(stream, board_.context.roster.shape.strands()) & strands))
      taps_[stream].reset();
    else if (!taps_[stream])
      taps_[stream] = std::make_unique<Tap>(board_, stream, *summary_, uplinks_, consumer_);
  }
}

bool Intake::is_attached() const { return passed() > 0 && uplinks_.are_attached(); }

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
  if (context.puts_off()) return;
  if (summary_->has_lost_a_wide_member()) narrowing_.suspect_uncovering(context.now, summary_->members());
  const bool was_resting = summary_->is_resting();
  if (was_resting && !narrowing_.is_worthwhile(context.now, summary_->members())) return;
  if (!was_resting && !context.due(last_slice_ + narrowing_.pause(summary_->members()))) return;
  last_slice_ = context.now;
  context.wake_at(summary_->work(context.now));
  if (was_resting && !summary_->is_resting()) narrowing_.on_begun(context.now, summary_->members());
}

void Intake::push(std::uint64_t pulled, std::uint64_t wanted) {
  Context& context = board_.context;
  if (context.chores && is_edge()) want(strands_);  // The site may have grown a tier.
  narrowing_.observe(pulled, wanted);
  narrow();
  time_fences();
  if (uplinks_.tend()) request_fence();
  describe();

  if (requested_ > sent_ && context.due(next_fence_)) {
    WEIR_CHECK(requested_ == sent_ + 1);  // Fences are numbered without gaps.
    send_changes();
    note_roster_size(context.roster.members.size());
    uplinks_.for_each([&](Uplink& uplink) { uplink.fence(requested_, roster_size_); });
    sent_ = requested_;
    // Every step of a change follows the fence's rhythm, so fencing on every other beat halves all their packets.
    next_fence_ = context.now + context.priority.stretched(is_edge() ? context.settings.edge_tick * 3 / 2
                                                                     : context.settings.relay_tick);
    context.counters.fences += is_edge();
    if (is_edge() && timed_.size() < kMostTimedFences) timed_.emplace_back(sent_, context.now);
  }
  if (!context.chores) return;
  send_changes();  // Narrowing has no fence of its own.
  uplinks_.for_each([&](Uplink& uplink) { uplink.send_floors(floors_); });
  floors_.clear();
}

void Intake::describe() {
  Context& context = board_.context;
  if (!uplinks_.are_describing() || !context.due(next_slice_)) return;
  send_changes();
  uplinks_.describe_slices();
  next_slice_ = context.now + context.settings.heartbeat / 32;
  if (uplinks_.are_describing()) context.wake_at(next_slice_);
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
    uplinks_.for_each([&](Uplink& uplink) { uplink.change(entry, term, encoded_.view()); });
    ++(is_edge() ? counters.edge_summary_updates : counters.relay_summary_updates);
  };
  summary_->take_changes([&](Summary::EntryId entry, const Term& term) { change(entry, &term); },
                         [&](Summary::EntryId entry) { change(entry, nullptr); });
  uplinks_.for_each([&](Uplink& uplink) { uplink.flush(); });
}

}  // namespace weir
