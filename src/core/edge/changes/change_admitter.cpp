#include "core/edge/changes/change_admitter.h"

#include "base/check.h"
#include "base/pipelined.h"
#include "core/edge/changes/stream_queries.h"
#include "core/edge/sessions/metrics.h"

namespace weir {
namespace {

/// The cache misses of so many sessions overlap.
constexpr std::size_t kMostRuns = 32, kMostChangesInAPass = 96;
/// A pass ends once its filters have taken so long to compile, or would by their estimates take so long to load.
constexpr Work kMostWorkOfAPass = 250'000;

std::span<const ChangePtr> to_be_admitted(const Session& session) {
  const SessionChanges& changes = session.changes();
  std::size_t end = changes.pending.size();
  if (session.is_borrowing())
    end = std::max(session.left_to_load()->spared_by_changes, changes.answered) - changes.answered;
  return {changes.pending.data() + changes.admitted, end - changes.admitted};
}

bool needs_a_worker(const Change& change) {
  return change.needs_compiling() && ChangeAdmitter::is_long(change.selector);
}

}  // namespace

void ChangeAdmitter::Compiled::clear() {
  constexpr std::size_t kFewKeys = 64;
  filter = {};
  error.reset();
  if (keys.hashes.capacity() > kFewKeys) keys = {};
}

ChangeAdmitter::ChangeAdmitter(Context& context, Upstream& upstream, FilterTable& filters, QuotaKeeper& quotas,
                               LoadPacer& load_pacer)
    : context_(context),
      upstream_(upstream),
      filters_(filters),
      quotas_(quotas),
      load_pacer_(load_pacer),
      results_(kMostChangesInAPass) {}

void ChangeAdmitter::work(SpareTime& time) {
  std::erase_if(awaiting_reservation_, [this](const auto& waiting) {
    const auto& [session, round] = waiting;
    if (session->account->reservation.round() == round) return false;
    to_admit_.push(session);
    return true;
  });
  while ((!runs_.empty() || !to_admit_.empty()) && time.is_left()) {
    gather_runs();
    const std::size_t compiled = runs_.empty() ? 0 : context_.unlocked([this] { return compile_runs(); });
    time.spend(admit(std::span(runs_).first(compiled)));
    runs_.erase(runs_.begin(), runs_.begin() + compiled);
  }
  // Only one is admitted in a turn, so it needs no spare time. The end of its job brings a turn.
  start_long_selector();
  if (!long_selector_ || !long_selector_->job->is_done()) return;
  Run run{long_selector_->session, {&long_selector_->result, 1}};
  time.spend(admit({&run, 1}));
  long_selector_.reset();
  context_.clock.wake_at(context_.clock.now);
}

void ChangeAdmitter::gather_runs() {
  while (runs_.size() < kMostRuns && !to_admit_.empty()) runs_.push_back({to_admit_.pop()});
  for_each_pipelined(
      runs_, [](const Run& run) { run.session->prefetch(); }, [](const Run& run) { run.session->prefetch_pending(); },
      [](const Run& run) { run.session->prefetch_changes(run.session->changes().admitted); });
  std::erase_if(runs_, [this](const Run& run) {
    if (!may_compile(*run.session)) return true;
    if (!needs_a_worker(*to_be_admitted(*run.session).front())) return false;
    with_long_selectors_.push(run.session);
    return true;
  });
  for (Run& run : runs_) {
    const std::span<const ChangePtr> next = to_be_admitted(*run.session);
    // Sessions take turns at a small allowance.
    const bool is_pacing = next.size() > 1 && run.session->group->reserve_allowance().is_pacing();
    run.most = is_pacing ? 1 : std::min(next.size(), kMostChangesInAPass / runs_.size());
    for (const ChangePtr& change : next.first(run.most)) {
      change->prefetch_selector();
      run.session->changes().versions.prefetch(change->id);
    }
    filters_.take_unused_filters(run.most, to_free_);
  }
  for (const Filter& filter : to_free_) filter.prefetch_references();
}

bool ChangeAdmitter::may_compile(Session& session) {
  SessionChanges& changes = changes_of(session);
  changes.is_on_its_way = false;
  if (!session.is_active() || !session.has_its_filters() || changes.admitted == changes.pending.size()) return false;
  if (to_be_admitted(session).empty()) {
    changes.is_on_its_way = true;  // It comes back through resume().
    awaiting_filters_.push_back(&session);
    return false;
  }
  if (load_pacer_.must_wait(session, context_.clock.now)) {
    changes.is_on_its_way = true;  // It comes back through resume().
    load_pacer_.hold(&session, context_.clock.now);
    return false;
  }
  if (!has_allowance(session)) return false;
  changes.is_on_its_way = true;
  return true;
}

bool ChangeAdmitter::has_allowance(Session& session) {
  SessionChanges& changes = changes_of(session);
  const ReserveAllowance& allowance = session.group->reserve_allowance();
  if (!StreamQueries::has_room_for_a_change(session)) return false;  // It is queued when those are acknowledged.
  if (allowance.allows_change()) return true;
  changes.is_on_its_way = true;  // It comes back through do_housekeeping().
  awaiting_allowance_.push_back(&session);
  return false;
}

void ChangeAdmitter::compile(const FilterCompiler& compiler, Bytes selector, Compiled& result) {
  if (Error error = compiler.compile(selector, result); error.code != Code::ok)
    result.error = std::make_unique<Error>(std::move(error));
}

std::size_t ChangeAdmitter::compile_runs() {
  Stopwatch stopwatch(context_.work_clock);
  std::size_t done = 0, changes = 0;
  for (Work work = 0; done < runs_.size() && work < kMostWorkOfAPass; ++done) {
    Run& run = runs_[done];
    const Session& session = *run.session;
    const FilterCompiler compiler(session.account);
    const std::size_t first = changes;
    for (const ChangePtr& change : to_be_admitted(session).first(run.most)) {
      if (work >= kMostWorkOfAPass || needs_a_worker(*change)) break;
      if (!to_free_.empty()) to_free_.pop_back();
      Compiled& result = results_[changes++];
      result.cost = cost_of_text(0);
      result.text_bytes = 0;
      const LoadMarker::Step step(filters_.load_marker(), &session);
      if (change->needs_compiling()) compile(compiler, change->selector, result);
      result.work = stopwatch.lap();
      work += std::max(result.work, result.cost.work_to_load());
    }
    run.results = std::span(results_).subspan(first, changes - first);
  }
  to_free_.clear();
  return done;
}

void ChangeAdmitter::start_long_selector() {
  while (!long_selector_ && !with_long_selectors_.empty()) {
    const SessionRef session = with_long_selectors_.pop();
    if (!may_compile(*session)) continue;
    LongSelector& selector = long_selector_.emplace(
        LongSelector{session, FilterCompiler(session->account), to_be_admitted(*session).front()->selector});
    selector.job = context_.workers.start(Workers::Priority::background, 1, [&](std::size_t, Worker worker) {
      const LoadMarker::Step step(filters_.load_marker(worker.index), selector.session.get());
      Stopwatch stopwatch(worker.clock);
      compile(selector.compiler, selector.text, selector.result);
      selector.result.work = stopwatch.lap();
    });
  }
}

/// A tenant pays for what was compiled, even if its session has ended or the change has to wait.
Work ChangeAdmitter::admit(std::span<Run> runs) {
  const auto for_each_change = [](const Run& run, auto visit) {
    if (!run.session->is_active()) return;
    for (std::size_t at = 0; at < run.results.size(); ++at) {
      const Change& change = *to_be_admitted(*run.session)[at];
      visit(change, run.results[at], run.session->changes().versions.get(change.id));
    }
  };
  const auto prefetch_versions = [&](const Run& run) {
    for_each_change(run, [&](const Change&, const Compiled&, FilterVersion current) { filters_.prefetch(current); });
  };
  const auto prefetch_counts = [&](const Run& run) {
    for_each_change(run, [&](const Change& change, const Compiled& compiled, FilterVersion current) {
      if (change.needs_compiling()) filters_.prefetch_counts(compiled, current);
    });
  };
  Work estimated = 0;
  const auto admit_run = [&](const Run& run) {
    Session& session = *run.session;
    for (const Compiled& compiled : run.results) {
      quotas_.charge_for_loading(session, compiled.cost, compiled.work);
      estimated += std::max(compiled.cost.work_to_load(), compiled.work);
    }
    changes_of(session).is_on_its_way = false;
    if (session.is_active() && has_allowance(session)) admit(session, run.results);
    for (Compiled& compiled : run.results) compiled.clear();
  };
  std::size_t changes = 0;
  for (const Run& run : runs) changes += run.results.size();
  filters_.prefetch_for_adding(changes);
  for_each_pipelined(runs, prefetch_versions, prefetch_counts, admit_run);
  filters_.index_queued();
  for (const auto& [session, work] : filters_.take_overruns()) quotas_.charge_for_loading(*session, {}, work);
  // Otherwise the fence brings the turn for the next step.
  if (changes > 0 && last_fence_ <= upstream_.passed()) context_.clock.wake_at(context_.clock.now);
  return estimated;
}

void ChangeAdmitter::admit(Session& session, std::span<Compiled> results) {
  SessionChanges& changes = changes_of(session);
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
    change.is_fit_for_a_full_disk = allowance.lacks_room();
    allowance.charge_change(change.bytes_to_log());
    changes.admitted_bytes += change.bytes_to_log();
    ++changes.admitted;
    ++context_.telemetry.counters[metric::changes];
    context_.telemetry.timings[metric::change_admitted].record(context_.clock.now - change.arrived);
  }
  if (context_.settings.planted.acknowledge_covered_change_locally) admitted_.push_front({0, &session});
  admitted_.push_back({last_fence_, &session});
  queue(session);
}

bool ChangeAdmitter::admit(Session& session, Change& change, Compiled& compiled) {
  const PlantedBugs& planted = context_.settings.planted;
  const bool is_covered = change.op == wire::Op::unsubscribe;
  change.fence = planted.acknowledge_covered_change_locally && is_covered ? 0 : upstream_.request_fence(change.fence);
  last_fence_ = std::max(last_fence_, change.fence);
  if (change.refusal) return true;

  SessionChanges& changes = changes_of(session);
  const FilterVersion current = changes.versions.get(change.id);
  const bool exists = current != kNoVersion;
  const auto refuse = [&](Code code, const char* why) {
    change.refuse({code, "subscription " + std::to_string(change.id) + why});
    return true;
  };
  // A change that has waited comes here a second time, when it is no longer an `ensure`.
  change.has_found_id |= change.op == wire::Op::ensure && exists;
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
  for (SessionRef& session : std::exchange(awaiting_allowance_, {})) to_admit_.push(std::move(session));
  for (SessionRef& session : std::exchange(awaiting_room_, {})) {
    if (!session->is_active()) continue;
    if (session->group->log().is_disk_nearly_full()) {
      awaiting_room_.push_back(std::move(session));
      continue;
    }
    to_admit_.push(std::move(session));
    context_.clock.wake_at(context_.clock.now);
  }
}

}  // namespace weir
