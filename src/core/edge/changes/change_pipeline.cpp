#include "core/edge/changes/change_pipeline.h"

namespace weir {

ChangePipeline::ChangePipeline(Context& context, Network& network, Upstream& upstream, SessionRegistry& sessions,
                               Dispatcher& dispatcher, LiveOffsets& offsets, Checkpoints& checkpoints,
                               CatchUp& catch_up, QuotaKeeper& quotas, LoadPacer& load_pacer)
    : clock_(context.clock),
      dispatcher_(dispatcher),
      checkpoints_(checkpoints),
      admitter_(context, upstream, dispatcher.filters(), quotas, load_pacer),
      intake_(context, upstream, sessions, quotas, pool_, admitter_),
      committer_(context, network, upstream, sessions, dispatcher, offsets, checkpoints, catch_up, quotas, pool_,
                 admitter_) {}

FilterVersion ChangePipeline::add_stored_filter(Session& session, wire::SubscriptionId id, CompiledFilter& compiled) {
  const FilterVersion version = dispatcher_.filters().add(session, id, compiled);
  changes_of(session).versions.set(id, version);
  dispatcher_.filters().set_phase(version, FilterTable::Phase::steady);
  return version;
}

void ChangePipeline::close_gracefully(Session& session) {
  changes_of(session).wants_to_close = true;
  wake(session);
}

void ChangePipeline::on_stopping(Session& session) {
  SessionChanges& changes = changes_of(session);
  std::vector<FilterVersion> versions;
  versions.reserve(changes.versions.size() + changes.admitted);
  for (const auto& [id, version] : changes.versions) versions.push_back(version);
  for (const ChangePtr& change : first_pending(session, changes.admitted))
    if (change->replaces != kNoVersion) versions.push_back(change->replaces);
  dispatcher_.sweeper().retire_all(session, std::move(versions));
  changes.versions.clear();
  pool_.drop(changes.pending);
  if (pool_.has_dropped()) clock_.wake_at(clock_.now);
  changes.admitted = changes.logged = 0;
  changes.record_growth = changes.admitted_bytes = 0;
  batch_size_of(session) = 0;
}

void ChangePipeline::free_dropped() {
  pool_.free_some_dropped();
  if (pool_.has_dropped()) clock_.wake_at(clock_.now);
}

void ChangePipeline::take_requests() {
  checkpoints_.take_confirmations(*this);
  intake_.take_all();
}

void ChangePipeline::open_batches() {
  if (clock_.housekeeping) {
    admitter_.do_housekeeping();
    committer_.do_housekeeping();
  }
  committer_.open_batches();
}

void ChangePipeline::wake(Session& session) {
  admitter_.queue(session);
  committer_.queue(session);
}

SessionRef ChangePipeline::mark_queues() {
  SessionRef marker = new Session;
  marker->state = Session::State::gone;
  admitter_.mark_queues(marker);
  committer_.mark_queues(marker);
  return marker;
}

}  // namespace weir
