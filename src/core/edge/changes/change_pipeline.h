#pragma once

#include "core/edge/changes/change_committer.h"
#include "core/edge/changes/change_intake.h"

namespace weir {

/// Takes each change of a session's subscriptions from its request to its acknowledgement. The Edge owns it.
///
/// A change goes through six steps, and waits in a queue before each of the later ones:
///
///     1. receive()             It is checked to be in sequence, and joins its session's pending changes.
///     2. admit()               It is compiled and charged for, the summary is widened, and a fence is requested. The
///                              new filter is put into the index, beside the old one.
///     3. open_batches()        The fence has passed. The new filter begins to match, and a checkpoint is sent. Events
///                              on which the two differ are held from here on.
///     4. Checkpoints::confirm  The client confirms that it has handled all that the old filter owed it.
///     5. on_batch_confirmed()  The change, and the offsets at which it takes effect, are logged in one entry.
///     6. acknowledge()         The entry is saved. The old filter is retired, and the answer is sent, followed by the
///                              held events.
///
/// From step 3 on, a session's changes move in batches, which keep their order. A refused change
/// takes the same steps, so that answers stay in order and survive a failover. A graceful close waits for all pending
/// changes.
///
/// This class only connects its parts: the ChangeIntake takes step 1, the ChangeAdmitter step 2, and the
/// ChangeCommitter steps 3, 5 and 6. Steps are milliseconds apart, so each finds all that a change touches out of the
/// cache. Each therefore takes many changes together, and prefetches for some while it works on others.
///
/// Step 2 has most of the work, and takes only SpareTime. That sets the pace of the later steps too.
class ChangePipeline final : public Checkpoints::Listener, ChangeStep {
 public:
  ChangePipeline(Context& context, Network& network, Upstream& upstream, SessionRegistry& sessions,
                 Dispatcher& dispatcher, LiveOffsets& offsets, Checkpoints& checkpoints, CatchUp& catch_up,
                 QuotaKeeper& quotas, LoadPacer& load_pacer);

  // ---- A session's beginning and end ----

  /// Goes on from the session's record, and repeats the answers after `client_has`, which the client has missed.
  void start(Session& session, std::uint64_t client_has) { committer_.start(session, client_has); }
  /// Has a filter from the session's record indexed. It is in force from then on, unless the session is borrowing.
  FilterVersion add_stored_filter(Session& session, wire::SubscriptionId id, CompiledFilter& compiled);
  /// Closes the session once its changes have been answered and the client has confirmed all that it was sent.
  void close_gracefully(Session& session);
  /// Has all the session's filters retired, and drops its pending changes.
  void on_stopping(Session& session);
  /// Frees some of the changes that have been dropped. They count against their tenant until then.
  void free_dropped();

  // ---- The steps ----

  /// Step 1.
  void receive(ChannelKey channel_key, const wire::Change& change) { intake_.receive(channel_key, change); }
  /// Acts on the changes and confirmations that have been gathered. Call it before anything that must not overtake
  /// them.
  void take_requests();
  /// Step 2.
  void admit(SpareTime& time) { admitter_.work(time); }
  /// Step 3. Every live batch so far must have been delivered.
  void open_batches();
  /// Step 5.
  void on_batch_confirmed(Session& session, const OffsetVector& offsets) override {
    committer_.log_batch(session, offsets);
  }
  /// The batches of these sessions have been saved.
  void on_batches_saved(std::vector<SessionRef> sessions) { committer_.on_batches_saved(std::move(sessions)); }
  /// Step 6.
  void acknowledge() { committer_.acknowledge(); }

  // ---- Scheduling ----

  /// Queues the session for whichever steps it may now be able to take.
  void wake(Session& session);
  /// See ChangeAdmitter::awaiting_filters().
  std::deque<SessionRef>& awaiting_filters() { return admitter_.awaiting_filters(); }
  /// Takes back one of those, or a session that the LoadPacer held on its way to step 2.
  void resume_admitting(SessionRef session) { admitter_.resume(std::move(session)); }
  /// Routine checkpoints should wait meanwhile, so that their confirmations need no packets of their own.
  bool is_between_openings() const { return committer_.is_between_openings(); }
  bool has_batches_to_open() const { return committer_.has_batches_to_open(); }

  /// For the health check. It puts a session that has already ended at the back of the queues for steps 2, 3 and 6.
  /// Each step skips it and drops it, so all three queues have moved once the caller holds the only reference.
  SessionRef mark_queues();

 private:
  TurnClock& clock_;
  Dispatcher& dispatcher_;
  Checkpoints& checkpoints_;
  ChangePool pool_;
  ChangeAdmitter admitter_;
  ChangeIntake intake_;
  ChangeCommitter committer_;
};

}  // namespace weir
