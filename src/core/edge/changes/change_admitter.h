#pragma once

#include "core/edge/changes/change_step.h"
#include "core/edge/changes/compile_jobs.h"
#include "core/edge/quotas/quota_keeper.h"
#include "core/flow/upstream.h"

namespace weir {

/// Step 2 of the ChangePipeline, which owns it. It has each session's pending changes compiled in order, and then
/// refuses each, or charges for it and gives its filter to the FilterTable.
///
/// While the disk of a session's group is exhausted, a change that would take more room waits here, and the session's
/// later changes wait behind it. Its earlier changes, events and checkpoints go on. From when the disk is nearly full,
/// all changes are also paced here (ReserveAllowance).
class ChangeAdmitter : ChangeStep {
 public:
  /// Sessions whose admitted changes can go on once a fence has passed and their filters are indexed.
  struct Admitted {
    flow::FenceNumber fence = 0;
    IndexUpdater::Ticket ticket = 0;
    std::vector<SessionRef> sessions;
  };

  ChangeAdmitter(Context& context, Upstream& upstream, FilterTable& filters, QuotaKeeper& quotas,
                 LoadPacer& load_pacer);

  /// Queues the session if it has changes to admit, unless it is on its way already.
  void queue(Session& session) {
    Session::Changes& changes = changes_of(session);
    if (changes.admitted == changes.pending.size() || changes.is_on_its_way) return;
    changes.is_on_its_way = true;
    to_admit_.push_back(&session);
  }
  /// Takes back a session that the LoadPacer held.
  void resume(SessionRef session) { to_admit_.push_back(std::move(session)); }
  void work(int& budget);
  void do_housekeeping();
  /// Oldest first. The next step takes them.
  std::deque<Admitted>& admitted() { return admitted_; }

 private:
  using Compiled = CompileJobs::Compiled;

  /// Returns whether it has started a job.
  bool start_compiling(std::deque<SessionRef>& queue, bool may_be_long);
  void offer_for_compiling(SessionRef session, bool may_be_long);
  /// If the session's disk has no allowance for its next change, it is left where it will be queued again.
  bool has_allowance(Session& session);
  void admit(CompileJobs::Batch& batch, int& budget);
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
  std::deque<SessionRef> to_admit_, with_long_selectors_;
  CompileJobs compile_jobs_{context_.workers, filters_};
  std::vector<SessionRef> awaiting_allowance_, awaiting_room_;
  std::vector<std::pair<SessionRef, std::uint64_t>> awaiting_reservation_;  ///< Each with QuotaReservation::round().
  std::deque<Admitted> admitted_;
  flow::FenceNumber last_fence_ = 0;  ///< The latest that an admitted change waits for.
};

}  // namespace weir
