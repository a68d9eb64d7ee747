#include "core/edge/opening/filter_loader.h"

#include "base/check.h"
#include "core/cluster/settings.h"

namespace weir {
namespace {

using State = Session::State;

/// Borrowing so many takes a few milliseconds.
constexpr std::ptrdiff_t kMostBorrowedInATurn = 131'072;
/// Loading pauses while the index has this much work waiting, so that changes never wait long behind it.
constexpr Work kMostBacklogOfIndex = 2'000'000;
constexpr Work kLeastWorkOfABookmarkSlice = 100'000;

/// The session's record is left as it is, so that a broker that does accept the filter can resume it with nothing lost.
Error reason_for_bad_filter(wire::SubscriptionId id, const Error& error) {
  return {Code::invalid_filter,
          "the session cannot go on, because this broker does not accept the stored filter of subscription " +
              std::to_string(id) + " (" + error.message + "); delete the session to start afresh"};
}

/// A filter may carry a copy of its tenant's entitlement, so a wider one can make stored filters far larger than they
/// were when the quotas admitted them. They may grow only until the tenant has much of its quota or of the memory.
bool has_outgrown_its_room(const Session& session, std::size_t filters, std::uint64_t memory_limit) {
  if (!session.account) return false;
  const std::uint64_t held = session.account->loaded_bytes + session.account->summary_bytes;
  const std::uint64_t quota = session.account->tenant.quotas.most.filter_bytes;
  const bool lacks_room = (memory_limit && held > memory_limit / 4) || (quota && held > quota / 2);
  const std::uint64_t admitted = session.logged_cost().bytes / filters * (session.changes().versions.size() + 1);
  return lacks_room && session.loaded().bytes > admitted;
}

bool has_bookmark_to_read(const Session& session) {
  return session.is_diverted() && session.diversion()->has_bookmark_to_read();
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
  session.load_cause.edit() =
      session.group->load_causes().on_load(session.number(), session.account ? session.account->revision : 0);
  changes_.start(session, client_has);
  catch_up_.expect(session, is_resuming);
  session.set_state(State::joining);
  started_.push_back(&session);
  context_.clock.wake_at(context_.clock.now);
}

void FilterLoader::resume(SessionRef session) {
  if (session->is_borrowing())
    borrowers_.push_back({std::move(session), {}});
  else
    to_load_.push_back(std::move(session));
}

bool FilterLoader::has_room_in_index() const { return filters_.backlog_of_index() <= kMostBacklogOfIndex; }

bool FilterLoader::is_borrower_due() const {
  if (borrowers_.empty()) return false;
  const auto& [session, load_by] = borrowers_.front();
  return session->state == State::live || !session->is_active() || context_.clock.due(load_by);
}

/// The end of an update to the index brings a turn too.
bool FilterLoader::has_filters_to_load() const {
  if ((!started_.empty() && !awaits_index_) || (!indexing_.empty() && filters_.is_indexed(indexing_.front().ticket)))
    return true;
  return has_room_in_index() && (!to_load_.empty() || is_borrower_due());
}

void FilterLoader::work(int& budget) {
  for (const SessionRef& session : borrowed_.work()) sessions_.redirect(*session);
  if (!awaits_index_) try_to_borrow();
  while (!to_load_.empty() && advance(*to_load_.front(), budget)) to_load_.pop_front();
  // Only their changes are waiting, so those with the most go first.
  if (is_borrower_due() && std::exchange(has_new_borrowers_, false))
    std::ranges::stable_sort(borrowers_, std::greater(),
                             [](const Borrower& borrower) { return borrower.session->changes().pending.size(); });
  while (to_load_.empty() && is_borrower_due() && advance(*borrowers_.front().session, budget)) borrowers_.pop_front();
  finish_indexing();
  finish_joining();
  if (context_.clock.housekeeping) join_early_if_held_up();
  if (join_batch_) update_join_batch();
}

void FilterLoader::try_to_borrow() {
  for (std::ptrdiff_t budget = kMostBorrowedInATurn; !started_.empty() && budget > 0; started_.pop_front()) {
    Session& session = *started_.front();
    if (session.state != State::joining) continue;
    const std::size_t borrowed = has_bookmark_to_read(session) ? 0 : borrowed_.lend_to(session);
    budget -= borrowed + 1;
    if (borrowed == 0) {
      to_load_.push_back(&session);
      continue;
    }
    session.join_fence.edit() = upstream_.request_fence();
    if (!catch_up_.join_early(session)) awaiting_fence_.push_back(&session);
    const Duration heartbeat = context_.settings[setting::heartbeat];
    borrowers_.push_back({&session, context_.clock.now + context_.settings[setting::heartbeat_timeout]});
    has_new_borrowers_ = true;
    borrowers_start_at_ = std::min(borrowers_start_at_, context_.clock.now + heartbeat / 2);
  }
  if (borrowers_start_at_ == kNever || !started_.empty()) return;
  if ((expects_group_ || borrowed_.expects_more()) && !context_.clock.due(borrowers_start_at_)) return;
  borrowers_start_at_ = kNever;
  catch_up_.start_replay_for_borrowers();
}

bool FilterLoader::advance(Session& session, int& budget) {
  if (!session.is_active()) return true;
  const Outcome outcome = load(session, budget);
  if (outcome == Outcome::paced) postpone(session);
  if (outcome == Outcome::loaded) {
    // Most sessions that have no filters are new, and need not wait for the filters of others.
    if (session.changes().versions.empty())
      finish_loading(session);
    else
      indexing_.push_back({&session, filters_.last_ticket()});
  }
  return outcome != Outcome::out_of_budget;
}

FilterLoader::Outcome FilterLoader::load(Session& session, int& budget) {
  if (load_pacer_.must_wait(session, context_.clock.now)) return Outcome::paced;
  while (has_bookmark_to_read(session)) {
    if (budget <= 0) return Outcome::out_of_budget;
    if (load_pacer_.must_wait(session, context_.clock.now)) return Outcome::paced;
    Stopwatch stopwatch(context_.work_clock);
    session.diversion()->read_slice_of_bookmark();
    budget -= quotas_.charge_for_loading(session, {}, std::max(stopwatch.lap(), kLeastWorkOfABookmarkSlice));
  }
  const Selectors& selectors = session.record().selectors;
  const std::size_t already_loaded = session.changes().versions.size();
  WEIR_CHECK(session.changes().admitted == 0 && already_loaded <= selectors.size());
  FilterCompiler compiler(session.account);
  CompiledFilter compiled;
  for (auto next = selectors.after(already_loaded); next != selectors.end(); ++next) {
    if (budget <= 0 || !has_room_in_index()) return Outcome::out_of_budget;
    if (load_pacer_.must_wait(session, context_.clock.now)) return Outcome::paced;
    compiler.set_shares_entitlement(
        has_outgrown_its_room(session, selectors.size(), context_.settings[setting::memory_limit]));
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

void FilterLoader::finish_indexing() {
  for (; !indexing_.empty() && filters_.is_indexed(indexing_.front().ticket); indexing_.pop_front())
    indexed_.push_back(std::move(indexing_.front().session));
  std::erase_if(indexed_, [this](const SessionRef& session) {
    if (!session->is_active()) return true;
    if (session->progress().is_within_batch) return false;  // Its replay may be in the middle of a borrowed filter.
    finish_loading(*session);
    return true;
  });
}

void FilterLoader::finish_loading(Session& session) {
  if (session.is_borrowing()) {
    borrowed_.take_back(session);
    for (const auto& [id, version] : session.changes().versions)
      filters_.set_phase(version, FilterTable::Phase::steady);
  } else {
    request_fence(session);
  }
  crash_guard_.on_load_ended(session, /*is_finished=*/true);
  quotas_.on_loaded(session);
  // The stored cost may differ, since a session's share of the summaries depends on which filters were here before it.
  session.group->write_cost(session, {session.loaded().bytes + session.summary_share(), session.loaded().work});
  changes_.wake(session);
}

void FilterLoader::request_fence(Session& session) {
  session.join_fence.edit() = upstream_.request_fence();
  awaiting_fence_.push_back(&session);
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

SessionRef FilterLoader::last_to_join() const {
  if (!started_.empty()) return started_.back();
  if (!to_load_.empty()) return to_load_.back();
  if (!indexing_.empty() && indexing_.back().session->state == State::joining) return indexing_.back().session;
  return awaiting_fence_.empty() ? nullptr : awaiting_fence_.back();
}

/// A stream that is out of reach must not keep the others' events from the sessions that return meanwhile.
void FilterLoader::join_early_if_held_up() {
  if (std::exchange(passed_, upstream_.passed()) != upstream_.passed()) held_up_since_ = kNever;
  if (awaiting_fence_.empty()) return;
  held_up_since_ = std::min(held_up_since_, context_.clock.now);
  if (context_.clock.now - held_up_since_ < context_.settings[setting::heartbeat_timeout]) return;
  std::erase_if(awaiting_fence_, [this](const SessionRef& session) {
    return session->state != State::joining || catch_up_.join_early(*session);
  });
}

/// One replay costs about as much for many sessions as for a few, so sessions that arrive together should share one.
/// After an outage their fences pass over several seconds. The batch therefore takes in every session that starts
/// joining within `heartbeat_timeout` of the first, and ends when the last of those has joined, or has taken far too
/// long.
void FilterLoader::update_join_batch() {
  const Duration age = context_.clock.now - join_batch_->since;
  if (age < context_.settings[setting::heartbeat_timeout]) join_batch_->last = last_to_join();
  const bool is_complete = !join_batch_->last || join_batch_->last->state != State::joining;
  if (is_complete || age > 4 * context_.settings[setting::failback_delay]) join_batch_.reset();
}

}  // namespace weir
