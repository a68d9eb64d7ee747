#pragma once

#include "core/edge/changes/change_step.h"
#include "core/edge/changes/fair_queue.h"
#include "core/edge/changes/spare_time.h"
#include "core/edge/filters/filter_table.h"
#include "core/edge/quotas/quota_keeper.h"
#include "core/flow/upstream.h"

namespace weir {

/// Step 2 of the ChangePipeline, which owns it. It compiles each session's pending changes in order, and then refuses
/// each, or charges for it and gives its filter to the FilterTable. It takes a few dozen sessions at a time, in which
/// tenants take turns. A long selector is compiled by a worker, so that neither events nor other changes wait for it.
///
/// While the disk of a session's group is exhausted, a change that would take more room waits here, and the session's
/// later changes wait behind it. Its earlier changes, events and checkpoints go on. From when the disk is nearly full,
/// all changes are also paced here (ReserveAllowance).
class ChangeAdmitter : ChangeStep {
 public:
  /// A session whose admitted changes can go on once a fence has passed.
  struct Admitted {
    flow::FenceNumber fence = 0;
    SessionRef session;
  };

  ChangeAdmitter(Context& context, Upstream& upstream, FilterTable& filters, QuotaKeeper& quotas,
                 LoadPacer& load_pacer);

  static bool is_long(Bytes selector) { return selector.size() > 4096; }

  /// Queues the session if it has changes to admit, unless it is on its way already.
  void queue(Session& session) {
    SessionChanges& changes = changes_of(session);
    if (changes.admitted == changes.pending.size() || changes.is_on_its_way) return;
    changes.is_on_its_way = true;
    to_admit_.push(&session);
  }
  /// Takes back a session that the LoadPacer held, or that was awaiting filters.
  void resume(SessionRef session) { to_admit_.push(std::move(session)); }
  /// See ChangePipeline::mark_queues().
  void mark_queues(const SessionRef& marker) {
    to_admit_.push(marker);
    with_long_selectors_.push(marker);
  }
  void work(SpareTime& time);
  void do_housekeeping();
  /// Oldest first. The next step takes them.
  std::deque<Admitted>& admitted() { return admitted_; }
  /// The sessions whose next changes may concern filters that they only borrow. The FilterLoader takes them.
  std::deque<SessionRef>& awaiting_filters() { return awaiting_filters_; }

 private:
  struct Compiled : CompiledFilter {
    Work work = 0;                 ///< The time that it took.
    std::unique_ptr<Error> error;  ///< Set if the selector is invalid.

    /// Nobody is charged for its memory, so it keeps only a little.
    void clear();
  };
  /// A session, and a result for each of its first few changes that have not been admitted.
  struct Run {
    SessionRef session;
    std::span<Compiled> results = {};
    std::size_t most = 1;  ///< How many changes it may have.
  };
  /// The worker has its own copy of all that it needs, since the session may end meanwhile.
  struct LongSelector {
    SessionRef session;
    FilterCompiler compiler;
    std::string text;
    Compiled result = {};
    std::unique_ptr<Job> job = {};
  };

  static void compile(const FilterCompiler& compiler, Bytes selector, Compiled& result);

  void gather_runs();
  /// If not, the session is left where it will be queued again.
  bool may_compile(Session& session);
  bool has_allowance(Session& session);
  /// Returns how many runs it has had time for.
  std::size_t compile_runs();
  void start_long_selector();
  /// Returns the estimated work.
  Work admit(std::span<Run> runs);
  void admit(Session& session, std::span<Compiled> results);
  /// Returns false if the change must wait for room on the disk or in a quota. The session is then left where it will
  /// be queued again.
  bool admit(Session& session, Change& change, Compiled& compiled);

  Context& context_;
  Upstream& upstream_;
  FilterTable& filters_;
  QuotaKeeper& quotas_;
  LoadPacer& load_pacer_;

  // The queues, in the order in which a change passes through them.
  FairQueue to_admit_;
  std::vector<Run> runs_;  ///< Those that the last pass had no time for go first in the next.
  std::vector<Compiled> results_;
  std::vector<Filter> to_free_;  ///< See FilterTable::take_unused_filters().
  FairQueue with_long_selectors_;
  std::optional<LongSelector> long_selector_;
  std::vector<SessionRef> awaiting_allowance_, awaiting_room_;
  std::vector<std::pair<SessionRef, std::uint64_t>> awaiting_reservation_;  ///< Each with QuotaReservation::round().
  std::deque<SessionRef> awaiting_filters_;
  std::deque<Admitted> admitted_;
  flow::FenceNumber last_fence_ = 0;  ///< The latest that an admitted change waits for.
};

}  // namespace weir
