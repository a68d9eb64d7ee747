#include "matching/summary/cell.h"

#include <algorithm>
#include <utility>

namespace weir::summary {
namespace {

/// What one box around both admits beyond what they admit apart. Negative if they overlap enough.
double waste(const Axes& axes, const Box& a, const Box& b, double extent_of_b) {
  return axes.extent(hull(a, b)) - axes.extent(a) - extent_of_b;
}

struct Pairing {
  double waste = Interval::kInfinity;
  std::size_t kept = 0, merged = 0;

  auto operator<=>(const Pairing&) const = default;
};

Pairing best_partner(const Axes& axes, const std::vector<Box>& boxes, std::size_t merged) {
  Pairing best;
  const double extent = axes.extent(boxes[merged]);
  for (std::size_t kept = 0; kept < boxes.size(); ++kept)
    if (kept != merged) best = std::min(best, {waste(axes, boxes[kept], boxes[merged], extent), kept, merged});
  return best;
}

}  // namespace

Cell::Entry& Cell::open(const Box& box, const Context& context) {
  // Cells are many and small, so doubling would waste much.
  if (entries_.size() == entries_.capacity()) entries_.reserve(entries_.size() + 1 + entries_.size() / 4);
  return entries_.emplace_back(Entry{box, context.ledger.open_withheld(context.self), true});
}

Cell::Entry& Cell::widen(const Claim& claim, const Context& context) {
  Entry* nearest = nullptr;
  double least = 0;
  const double claimed = context.axes.extent(claim.padded);
  for (Entry& entry : entries_) {
    const double wasted = waste(context.axes, entry.box, claim.padded, claimed);
    if (!nearest || wasted < least) {
      nearest = &entry;
      least = wasted;
    }
  }
  if (!nearest) return open(claim.padded, context);
  const Box stretched = hull(nearest->box, claim.padded);
  // Boxes on different attributes have a hull that says little or nothing, so an edge keeps those apart for longer.
  const bool loses_a_side = !context.relayed && stretched.size() < std::max(nearest->box.size(), claim.padded.size());
  const std::size_t max_boxes = loses_a_side ? context.tuning.max_boxes : context.max_boxes;
  if (least > 0 && entries_.size() < max_boxes && context.spare_entries > 0) return open(claim.padded, context);
  nearest->box = stretched;
  nearest->id = context.ledger.widen(nearest->id);
  return *nearest;
}

void Cell::witness(const Claim& claim, Entry& cover, const Context& context) {
  // A lone entry may have stood for a broad member, so it is always worth a look. The choice holds for the whole sweep.
  const bool is_grouping = witnessed_++ == 0 ? context.regrouping || entries_.size() == 1 : !groups_.empty();
  if (!cover.needed) {
    cover.need = claim.padded;
    cover.needed = true;
  } else if (!cover.need.covers(claim.padded)) {
    cover.need = hull(cover.need, claim.padded);
  }
  if (is_grouping) group(claim.padded, context);
}

void Cell::group(const Box& member, const Context& context) {
  if (std::ranges::any_of(groups_, [&](const Box& group) { return group.covers(member); })) return;
  std::erase_if(groups_, [&](const Box& group) { return member.covers(group); });
  groups_.push_back(member);

  // Weighing every pair would cost too much. The newest group is weighed against the rest, and so is one other in turn,
  // so that two which began as neighbours do not keep a place from a cluster that came late.
  const bool must_merge = groups_.size() > context.max_boxes;
  Pairing best = best_partner(context.axes, groups_, groups_.size() - 1);
  if (must_merge) best = std::min(best, best_partner(context.axes, groups_, witnessed_ % (groups_.size() - 1)));
  if (!must_merge && best.waste > 0) return;
  groups_[best.kept] = hull(groups_[best.kept], groups_[best.merged]);
  groups_.erase(groups_.begin() + best.merged);
}

bool Cell::worth_regrouping(const Context& context) const {
  if (groups_.empty() || groups_.size() > context.spare_entries) return false;
  double present = 0, regrouped = 0;
  for (const Entry& entry : entries_) present += entry.needed ? context.axes.extent(entry.need) : 0;
  for (const Box& group : groups_) regrouped += context.axes.extent(group);
  return regrouped * context.tuning.regroup_gain < present;
}

void Cell::regroup(const Context& context) {
  for (Entry& entry : entries_) entry.needed = false;
  for (const Box& group : groups_) {
    const auto heir = std::ranges::find_if(entries_, [&](const Entry& e) { return !e.needed && e.box.covers(group); });
    Entry& entry = heir != entries_.end() ? *heir : open(group, context);
    entry.need = group;
    entry.needed = true;
  }
}

void Cell::settle(const Context& context, Cell* retired) {
  if (worth_regrouping(context)) regroup(context);
  std::vector<Box>().swap(groups_);
  population_ = std::exchange(witnessed_, 0);
  arrivals_ = 0;

  const auto tolerated = [&](const Box& need) {
    return slack_for(need, {retired != nullptr, context.relayed}, context.axes, context.tuning) *
           context.tuning.tolerance;
  };
  std::size_t kept = 0;
  for (Entry& entry : entries_) {
    const bool needed = std::exchange(entry.needed, false);
    if (!needed || !padded(entry.need, tolerated(entry.need)).covers(entry.box)) {
      if (retired) retired->entries_.push_back(entry);
      if (!needed) {
        if (!retired) context.ledger.close(entry.id);
        continue;
      }
      entry.box = clipped(entry.need, entry.box);
      entry.id = retired ? context.ledger.open(context.self) : context.ledger.narrow(entry.id);
    }
    entry.release(context.ledger);
    entries_[kept++] = entry;
  }
  entries_.resize(kept);
}

}  // namespace weir::summary
