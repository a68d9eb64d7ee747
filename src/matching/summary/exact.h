#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "matching/summary/axes.h"
#include "matching/summary/change_tracker.h"

namespace weir::summary {

/// A baseline policy that attracts no unwanted events: classic covering. Each term is split into a *piece* for each
/// value of its key, and a piece is an entry unless another covers it. Covered pieces form trees below the entries.
///
/// Nothing is lazy or bounded here. Removing an entry exposes all its children in that call, which is the burst that
/// MergedSummary exists to avoid. A new entry retracts those that it covers under its own key value, or everywhere if
/// it has no key.
class ExactSummary final : public Summary {
 public:
  ExactSummary();

  Member add(const Filter& filter) override;
  Member add(const Term& term) override { return add(Filter::of(term)); }
  void replace(Member member, const Term& term) override;
  void remove(Member member) override;

  void take_changes(const Put& put, const Drop& drop) override { tracker_.take_changes(renderer(), put, drop); }
  void for_each_entry(const Put& put) const override { tracker_.for_each_entry(renderer(), put); }
  bool inspect(EntryId first, EntryId end, const Put& put) const override {
    return tracker_.inspect(first, end, renderer(), put);
  }
  Instant work(Instant) override { return kNever; }

  std::size_t entries() const override { return tracker_.entries(); }
  std::size_t members() const override { return members_.size(); }
  Counters counters() const override { return tracker_.counters(); }

 private:
  using PieceId = std::uint32_t;
  using Pieces = boost::container::small_vector<PieceId, 2>;
  static constexpr PieceId kNone = ~PieceId{0};

  /// A piece's bounds on the first few numeric dimensions seen, as floats. They rule out most pairs of pieces without
  /// decoding either.
  struct CoarseBounds {
    static constexpr std::size_t kDimensions = 4;
    std::array<float, 2 * kDimensions> limits;  ///< Each low bound, and each high one negated.

    bool may_cover(const CoarseBounds& other) const {
      int inside = 1;
      for (std::size_t i = 0; i < limits.size(); ++i) inside &= limits[i] <= other.limits[i];
      return inside;
    }
  };

  struct Piece {
    Filter filter;
    std::uint32_t term = 0;
    CellKey key;
    PieceId parent = kNone, first_child = kNone, previous = kNone, next = kNone;
    EntryId entry = 0;  ///< Valid only if it has no parent.
  };

  struct Root {
    CoarseBounds bounds;
    PieceId piece;
  };
  using Roots = std::vector<Root>;

  Pieces split_into_pieces(const Filter& filter);
  void place_piece(PieceId id, const Term& term);
  void erase_piece(PieceId id);
  PieceId find_cover(const Term& term, const CoarseBounds& bounds);
  void retract_covered(Roots& roots, const Root& wide, const Term& term);
  void attach(PieceId child, PieceId parent);
  void detach(PieceId child);

  CoarseBounds coarse_bounds_of(const Term& term);
  const Term& term_of(PieceId id, std::vector<Term>& scratch) const;
  ChangeTracker::Render renderer() const;

  Axes axes_;
  ChangeTracker tracker_;
  Slots<Pieces> members_;
  Slots<Piece> pieces_;
  Roots keyless_;
  boost::unordered_flat_map<CellKey, Roots, KeyedHash> keyed_;
  std::vector<Dimension> coarse_dimensions_;
  std::vector<Term> placed_;
  mutable std::vector<Term> compared_;
  mutable SummaryEntry rendered_;
};

}  // namespace weir::summary
