#include "core/flow/downstream.h"

#include "base/check.h"
#include "base/linger.h"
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

void Downstream::apply(Child& child, const flow::Entries& entries) {
  if (!summaries_.apply(child, child.slot, entries.changes)) peers_.disconnect(child.link, "its summary is malformed");
}

void Downstream::offer(std::span<const flow::Batch> batches, std::span<Child* const> filtered) {
  std::uint64_t events = 0, bytes = 0;
  for (const flow::Batch& batch : batches) {
    events += batch.count;
    bytes += batch.events.size();
  }
  selected_slots_.assign(children_.size(), false);
  std::size_t selecting = 0;
  for (const Child* child : filtered) {
    selected_slots_[child->slot] = !child->wants_everything() && !bypass_.is_active(context_.clock.now);
    selecting += selected_slots_[child->slot];
  }
  const bool needs_matching = selecting > 0;
  if (needs_matching) {
    if (events > 0) selecting_until_ = context_.clock.now + Linger::kLongest;
    Stopwatch stopwatch(context_.work_clock);
    selection_.make(index_, batches, selected_slots_);
    if (bypass_.observe(context_.clock.now, stopwatch.lap() * 1ns, events, bytes * selecting))
      context_.telemetry.notice("matching_bypassed");
  }
  events_ += events;
  events_wanted_ += needs_matching ? selection_.matched() : events;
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
  if (clock.now < next_adaptation_ || clock.is_in_burst || !index_.is_adapting()) return;
  index_.adapt();
  next_adaptation_ = clock.now + std::chrono::duration_cast<Duration>(kBetweenSlices * clock.slowdown);
}

void Downstream::work() {
  if (context_.clock.housekeeping) {
    spare_ = MemoryReservation(context_.tenants.downstream_spare_bytes, index_.spare_bytes() + index_.vacant_bytes());
    selection_.release();
  }
  for (const auto& child : children_)
    if (child && !peers_.is_alive(child->link)) remove(*child);
  for (int budget = 512; !removed_.empty(); removed_.pop_front()) {
    if (!summaries_.clear(*removed_.front(), budget)) return context_.clock.wake_at(context_.clock.now);
    free_slots_.push_back(removed_.front()->slot);
  }
}

}  // namespace weir
