#include "summary/merged.h"

#include <algorithm>

#include "base/check.h"

namespace weir::summary {
namespace {

// Slices are sized by counting work at these rough prices, in nanoseconds: reading a clock would make runs differ.
constexpr std::uint64_t kSliceEffort = 150'000;
constexpr std::uint64_t kSlotEffort = 5, kTermEffort = 200, kCellEffort = 200, kBoxEffort = 15;
// A change is cheap here, but a parent may hear from dozens of children at once. This holds each to 16 a slice.
constexpr std::uint64_t kChangeEffort = kSliceEffort / 16;

/// The rest between slices: shorter in a large summary, so that a sweep takes a second or two at any size.
Duration rest(std::size_t members) {
  return std::clamp<Duration>(Duration(150s) / static_cast<Duration::rep>(members + 1), 200us, 1ms);
}

}  // namespace

MergedSummary::MergedSummary(const Tuning& tuning) : tuning_(tuning), axes_(tuning.max_keys) {
  while (cells_.end() < kFirstKeyed) cells_.insert({});
}

Summary::Member MergedSummary::add(const Filter& filter) {
  const Member member = members_.insert({filter});
  cover(member, true);
  return member;
}

void MergedSummary::replace(Member member, Term term) {
  members_[member] = {Filter::of(term)};
  cover(member, true);
}

void MergedSummary::remove(Member member) {
  members_.erase(member);
  may_be_loose_ = true;
}

void MergedSummary::cover(Member member, bool is_new) {
  may_be_loose_ |= is_new;
  const bool behind_sweep = step_ == Step::covering_members ? member < cursor_ : step_ == Step::fitting_keyed;
  Held& held = members_[member];
  Cell& broad = cells_[kBroad];
  held.keyless = false;
  held.filter.terms(terms_);
  for (const Term& term : terms_) {
    const Sketch sketch = axes_.sketch(term);
    const bool keyless = sketch.key_axis == kNoAxis;
    held.keyless |= keyless;
    effort_ += kTermEffort + kBoxEffort * broad.entries().size();
    if (broad.find_cover(sketch.box)) continue;
    if (keyless || !cover_under_keys(sketch, behind_sweep)) broad.widen(sketch.box, context(kBroad));
  }
}

/// False if that would take the summary past its bound.
bool MergedSummary::cover_under_keys(const Sketch& sketch, bool behind_sweep) {
  Box box = sketch.box;
  box.erase(sketch.key_axis);
  for (const Key value : sketch.keys) {
    const CellKey key{sketch.key_axis, value};
    auto found = keyed_.find(key);
    if (found == keyed_.end()) {
      if (spare_entries() == 0) return false;
      found = keyed_.emplace(key, cells_.insert(Cell(key))).first;
    }
    const CellIndex index = found->second;
    Cell& cell = cells_[index];
    Cell::Entry* entry = cell.find_cover(box);
    if (!entry) entry = &cell.widen(box, context(index));
    const bool settled = step_ == Step::fitting_keyed && index < cursor_;
    if (behind_sweep && !settled) cell.witness(box, *entry, context(index));
    effort_ += kCellEffort + kBoxEffort * cell.entries().size();
  }
  return true;
}

std::size_t MergedSummary::spare_entries() const {
  const std::size_t keyed = ledger_.entries() - cells_[kBroad].entries().size() - cells_[kRetired].entries().size();
  return tuning_.max_keyed_entries - keyed;
}

Cell::Context MergedSummary::context(CellIndex cell) {
  if (cell == kBroad) return {axes_, tuning_, ledger_, cell, tuning_.max_boxes, tuning_.max_boxes};
  const auto share = static_cast<std::size_t>(tuning_.boxes_per_axis / axes_.values(cells_[cell].key().axis));
  const std::size_t max_boxes = std::min(std::max(share, tuning_.boxes_per_key), tuning_.max_boxes);
  return {axes_, tuning_, ledger_, cell, max_boxes, spare_entries()};
}

Ledger::Render MergedSummary::renderer() const {
  return [this](CellIndex index, EntryId id) -> const Term& {
    const Cell& cell = cells_[index];
    const auto entry = std::ranges::find(cell.entries(), id, &Cell::Entry::id);
    WEIR_CHECK(entry != cell.entries().end());
    axes_.render(cell.key(), entry->box, rendered_);
    return rendered_;
  };
}

void MergedSummary::take_changes(const Put& put, const Drop& drop) { ledger_.take_changes(renderer(), put, drop); }

void MergedSummary::for_each_entry(const Put& put) const { ledger_.for_each_entry(renderer(), put); }

Instant MergedSummary::work(Instant now) {
  const auto due = [&] { return step_ != Step::idle ? next_slice_ : may_be_loose_ ? next_sweep_ : kNever; };
  if (now < due()) return due();
  if (step_ == Step::idle) {
    may_be_loose_ = false;
    next_sweep_ = now + tuning_.sweep_period;
    begin(Step::fitting_broad);
  }
  const auto spent = [&] { return effort_ + kChangeEffort * ledger_.changes(); };
  for (const std::uint64_t limit = spent() + kSliceEffort; step_ != Step::idle && spent() < limit;) advance();
  next_slice_ = now + rest(members());
  next_sweep_ = std::max(next_sweep_, next_slice_);
  return due();
}

void MergedSummary::advance() {
  effort_ += kSlotEffort;
  switch (step_) {
    case Step::fitting_broad:
      return cursor_ < members_.end() ? witness_if_keyless(cursor_++) : settle_broad();
    case Step::covering_members:
      return cursor_ < members_.end() ? cover(cursor_++, false) : begin(Step::fitting_keyed);
    case Step::fitting_keyed:
      return cursor_ < cells_.end() ? settle_keyed(cursor_++) : finish_sweep();
    case Step::idle:
      return;
  }
}

/// Missing a member here is safe, since the next step covers every one before anything retired is dropped.
void MergedSummary::witness_if_keyless(Member member) {
  if (!members_[member].keyless) return;
  Cell& broad = cells_[kBroad];
  members_[member].filter.terms(terms_);
  for (const Term& term : terms_) {
    const Sketch sketch = axes_.sketch(term);
    effort_ += kTermEffort + 2 * kBoxEffort * broad.entries().size();
    Cell::Entry* entry = sketch.key_axis == kNoAxis ? broad.find_cover(sketch.box) : nullptr;
    if (entry) broad.witness(sketch.box, *entry, context(kBroad));
  }
}

void MergedSummary::settle_broad() {
  cells_[kBroad].settle(context(kBroad), &cells_[kRetired]);
  for (const Cell::Entry& entry : cells_[kRetired].entries()) ledger_.set_owner(entry.id, kRetired);
  axes_.begin_recount();
  begin(Step::covering_members);
}

void MergedSummary::settle_keyed(CellIndex index) {
  Cell& cell = cells_[index];
  if (cell.entries().empty()) return;  // A vacant slot.
  effort_ += kCellEffort + 4 * kBoxEffort * cell.entries().size();
  cell.settle(context(index));
  if (!cell.entries().empty()) return;
  keyed_.erase(cell.key());
  cells_.erase(index);
}

void MergedSummary::finish_sweep() {
  for (const Cell::Entry& entry : cells_[kRetired].entries()) ledger_.close(entry.id);
  cells_[kRetired] = {};
  may_be_loose_ |= axes_.end_recount();
  if (members() == 0 && entries() == 0) axes_ = Axes(tuning_.max_keys);  // The next members may be nothing like these.
  begin(Step::idle);
}

}  // namespace weir::summary
