#include "matching/summary/exact.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace weir::summary {
namespace {

Keys& keys_on(Term& term, const Dimension& dimension) {
  return std::ranges::find(term.constraints, dimension, &Constraint::dimension)->keys;
}

float coarse(double bound) {
  constexpr double kLargest = std::numeric_limits<float>::max();
  return static_cast<float>(std::clamp(bound, -kLargest, kLargest));
}

}  // namespace

ExactSummary::ExactSummary() : axes_(std::numeric_limits<std::size_t>::max()) {}

Summary::Member ExactSummary::add(const Filter& filter) { return members_.insert(split_into_pieces(filter)); }

void ExactSummary::replace(Member member, const Term& term) {
  for (const PieceId old : std::exchange(members_[member], split_into_pieces(Filter::of(term)))) erase_piece(old);
}

void ExactSummary::remove(Member member) {
  for (const PieceId piece : members_[member]) erase_piece(piece);
  members_.erase(member);
}

ExactSummary::Pieces ExactSummary::split_into_pieces(const Filter& filter) {
  Pieces pieces;
  filter.terms(placed_);
  for (std::uint32_t index = 0; index < placed_.size(); ++index) {
    Term& term = placed_[index];
    const Approximation approx = axes_.approximate(term);
    if (approx.key_axis == kNoAxis) place_piece(pieces.emplace_back(pieces_.insert({filter, index})), term);
    Keys keys;
    approx.keys.for_each([&](Key key) { keys.push_back(key); });
    for (const Key key : keys) {
      keys_on(term, axes_.dimension(approx.key_axis)) = {key};
      place_piece(pieces.emplace_back(pieces_.insert({filter, index, {approx.key_axis, key}})), term);
    }
  }
  return pieces;
}

void ExactSummary::place_piece(PieceId id, const Term& term) {
  const Root root{coarse_bounds_of(term), id};
  if (const PieceId cover = find_cover(term, root.bounds); cover != kNone) return attach(id, cover);
  Piece& piece = pieces_[id];
  piece.entry = tracker_.open(id);
  const bool keyless = piece.key.axis == kNoAxis;
  if (keyless) {
    for (auto& [key, roots] : keyed_) retract_covered(roots, root, term);
  }
  Roots& siblings = keyless ? keyless_ : keyed_[piece.key];
  retract_covered(siblings, root, term);
  siblings.push_back(root);
}

ExactSummary::PieceId ExactSummary::find_cover(const Term& term, const CoarseBounds& bounds) {
  const auto search = [&](const Roots& roots) {
    for (const Root& root : roots)
      if (root.bounds.may_cover(bounds) && covers(term_of(root.piece, compared_), term)) return root.piece;
    return kNone;
  };
  for (const Constraint& constraint : term.constraints) {
    if (constraint.keys.size() != 1) continue;
    const auto& [attribute, facet, length] = constraint.dimension;
    const auto found = keyed_.find(CellKey{axes_.intern(attribute, facet, length), constraint.keys[0]});
    if (found == keyed_.end()) continue;
    if (const PieceId cover = search(found->second); cover != kNone) return cover;
  }
  return search(keyless_);
}

void ExactSummary::retract_covered(Roots& roots, const Root& wide, const Term& term) {
  std::erase_if(roots, [&](const Root& root) {
    if (!wide.bounds.may_cover(root.bounds) || !covers(term, term_of(root.piece, compared_))) return false;
    tracker_.close(pieces_[root.piece].entry);
    attach(root.piece, wide.piece);
    return true;
  });
}

void ExactSummary::erase_piece(PieceId id) {
  const Piece& piece = pieces_[id];
  const PieceId parent = piece.parent;
  if (parent != kNone) {
    detach(id);
  } else {
    tracker_.close(piece.entry);
    Roots& roots = piece.key.axis == kNoAxis ? keyless_ : keyed_[piece.key];
    *std::ranges::find(roots, id, &Root::piece) = roots.back();
    roots.pop_back();
    if (roots.empty()) keyed_.erase(piece.key);
  }
  while (piece.first_child != kNone) {
    const PieceId child = piece.first_child;
    detach(child);
    if (parent != kNone)
      attach(child, parent);
    else
      place_piece(child, term_of(child, placed_));
  }
  pieces_.erase(id);
}

void ExactSummary::attach(PieceId id, PieceId parent) {
  Piece& child = pieces_[id];
  child.parent = parent;
  child.previous = kNone;
  child.next = std::exchange(pieces_[parent].first_child, id);
  if (child.next != kNone) pieces_[child.next].previous = id;
}

void ExactSummary::detach(PieceId id) {
  Piece& child = pieces_[id];
  if (child.previous != kNone)
    pieces_[child.previous].next = child.next;
  else
    pieces_[child.parent].first_child = child.next;
  if (child.next != kNone) pieces_[child.next].previous = child.previous;
  child.parent = kNone;
}

ExactSummary::CoarseBounds ExactSummary::coarse_bounds_of(const Term& term) {
  CoarseBounds bounds;
  bounds.limits.fill(coarse(-Interval::kInfinity));
  for (const Constraint& constraint : term.constraints) {
    const std::size_t at = std::ranges::find(coarse_dimensions_, constraint.dimension) - coarse_dimensions_.begin();
    if (at == coarse_dimensions_.size()) {
      if (constraint.is_set() || at == CoarseBounds::kDimensions) continue;
      coarse_dimensions_.push_back(constraint.dimension);
    }
    const Interval range = range_of(constraint);
    bounds.limits[2 * at] = coarse(range.low);
    bounds.limits[2 * at + 1] = coarse(-range.high);
  }
  return bounds;
}

const Term& ExactSummary::term_of(PieceId id, std::vector<Term>& scratch) const {
  const Piece& piece = pieces_[id];
  piece.filter.terms(scratch);
  Term& term = scratch[piece.term];
  if (piece.key.axis != kNoAxis) keys_on(term, axes_.dimension(piece.key.axis)) = {piece.key.key};
  return term;
}

ChangeTracker::Render ExactSummary::renderer() const {
  return [this](PieceId id, EntryId) -> const SummaryEntry& { return rendered_ = {term_of(id, compared_)}; };
}

}  // namespace weir::summary
