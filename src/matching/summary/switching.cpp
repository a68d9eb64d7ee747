#include "matching/summary/switching.h"

#include "base/check.h"

namespace weir::summary {
namespace {

constexpr Duration kBetweenMoves = 1ms;
/// A parent may get updates from dozens of children at once. So a slice moves few members, unless there are so many
/// that the switch would take over four seconds.
constexpr std::size_t kFewestMovesInASlice = 16, kMostSlices = 4000;

Summary::Put with_outer_ids(const Summary::Put& put, bool policy) {
  return [&put, policy](Summary::EntryId id, const SummaryEntry& term) {
    if (term.similar != SummaryEntry::kNoEntry) term.similar = 2 * term.similar + policy;
    put(2 * id + policy, term);
  };
}

}  // namespace

void SwitchingSummary::switch_to(std::unique_ptr<Summary> next) {
  WEIR_CHECK(!is_switching() && next->members() == 0);
  current_ = !current_;
  policies_[current_] = std::move(next);
  next_to_move_ = 0;
}

Summary::Member SwitchingSummary::add(const Filter& filter) {
  ++added_;
  return members_.insert({filter, current().add(filter), /*is_present=*/true, /*is_term=*/false, current_});
}

Summary::Member SwitchingSummary::add_beside(Member like, const Filter& filter) {
  if (!current().finds_similar_entries() || members_[like].policy != current_) return add(filter);
  ++added_;
  const Member inner = current().add_beside(members_[like].inner, filter);
  return members_.insert({filter, inner, /*is_present=*/true, /*is_term=*/false, current_});
}

Summary::Member SwitchingSummary::add(const Term& term, Filter filter) {
  ++added_;
  return members_.insert({std::move(filter), current().add(term), /*is_present=*/true, /*is_term=*/true, current_});
}

void SwitchingSummary::replace(Member member, const Term& term, Filter filter) {
  ++added_;
  Held& held = members_[member];
  held.filter = std::move(filter);
  if (held.policy != current_) return move(member);
  current().replace(held.inner, term);
}

void SwitchingSummary::prefetch(std::span<const Member> members) const {
  for (const Member member : members) weir::prefetch(&members_[member]);
  for (const Member member : members) members_[member].filter.prefetch_remainder();
}

void SwitchingSummary::remove(Member member) {
  policies_[members_[member].policy]->remove(members_[member].inner);
  members_.erase(member);
}

Filter SwitchingSummary::take(Member member) {
  Filter filter = std::move(members_[member].filter);
  remove(member);
  return filter;
}

void SwitchingSummary::move(Member member) {
  Held& held = members_[member];
  old().remove(held.inner);
  held.inner = held.is_term ? current().add(held.filter.terms().front()) : current().add(held.filter);
  held.policy = current_;
}

void SwitchingSummary::take_changes(const Put& put, const Drop& drop) {
  std::vector<EntryId> dropped;
  for (const bool policy : {current_, !current_}) {
    const auto put_one = [&, outer = with_outer_ids(put, policy)](EntryId id, const SummaryEntry& term) {
      outer(id, term);
      ++counters_.puts;
    };
    if (policies_[policy])
      policies_[policy]->take_changes(put_one, [&](EntryId id) { dropped.push_back(2 * id + policy); });
  }
  for (const EntryId id : dropped) drop(id);
  counters_.drops += dropped.size();
  if (is_switching() && old().members() == 0 && old().entries() == 0) policies_[!current_].reset();
}

void SwitchingSummary::for_each_entry(const Put& put) const {
  for (const bool policy : {false, true})
    if (policies_[policy]) policies_[policy]->for_each_entry(with_outer_ids(put, policy));
}

bool SwitchingSummary::inspect(EntryId first, EntryId end, const Put& put) const {
  bool has_more = false;
  for (const bool policy : {false, true}) {
    const auto inner = [policy](std::uint64_t id) { return (id + !policy) / 2; };
    if (policies_[policy])
      has_more |= policies_[policy]->inspect(inner(first), inner(end), with_outer_ids(put, policy));
  }
  return has_more;
}

Instant SwitchingSummary::work(Instant now) {
  if (!is_switching()) return current().work(now);
  if (old().members() == 0) {
    const Instant next = old().work(now);
    return next == kNever ? now + kBetweenMoves : next;  // The new policy may have work by then.
  }
  if (now < next_slice_) return next_slice_;
  constexpr std::size_t kVisitsForAMove = 32;
  std::ptrdiff_t budget = kVisitsForAMove * std::max(kFewestMovesInASlice, members() / kMostSlices);
  for (; budget > 0 && next_to_move_ < members_.end(); ++next_to_move_, --budget) {
    const Held& held = members_[next_to_move_];
    if (!held.is_present || held.policy == current_) continue;
    move(next_to_move_);
    budget -= kVisitsForAMove;
  }
  return next_slice_ = now + kBetweenMoves;
}

}  // namespace weir::summary
