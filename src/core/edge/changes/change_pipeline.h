#pragma once

#include "base/linger.h"
#include "core/edge/catch_up/catch_up.h"
#include "core/edge/changes/compile_jobs.h"
#include "core/edge/changes/stream_queries.h"
#include "core/edge/delivery/checkpoints.h"
#include "core/edge/quotas/quota_keeper.h"

namespace weir {

/// Takes each change of a session's subscriptions from its request to its acknowledgement. The Edge owns it.
///
/// A change goes through six steps, and waits in a queue before each of the later ones:
///
///     1. receive()             It is checked to be in sequence, and joins its session's pending changes.
///     2. admit()               A worker compiles it. It is then charged for, the summary is widened, and a fence is
///                              requested. Meanwhile a worker puts the new filter into the index, beside the old one.
///     3. open_batches()        The fence has passed. The new filter begins to match, and a checkpoint is sent. Events
///                              on which the two differ are held from here on.
///     4. Checkpoints::confirm  The client confirms that it has handled all that the old filter owed it.
///     5. on_batch_confirmed()  The change, and the offsets at which it takes effect, are logged in one entry.
///     6. acknowledge()         The entry is saved. The old filter is retired, and the answer is sent, followed by the
///                              held events.
///
/// From step 3 on, a session's changes move in batches, and a session has at most one batch open. A refused change
/// takes the same steps, so that answers stay in order and survive a failover. A graceful close waits for all pending
/// changes.
///
/// While the disk of a session's group is exhausted, a change that would take more room waits before step 2, and the
/// session's later changes wait behind it. Its earlier changes, events and checkpoints go on. From when the disk
/// is nearly full, all changes are also paced there (ReserveAllowance).
///
/// A `budget` counts ordinary filters, and bounds the work of one turn.
class ChangePipeline final : public Checkpoints::Listener {
 public:
  ChangePipeline(Context& context, Network& network, Upstream& upstream, SessionRegistry& sessions,
                 Dispatcher& dispatcher, LiveOffsets& offsets, Checkpoints& checkpoints, CatchUp& catch_up,
                 QuotaKeeper& quotas, LoadPacer& load_pacer);

  // ---- A session's beginning and end ----

  /// Goes on from the session's record, and repeats the answers after `client_has`, which the client has missed.
  void start(Session& session, std::uint64_t client_has);
  /// Has a filter from the session's record indexed. It is in force from then on, unless the session is borrowing.
  void add_stored_filter(Session& session, wire::SubscriptionId id, CompiledFilter& compiled);
  /// Closes the session once its changes have been answered and the client has confirmed all that it was sent.
  void close_gracefully(Session& session);
  /// Has all the session's filters retired, and drops its pending changes.
  void on_stopping(Session& session);
  /// Frees some of the changes that have been dropped. They count against their tenant until then.
  void free_dropped();

  // ---- The steps ----

  /// Step 1. Requests are gathered, because several together cost far less than each alone.
  void receive(ChannelKey channel_key, const wire::Change& change);
  /// Hands the gathered requests to their sessions. Call it before anything that must not overtake them.
  void take_arrivals();
  /// Step 2. It takes the gathered requests too, if they are many or have lingered.
  void admit(int& budget);
  /// Step 3. Every live batch so far must have been delivered.
  void open_batches();
  /// Between steps 3 and 4, a batch may wait for StreamQueries.
  void advance_queries() { queries_.work(); }
  /// Step 5.
  void on_batch_confirmed(Session& session, const OffsetVector& offsets) override;
  /// The batches of these sessions have been saved.
  void on_batches_saved(const std::vector<SessionRef>& sessions);
  /// Step 6.
  void acknowledge();

  // ---- Scheduling ----

  /// Queues the session for whichever steps it may now be able to take.
  void wake(Session& session);
  /// Takes back a session that the LoadPacer held on its way to step 2.
  void resume_admitting(SessionRef session) { to_admit_.push_back(std::move(session)); }
  bool has_batches_to_open() const { return !to_open_.empty(); }

  /// For the health check. It puts a session that has already ended at the back of the queues for steps 2, 3 and 6.
  /// Each step skips it and drops it, so all three queues have moved once the caller holds the only reference.
  SessionRef mark_queues();

 private:
  /// A request that has not been handed to its session yet.
  struct Arrival {
    ChannelKey channel_key;
    std::uint64_t number, answered;
    ChangeRef change;
    Session* session = nullptr;
  };

  /// A session whose admitted changes can go on once a fence has passed and their filters are indexed.
  struct Admitted {
    flow::FenceNumber fence;
    IndexUpdater::Ticket ticket;
    SessionRef session;
  };

  ChangeRef make_change();
  void recycle(ChangeRef change);
  void take(Session& session, Arrival& arrival);
  void queue_to_admit(Session& session);
  /// Returns whether it has started a job.
  bool start_compiling();
  void offer_for_compiling(SessionRef session, bool may_be_long);
  /// If the session's disk has no allowance for its next change, it is left where it will be queued again.
  bool has_allowance(Session& session);
  void admit(const CompileJobs::Batch& batch, int& budget);
  void admit(Session& session, std::span<const ChangeRef> compiled);
  /// Returns false if the change must wait for room on the disk.
  bool admit(Session& session, Change& change);
  void charge_for_overruns();
  void release_those_with_room();
  void wake_those_behind();
  void open_batch_behind(Session& session, int& budget);
  /// Opens a batch of the changes whose fence is at most `passed`. The session has been sent all it is owed up to `at`.
  void open_batch(Session& session, flow::FenceNumber passed, const OffsetVector& at, int& budget);
  void close_if_finished(Session& session);
  void end_after_gap(Session& session);
  void acknowledge(Session& session);
  void refund_saved_removals(Session& session);
  void retire(Session& session, Version version);
  void prefetch_admissions(const CompileJobs::Batch& batch) const;

  Context& context_;
  Network& network_;
  Upstream& upstream_;
  SessionRegistry& sessions_;
  FilterTable& filters_;
  FilterSweeper& sweeper_;
  DeliveryWriter& writer_;
  LiveOffsets& offsets_;
  Checkpoints& checkpoints_;
  CatchUp& catch_up_;
  QuotaKeeper& quotas_;
  LoadPacer& load_pacer_;
  Linger arrivals_linger_;
  StreamQueries queries_;

  // The queues, in the order in which a change passes through them.
  std::vector<Arrival> arrivals_;
  std::deque<SessionRef> to_admit_, with_long_selectors_;
  CompileJobs compile_jobs_;
  std::vector<SessionRef> awaiting_allowance_, awaiting_room_;
  std::deque<Admitted> awaiting_fence_;
  std::deque<SessionRef> to_open_;
  std::vector<SessionRef> to_acknowledge_;

  std::vector<decltype(Session::Changes::pending)> dropped_;
  std::vector<ChangeRef> spare_;
};

}  // namespace weir
