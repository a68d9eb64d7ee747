#pragma once

#include "core/edge/catch_up/catch_up.h"
#include "core/edge/changes/change_admitter.h"
#include "core/edge/changes/change_pool.h"
#include "core/edge/changes/stream_queries.h"
#include "core/edge/progress/checkpoints.h"

namespace weir {

/// Steps 3, 5 and 6 of the ChangePipeline, which owns it. It takes a session's admitted changes into force in batches:
/// it opens each, logs it and acknowledges it. While none is open it also stops a session that is closing or has met a
/// gap.
///
/// A session may have several batches open, if they change different subscriptions. An event on which its filters agree
/// before all of them and after all is then judged alike in between too. No batch opens while events are held, and
/// those are released after the last answer. tests/model/overlap.pml checks this.
///
/// Opening sets the pace of the whole pipeline. Each opening costs a packet from each client, which also brings its
/// next changes, and then an entry in each group's log. So a busy edge opens all its batches together, a few
/// milliseconds apart.
class ChangeCommitter : ChangeStep {
 public:
  ChangeCommitter(Context& context, Network& network, Upstream& upstream, SessionRegistry& sessions,
                  Dispatcher& dispatcher, LiveOffsets& offsets, Checkpoints& checkpoints, CatchUp& catch_up,
                  QuotaKeeper& quotas, ChangePool& pool, ChangeAdmitter& admitter);

  /// Repeats the answers after `client_has` from the session's record.
  void start(Session& session, std::uint64_t client_has);
  /// Queues the session for step 3, if it may have something to do there.
  void queue(Session& session) {
    const SessionChanges& changes = session.changes();
    if (changes.admitted > 0 || changes.wants_to_close || changes.is_owed_caught_up || changes.is_owed_reminder ||
        has_met_a_gap(session))
      to_open_.push_back(&session);
  }
  bool has_batches_to_open() const { return !to_open_.empty(); }
  void open_batches();
  /// Whether batches were opened so lately that the next must wait, though not by the last open_batches().
  bool is_between_openings() const { return !has_just_opened_ && context_.clock.now < next_opening_; }
  void log_batch(Session& session, const OffsetVector& offsets);
  void on_batches_saved(std::vector<SessionRef> sessions);
  void acknowledge();
  void do_housekeeping();
  /// See ChangePipeline::mark_queues().
  void mark_queues(const SessionRef& marker);

 private:
  /// A live session has no gap, and asking that first spares a cache miss.
  static bool has_met_a_gap(const Session& session) {
    return session.state != Session::State::live && session.progress().has_gap;
  }

  /// Returns false if it is too early, or no session was ready.
  bool take_fenced();
  void advance_queued();
  void advance(Session& session, int& budget);
  void open_batch_behind(Session& session, int& budget);
  void open_batch_at_gap(Session& session, int& budget);
  /// Adds the first change that is in no open batch to the one that is being opened.
  void enter_batch(Session& session, Change& change);
  /// Opens a batch of the changes whose fence is at most `passed`. The session has been sent all it is owed up to `at`.
  void open_batch(Session& session, flow::FenceNumber passed, const OffsetVector& at, int& budget);
  void tell_of_outdated_snapshots(Session& session);
  void tell_if_caught_up(Session& session);
  void close_if_finished(Session& session);
  void end_after_gap(Session& session);
  void acknowledge(Session& session);
  void refund_saved_removals(Session& session);
  void retire(Session& session, FilterVersion version);

  Context& context_;
  Network& network_;
  Upstream& upstream_;
  SessionRegistry& sessions_;
  FilterTable& filters_;
  DeliveryWriter& writer_;
  LiveOffsets& offsets_;
  Checkpoints& checkpoints_;
  CatchUp& catch_up_;
  QuotaKeeper& quotas_;
  ChangePool& pool_;
  ChangeAdmitter& admitter_;
  StreamQueries queries_;

  flow::FenceNumber passed_ = 0;  ///< LiveOffsets::passed(), during open_batches().
  Instant next_opening_;
  bool has_just_opened_ = false;
  std::size_t opened_ = 0;  ///< The batches that open_batches() has opened so far.
  std::deque<SessionRef> to_open_;
  std::vector<SessionRef> at_gaps_;
  std::vector<SessionRef> to_acknowledge_;
};

}  // namespace weir
