#include "core/edge/changes/change_admitter.h"

#include "base/check.h"
#include "base/pipelined.h"
#include "core/edge/changes/stream_queries.h"
#include "core/edge/sessions/metrics.h"

namespace weir {
namespace {

/// Nothing more is compiled while the index has this much work waiting. It is that of two long rounds in a burst.
constexpr Work kMostBacklogOfIndex = 24'000'000;

/// Calls `visit` with the first few changes of the run, and their results.
template <class Visit>
void for_first_changes(CompileJobs::Batch& batch, const CompileJobs::Run& run, Visit visit) {
  if (!run.session->is_active()) return;
  const Session::Changes& changes = run.session->changes();
  const std::span<const CompileJobs::Compiled> results = batch.results_of(run);
  for (std::size_t at = 0; at < std::min(results.size(), Session::kChangesPrefetched); ++at)
    visit(*changes.pending[changes.admitted + at], results[at]);
}

}  // namespace

ChangeAdmitter::ChangeAdmitter(Context& context, Upstream& upstream, FilterTable& filters, QuotaKeeper& quotas,
                               LoadPacer& load_pacer)
    : context_(context), upstream_(upstream), filters_(filters), quotas_(quotas), load_pacer_(load_pacer) {}

/// The end of a job, or of an update to the index, brings the turn in which the queues move on.
void ChangeAdmitter::work(int& budget) {
  for (const auto& [session, work] : filters_.take_overruns()) quotas_.charge_for_loading(*session, {}, work);
  std::erase_if(awaiting_reservation_, [this](const auto& waiting) {
    const auto& [session, round] = waiting;
    if (session->account->reservation.round() == round) return false;
    to_admit_.push_back(session);
    return true;
  });
  while (budget > 0) {
    if (CompileJobs::Batch* batch = compile_jobs_.take_finished()) {
      admit(*batch, budget);
      continue;
    }
    if (filters_.backlog_of_index() > kMostBacklogOfIndex) return;
    if (start_compiling(to_admit_, /*may_be_long=*/false)) continue;
    if (!start_compiling(with_long_selectors_, /*may_be_long=*/true)) return;
  }
  context_.clock.wake_at(context_.clock.now);
}

bool ChangeAdmitter::start_compiling(std::deque<SessionRef>& queue, bool may_be_long) {
  if (queue.empty() || !compile_jobs_.has_room(may_be_long)) return false;
  while (!queue.empty() && !compile_jobs_.is_next_full()) {
    if (queue.size() > 12) {
      queue[12]->prefetch();
      queue[6]->prefetch_changes(queue[6]->changes().admitted);
    }
    SessionRef session = std::move(queue.front());
    queue.pop_front();
    offer_for_compiling(std::move(session), may_be_long);
  }
  return compile_jobs_.start();
}

void ChangeAdmitter::offer_for_compiling(SessionRef session, bool may_be_long) {
  Session::Changes& changes = changes_of(*session);
  changes.is_on_its_way = false;
  if (!session->is_active() || !session->is_loaded() || changes.admitted == changes.pending.size()) return;
  if (load_pacer_.must_wait(*session, context_.clock.now)) {
    changes.is_on_its_way = true;  // It comes back through resume().
    return load_pacer_.hold(std::move(session), context_.clock.now);
  }
  if (!has_allowance(*session)) return;
  changes.is_on_its_way = true;
  const std::span<const ChangePtr> next = first_pending(*session, changes.pending.size()).subspan(changes.admitted);
  if (CompileJobs::is_long(next.front()->selector) && !may_be_long)
    return with_long_selectors_.push_back(std::move(session));
  // Sessions take turns at a small allowance.
  const bool is_pacing = next.size() > 1 && session->group->reserve_allowance().is_pacing();
  compile_jobs_.add(std::move(session), is_pacing ? next.first(1) : next);
}

bool ChangeAdmitter::has_allowance(Session& session) {
  Session::Changes& changes = changes_of(session);
  const ReserveAllowance& allowance = session.group->reserve_allowance();
  if (!StreamQueries::has_room_for_a_change(session)) return false;  // It is queued when those are acknowledged.
  if (allowance.allows_change()) return true;
  changes.is_on_its_way = true;  // It comes back through do_housekeeping().
  awaiting_allowance_.push_back(&session);
  return false;
}

/// A tenant pays for what was compiled, even if its session has ended or the change has to wait.
void ChangeAdmitter::admit(CompileJobs::Batch& batch, int& budget) {
  using Run = CompileJobs::Run;
  const auto prefetch_session = [](const Run& run) { run.session->prefetch(); };
  const auto prefetch_changes = [&](const Run& run) {
    for_first_changes(batch, run, [](const Change& change, const Compiled& compiled) {
      prefetch(&change, sizeof change);
      prefetch_to_write(&compiled, sizeof compiled);
    });
  };
  const auto prefetch_subscriptions = [&](const Run& run) {
    for_first_changes(batch, run, [&](const Change& change, const Compiled& compiled) {
      run.session->changes().versions.prefetch(change.id);
      compiled.filter.prefetch_references();
      prefetch(compiled.keys.hashes.data());
    });
  };
  const auto prefetch_versions = [&](const Run& run) {
    for_first_changes(batch, run, [&](const Change& change, const Compiled&) {
      filters_.prefetch(run.session->changes().versions.get(change.id));
    });
  };
  const auto prefetch_counts = [&](const Run& run) {
    for_first_changes(batch, run, [&](const Change& change, const Compiled& compiled) {
      if (change.needs_compiling()) filters_.prefetch_counts(compiled, run.session->changes().versions.get(change.id));
    });
  };
  std::vector<SessionRef> sessions;
  sessions.reserve(batch.runs().size());
  const auto admit_run = [&](const Run& run) {
    const std::span<Compiled> results = batch.results_of(run);
    for (const Compiled& compiled : results)
      budget -= quotas_.charge_for_loading(*run.session, compiled.cost, compiled.work) + compiled.text_bytes / 256;
    changes_of(*run.session).is_on_its_way = false;
    if (!run.session->is_active() || !has_allowance(*run.session)) return;
    admit(*run.session, results);
    if (!results.empty()) sessions.push_back(run.session);
  };
  filters_.prefetch_for_adding(batch.results().size());
  for_each_pipelined(batch.runs(), prefetch_session, prefetch_changes, prefetch_subscriptions, prefetch_versions,
                     prefetch_counts, admit_run);
  if (sessions.empty()) return;
  if (context_.settings.planted.acknowledge_covered_change_locally) admitted_.push_front({.sessions = sessions});
  admitted_.push_back({last_fence_, filters_.last_ticket(), std::move(sessions)});
  // Otherwise the fence brings the turn for the next step.
  if (last_fence_ <= upstream_.passed()) context_.clock.wake_at(context_.clock.now);
}

void ChangeAdmitter::admit(Session& session, std::span<Compiled> results) {
  Session::Changes& changes = changes_of(session);
  WEIR_CHECK(changes.admitted + results.size() <= changes.pending.size());
  ReserveAllowance& allowance = session.group->reserve_allowance();
  for (Compiled& compiled : results) {
    if (!StreamQueries::has_room_for_a_change(session)) break;
    Change& change = *changes.pending[changes.admitted];
    filters_.prepare_to_add();
    if (!admit(session, change, compiled)) {
      changes.is_on_its_way = true;
      break;
    }
    change.index_ticket = filters_.last_ticket();
    change.is_fit_for_a_full_disk = allowance.lacks_room();
    allowance.charge_change(change.bytes_to_log());
    changes.admitted_bytes += change.bytes_to_log();
    ++changes.admitted;
    ++context_.telemetry.counters[metric::changes];
    context_.telemetry.timings[metric::change_admitted].record(context_.clock.now - change.arrived);
  }
  queue(session);
}

bool ChangeAdmitter::admit(Session& session, Change& change, Compiled& compiled) {
  const PlantedBugs& planted = context_.settings.planted;
  const bool is_covered = change.op == wire::Op::unsubscribe;
  change.fence = planted.acknowledge_covered_change_locally && is_covered ? 0 : upstream_.request_fence(change.fence);
  last_fence_ = std::max(last_fence_, change.fence);
  if (change.refusal) return true;

  Session::Changes& changes = changes_of(session);
  const Version current = changes.versions.get(change.id);
  const bool exists = current != kNoVersion;
  const auto refuse = [&](Code code, const char* why) {
    change.refuse({code, "subscription " + std::to_string(change.id) + why});
    return true;
  };
  // A change that has waited comes here a second time, when it is no longer an `ensure`.
  change.has_found_id |= change.op == wire::Op::ensure && exists && session.options.takes_existed;
  if (change.op == wire::Op::ensure) change.op = exists ? wire::Op::modify : wire::Op::subscribe;
  if (change.op > wire::Op::unsubscribe) return refuse(Code::invalid_request, " was sent an unknown operation");
  if (change.op == wire::Op::subscribe && exists) return refuse(Code::duplicate_subscription, " already exists");
  if (change.op != wire::Op::subscribe && !exists) return refuse(Code::unknown_subscription, " does not exist");
  if (change.wants_leaves && !session.options.takes_leaves)
    return refuse(Code::invalid_request, " asks for leaves, but the session was not opened to take them");
  if (compiled.error) {
    change.refusal = std::move(compiled.error);
    return true;
  }

  if (change.op == wire::Op::unsubscribe) {
    ++changes.unsaved_removals;
  } else {
    const LoadMarker::Step step(filters_.load_marker(), &session);
    if (quotas_.lacks_disk_room(session, compiled, current)) {
      awaiting_room_.push_back(&session);
      session.group->reserve_allowance().note_room_awaited();
      context_.telemetry.notice("change_awaits_room", session.name);
      return false;
    }
    Error error = quotas_.charge(session, change, compiled, current);
    if (error.code == Code::unavailable) {
      if (!change.is_held_up)
        for (const ChangePtr& held : first_pending(session, changes.pending.size()).subspan(changes.admitted))
          quotas_.note_held_up(session, *held);
      awaiting_reservation_.emplace_back(&session, session.account->reservation.round());
      return false;
    }
    if (error.code != Code::ok) {
      change.refuse(std::move(error));
      return true;
    }
    if (!exists && changes.unsaved_removals > 0) --changes.unsaved_removals;
    if (change.wants_snapshot) changes.snapshot_filters.push_back(compiled.filter);
    change.adds = filters_.add(session, change.id, compiled, current);
    change.cost_growth = filters_.cost_to_log(change.adds);
    changes.record_growth += change.record_growth;
  }
  changes.versions.set(change.id, change.adds);
  change.replaces = current;
  if (exists) change.cost_growth -= filters_.cost_to_log(current);
  if (planted.narrow_before_swap && exists) filters_.remove_from_summary(current);
  return true;
}

/// No event tells us when a disk has room again, so the sessions that wait for it are polled.
/// They wait until the reserve is whole. Otherwise they would take every byte that is freed for the sake of trimming.
void ChangeAdmitter::do_housekeeping() {
  if (!awaiting_allowance_.empty()) context_.clock.wake_at(context_.clock.now);
  for (SessionRef& session : std::exchange(awaiting_allowance_, {})) to_admit_.push_back(std::move(session));
  for (SessionRef& session : std::exchange(awaiting_room_, {})) {
    if (!session->is_active()) continue;
    if (session->group->log().is_disk_nearly_full()) {
      awaiting_room_.push_back(std::move(session));
      continue;
    }
    to_admit_.push_back(std::move(session));
    context_.clock.wake_at(context_.clock.now);
  }
}

}  // namespace weir
