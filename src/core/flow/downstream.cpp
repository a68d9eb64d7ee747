#include "core/flow/downstream.h"

#include "base/check.h"
#include "base/linger.h"
#include "core/flow/metrics.h"
#include "matching/summary/exclusions.h"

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
  const auto prefetch = [&](std::span<const Summary::EntryId> ids) { prefetch_entries(child, ids); };
  const auto change = [&](Summary::EntryId id, const SummaryEntry* term) {
    if (id >= child.entries_.size()) child.entries_.resize(id + 1);
    Child::Entry& entry = child.entries_[id];
    const bool exists = entry.handle != Child::kNone;
    if (!term) {
      child.entry_count -= exists;
      return drop(child, entry);
    }
    child.true_entries_ -= entry.is_true;
    // Without its exclusions the entry is only wider, so malformed ones do no harm.
    std::optional<Filter> filter =
        term->exclusions.empty() ? std::nullopt : summary::filter_of(*term, term->exclusions);
    if (!filter) filter = Filter::of(*term);
    if (exists) {
      index_.replace(entry.handle, *filter);
      if (summary_) summary_->replace(entry.member, *term, std::move(*filter));
    } else {
      entry.handle = index_.add(*filter, child.slot);
      if (summary_) entry.member = summary_->add(*term, std::move(*filter));
      ++child.entry_count;
    }
    entry.is_true = term->constraints.empty();
    child.true_entries_ += entry.is_true;
  };
  if (!flow::read_entries(entries.changes, scratch_, prefetch, change))
    peers_.disconnect(child.link, "its summary is malformed");
}

void Downstream::prefetch_entries(const Child& child, std::span<const Summary::EntryId> ids) {
  boost::container::small_vector<Index::Handle, 16> handles;
  boost::container::small_vector<Summary::Member, 16> members;
  for (const Summary::EntryId id : ids) {
    if (id >= child.entries_.size() || child.entries_[id].handle == Child::kNone) continue;
    handles.push_back(child.entries_[id].handle);
    members.push_back(child.entries_[id].member);
  }
  if (summary_) summary_->prefetch({members.data(), members.size()});
  index_.prefetch({handles.data(), handles.size()});
}

void Downstream::drop(Child& child, Child::Entry& entry) {
  if (entry.handle == Child::kNone) return;
  child.true_entries_ -= std::exchange(entry.is_true, false);
  index_.remove(entry.handle);
  entry.handle = Child::kNone;
  if (summary_) summary_->remove(entry.member);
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

void Downstream::work() {
  if (context_.clock.housekeeping) {
    spare_ = MemoryReservation(context_.tenants.downstream_spare_bytes, index_.spare_bytes() + index_.vacant_bytes());
    selection_.release();
  }
  for (const auto& child : children_)
    if (child && !peers_.is_alive(child->link)) remove(*child);
  for (int budget = 512; !removed_.empty(); removed_.pop_front()) {
    for (auto& entries = removed_.front()->entries_; !entries.empty(); entries.pop_back()) {
      if (--budget < 0) return context_.clock.wake_at(context_.clock.now);
      drop(*removed_.front(), entries.back());
    }
    free_slots_.push_back(removed_.front()->slot);
  }
}

}  // namespace weir
