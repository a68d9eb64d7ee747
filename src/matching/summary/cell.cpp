#include "matching/summary/cell.h"

#include <algorithm>
#include <utility>

namespace weir::summary {
namespace {

/// How much more the hull of two boxes admits than the two do separately. Negative if they overlap enough.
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
  return entries_.emplace_back(Entry{box, context.tracker.open_withheld(context.self), true});
}

Cell::Entry& Cell::widen(const CoverRequest& request, const Context& context) {
  Entry* nearest = nullptr;
  double least = 0;
  const double requested = context.axes.extent(request.padded);
  for (Entry& entry : entries_) {
    const double wasted = waste(context.axes, entry.box, request.padded, requested);
    if (!nearest || wasted < least) {
      nearest = &entry;
      least = wasted;
    }
  }
  if (!nearest) return open(request.padded, context);
  const Box widened = hull(nearest->box, request.padded);
  // Boxes on different attributes have a hull that says little or nothing, so an edge keeps those apart for longer.
  const bool loses_a_side = !context.relayed && widened.size() < std::max(nearest->box.size(), request.padded.size());
  const std::size_t max_boxes = loses_a_side ? context.tuning.max_boxes : context.max_boxes;
  if (least > 0 && entries_.size() < max_boxes && context.spare_entries > 0) return open(request.padded, context);
  nearest->box = widened;
  nearest->id = context.tracker.widen(nearest->id);
  return *nearest;
}

void Cell::observe(const CoverRequest& request, Entry& cover, const Context& context) {
  // A single entry may be left from a broad member, so it is always regrouped. The choice holds for the whole sweep.
  const bool is_grouping = observed_++ == 0 ? context.regrouping || entries_.size() == 1 : !groups_.empty();
  if (!cover.needed) {
    cover.need = request.padded;
    cover.needed = true;
  } else if (!cover.need.covers(request.padded)) {
    cover.need = hull(cover.need, request.padded);
  }
  if (is_grouping) group(request.padded, context);
}

void Cell::group(const Box& member, const Context& context) {
  if (std::ranges::any_of(groups_, [&](const Box& group) { return group.covers(member); })) return;
  std::erase_if(groups_, [&](const Box& group) { return member.covers(group); });
  groups_.push_back(member);

  // Comparing every pair would cost too much. The newest group is compared with the rest, and so is one other in
  // rotation, so that two old neighbours can merge and make room for a cluster that came later.
  const bool must_merge = groups_.size() > context.max_boxes;
  Pairing best = best_partner(context.axes, groups_, groups_.size() - 1);
  if (must_merge) best = std::min(best, best_partner(context.axes, groups_, observed_ % (groups_.size() - 1)));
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
    const auto reused =
        std::ranges::find_if(entries_, [&](const Entry& e) { return !e.needed && e.box.covers(group); });
    Entry& entry = reused != entries_.end() ? *reused : open(group, context);
    entry.need = group;
    entry.needed = true;
  }
}

void Cell::fit(const Context& context, Cell* retired) {
  if (worth_regrouping(context)) regroup(context);
  std::vector<Box>().swap(groups_);
  population_ = std::exchange(observed_, 0);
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
        if (!retired) context.tracker.close(entry.id);
        continue;
      }
      entry.box = clipped(entry.need, entry.box);
      entry.id = retired ? context.tracker.open(context.self) : context.tracker.narrow(entry.id);
    }
    entry.release(context.tracker);
    entries_[kept++] = entry;
  }
  entries_.resize(kept);
}

}  // namespace weir::summary
