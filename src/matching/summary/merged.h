#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "matching/summary/cell.h"
#include "matching/summary/packed_terms.h"

namespace weir::summary {

/// The policy of relays: a few boxes for each key value, and a few with no key, the *broad* ones. A narrow box with no
/// key is filed under its *tile*, as if that were one.
///
/// A new member costs nothing upstream if a broad entry covers it, or an entry under each of its key values does.
/// Otherwise an entry is widened or opened, with slack. Removing a member changes no entry, and no entry knows its
/// members. Instead a sweep, in slices, works out which entries are still needed:
///
///   1. It visits the members with no key, and fits the broad entries to them. Those that would shrink or go are
///      *retired*: they stay upstream, but cover nothing from here on.
///   2. It visits every member and covers it, just as if it were new. This is where the narrow filters that a retired
///      entry used to hide get entries of their own, which are withheld while they are still growing.
///   3. It fits the entries under each key value to the members that it met there and sends them, and last drops the
///   retired ones.
///
/// A member that arrives behind the sweep is observed at once, so step 3 never acts on a partial view.
///
/// A change of members has no visible effect until the entries are asked for. So changes are queued and applied in
/// batches, in which their cache misses overlap.
class MergedSummary final : public Summary {
 public:
  explicit MergedSummary(const Tuning& tuning = {});

  void prepare_to_add() override;
  Member add(const Filter& filter) override;
  Member add(const Term& term) override;
  void replace(Member member, const Term& term) override;
  void remove(Member member) override;

  void take_changes(const Put& put, const Drop& drop) override;
  void for_each_entry(const Put& put) const override;
  bool inspect(EntryId first, EntryId end, const Put& put) const override {
    return current().tracker_.inspect(first, end, renderer(), put);
  }
  Instant work(Instant now) override;
  bool is_between_sweeps() const override { return step_ == Step::idle; }
  bool has_lost_a_wide_member() const override { return has_lost_wide_; }

  std::size_t entries() const override { return current().tracker_.entries(); }
  std::size_t members() const override { return members_.size() - queued_removals_; }
  std::size_t spare_bytes() const override {
    return members_.spare_bytes() + cells_.spare_bytes() + tracker_.spare_bytes();
  }
  Counters counters() const override { return tracker_.counters(); }

 private:
  using CellIndex = std::uint32_t;
  static constexpr CellIndex kBroad = 0, kRetired = 1, kFirstKeyed = 2;

  enum class Step { idle, fitting_broad, covering_members, fitting_keyed };

  struct alignas(64) MemberState {
    PackedTerms terms;
    bool keyless = false;     ///< Some term of it was broad, when it was last looked at.
    bool wide = false;        ///< Some term of it had a box that excludes next to nothing.
    bool lacks_axis = false;  ///< Some constraint of it is left out, because the table of axes was full.
  };

  /// A change of one member, waiting to be made.
  struct QueuedChange {
    Member member;
    bool is_removal = false;
    PackedTerms terms;
  };

  /// A request that waits for the cell of one key value. They are handled in batches, so that their cache misses
  /// overlap.
  struct KeyedRequest {
    CellKey key;
    std::uint32_t request;
    CellIndex cell = kBroad;  ///< Stays kBroad until the key's cell is found.
  };

  Member enqueue(QueuedChange change);
  void apply_queued();
  const MergedSummary& current() const;
  void cover_member(Member member, bool is_new);
  void cover_keyed_requests(bool is_new);
  void update_broad_hull();
  void cover_under_key(KeyedRequest& keyed);
  CoverRequest request_for(const Approximation& approx, bool is_broad) const;
  std::optional<CellKey> tile_for(const Approximation& approx) const;
  Cell::Context context(CellIndex cell);
  std::size_t spare_entries() const;
  ChangeTracker::Render renderer() const;

  void advance();
  void begin(Step step) {
    step_ = step;
    cursor_ = step == Step::fitting_keyed ? kFirstKeyed : 0;
  }
  void cover_next_members();
  void find_axes(Member member);
  void observe_if_keyless(Member member);
  void fit_broad();
  void fit_keyed(CellIndex cell);
  void keep_axes_of(const Cell& cell);
  void finish_sweep();

  Tuning tuning_;
  Axes axes_;
  ChangeTracker tracker_;
  Slots<MemberState> members_;
  Slots<Cell> cells_;
  boost::unordered_flat_map<CellKey, CellIndex, KeyedHash> keyed_;

  Box broad_hull_;  ///< Covers every broad entry, if there is any. Most members are outside it.

  bool is_relaying_ = false;  ///< Its members are the entries of other summaries.

  Step step_ = Step::idle;
  std::uint32_t cursor_ = 0;  ///< The next member, or in the last step the next cell.
  unsigned sweeps_ = 0, sweeps_left_ = 0;
  Instant next_sweep_ = {}, next_slice_ = {};
  std::uint64_t effort_ = 0;         ///< A running estimate of the time spent, in nanoseconds, which sizes the slices.
  std::uint64_t cheap_changes_ = 0;  ///< Those of the tracker's changes that count as kCheapChangeEffort.

  std::size_t wide_ = 0;
  bool has_lost_wide_ = false;

  std::vector<QueuedChange> queued_;
  std::size_t queued_removals_ = 0;  ///< How many of the queued changes are removals.

  Buffer packing_;
  AxisConstraints term_;
  std::vector<CoverRequest> requests_;
  std::vector<KeyedRequest> keyed_requests_;
  mutable SummaryEntry rendered_;
};

}  // namespace weir::summary
