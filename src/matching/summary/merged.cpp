#include "matching/summary/merged.h"

#include "base/shrink.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace weir::summary {
namespace {

// Slices are sized by counting work at these rough costs, in nanoseconds. Reading a clock would break determinism.
constexpr std::uint64_t kSlotEffort = 5, kTermEffort = 150, kCellEffort = 150, kBoxEffort = 6;
// A change is cheap here, but a parent may get changes from dozens of children at once. This limits a slice to 16.
constexpr std::uint64_t kChangeEffort = Tuning{}.slice_effort / 16;
// A large summary drops key values that no member names any longer at a higher rate, since they hold much memory.
constexpr std::uint64_t kCheapChangeEffort = kChangeEffort / 8;
constexpr std::size_t kManyEntries = 1 << 15;

constexpr std::size_t kBatch = 16, kMaxQueued = 64, kFewWide = 16;

/// The pause between slices. It is shorter in a large summary, so that a sweep takes a second or two at any size.
Duration slice_pause(std::size_t members) {
  return std::clamp<Duration>(Duration(150s) / static_cast<Duration::rep>(members + 1), 200us, 1ms);
}

}  // namespace

MergedSummary::MergedSummary(const Tuning& tuning) : tuning_(tuning), axes_(tuning.max_keys) {
  while (cells_.end() < kFirstKeyed) cells_.insert({});
}

Summary::Member MergedSummary::add(const Filter& filter) {
  return enqueue({.member = members_.reserve(), .terms = {filter, axes_, packing_}});
}

Summary::Member MergedSummary::add(const Term& term) {
  is_relaying_ = true;
  return enqueue({.member = members_.reserve(), .terms = {term, axes_, packing_}});
}

void MergedSummary::replace(Member member, const Term& term) {
  enqueue({.member = member, .terms = {term, axes_, packing_}});
}

void MergedSummary::remove(Member member) {
  ++queued_removals_;
  enqueue({.member = member, .is_removal = true});
}

Summary::Member MergedSummary::enqueue(QueuedChange change) {
  sweeps_left_ = tuning_.regroup_period;
  const Member member = queued_.emplace_back(std::move(change)).member;
  if (queued_.size() == kMaxQueued) apply_queued();
  return member;
}

void MergedSummary::prepare_to_add() {
  if (queued_.size() + 1 == kMaxQueued) apply_queued();
}

void MergedSummary::apply_queued() {
  for (const QueuedChange& change : queued_) prefetch(&members_[change.member]);
  for (QueuedChange& change : queued_) {
    // If many members are wide, one that leaves is unlikely to have hidden narrow ones.
    if (members_[change.member].wide) has_lost_wide_ |= --wide_ * kFewWide < members_.size();
    if (change.is_removal) {
      members_.erase(change.member);
      continue;
    }
    members_[change.member] = {std::move(change.terms)};
    cover_member(change.member, true);
    if (keyed_requests_.size() >= kBatch) cover_keyed_requests(true);
  }
  cover_keyed_requests(true);
  queued_.clear();
  queued_removals_ = 0;
}

/// Applies the queued changes. The cast is safe: callers cannot see the difference, and no summary is a const object.
const MergedSummary& MergedSummary::current() const {
  const_cast<MergedSummary&>(*this).apply_queued();
  return *this;
}

CoverRequest MergedSummary::request_for(const Approximation& approx, bool is_broad) const {
  return {approx.box, padded(approx.box, slack_for(approx.box, {is_broad, is_relaying_}, axes_, tuning_))};
}

/// A term with no key may still be far too small to share a few boxes with all the others.
std::optional<CellKey> MergedSummary::tile_for(const Approximation& approx) const {
  const auto tile = approx.key_axis == kNoAxis ? tile_of(approx.box, tuning_.tile_widths) : std::nullopt;
  return tile ? std::optional(CellKey{kNoAxis, *tile}) : std::nullopt;
}

/// Covers the member's broad terms at once, and queues a request for each key value or tile of the others.
void MergedSummary::cover_member(Member member, bool is_new) {
  MemberState& state = members_[member];
  Cell& broad = cells_[kBroad];
  wide_ -= state.wide;
  state.keyless = state.wide = false;
  const bool behind_sweep = step_ == Step::covering_members ? member < cursor_ : step_ == Step::fitting_keyed;
  for (Bytes terms = state.terms.bytes(); !terms.empty();) {
    state.lacks_axis |= !PackedTerms::read_term(terms, term_);
    const Approximation approx = axes_.approximate(term_);
    const std::optional<CellKey> tile = tile_for(approx);
    const bool is_broad = approx.key_axis == kNoAxis && !tile;
    CoverRequest request = request_for(approx, is_broad);
    state.keyless |= is_broad;
    if (!state.wide) {
      state.wide = axes_.is_wide(approx.box);
      wide_ += state.wide;
    }
    effort_ += kTermEffort + kBoxEffort * broad.entries().size();
    if (broad_hull_.covers(request.exact) && broad.find_cover(request)) continue;
    if (is_broad) {
      broad.widen(request, context(kBroad)).release(tracker_);
      update_broad_hull();
    }
    request.hidden = !is_new && cells_[kRetired].find_cover(request);
    request.behind_sweep = behind_sweep;
    approx.keys.for_each([&](Key key) {
      keyed_requests_.push_back({{approx.key_axis, key}, std::uint32_t(requests_.size())});
    });
    if (tile) keyed_requests_.push_back({*tile, std::uint32_t(requests_.size())});
    requests_.push_back(request);
  }
}

void MergedSummary::update_broad_hull() {
  const auto& entries = cells_[kBroad].entries();
  if (!entries.empty()) broad_hull_ = entries.front().box;
  for (const Cell::Entry& entry : entries) broad_hull_ = hull(broad_hull_, entry.box);
}

void MergedSummary::cover_keyed_requests(bool is_new) {
  for (KeyedRequest& keyed : keyed_requests_) {
    const auto found = keyed_.find(keyed.key);
    if (found == keyed_.end()) continue;
    keyed.cell = found->second;
    prefetch(&cells_[keyed.cell], sizeof(Cell));
  }
  for (const KeyedRequest& keyed : keyed_requests_) cells_[keyed.cell].prefetch();
  for (KeyedRequest& keyed : keyed_requests_) {
    cover_under_key(keyed);
    if (is_new) cells_[keyed.cell].count_arrival();
  }
  keyed_requests_.clear();
  requests_.clear();
}

void MergedSummary::cover_under_key(KeyedRequest& keyed) {
  if (keyed.cell == kBroad && spare_entries() > 0) {
    const auto [found, is_new] = keyed_.try_emplace(keyed.key);
    if (is_new) found->second = cells_.insert(Cell(keyed.key));
    keyed.cell = found->second;
  }
  // Once the limit on entries is reached, a new key value is covered by the broad entries.
  const bool is_keyed = keyed.cell != kBroad;
  CoverRequest request = requests_[keyed.request];
  if (is_keyed && keyed.key.axis != kNoAxis) {
    request.exact.erase(keyed.key.axis);
    request.padded.erase(keyed.key.axis);
  }

  Cell& cell = cells_[keyed.cell];
  Cell::Entry* entry = cell.find_cover(request);
  if (!entry) entry = &cell.widen(request, context(keyed.cell));
  if (!is_keyed) update_broad_hull();
  if (!request.hidden || !is_keyed) entry->release(tracker_);
  const bool is_fitted = !is_keyed || (step_ == Step::fitting_keyed && keyed.cell < cursor_);
  if (request.behind_sweep && !is_fitted) cell.observe(request, *entry, context(keyed.cell));
  effort_ += kCellEffort + kBoxEffort * cell.entries().size();
}

std::size_t MergedSummary::spare_entries() const {
  const std::size_t keyed = tracker_.entries() - cells_[kBroad].entries().size() - cells_[kRetired].entries().size();
  return tuning_.max_keyed_entries - keyed;
}

Cell::Context MergedSummary::context(CellIndex cell) {
  if (cell == kBroad) return {axes_, tuning_, tracker_, cell, tuning_.max_boxes, tuning_.max_boxes, true, is_relaying_};
  const AxisId axis = cells_[cell].key().axis;
  const double share = axis == kNoAxis ? tuning_.max_boxes : tuning_.boxes_per_axis / axes_.values(axis);
  const double earned = std::ceil(tuning_.boxes_per_root * std::sqrt(cells_[cell].population() + 1));
  const auto max_boxes = std::clamp<std::size_t>(std::max(share, earned), 1, tuning_.max_boxes);
  return {
      axes_,       tuning_, tracker_, cell, max_boxes, spare_entries(), (cell + sweeps_) % tuning_.regroup_period == 0,
      is_relaying_};
}

ChangeTracker::Render MergedSummary::renderer() const {
  return [this](CellIndex index, EntryId id) -> const SummaryEntry& {
    const Cell& cell = cells_[index];
    const auto entry = std::ranges::find(cell.entries(), id, &Cell::Entry::id);
    WEIR_CHECK(entry != cell.entries().end());
    axes_.render(cell.key(), entry->box, rendered_);
    return rendered_;
  };
}

void MergedSummary::take_changes(const Put& put, const Drop& drop) {
  apply_queued();
  tracker_.take_changes(renderer(), put, drop);
}

void MergedSummary::for_each_entry(const Put& put) const { current().tracker_.for_each_entry(renderer(), put); }

Instant MergedSummary::work(Instant now) {
  const auto due = [&] { return step_ != Step::idle ? next_slice_ : sweeps_left_ > 0 ? next_sweep_ : kNever; };
  if (now < due()) return due();
  apply_queued();
  if (step_ == Step::idle) {
    ++sweeps_;
    --sweeps_left_;
    has_lost_wide_ = false;
    next_sweep_ = now + tuning_.sweep_period;
    begin(Step::fitting_broad);
  }
  const auto spent = [&] {
    return effort_ + kChangeEffort * (tracker_.changes() - cheap_changes_) + kCheapChangeEffort * cheap_changes_;
  };
  for (const std::uint64_t limit = spent() + tuning_.slice_effort; step_ != Step::idle && spent() < limit;) advance();
  next_slice_ = now + slice_pause(members());
  next_sweep_ = std::max(next_sweep_, next_slice_);
  return due();
}

void MergedSummary::advance() {
  effort_ += kSlotEffort;
  switch (step_) {
    case Step::fitting_broad:
      if (cursor_ < members_.end()) return observe_if_keyless(cursor_++);
      return fit_broad();
    case Step::covering_members:
      if (cursor_ < members_.end()) return cover_next_members();
      return begin(Step::fitting_keyed);
    case Step::fitting_keyed:
      if (cursor_ < cells_.end()) return fit_keyed(cursor_++);
      return finish_sweep();
    case Step::idle:
      return;
  }
}

void MergedSummary::cover_next_members() {
  for (std::size_t taken = 0; taken < kBatch && keyed_requests_.size() < kBatch && cursor_ < members_.end(); ++taken) {
    if (cursor_ + 2 * kBatch < members_.end()) prefetch(&members_[cursor_ + 2 * kBatch]);
    if (cursor_ + kBatch < members_.end()) members_[cursor_ + kBatch].terms.prefetch();
    if (members_[cursor_].lacks_axis && !axes_.is_full()) find_axes(cursor_);
    cover_member(cursor_++, false);
  }
  cover_keyed_requests(false);
}

/// The member only becomes narrower. It is covered afresh at once, and later sweeps narrow the entries that it needed.
void MergedSummary::find_axes(Member member) {
  MemberState& state = members_[member];
  state.terms = state.terms.with_more_axes(axes_, packing_);
  state.lacks_axis = false;
  sweeps_left_ = tuning_.regroup_period;
}

/// Missing a member here is safe, since the next step covers every one before anything retired is dropped.
void MergedSummary::observe_if_keyless(Member member) {
  if (!members_[member].keyless) return;
  Cell& broad = cells_[kBroad];
  for (Bytes terms = members_[member].terms.bytes(); !terms.empty();) {
    PackedTerms::read_term(terms, term_);
    const Approximation approx = axes_.approximate(term_);
    effort_ += kTermEffort + 2 * kBoxEffort * broad.entries().size();
    if (approx.key_axis != kNoAxis || tile_for(approx)) continue;
    const CoverRequest request = request_for(approx, true);
    if (Cell::Entry* entry = broad.find_cover(request)) broad.observe(request, *entry, context(kBroad));
  }
}

void MergedSummary::fit_broad() {
  cells_[kBroad].fit(context(kBroad), &cells_[kRetired]);
  for (const Cell::Entry& entry : cells_[kRetired].entries()) tracker_.set_owner(entry.id, kRetired);
  update_broad_hull();
  axes_.begin_recount();
  begin(Step::covering_members);
}

void MergedSummary::fit_keyed(CellIndex index) {
  if (index + kBatch / 4 < cells_.end()) cells_[index + kBatch / 4].prefetch();
  Cell& cell = cells_[index];
  if (cell.entries().empty()) return;  // A vacant slot.
  effort_ += kCellEffort + 4 * kBoxEffort * cell.entries().size();
  const std::uint64_t changes_before = tracker_.changes();
  cell.fit(context(index));
  keep_axes_of(cell);
  if (!cell.entries().empty()) return;
  if (tracker_.entries() > kManyEntries) cheap_changes_ += tracker_.changes() - changes_before;
  keyed_.erase(cell.key());
  shrink_if_sparse(keyed_);
  cells_.erase(index);
}

void MergedSummary::keep_axes_of(const Cell& cell) {
  for (const Cell::Entry& entry : cell.entries()) axes_.keep(cell.key(), entry.box);
}

void MergedSummary::finish_sweep() {
  for (const Cell::Entry& entry : cells_[kRetired].entries()) tracker_.close(entry.id);
  cells_[kRetired] = {};
  if (keyed_.size() < keyed_.bucket_count() / 16) keyed_.rehash(0);
  if (axes_.end_recount()) sweeps_left_ = tuning_.regroup_period;
  keep_axes_of(cells_[kBroad]);
  const bool was_full = axes_.is_full();
  axes_.free_unused();
  if (was_full && !axes_.is_full()) sweeps_left_ = tuning_.regroup_period;  // Some member may be waiting for an axis.
  if (members() == 0 && entries() == 0) {
    axes_ = Axes(tuning_.max_keys);  // Forget the statistics, since later members may be quite different.
    sweeps_left_ = 0;
  }
  begin(Step::idle);
}

}  // namespace weir::summary
