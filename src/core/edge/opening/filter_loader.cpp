#include "core/edge/opening/filter_loader.h"

#include "base/check.h"
#include "core/cluster/settings.h"

namespace weir {
namespace {

using State = Session::State;

/// The session's record is left as it is, so that a broker that does accept the filter can resume it with nothing lost.
Error reason_for_bad_filter(wire::SubscriptionId id, const Error& error) {
  return {Code::invalid_filter,
          "the session cannot go on, because this broker does not accept the stored filter of subscription " +
              std::to_string(id) + " (" + error.message + "); delete the session to start afresh"};
}

}  // namespace

FilterLoader::FilterLoader(Context& context, Upstream& upstream, SessionRegistry& sessions, FilterTable& filters,
                           CatchUp& catch_up, QuotaKeeper& quotas, LoadPacer& load_pacer, ChangePipeline& changes,
                           CrashGuard& crash_guard)
    : context_(context),
      upstream_(upstream),
      sessions_(sessions),
      filters_(filters),
      catch_up_(catch_up),
      quotas_(quotas),
      load_pacer_(load_pacer),
      changes_(changes),
      crash_guard_(crash_guard) {}

void FilterLoader::start(Session& session, std::uint64_t client_has, bool is_resuming) {
  WEIR_CHECK(session.state == State::opening && session.record().ended == Code::ok);
  session.group->restore(session);
  changes_.start(session, client_has);
  catch_up_.expect(session, is_resuming);
  session.state = State::joining;
  to_load_.push_back(&session);
}

void FilterLoader::work(int& budget) {
  for (; !to_load_.empty() && budget > 0; to_load_.pop_front()) {
    Session& session = *to_load_.front();
    if (session.state != State::joining) continue;
    const Outcome outcome = load(session, budget);
    if (outcome == Outcome::out_of_budget) return;
    if (outcome == Outcome::paced) postpone(session);
    if (outcome == Outcome::loaded) request_fence(session);
  }
  finish_joining();
  if (join_batch_) update_join_batch();
}

FilterLoader::Outcome FilterLoader::load(Session& session, int& budget) {
  if (load_pacer_.must_wait(session, context_.clock.now)) return Outcome::paced;
  const Selectors& selectors = session.record().selectors;
  const std::size_t already_loaded = session.changes().versions.size();
  WEIR_CHECK(session.changes().admitted == 0 && already_loaded <= selectors.size());
  const FilterCompiler compiler(session.account);
  CompiledFilter compiled;
  for (auto next = selectors.after(already_loaded); next != selectors.end(); ++next) {
    if (budget <= 0) return Outcome::out_of_budget;
    if (load_pacer_.must_wait(session, context_.clock.now)) return Outcome::paced;
    filters_.prepare_to_add();
    Stopwatch stopwatch(context_.work_clock);
    const LoadMarker::Step step(filters_.load_marker(), &session);
    if (const Error error = compiler.compile(next->selector, compiled, SelectorOrigin::stored);
        error.code != Code::ok) {
      context_.telemetry.notice("stored_filter_invalid", session.record().name);
      sessions_.end(session, reason_for_bad_filter(next->id, error));
      return Outcome::ended;
    }
    changes_.add_stored_filter(session, next->id, compiled);
    budget -= quotas_.charge_for_loading(session, compiled.cost, stopwatch.lap());
  }
  return Outcome::loaded;
}

void FilterLoader::postpone(Session& session) {
  // The sessions that were joining with it do not wait for it.
  if (join_batch_ && join_batch_->last == &session) join_batch_->last = nullptr;
  load_pacer_.hold(&session, context_.clock.now);
}

void FilterLoader::request_fence(Session& session) {
  session.join_fence.edit() = upstream_.request_fence();
  crash_guard_.on_load_ended(session, /*is_finished=*/true);
  quotas_.on_loaded(session);
  // The stored cost may differ, since a session's share of the summaries depends on which filters were here before it.
  session.group->write_cost(session, {session.loaded().bytes + session.summary_share(), session.loaded().work});
  awaiting_fence_.push_back(&session);
  changes_.wake(session);
}

void FilterLoader::finish_joining() {
  const flow::FenceNumber passed = awaiting_fence_.empty() ? 0 : catch_up_.fence_passed();
  for (; !awaiting_fence_.empty() && awaiting_fence_.front()->join_fence() <= passed; awaiting_fence_.pop_front()) {
    Session& session = *awaiting_fence_.front();
    if (session.state != State::joining) continue;
    if (!join_batch_) join_batch_ = JoinBatch{context_.clock.now};
    catch_up_.join(session);
  }
}

/// One replay costs about as much for many sessions as for a few, so sessions that arrive together should share one.
/// After an outage their fences pass over several seconds. The batch therefore takes in every session that starts
/// joining within `heartbeat_timeout` of the first, and ends when the last of those has joined, or has taken far too
/// long.
void FilterLoader::update_join_batch() {
  const Duration age = context_.clock.now - join_batch_->since;
  const auto& last_queue = to_load_.empty() ? awaiting_fence_ : to_load_;
  if (age < context_.settings[setting::heartbeat_timeout])
    join_batch_->last = last_queue.empty() ? nullptr : last_queue.back();
  const bool is_complete = !join_batch_->last || join_batch_->last->state != State::joining;
  if (is_complete || age > 4 * context_.settings[setting::failback_delay]) join_batch_.reset();
}

}  // namespace weir
