#include "summary/cell.h"

#include <algorithm>
#include <utility>

namespace weir::summary {
namespace {

/// Beyond this many groups, weighing every pair costs too much, and only the newest is merged into another.
constexpr std::size_t kMaxGroupsPaired = 6;

/// What one box around both admits beyond what they admit apart. Negative if they overlap enough.
double waste(const Axes& axes, const Box& a, const Box& b) {
  return axes.extent(hull(a, b)) - axes.extent(a) - axes.extent(b);
}

}  // namespace

Cell::Entry& Cell::open(const Box& member, const Context& context) {
  return entries_.emplace_back(Entry{padded(member, context.tuning.slack), context.ledger.open(context.self)});
}

Cell::Entry& Cell::widen(const Box& member, const Context& context) {
  const Box wanted = padded(member, context.tuning.slack);
  Entry* nearest = nullptr;
  double least = 0;
  for (Entry& entry : entries_) {
    const double wasted = waste(context.axes, entry.box, wanted);
    if (!nearest || wasted < least) nearest = &entry, least = wasted;
  }
  const bool has_room = entries_.size() < context.max_boxes && context.spare_entries > 0;
  if (!nearest || (has_room && least > 0)) return open(member, context);
  nearest->box = hull(nearest->box, wanted);
  nearest->id = context.ledger.widen(nearest->id);
  return *nearest;
}

void Cell::witness(const Box& member, Entry& cover, const Context& context) {
  if (!cover.needed) {
    cover.need = member, cover.needed = true;
  } else if (!cover.need.covers(member)) {
    cover.need = hull(cover.need, member);
  }
  group(member, context);
}

void Cell::group(const Box& member, const Context& context) {
  if (std::ranges::any_of(groups_, [&](const Box& group) { return group.covers(member); })) return;
  std::erase_if(groups_, [&](const Box& group) { return member.covers(group); });
  groups_.push_back(member);
  if (groups_.size() <= context.max_boxes) return;

  std::size_t kept = 0, merged = groups_.size() - 1;
  double least = Interval::kInfinity;
  for (std::size_t b = groups_.size() <= kMaxGroupsPaired ? 1 : merged; b < groups_.size(); ++b) {
    for (std::size_t a = 0; a < b; ++a) {
      const double wasted = waste(context.axes, groups_[a], groups_[b]);
      if (wasted < least) least = wasted, kept = a, merged = b;
    }
  }
  groups_[kept] = hull(groups_[kept], groups_[merged]);
  groups_.erase(groups_.begin() + merged);
}

bool Cell::worth_regrouping(const Context& context) const {
  if (groups_.empty() || groups_.size() > context.spare_entries) return false;
  const auto extent = [&](const Box& box) { return context.axes.extent(padded(box, context.tuning.slack)); };
  double present = 0, regrouped = 0;
  for (const Entry& entry : entries_) present += entry.needed ? extent(entry.need) : 0;
  for (const Box& group : groups_) regrouped += extent(group);
  return regrouped * context.tuning.regroup_gain < present;
}

void Cell::regroup(const Context& context) {
  for (Entry& entry : entries_) entry.needed = false;
  for (const Box& group : groups_) {
    const auto heir = std::ranges::find_if(entries_, [&](const Entry& e) { return !e.needed && e.box.covers(group); });
    Entry& entry = heir != entries_.end() ? *heir : open(group, context);
    entry.need = group, entry.needed = true;
  }
}

void Cell::settle(const Context& context, Cell* retired) {
  if (worth_regrouping(context)) regroup(context);
  groups_.clear();

  const Tuning& tuning = context.tuning;
  std::size_t kept = 0;
  for (Entry& entry : entries_) {
    const bool needed = std::exchange(entry.needed, false);
    if (!needed || !padded(entry.need, tuning.slack * tuning.tolerance).covers(entry.box)) {
      if (retired) retired->entries_.push_back(entry);
      if (!needed) {
        if (!retired) context.ledger.close(entry.id);
        continue;
      }
      entry.box = clipped(padded(entry.need, tuning.slack), entry.box);
      entry.id = retired ? context.ledger.open(context.self) : context.ledger.narrow(entry.id);
    }
    entries_[kept++] = entry;
  }
  entries_.resize(kept);
}

}  // namespace weir::summary
