#include "matching/summary/merged.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace weir::summary {
namespace {

// Slices are sized by counting work at these rough prices, in nanoseconds: reading a clock would make runs differ.
constexpr std::uint64_t kSlotEffort = 5, kTermEffort = 150, kCellEffort = 150, kBoxEffort = 6;
// A change is cheap here, but a parent may hear from dozens of children at once. This holds each to 16 a slice.
constexpr std::uint64_t kChangeEffort = Tuning{}.slice_effort / 16;
// A large summary drops key values that no member names any longer at a higher rate, since they hold much memory.
constexpr std::uint64_t kCheapChangeEffort = kChangeEffort / 8;
constexpr std::size_t kManyEntries = 1 << 15;

constexpr std::size_t kBatch = 16, kMostNews = 64, kFewWide = 16;

/// The rest between slices: shorter in a large summary, so that a sweep takes a second or two at any size.
Duration rest(std::size_t members) {
  return std::clamp<Duration>(Duration(150s) / static_cast<Duration::rep>(members + 1), 200us, 1ms);
}

}  // namespace

MergedSummary::MergedSummary(const Tuning& tuning) : tuning_(tuning), axes_(tuning.max_keys) {
  while (cells_.end() < kFirstKeyed) cells_.insert({});
}

Summary::Member MergedSummary::add(const Filter& filter) {
  return queue({.member = members_.reserve(), .terms = {filter, axes_, packing_}});
}

Summary::Member MergedSummary::add(const Term& term) {
  is_relaying_ = true;
  return queue({.member = members_.reserve(), .terms = {term, axes_, packing_}});
}

void MergedSummary::replace(Member member, const Term& term) {
  queue({.member = member, .terms = {term, axes_, packing_}});
}

void MergedSummary::remove(Member member) {
  ++leaving_;
  queue({.member = member, .is_removal = true});
}

Summary::Member MergedSummary::queue(News news) {
  sweeps_owed_ = tuning_.regroup_period;
  const Member member = news_.emplace_back(std::move(news)).member;
  if (news_.size() == kMostNews) read_news();
  return member;
}

void MergedSummary::read_news() {
  for (const News& news : news_) prefetch(&members_[news.member]);
  for (News& news : news_) {
    // Where many are wide, those that leave are unlikely to have hidden narrow ones.
    if (members_[news.member].wide) has_lost_wide_ |= --wide_ * kFewWide < members_.size();
    if (news.is_removal) {
      members_.erase(news.member);
      continue;
    }
    members_[news.member] = {std::move(news.terms)};
    lodge_claims(news.member, true);
    if (errands_.size() >= kBatch) run_errands(true);
  }
  run_errands(true);
  news_.clear();
  leaving_ = 0;
}

/// Reading the news changes nothing that a caller could tell, and no summary is itself a constant.
const MergedSummary& MergedSummary::current() const {
  const_cast<MergedSummary&>(*this).read_news();
  return *this;
}

Claim MergedSummary::claim_of(const Sketch& sketch, bool is_broad) const {
  return {sketch.box, padded(sketch.box, slack_for(sketch.box, {is_broad, is_relaying_}, axes_, tuning_))};
}

/// A term with no key may still be far too small to share a few boxes with all the others.
std::optional<CellKey> MergedSummary::tile_for(const Sketch& sketch) const {
  const auto tile = sketch.key_axis == kNoAxis ? tile_of(sketch.box, tuning_.tile_widths) : std::nullopt;
  return tile ? std::optional(CellKey{kNoAxis, *tile}) : std::nullopt;
}

/// Covers the terms that have no key, and leaves errands for the rest.
void MergedSummary::lodge_claims(Member member, bool is_new) {
  Held& held = members_[member];
  Cell& broad = cells_[kBroad];
  wide_ -= held.wide;
  held.keyless = held.wide = false;
  const bool behind_sweep = step_ == Step::covering_members ? member < cursor_ : step_ == Step::fitting_keyed;
  for (Bytes terms = held.terms.bytes(); !terms.empty();) {
    PackedTerms::read_term(terms, term_);
    const Sketch sketch = axes_.sketch(term_);
    const std::optional<CellKey> tile = tile_for(sketch);
    const bool is_broad = sketch.key_axis == kNoAxis && !tile;
    Claim claim = claim_of(sketch, is_broad);
    held.keyless |= is_broad;
    if (!held.wide) {
      held.wide = axes_.is_wide(sketch.box);
      wide_ += held.wide;
    }
    effort_ += kTermEffort + kBoxEffort * broad.entries().size();
    if (broad_outline_.covers(claim.exact) && broad.find_cover(claim)) continue;
    if (is_broad) {
      broad.widen(claim, context(kBroad)).release(ledger_);
      outline_broad();
    }
    claim.hidden = !is_new && cells_[kRetired].find_cover(claim);
    claim.behind_sweep = behind_sweep;
    sketch.keys.for_each([&](Key key) { errands_.push_back({{sketch.key_axis, key}, std::uint32_t(claims_.size())}); });
    if (tile) errands_.push_back({*tile, std::uint32_t(claims_.size())});
    claims_.push_back(claim);
  }
}

void MergedSummary::outline_broad() {
  const auto& entries = cells_[kBroad].entries();
  if (!entries.empty()) broad_outline_ = entries.front().box;
  for (const Cell::Entry& entry : entries) broad_outline_ = hull(broad_outline_, entry.box);
}

void MergedSummary::run_errands(bool is_new) {
  for (Errand& errand : errands_) {
    const auto found = keyed_.find(errand.key);
    if (found == keyed_.end()) continue;
    errand.cell = found->second;
    prefetch(&cells_[errand.cell], sizeof(Cell));
  }
  for (const Errand& errand : errands_) cells_[errand.cell].prefetch();
  for (Errand& errand : errands_) {
    cover_under_key(errand);
    if (is_new) cells_[errand.cell].count_arrival();
  }
  errands_.clear();
  claims_.clear();
}

void MergedSummary::cover_under_key(Errand& errand) {
  if (errand.cell == kBroad && spare_entries() > 0) {
    const auto [found, is_new] = keyed_.try_emplace(errand.key);
    if (is_new) found->second = cells_.insert(Cell(errand.key));
    errand.cell = found->second;
  }
  // At the bound on entries, a new key value is left to the broad ones.
  const bool is_keyed = errand.cell != kBroad;
  Claim claim = claims_[errand.claim];
  if (is_keyed && errand.key.axis != kNoAxis) {
    claim.exact.erase(errand.key.axis);
    claim.padded.erase(errand.key.axis);
  }

  Cell& cell = cells_[errand.cell];
  Cell::Entry* entry = cell.find_cover(claim);
  if (!entry) entry = &cell.widen(claim, context(errand.cell));
  if (!is_keyed) outline_broad();
  if (!claim.hidden || !is_keyed) entry->release(ledger_);
  const bool is_settled = !is_keyed || (step_ == Step::fitting_keyed && errand.cell < cursor_);
  if (claim.behind_sweep && !is_settled) cell.witness(claim, *entry, context(errand.cell));
  effort_ += kCellEffort + kBoxEffort * cell.entries().size();
}

std::size_t MergedSummary::spare_entries() const {
  const std::size_t keyed = ledger_.entries() - cells_[kBroad].entries().size() - cells_[kRetired].entries().size();
  return tuning_.max_keyed_entries - keyed;
}

Cell::Context MergedSummary::context(CellIndex cell) {
  if (cell == kBroad) return {axes_, tuning_, ledger_, cell, tuning_.max_boxes, tuning_.max_boxes, true, is_relaying_};
  const AxisId axis = cells_[cell].key().axis;
  const double share = axis == kNoAxis ? tuning_.max_boxes : tuning_.boxes_per_axis / axes_.values(axis);
  const double earned = std::ceil(tuning_.boxes_per_root * std::sqrt(cells_[cell].population() + 1));
  const auto max_boxes = std::clamp<std::size_t>(std::max(share, earned), 1, tuning_.max_boxes);
  return {
      axes_,       tuning_, ledger_, cell, max_boxes, spare_entries(), (cell + sweeps_) % tuning_.regroup_period == 0,
      is_relaying_};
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

void MergedSummary::take_changes(const Put& put, const Drop& drop) {
  read_news();
  ledger_.take_changes(renderer(), put, drop);
}

void MergedSummary::for_each_entry(const Put& put) const { current().ledger_.for_each_entry(renderer(), put); }

Instant MergedSummary::work(Instant now) {
  const auto due = [&] { return step_ != Step::idle ? next_slice_ : sweeps_owed_ > 0 ? next_sweep_ : kNever; };
  if (now < due()) return due();
  read_news();
  if (step_ == Step::idle) {
    ++sweeps_;
    --sweeps_owed_;
    has_lost_wide_ = false;
    next_sweep_ = now + tuning_.sweep_period;
    begin(Step::fitting_broad);
  }
  const auto spent = [&] {
    return effort_ + kChangeEffort * (ledger_.changes() - cheap_changes_) + kCheapChangeEffort * cheap_changes_;
  };
  for (const std::uint64_t limit = spent() + tuning_.slice_effort; step_ != Step::idle && spent() < limit;) advance();
  next_slice_ = now + rest(members());
  next_sweep_ = std::max(next_sweep_, next_slice_);
  return due();
}

void MergedSummary::advance() {
  effort_ += kSlotEffort;
  switch (step_) {
    case Step::fitting_broad:
      if (cursor_ < members_.end()) return witness_if_keyless(cursor_++);
      return settle_broad();
    case Step::covering_members:
      if (cursor_ < members_.end()) return cover_next_members();
      return begin(Step::fitting_keyed);
    case Step::fitting_keyed:
      if (cursor_ < cells_.end()) return settle_keyed(cursor_++);
      return finish_sweep();
    case Step::idle:
      return;
  }
}

void MergedSummary::cover_next_members() {
  for (std::size_t taken = 0; taken < kBatch && errands_.size() < kBatch && cursor_ < members_.end(); ++taken) {
    if (cursor_ + 2 * kBatch < members_.end()) prefetch(&members_[cursor_ + 2 * kBatch]);
    if (cursor_ + kBatch < members_.end()) members_[cursor_ + kBatch].terms.prefetch();
    lodge_claims(cursor_++, false);
  }
  run_errands(false);
}

/// Missing a member here is safe, since the next step covers every one before anything retired is dropped.
void MergedSummary::witness_if_keyless(Member member) {
  if (!members_[member].keyless) return;
  Cell& broad = cells_[kBroad];
  for (Bytes terms = members_[member].terms.bytes(); !terms.empty();) {
    PackedTerms::read_term(terms, term_);
    const Sketch sketch = axes_.sketch(term_);
    effort_ += kTermEffort + 2 * kBoxEffort * broad.entries().size();
    if (sketch.key_axis != kNoAxis || tile_for(sketch)) continue;
    const Claim claim = claim_of(sketch, true);
    if (Cell::Entry* entry = broad.find_cover(claim)) broad.witness(claim, *entry, context(kBroad));
  }
}

void MergedSummary::settle_broad() {
  cells_[kBroad].settle(context(kBroad), &cells_[kRetired]);
  for (const Cell::Entry& entry : cells_[kRetired].entries()) ledger_.set_owner(entry.id, kRetired);
  outline_broad();
  axes_.begin_recount();
  begin(Step::covering_members);
}

void MergedSummary::settle_keyed(CellIndex index) {
  if (index + kBatch / 4 < cells_.end()) cells_[index + kBatch / 4].prefetch();
  Cell& cell = cells_[index];
  if (cell.entries().empty()) return;  // A vacant slot.
  effort_ += kCellEffort + 4 * kBoxEffort * cell.entries().size();
  const std::uint64_t changes_before = ledger_.changes();
  cell.settle(context(index));
  if (!cell.entries().empty()) return;
  if (ledger_.entries() > kManyEntries) cheap_changes_ += ledger_.changes() - changes_before;
  keyed_.erase(cell.key());
  cells_.erase(index);
}

void MergedSummary::finish_sweep() {
  for (const Cell::Entry& entry : cells_[kRetired].entries()) ledger_.close(entry.id);
  cells_[kRetired] = {};
  if (keyed_.size() < keyed_.bucket_count() / 16) keyed_.rehash(0);
  if (axes_.end_recount()) sweeps_owed_ = tuning_.regroup_period;
  if (members() == 0 && entries() == 0) {
    axes_ = Axes(tuning_.max_keys);  // The next members may be nothing like these.
    sweeps_owed_ = 0;
  }
  begin(Step::idle);
}

}  // namespace weir::summary
