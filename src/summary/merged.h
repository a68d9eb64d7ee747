#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "summary/cell.h"

namespace weir::summary {

/// The default policy: a few boxes for each key value, and a few with no key, the *broad* ones.
///
/// A new member costs nothing upstream if a broad entry covers it, or an entry under each of its key values does.
/// Otherwise an entry is stretched or opened, with slack. Removing a member changes no entry, and no entry knows its
/// members. Instead a sweep, in slices, works out which entries are still needed:
///
///   1. It visits the members with no key, and fits the broad entries to them. Those that would shrink or go are
///      *retired*: they stay upstream, but cover nothing from here on.
///   2. It visits every member and covers it, just as if it were new. This is where the narrow filters that a retired
///      entry used to hide get entries of their own, which are withheld while they are still growing.
///   3. It fits the entries under each key value to the members that it met there and sends them, and last drops the
///   retired ones.
///
/// A member that arrives behind the sweep is shown to it at once, so step 3 never acts on a partial view.
class MergedSummary final : public Summary {
 public:
  explicit MergedSummary(const Tuning& tuning = {});

  Member add(const Filter& filter) override { return admit(members_.insert({filter})); }
  Member add(Term term) override { return admit(members_.insert({Filter::of(term), true})); }
  void replace(Member member, Term term) override;
  void remove(Member member) override;

  void take_changes(const Put& put, const Drop& drop) override;
  void for_each_entry(const Put& put) const override;
  bool inspect(EntryId first, EntryId end, const Put& put) const override {
    return ledger_.inspect(first, end, renderer(), put);
  }
  Instant work(Instant now) override;
  bool is_resting() const override { return step_ == Step::idle; }

  std::size_t entries() const override { return ledger_.entries(); }
  std::size_t members() const override { return members_.size(); }
  Counters counters() const override { return ledger_.counters(); }

 private:
  using CellIndex = std::uint32_t;
  static constexpr CellIndex kBroad = 0, kRetired = 1, kFirstKeyed = 2;

  enum class Step { idle, fitting_broad, covering_members, fitting_keyed };

  struct Held {
    Filter filter;
    bool relayed = false;
    bool keyless = false;  ///< Some term of it was, when it was last looked at.
  };

  /// A claim on its way to the cell of one key value. Claims go in batches, so that their cache misses overlap.
  struct Errand {
    CellKey key;
    std::uint32_t claim;
    CellIndex cell = kBroad;  ///< Until one is found.
  };

  Member admit(Member member);
  void lodge_claims(Member member, bool is_new);
  void run_errands(bool is_new, bool behind_sweep);
  void cover_under_key(Errand& errand, bool behind_sweep);
  Claim claim_of(const Sketch& sketch, const Held& held) const;
  Cell::Context context(CellIndex cell);
  std::size_t spare_entries() const;
  Ledger::Render renderer() const;

  void advance();
  void begin(Step step) { step_ = step, cursor_ = step == Step::fitting_keyed ? kFirstKeyed : 0; }
  void cover_next_members();
  void witness_if_keyless(Member member);
  void settle_broad();
  void settle_keyed(CellIndex cell);
  void finish_sweep();

  Tuning tuning_;
  Axes axes_;
  Ledger ledger_;
  Slots<Held> members_;
  Slots<Cell> cells_;
  boost::unordered_flat_map<CellKey, CellIndex> keyed_;

  Step step_ = Step::idle;
  std::uint32_t cursor_ = 0;  ///< The next member, or in the last step the next cell.
  unsigned sweeps_ = 0, sweeps_owed_ = 0;
  Instant next_sweep_ = {}, next_slice_ = {};
  std::uint64_t effort_ = 0;  ///< A running estimate of the time spent, in nanoseconds, which sizes the slices.

  std::vector<Term> terms_;
  std::vector<Claim> claims_;
  std::vector<Errand> errands_;
  mutable Term rendered_;
};

}  // namespace weir::summary
