#include "core/edge/opening/filter_loader.h"

#include <boost/container/static_vector.hpp>

#include "base/check.h"
#include "core/cluster/settings.h"

namespace weir {
namespace {

using State = Session::State;

/// Borrowing so many takes a few milliseconds.
constexpr std::ptrdiff_t kMostBorrowedInATurn = 131'072;
constexpr int kFiltersInASlice = 64;
constexpr Work kWorkOfASlice = 2000 * kFiltersInASlice;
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
  // It is owed nothing, and a client must not get the cluster's excuse by making a session.
  if (!session.logged()) session.group->load_causes().on_caught_up(session.number());
  changes_.start(session, client_has);
  catch_up_.expect(session, is_resuming);
  session.set_state(State::joining);
  started_.push_back(&session);
  context_.clock.wake_at(context_.clock.now);
}

void FilterLoader::work() {
  for (const SessionRef& session : borrowed_.work()) sessions_.redirect(*session);
  if (!awaits_index_) try_to_borrow();
  if (borrowed_.is_lending()) upstream_.note_brief_flood();
  load_some(0);  // A session that has no filters needs no time.
  finish_joining();
  if (context_.clock.housekeeping) join_early_if_held_up();
  if (join_batch_) update_join_batch();
}

void FilterLoader::load_some(int budget) {
  while (!to_load_.empty() && advance(*to_load_.front(), budget)) to_load_.pop_front();
  filters_.index_queued();
  charge_for_overruns(budget);
  for (const SessionRef& session : std::exchange(loaded_, {}))
    if (session->is_active()) finish_loading(*session);
}

void FilterLoader::try_to_borrow() {
  for (std::ptrdiff_t budget = kMostBorrowedInATurn; !started_.empty() && budget > 0; started_.pop_front()) {
    Session& session = *started_.front();
    if (session.state != State::joining) continue;
    const bool may_flood =
        upstream_.may_flood() && (upstream_.is_flooding_cheap() || !has_lost_its_site(upstream_.flows(), session));
    const bool may_borrow = may_flood && !has_bookmark_to_read(session) && session.changes().gap_filters == 0;
    const std::size_t borrowed = may_borrow ? borrowed_.lend_to(session) : 0;
    budget -= borrowed + 1;
    if (borrowed == 0) {
      to_load_.push_back(&session);
      continue;
    }
    session.join_fence.edit() = upstream_.request_fence();
    if (!catch_up_.join_early(session)) awaiting_fence_.push_back(&session);
    const Duration heartbeat = context_.settings[setting::heartbeat];
    session.left_to_load.edit().reset(
        new LeftToLoad{.filters = borrowed,
                       .charged = session.logged_cost(),
                       .logged = session.logged_cost(),
                       .load_by = context_.clock.now + context_.settings[setting::heartbeat_timeout]});
    borrowers_.push_back(&session);
    changes_.wake(session);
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
  if (outcome == Outcome::loaded) loaded_.push_back(&session);
  return outcome != Outcome::out_of_budget;
}

FilterLoader::Outcome FilterLoader::load(Session& session, int& budget) {
  if (session.changes().replaces_stored_filters()) return Outcome::loaded;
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
  for (auto next = selectors.after(already_loaded); next != selectors.end(); ++next) {
    if (budget <= 0) return Outcome::out_of_budget;
    if (load_pacer_.must_wait(session, context_.clock.now)) return Outcome::paced;
    compiler.set_shares_entitlement(
        has_outgrown_its_room(session, selectors.size(), context_.settings[setting::memory_limit]));
    if (load_filter(session, compiler, *next, budget) == kNoVersion) return Outcome::ended;
  }
  return Outcome::loaded;
}

FilterVersion FilterLoader::load_filter(Session& session, FilterCompiler& compiler, const Selectors::Item& stored,
                                        int& budget) {
  filters_.prepare_to_add();
  charge_for_overruns(budget);
  CompiledFilter compiled;
  Stopwatch stopwatch(context_.work_clock);
  const LoadMarker::Step step(filters_.load_marker(), &session);
  if (const Error error = compiler.compile(stored.selector, compiled, SelectorOrigin::stored); error.code != Code::ok) {
    context_.telemetry.notice("stored_filter_invalid", session.record().name);
    sessions_.end(session, reason_for_bad_filter(stored.id, error));
    return kNoVersion;
  }
  const FilterVersion version = changes_.add_stored_filter(session, stored.id, compiled);
  budget -= quotas_.charge_for_loading(session, compiled.cost, stopwatch.lap());
  return version;
}

void FilterLoader::charge_for_overruns(int& budget) {
  for (const auto& [session, work] : filters_.take_overruns()) budget -= quotas_.charge_for_loading(*session, {}, work);
}

void FilterLoader::postpone(Session& session) {
  // The sessions that were joining with it do not wait for it.
  if (join_batch_ && join_batch_->last == &session) join_batch_->last = nullptr;
  load_pacer_.hold(&session, context_.clock.now);
}

void FilterLoader::finish_loading(Session& session) {
  request_fence(session);
  if (session.changes().gap_filters > 0) session.set_state(State::at_gap);
  crash_guard_.on_load_ended(session, /*is_finished=*/true);
  if (session.changes().replaces_stored_filters()) {
    quotas_.count_usage();  // The filters that take their place may have their room.
  } else {
    quotas_.on_loaded(session);
    // The stored cost may differ, since a session's share of the summaries depends on which filters were here before
    // it.
    session.group->write_cost(session, {session.loaded().bytes + session.summary_share(), session.loaded().work});
  }
  changes_.wake(session);
}

// ---- Replacing borrowed filters ----

FilterLoader::Outcome FilterLoader::load_borrowed(Session& session, wire::SubscriptionId& next,
                                                  wire::SubscriptionId last, auto is_wanted, int& budget) {
  LeftToLoad& left = *session.left_to_load.edit();
  FilterCompiler compiler(session.account);
  Outcome outcome = Outcome::loaded;
  const auto visit = [&](const Selectors::Item& stored) {
    if (stored.id > last) return false;
    if (!is_wanted(stored.id)) return true;
    if (budget <= 0 || load_pacer_.must_wait(session, context_.clock.now)) {
      outcome = budget <= 0 ? Outcome::out_of_budget : Outcome::paced;
      return false;
    }
    compiler.set_shares_entitlement(has_outgrown_its_room(session, left.filters + session.changes().versions.size(),
                                                          context_.settings[setting::memory_limit]));
    const FilterVersion version = load_filter(session, compiler, stored, budget);
    if (version == kNoVersion) {
      outcome = Outcome::ended;
      return false;
    }
    borrowed_.take_back(session, stored.id);
    --left.filters;
    left.logged -= filters_.cost_to_log(version);
    quotas_.on_borrowed_loaded(session, filters_.cost(version), left.charged);
    return true;
  };
  next = session.record().selectors.visit_from(next, visit).value_or(next);
  return outcome;
}

FilterLoader::Outcome FilterLoader::load_those_to_change(Session& session, int& budget) {
  if (session.is_borrowing()) {
    const SessionChanges& changes = session.changes();
    const std::size_t end = std::min<std::size_t>(changes.pending.size(), changes.admitted + kFiltersInASlice);
    const BackupIndex::Filters& lent = borrowed_.lent_to(session);
    boost::container::static_vector<wire::SubscriptionId, kFiltersInASlice> ids;
    for (std::size_t at = changes.admitted; at < end; ++at)
      if (lent.contains(changes.pending[at]->id)) ids.push_back(changes.pending[at]->id);
    std::ranges::sort(ids);
    if (!ids.empty()) {
      const auto is_wanted = [&](wire::SubscriptionId id) { return std::ranges::binary_search(ids, id); };
      wire::SubscriptionId next = ids.front();
      const Outcome outcome = load_borrowed(session, next, ids.back(), is_wanted, budget);
      if (outcome != Outcome::loaded) return outcome;
    }
    session.left_to_load.edit()->spared_by_changes = changes.answered + end;
  }
  changes_.resume_admitting(&session);
  context_.clock.wake_at(context_.clock.now);
  return Outcome::loaded;
}

/// Just after a takeover the replay, and then the changes that have piled up, need all the time that there is.
FilterLoader::Outcome FilterLoader::load_the_rest(Session& session, int& budget) {
  if (context_.clock.now < session.left_to_load()->load_by) return Outcome::paced;
  const BackupIndex::Filters& lent = borrowed_.lent_to(session);
  const Outcome outcome = load_borrowed(
      session, session.left_to_load.edit()->first_id, std::numeric_limits<wire::SubscriptionId>::max(),
      [&](wire::SubscriptionId id) { return lent.contains(id); }, budget);
  if (outcome == Outcome::loaded) finish_borrowing(session);
  return outcome;
}

void FilterLoader::finish_borrowing(Session& session) {
  const std::unique_ptr<LeftToLoad> left = std::move(session.left_to_load.edit());
  WEIR_CHECK(left->filters == 0);
  borrowed_.take_back(session);
  quotas_.on_borrowing_ended(session, left->charged);
  Cost cost = session.logged_cost();
  cost -= left->logged;
  session.group->write_cost(session, cost);
}

/// A replay that is within a batch may be in the middle of a borrowed filter.
bool FilterLoader::load_slice_of(std::deque<SessionRef>& queue, int budget, auto load_borrower) {
  constexpr std::size_t kMostVisited = 256;
  const auto must_wait = [this](const Session& session) {
    if (!session.is_borrowing()) return false;
    return session.progress().is_within_batch ||
           (session.state != State::live && context_.clock.now < session.left_to_load()->load_by);
  };
  if (queue.empty()) return false;
  for (std::size_t visits = std::min(queue.size(), kMostVisited); visits > 0 && budget > 0; --visits) {
    const SessionRef session = queue.front();
    Outcome outcome = Outcome::ended;
    if (session->is_active()) outcome = must_wait(*session) ? Outcome::paced : load_borrower(*session, budget);
    if (outcome == Outcome::out_of_budget) break;
    queue.pop_front();
    if (outcome == Outcome::paced) queue.push_back(session);
  }
  filters_.index_queued();
  charge_for_overruns(budget);
  // Poll: no event tells us when a session's replay or its tenant's share allows more.
  if (!queue.empty()) context_.clock.wake_at(context_.clock.now + (budget > 0 ? waits::round : Duration{}));
  return budget <= 0;
}

bool FilterLoader::load_for_changes(int budget) {
  return load_slice_of(changes_.awaiting_filters(), budget, std::bind_front(&FilterLoader::load_those_to_change, this));
}

bool FilterLoader::replace_borrowed(int budget) {
  return load_slice_of(borrowers_, budget, std::bind_front(&FilterLoader::load_the_rest, this));
}

void FilterLoader::load(SpareTime& time) {
  while (!changes_.awaiting_filters().empty() && time.is_left() && load_for_changes(kFiltersInASlice))
    time.spend(kWorkOfASlice);
  while (!to_load_.empty() && time.is_left()) {
    load_some(kFiltersInASlice);
    time.spend(kWorkOfASlice);
    context_.clock.wake_at(context_.clock.now);  // The next turn takes the changes of those that have been loaded.
  }
}

bool FilterLoader::replace_borrowed(SpareTime& time) {
  const bool has_more = replace_borrowed(kFiltersInASlice);
  if (has_more) time.spend(kWorkOfASlice);
  return has_more;
}

// ---- Joining ----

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
