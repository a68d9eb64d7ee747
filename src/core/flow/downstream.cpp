#include "core/flow/downstream.h"

#include <numeric>

#include "base/check.h"
#include "core/flow/metrics.h"

namespace weir {

void Child::queue_fence(flow::FenceNumber fence, std::uint64_t condition) {
  // A child keeps sending fences during a partition. Answering a fence also answers all earlier ones, so a full queue
  // can drop its last fence for the new one.
  constexpr std::size_t kMostPendingFences = 256;
  WEIR_CHECK(pending_fences.empty() || pending_fences.back().condition <= condition);  // Fences are answered in order.
  if (pending_fences.size() == kMostPendingFences) pending_fences.pop_back();
  highest_fence_ = std::max(highest_fence_, fence);
  pending_fences.push_back({highest_fence_, condition});
}

Child* Downstream::find(Link link, flow::Id flow) const {
  for (const auto& child : children_)
    if (child && child->flow == flow && child->link == link) return child.get();
  return nullptr;
}

std::vector<const Child*> Downstream::subscribers(const std::function<bool(const Child&)>& test) const {
  std::vector<const Child*> found;
  for (const auto& child : children_)
    if (child && child->entry_count() > 0 && test(*child)) found.push_back(child.get());
  return found;
}

Child& Downstream::add(std::unique_ptr<Child> child, Link link, flow::Id flow) {
  if (free_slots_.empty()) {
    free_slots_.push_back(children_.size());
    children_.emplace_back();
  }
  child->link = link;
  child->flow = flow;
  child->slot = free_slots_.back();
  free_slots_.pop_back();
  WEIR_CHECK(!children_[child->slot]);
  Child& added = *child;
  children_[added.slot] = std::move(child);
  return added;
}

void Downstream::remove(Child& child) {
  WEIR_CHECK(children_[child.slot].get() == &child);
  child.events.release();
  child.deferred.release();
  removed_.push_back(std::move(children_[child.slot]));
}

bool Downstream::index(Child& child, const flow::Entries& entries) {
  return summaries_.apply(child, child.slot, entries.changes);
}

void Downstream::on_indexed(Child& child, bool is_well_formed) {
  child.publish_counts();
  if (!is_well_formed) peers_.disconnect(child.link, "its summary is malformed");
}

void Downstream::offer(std::span<const flow::Batch> batches, std::span<Child* const> filtered) {
  const auto has_several_slices = [](const flow::Batch& batch) { return batch.count > Matches::kMaxEvents; };
  begin_offer(batches, filtered, std::ranges::any_of(batches, has_several_slices));
  end_offer();
}

void Downstream::begin_offer(std::span<const flow::Batch> batches, std::span<Child* const> filtered,
                             bool may_start_job) {
  constexpr Duration kUsualWorkOfAnEvent = 500ns;
  const Duration last_work = std::exchange(offer_, {}).work;
  std::uint64_t bytes = 0;
  for (const flow::Batch& batch : batches) {
    offer_.events += batch.count;
    bytes += batch.events.size();
  }
  selected_slots_.assign(children_.size(), false);
  for (const Child* child : filtered) {
    if (child->wants_everything() || bypass_.is_active(context_.clock.now)) continue;
    selected_slots_[child->slot] = offer_.is_selected = true;
    offer_.bytes_to_select += bytes;
  }
  if (!offer_.is_selected) return;
  if (offer_.events > 0) selecting_until_ = context_.clock.now + waits::longest;
  const Duration expected = std::max(last_work, kUsualWorkOfAnEvent * static_cast<std::int64_t>(offer_.events));
  selection_.start(index_, batches, selected_slots_, may_start_job && expected >= 2 * context_.workers.least_part());
}

void Downstream::end_offer() {
  events_ += offer_.events;
  if (!offer_.is_selected) {
    events_wanted_ += offer_.events;
    return;
  }
  const auto counted = [this] { return 1ns * std::int64_t(std::reduce(work_by_slot_.begin(), work_by_slot_.end())); };
  const Duration counted_before = counted();
  const Selection::Effort effort = selection_.finish(index_, work_by_slot_);
  offer_.work = effort.longest;
  events_wanted_ += selection_.matched();
  const MatchBypass::Sample sample{offer_.work, counted() - counted_before, offer_.events, offer_.bytes_to_select,
                                   effort.has_given_up};
  if (bypass_.is_needed(context_.clock.now, sample)) begin_bypass();
}

void Downstream::begin_bypass() {
  constexpr Work kTimesTheUsualWork = 4;
  bypass_.begin(context_.clock.now);
  context_.telemetry.notice("matching_bypassed");
  work_by_slot_.resize(children_.size());
  std::vector<Work> sorted = work_by_slot_;
  std::ranges::sort(sorted);
  // A child stands out if it makes far more work than most, and a fair part of the dearest one's.
  const Work most_work =
      std::max(kTimesTheUsualWork * sorted[(sorted.size() - 1) / 2], sorted.back() / kTimesTheUsualWork);
  const bool are_all_dear = sorted.back() <= most_work && bypass_.persists(context_.clock.now);
  for (const auto& child : children_)
    if (child && !child->wants_everything())
      child->is_too_dear |= are_all_dear || work_by_slot_[child->slot] > most_work;
}

bool Downstream::take(Child& child, const flow::Batch& batch, std::size_t place, std::uint64_t& withheld) {
  const bool is_whole = !selected_slots_[child.slot];
  const std::uint32_t had = child.events.count();
  if (!is_whole) selection_.append(place, child.slot, child.events);
  const std::uint32_t forwarded = is_whole ? batch.count : child.events.count() - had;
  WEIR_CHECK(forwarded <= batch.count);  // No child gets an event twice.
  child.offered += batch.count;
  child.forwarded += forwarded;
  withheld += batch.withheld + batch.count - forwarded;
  context_.telemetry.counters[metric::events_forwarded] += forwarded;
  context_.telemetry.counters[metric::events_withheld] += batch.count - forwarded;
  return is_whole;
}

bool Downstream::wants(const Child& child, EventView event) {
  std::vector<std::uint32_t> slots;
  index_.match(event.bytes(), slots);
  return std::ranges::count(slots, child.slot) > 0;
}

void Downstream::use_spare_time() {
  constexpr Duration kBetweenSlices = 4ms;
  const TurnClock& clock = context_.clock;
  if (clock.now < next_adaptation_ || !index_.is_adapting()) return;
  index_.adapt();
  next_adaptation_ = clock.now + std::chrono::duration_cast<Duration>(kBetweenSlices * clock.slowdown);
}

void Downstream::work() {
  if (context_.clock.housekeeping) {
    spare_ = MemoryReservation(context_.tenants.downstream_spare_bytes, index_.spare_bytes() + index_.vacant_bytes());
    selection_.release();
    for (Work& work : work_by_slot_) work /= 2;
  }
  for (const auto& child : children_)
    if (child && !peers_.is_alive(child->link)) remove(*child);
  for (int budget = 512; !removed_.empty(); removed_.pop_front()) {
    if (!summaries_.clear(*removed_.front(), budget)) return context_.clock.wake_at(context_.clock.now);
    free_slots_.push_back(removed_.front()->slot);
  }
}

}  // namespace weir
