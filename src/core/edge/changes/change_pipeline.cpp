#include "core/edge/changes/change_pipeline.h"

#include "core/cluster/settings.h"

namespace weir {

ChangePipeline::ChangePipeline(Context& context, Network& network, Upstream& upstream, SessionRegistry& sessions,
                               Dispatcher& dispatcher, LiveOffsets& offsets, Checkpoints& checkpoints,
                               CatchUp& catch_up, QuotaKeeper& quotas, LoadPacer& load_pacer)
    : clock_(context.clock),
      sessions_(sessions),
      dispatcher_(dispatcher),
      checkpoints_(checkpoints),
      linger_(context.settings[setting::linger], /*saved_up=*/60),
      admitter_(context, upstream, dispatcher.filters(), quotas, load_pacer),
      intake_(context, upstream, sessions, quotas, pool_, admitter_),
      committer_(context, network, upstream, sessions, dispatcher, offsets, checkpoints, catch_up, quotas, pool_,
                 admitter_) {}

void ChangePipeline::add_stored_filter(Session& session, wire::SubscriptionId id, CompiledFilter& compiled) {
  const Version version = dispatcher_.filters().add(session, id, compiled);
  changes_of(session).versions.set(id, version);
  if (!session.is_borrowing()) dispatcher_.filters().set_phase(version, FilterTable::Phase::steady);
}

void ChangePipeline::close_gracefully(Session& session) {
  changes_of(session).wants_to_close = true;
  wake(session);
}

void ChangePipeline::on_stopping(Session& session) {
  Session::Changes& changes = changes_of(session);
  std::vector<Version> versions;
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

void ChangePipeline::admit(int& budget, Duration behind) {
  // This is the cost of a fence, so that the one which an admission asks for need not linger again.
  constexpr std::size_t kWritesOfAnAdmission = 100;
  intake_.set_behind(behind);
  if ((intake_.has_requests() || checkpoints_.has_confirmations()) && clock_.due(linger_.next())) {
    linger_.on_batch(clock_.now, clock_.slowdown * kWritesOfAnAdmission);
    checkpoints_.take_confirmations(*this);
    intake_.take_due();
    sessions_.flush_groups();
  }
  admitter_.work(budget);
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
  admitter_.resume(marker);
  committer_.mark_queues(marker);
  return marker;
}

}  // namespace weir
