// Most of a change's time would go in cache misses, so each step first prefetches for many changes together. Each such
// loop follows one pointer for all of them, and asks for what the next loop will need.

#include "core/edge/changes/change_pipeline.h"

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/edge/sessions/metrics.h"

namespace weir {
namespace {

using Phase = FilterTable::Phase;
using State = Session::State;

/// No more than this many changes are prefetched at once.
constexpr std::size_t kMostArrivals = 256;
constexpr std::uint32_t kFetchedOfASession = 4;
constexpr std::size_t kArrivalsWorthTaking = 128;
/// No change gets further before the next fence leaves, so admissions are spaced nearly as far as those.
constexpr std::size_t kWritesOfAnAdmission = 64;
/// Nothing more is compiled while the index has this much work waiting.
constexpr Work kMostBacklogOfIndex = 8'000'000;
/// Changes are kept for later use, unless there are this many or they have more memory than this.
constexpr std::size_t kMostSpareChanges = 2048, kMostBytesOfASpareChange = 2048;
/// A session that stops with more pending changes leaves them to be freed later, since a tenant may have millions.
constexpr std::size_t kMostDroppedAtOnce = 64, kMostFreedInATurn = 32'768;
/// Opening so many changes takes about a millisecond.
constexpr int kMostOpenedAtOnce = 4096;
/// A session that is behind must then be summarised again for its replay.
constexpr int kWeightOfAChangeBehind = 7;
constexpr std::size_t kMostChangesInABatch = 256;
/// A batch is logged in one entry, which has to fit in a frame.
constexpr std::size_t kMostBytesInABatch = 1 << 20;
/// A record keeps each refusal until the client has heard it. A batch adds about this many bytes of them at most, and
/// once the record has as many, the next batch waits for a checkpoint that proves that they were heard.
constexpr std::size_t kMostRefusalBytes = 16 << 10;

std::span<const ChangeRef> first_pending(const Session& session, std::size_t count) {
  return {session.changes().pending.data(), count};
}

/// Nobody is charged for that memory, so only a little is kept for the next change.
void drop_compiled(Change& change) {
  constexpr std::size_t kFewKeys = 64;
  change.compiled.filter = {};
  if (change.compiled.keys.hashes.capacity() > kFewKeys) change.compiled.keys = {};
}

std::size_t refusal_bytes(const std::string& message) { return sizeof(Refusal) + message.size(); }

bool must_prove_refusals_heard(const Session& session) {
  return session.changes().unheard_refusal_bytes >= kMostRefusalBytes;
}

/// Opening a session says which answers the client has, so one that is slow to confirm is asked to open it again.
/// One that has events to confirm is left alone. It must confirm those anyway, and it would count as absent until it
/// had read them all and found the redirect.
void redirect_those_slow_to_prove(SessionRegistry& sessions, Instant now) {
  constexpr Duration kPatience = 5s;
  std::vector<SessionRef> slow;
  for (const auto& [id, connection] : sessions.connections()) {
    const auto& unconfirmed = connection.checkpoints().unconfirmed;
    if (unconfirmed.empty() || now - unconfirmed.front().sent_at < kPatience) continue;
    if (unconfirmed.front().number <= connection.checkpoints().last_after_events) continue;
    for (const auto& [channel, session] : connection.sessions())
      if (session->batch_size() && must_prove_refusals_heard(*session)) slow.push_back(session);
  }
  for (const SessionRef& session : slow) sessions.redirect(*session);
}

/// A tenant is charged for the changes and subscriptions that it has, so the room of those that it had is given back.
void release_spare_room(Session::Changes& changes) {
  constexpr std::size_t kFewBuckets = 64, kFewChanges = 16;
  if (changes.pending.capacity() > kFewChanges + 4 * changes.pending.size()) changes.pending.shrink_to_fit();
  if (changes.versions.bucket_count() > kFewBuckets + 8 * changes.versions.size()) changes.versions.rehash(0);
}

}  // namespace

ChangePipeline::ChangePipeline(Context& context, Network& network, Upstream& upstream, SessionRegistry& sessions,
                               Dispatcher& dispatcher, LiveOffsets& offsets, Checkpoints& checkpoints,
                               CatchUp& catch_up, QuotaKeeper& quotas, LoadPacer& load_pacer)
    : context_(context),
      network_(network),
      upstream_(upstream),
      sessions_(sessions),
      filters_(dispatcher.filters()),
      sweeper_(dispatcher.sweeper()),
      writer_(dispatcher.writer()),
      offsets_(offsets),
      checkpoints_(checkpoints),
      catch_up_(catch_up),
      quotas_(quotas),
      load_pacer_(load_pacer),
      arrivals_linger_(context.settings[setting::linger]),
      compile_jobs_(context.workers, filters_.load_markers()) {}

// ---- A session's beginning and end ----

void ChangePipeline::start(Session& session, std::uint64_t client_has) {
  Session::Changes& changes = session.changes.edit();
  WEIR_CHECK(changes.pending.empty() && changes.versions.empty());
  const Outcomes& outcomes = session.record().outcomes;
  outcomes.answer(network_.output(session.connection->id), session.channel, client_has, outcomes.taken);
  if (!outcomes.refusals.empty()) checkpoints_.note_refusal(session);
  for (const Refusal& refusal : outcomes.refusals)
    if (refusal.last > client_has) changes.unheard_refusal_bytes += refusal_bytes(refusal.message);
  changes.answered = outcomes.taken;
  changes.client_has = std::min(client_has, outcomes.taken);
}

void ChangePipeline::add_stored_filter(Session& session, wire::SubscriptionId id, CompiledFilter& compiled) {
  const Version version = session.changes.edit().versions[id] = filters_.add(session, id, compiled);
  if (!session.is_borrowing()) filters_.set_phase(version, Phase::steady);
}

void ChangePipeline::close_gracefully(Session& session) {
  session.changes.edit().wants_to_close = true;
  wake(session);
}

void ChangePipeline::close_if_finished(Session& session) {
  if (!session.is_active() || !session.changes().wants_to_close || !session.changes().pending.empty()) return;
  if (session.progress().is_ahead_of_sent) return;  // No offsets yet describe all that the client has been sent.
  const OffsetVector last = offsets_.reached(session);
  sessions_.stop(session);
  checkpoints_.add(session, CheckpointItem::Kind::close, last);
}

/// A session that has met a gap makes no more changes and cannot close, since either answer would say that nothing was
/// missing. The fence brings every event that was acknowledged by now, and the session ends once it has those.
void ChangePipeline::end_after_gap(Session& session) {
  Session::Changes& changes = session.changes.edit();
  if (!changes.last_fence) changes.last_fence = upstream_.request_fence();
  const OffsetVector last = catch_up_.check_barrier(session, changes.last_fence);
  if (!last) return;
  sessions_.stop(session);
  checkpoints_.add(session, CheckpointItem::Kind::gap, last);
}

void ChangePipeline::on_stopping(Session& session) {
  Session::Changes& changes = session.changes.edit();
  std::vector<Version> versions;
  versions.reserve(changes.versions.size() + changes.admitted);
  for (const auto& [id, version] : changes.versions) versions.push_back(version);
  for (const ChangeRef& change : first_pending(session, changes.admitted))
    if (change->replaces != kNoVersion) versions.push_back(change->replaces);
  sweeper_.retire_all(session, std::move(versions));
  changes.versions.clear();
  if (changes.pending.size() > kMostDroppedAtOnce) {
    dropped_.push_back(std::move(changes.pending));
    context_.clock.wake_at(context_.clock.now);
  }
  changes.pending.clear();
  release_spare_room(changes);
  changes.admitted = 0;
  changes.record_growth = changes.admitted_bytes = 0;
  session.batch_size.edit() = 0;
}

void ChangePipeline::free_dropped() {
  for (std::size_t freed = 0; !dropped_.empty() && freed < kMostFreedInATurn; dropped_.pop_back())
    freed += dropped_.back().size();
  if (!dropped_.empty()) context_.clock.wake_at(context_.clock.now);
}

// ---- Step 1: receive ----

ChangeRef ChangePipeline::make_change() {
  if (spare_.empty()) return new Change;
  ChangeRef change = std::move(spare_.back());
  spare_.pop_back();
  // A worker has written to these since they were last used, and their texts can be found only once they are here.
  if (spare_.size() > 4) {
    prefetch_to_write(spare_.rbegin()[4].get(), sizeof(Change));
    prefetch_to_write(spare_.rbegin()[1]->selector.data(), std::min<std::size_t>(change->selector.capacity(), 256));
  }
  return change;
}

void ChangePipeline::recycle(ChangeRef change) {
  if (spare_.size() == kMostSpareChanges || change->bytes_held() > kMostBytesOfASpareChange) return;
  if (change->use_count() > 1 || change->error.code != Code::ok) return;
  change->reservation = {};
  change->adds = change->replaces = kNoVersion;
  change->record_growth = 0;
  change->cost_added = change->cost_replaced = {};
  spare_.push_back(std::move(change));
}

void ChangePipeline::receive(ChannelKey channel_key, const wire::Change& request) {
  ChangeRef change = make_change();
  change->op = request.op;
  change->id = request.id;
  change->arrived = context_.clock.now;
  // One byte too many is enough for the parser to refuse the selector, so the rest need not be kept.
  change->selector = request.selector.substr(0, kMaxTranslatedBytes + 1);
  // A long selector is counted against its tenant as soon as it arrives.
  const bool is_long = CompileJobs::is_long(*change);
  arrivals_.push_back({channel_key, request.number, request.answered, std::move(change)});
  if (arrivals_.size() == kMostArrivals || is_long) take_arrivals();
}

void ChangePipeline::take_arrivals() {
  for (Arrival& arrival : arrivals_) arrival.session = sessions_.find(arrival.channel_key);
  for (Arrival& arrival : arrivals_)
    if (arrival.session) arrival.session->prefetch();
  for (Arrival& arrival : arrivals_)
    if (arrival.session && arrival.session->is_active()) take(*arrival.session, arrival);
  arrivals_.clear();
}

void ChangePipeline::take(Session& session, Arrival& arrival) {
  Session::Changes& changes = session.changes.edit();
  if (session.state == State::opening || arrival.number != changes.answered + changes.pending.size() + 1 ||
      arrival.answered > changes.answered || arrival.number - arrival.answered > wire::kMaxUnansweredChanges)
    return sessions_.end(session, {Code::protocol_error, "changes were sent out of turn"});
  changes.client_has = std::max(changes.client_has, arrival.answered);
  // An open batch keeps the figure that it was opened with, since that says what its confirmation proves.
  if (changes.client_has == changes.answered && !session.batch_size()) changes.unheard_refusal_bytes = 0;
  if (Error error = quotas_.reserve(session, *arrival.change); error.code != Code::ok)
    return sessions_.end(session, std::move(error));
  changes.pending.push_back(std::move(arrival.change));
  queue_to_admit(session);
}

// ---- Step 2: admit ----

void ChangePipeline::queue_to_admit(Session& session) {
  Session::Changes& changes = session.changes.edit();
  if (changes.admitted == changes.pending.size() || changes.is_on_its_way) return;
  changes.is_on_its_way = true;
  to_admit_.push_back(&session);
}

void ChangePipeline::admit(int& budget) {
  if (!arrivals_.empty() && (arrivals_.size() >= kArrivalsWorthTaking || context_.clock.due(arrivals_linger_.next()))) {
    arrivals_linger_.on_batch(context_.clock.now, kWritesOfAnAdmission);
    take_arrivals();
  }
  charge_for_overruns();
  while (budget > 0) {
    if (const CompileJobs::Batch* batch = compile_jobs_.take_finished())
      admit(*batch, budget);
    else if (!start_compiling())
      return;
  }
  context_.clock.wake_at(context_.clock.now);
}

void ChangePipeline::charge_for_overruns() {
  for (const auto& [session, work] : filters_.take_overruns()) quotas_.charge_for_loading(*session, {}, work);
}

/// The end of a job, or of an update to the index, brings the turn in which the queues move on.
bool ChangePipeline::start_compiling() {
  if (filters_.backlog_of_index() > kMostBacklogOfIndex) return false;
  const auto drain = [this](std::deque<SessionRef>& queue, bool may_be_long) {
    while (!queue.empty() && !compile_jobs_.is_next_full() && compile_jobs_.has_room(may_be_long)) {
      SessionRef session = std::move(queue.front());
      queue.pop_front();
      offer_for_compiling(std::move(session), may_be_long);
    }
    return compile_jobs_.start();
  };
  return drain(to_admit_, /*may_be_long=*/false) || drain(with_long_selectors_, /*may_be_long=*/true);
}

void ChangePipeline::offer_for_compiling(SessionRef session, bool may_be_long) {
  Session::Changes& changes = session->changes.edit();
  changes.is_on_its_way = false;
  if (!session->is_active() || !session->is_loaded() || changes.admitted == changes.pending.size()) return;
  if (load_pacer_.must_wait(*session, context_.clock.now)) {
    changes.is_on_its_way = true;  // It comes back through resume_admitting().
    return load_pacer_.hold(std::move(session), context_.clock.now);
  }
  if (!has_allowance(*session)) return;
  changes.is_on_its_way = true;
  const std::span<const ChangeRef> next = first_pending(*session, changes.pending.size()).subspan(changes.admitted);
  if (CompileJobs::is_long(*next.front()) && !may_be_long) return with_long_selectors_.push_back(std::move(session));
  // Sessions take turns at a small allowance.
  const bool is_pacing = session->group->reserve_allowance().is_pacing();
  compile_jobs_.add(std::move(session), is_pacing ? next.first(1) : next);
}

bool ChangePipeline::has_allowance(Session& session) {
  Session::Changes& changes = session.changes.edit();
  const ReserveAllowance& allowance = session.group->reserve_allowance();
  if (!allowance.allows_more_than(changes.admitted_bytes)) return false;  // It comes back through acknowledge().
  if (allowance.allows_change()) return true;
  changes.is_on_its_way = true;  // It comes back through release_those_with_room().
  awaiting_allowance_.push_back(&session);
  return false;
}

void ChangePipeline::prefetch_admissions(const CompileJobs::Batch& batch) const {
  for (const ChangeRef& change : batch.changes) prefetch_to_write(change.get(), sizeof(Change));
  filters_.prefetch_for_adding(batch.compiled);
  // The version may not be the one that is replaced in the end, so it is only noted for the next loop.
  boost::container::small_vector<std::pair<const Change*, Version>, kMostArrivals> replacing;
  for (const CompileJobs::Run& run : batch.runs) {
    const auto& versions = run.session->changes().versions;
    for (const ChangeRef& change : batch.compiled_of(run)) {
      const auto found = versions.find(change->id);
      replacing.emplace_back(change.get(), found == versions.end() ? kNoVersion : found->second);
    }
  }
  for (const auto& [change, version] : replacing) filters_.prefetch(version);
  for (const auto& [change, version] : replacing)
    if (change->needs_compiling()) filters_.prefetch_counts(change->compiled, version);
}

/// A tenant pays for what was compiled, even if its session has ended or the change has to wait.
void ChangePipeline::admit(const CompileJobs::Batch& batch, int& budget) {
  prefetch_admissions(batch);
  for (const ChangeRef& change : batch.changes)
    context_.telemetry.timings[metric::change_admitted].record(context_.clock.now - change->arrived);
  for (const CompileJobs::Run& run : batch.runs) {
    const std::span<const ChangeRef> compiled = batch.compiled_of(run);
    for (const ChangeRef& change : compiled)
      budget -= quotas_.charge_for_loading(*run.session, change->compiled.cost, change->work_to_compile) +
                change->selector.size() / 256;
    run.session->changes.edit().is_on_its_way = false;
    if (run.session->is_active() && has_allowance(*run.session)) admit(*run.session, compiled);
    for (const ChangeRef& change : compiled) drop_compiled(*change);
  }
}

void ChangePipeline::admit(Session& session, std::span<const ChangeRef> compiled) {
  Session::Changes& changes = session.changes.edit();
  ReserveAllowance& allowance = session.group->reserve_allowance();
  for (const ChangeRef& change : compiled) {
    if (!allowance.allows_more_than(changes.admitted_bytes)) break;
    WEIR_CHECK(change == changes.pending[changes.admitted]);
    filters_.prepare_to_add();
    if (!admit(session, *change)) {
      changes.is_on_its_way = true;  // It comes back through release_those_with_room().
      awaiting_room_.push_back(&session);
      allowance.note_room_awaited();
      context_.telemetry.notice("change_awaits_room", session.name);
      break;
    }
    change->index_ticket = filters_.last_ticket();
    allowance.charge_change(change->bytes_to_log());
    changes.admitted_bytes += change->bytes_to_log();
    ++changes.admitted;
    ++context_.telemetry.counters[metric::changes];
  }
  if (!compiled.empty()) awaiting_fence_.push_back({upstream_.request_fence(), filters_.last_ticket(), &session});
  if (context_.settings.planted.acknowledge_covered_change_locally) wake(session);
  queue_to_admit(session);
}

/// No event tells us when a disk has room again, so the sessions that wait for it are polled.
/// They wait until the reserve is whole. Otherwise they would take every byte that is freed for the sake of trimming.
void ChangePipeline::release_those_with_room() {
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

bool ChangePipeline::admit(Session& session, Change& change) {
  const PlantedBugs& planted = context_.settings.planted;
  const bool is_covered = change.op == wire::Op::unsubscribe;
  change.fence = planted.acknowledge_covered_change_locally && is_covered ? 0 : upstream_.request_fence();

  auto& versions = session.changes.edit().versions;
  const auto found = versions.find(change.id);
  const bool exists = found != versions.end();
  const Version current = exists ? found->second : kNoVersion;
  const auto refuse = [&](Code code, const char* why) {
    change.error = {code, "subscription " + std::to_string(change.id) + why};
    return true;
  };
  if (change.error.code != Code::ok && !change.is_invalid) return true;
  if (change.op == wire::Op::ensure) change.op = exists ? wire::Op::modify : wire::Op::subscribe;
  if (change.op > wire::Op::unsubscribe) return refuse(Code::invalid_request, " was sent an unknown operation");
  if (change.op == wire::Op::subscribe && exists) return refuse(Code::duplicate_subscription, " already exists");
  if (change.op != wire::Op::subscribe && !exists) return refuse(Code::unknown_subscription, " does not exist");
  if (change.is_invalid) return true;

  if (change.op == wire::Op::unsubscribe) {
    ++session.changes.edit().unsaved_removals;
    versions.erase(found);
  } else {
    const LoadMarker::Step step(filters_.load_marker(), &session);
    if (quotas_.lacks_disk_room(session, change.compiled, current)) return false;
    if (Error error = quotas_.charge(session, change, current); error.code != Code::ok) {
      change.error = std::move(error);
      return true;
    }
    if (!exists && session.changes().unsaved_removals > 0) --session.changes.edit().unsaved_removals;
    change.adds = filters_.add(session, change.id, change.compiled, current);
    change.cost_added = filters_.cost_to_log(change.adds);
    session.changes.edit().record_growth += change.record_growth;
    if (exists)
      found->second = change.adds;
    else
      versions.emplace(change.id, change.adds);
  }
  change.replaces = current;
  if (exists) change.cost_replaced = filters_.cost_to_log(current);
  if (planted.narrow_before_swap && exists) filters_.remove_from_summary(current);
  return true;
}

// ---- Step 3: open a batch ----

void ChangePipeline::open_batches() {
  int budget = kMostOpenedAtOnce;
  sweeper_.collect();
  if (context_.clock.housekeeping) release_those_with_room();
  if (context_.clock.housekeeping) redirect_those_slow_to_prove(sessions_, context_.clock.now);
  if (context_.clock.housekeeping && (catch_up_.has_waiting() || catch_up_.has_replay_groups())) wake_those_behind();
  const flow::FenceNumber passed = awaiting_fence_.empty() ? 0 : offsets_.passed();
  for (; !awaiting_fence_.empty() && awaiting_fence_.front().fence <= passed; awaiting_fence_.pop_front()) {
    if (!filters_.is_indexed(awaiting_fence_.front().ticket)) {
      if (!filters_.has_update_under_way()) context_.clock.wake_at(context_.clock.now);
      break;
    }
    to_open_.push_back(std::move(awaiting_fence_.front().session));
  }
  const auto soon = to_open_.begin() + std::min(to_open_.size(), kMostArrivals);
  std::for_each(to_open_.begin(), soon, [](const SessionRef& session) {
    session->prefetch();
    prefetch(&session->progress(), sizeof(Session::Progress));
  });
  std::for_each(to_open_.begin(), soon, [](const SessionRef& session) { session->prefetch_changes(); });
  std::for_each(to_open_.begin(), soon, [this](const SessionRef& session) {
    if (session->batch_size()) return;
    for (const ChangeRef& change : first_pending(*session, std::min(session->changes().admitted, kFetchedOfASession))) {
      filters_.prefetch_phase(change->adds);
      filters_.prefetch_phase(change->replaces);
    }
  });
  for (; !to_open_.empty() && budget > 0; to_open_.pop_front()) {
    Session& session = *to_open_.front();
    if (!session.is_active() || session.state == State::opening) continue;
    if (session.batch_size() || session.progress().is_within_batch) continue;  // It is woken again when that ends.
    if (session.progress().has_gap) {
      if (session.is_behind()) end_after_gap(session);
      continue;
    }
    if (session.state == State::live && session.changes().admitted > 0)
      open_batch(session, offsets_.passed(), offsets_.current(), budget);
    if (session.is_behind()) open_batch_behind(session, budget);
    close_if_finished(session);
  }
}

/// No event tells us when a replay passes a session's barrier, so the sessions that are behind are polled.
void ChangePipeline::wake_those_behind() {
  for (const auto& [id, connection] : sessions_.connections())
    for (const auto& [channel, session] : connection.sessions())
      if (catch_up_.needs_barrier_check(*session)) to_open_.push_back(session);
}

/// A client that reads more slowly than its events arrive will never be live, yet it must be able to narrow its
/// filters. Once its replay has passed its barrier, the batch opens at the offsets that the replay has reached. The
/// replay goes on meanwhile, as live events would.
void ChangePipeline::open_batch_behind(Session& session, int& budget) {
  const Session::Changes& changes = session.changes();
  const OffsetVector at = catch_up_.check_barrier(session, changes.admitted ? changes.pending.front()->fence : 0);
  if (!at || !changes.admitted || !filters_.is_indexed(changes.pending.front()->index_ticket)) return;
  catch_up_.prepare_for_change(session);
  open_batch(session, session.progress().barrier.fence, at, budget);
  context_.telemetry.notice("change_applied_in_catch_up", session.record().name);
}

void ChangePipeline::open_batch(Session& session, flow::FenceNumber passed, const OffsetVector& at, int& budget) {
  Session::Changes& changes = session.changes.edit();
  std::uint16_t& batch_size = session.batch_size.edit();
  WEIR_CHECK(batch_size == 0 && changes.admitted <= changes.pending.size());
  WEIR_CHECK(session.state == State::live || session.is_behind());
  const std::size_t most = std::min<std::size_t>(changes.admitted, kMostChangesInABatch);
  std::size_t bytes = 0, refused_bytes = 0;
  while (batch_size < most && bytes < kMostBytesInABatch && refused_bytes < kMostRefusalBytes) {
    Change& change = *changes.pending[batch_size];
    if (change.fence > passed || !filters_.is_indexed(change.index_ticket)) break;
    ++batch_size;
    bytes += change.bytes_to_log();
    if (change.error.code != Code::ok) refused_bytes += refusal_bytes(change.error.message);
    if (change.adds != kNoVersion) filters_.set_phase(change.adds, Phase::entering);
    if (change.replaces == kNoVersion) continue;
    // A batch is acknowledged all at once, so a version that is both added and replaced within it is never in force.
    if (filters_.phase(change.replaces) == Phase::entering) {
      (*std::ranges::find(changes.pending, change.replaces, &Change::adds))->adds = kNoVersion;
      retire(session, change.replaces);
      change.replaces = kNoVersion;
    } else {
      filters_.set_phase(change.replaces, Phase::leaving);
    }
  }
  if (batch_size == 0) return;
  context_.telemetry.timings[metric::change_opened].record(context_.clock.now - changes.pending.front()->arrived,
                                                           batch_size);
  budget -= batch_size * (session.state == State::live ? 1 : kWeightOfAChangeBehind);
  if (!session.logged()) changes.first_batch_at = at;
  catch_up_.note_sent(session, at);
  checkpoints_.add(session, CheckpointItem::Kind::change_batch, at);
  if (must_prove_refusals_heard(session)) checkpoints_.insist(*session.connection);
}

void ChangePipeline::retire(Session& session, Version version) {
  quotas_.refund_version(session, version);
  filters_.retire(version);
}

// ---- Step 5: log the batch ----

void ChangePipeline::on_batch_confirmed(Session& session, const OffsetVector& offsets) {
  const Session::Changes& changes = session.changes();
  WEIR_CHECK(session.batch_size() > 0 && session.batch_size() <= changes.admitted);
  SessionGroup& group = *session.group;
  const SessionTable::Number number = session.number();
  group.write_offsets(session, offsets);
  context_.telemetry.timings[metric::change_confirmed].record(context_.clock.now - changes.pending.front()->arrived,
                                                              session.batch_size());
  std::uint64_t request = changes.answered;
  Cost cost = session.logged_cost();
  for (const ChangeRef& logged : first_pending(session, session.batch_size())) {
    const Change& change = *logged;
    ++request;
    cost += change.cost_added;
    cost -= change.cost_replaced;
    if (change.error.code != Code::ok)
      group.write(SessionTable::Refused{number, {request, request, change.error.code, change.error.message}});
    else if (change.op == wire::Op::unsubscribe)
      group.write(SessionTable::FilterRemoved{number, change.id});
    else
      group.write(SessionTable::FilterPut{number, change.id, change.selector});
  }
  group.write_cost(session, cost);
  const std::uint64_t heard = must_prove_refusals_heard(session) ? changes.answered : changes.client_has;
  group.write(SessionTable::RequestsTaken{number, request, heard});
  group.report_when_saved(session);
  group.limit_entry(context_.settings[setting::chunk_bytes]);
}

// ---- Step 6: acknowledge ----

void ChangePipeline::on_batches_saved(const std::vector<SessionRef>& sessions) {
  to_acknowledge_.insert(to_acknowledge_.end(), sessions.begin(), sessions.end());
}

void ChangePipeline::acknowledge() {
  for (const SessionRef& session : to_acknowledge_) session->prefetch();
  for (const SessionRef& session : to_acknowledge_) session->prefetch_changes();
  for (const SessionRef& session : to_acknowledge_) {
    const std::size_t count = std::min<std::uint32_t>(session->batch_size(), kFetchedOfASession);
    for (const ChangeRef& change : first_pending(*session, count)) {
      filters_.prefetch_phase(change->adds);
      filters_.prefetch(change->replaces);
    }
  }
  for (const SessionRef& session : to_acknowledge_) acknowledge(*session);
  to_acknowledge_.clear();
}

void ChangePipeline::acknowledge(Session& session) {
  if (!session.is_active()) return;
  Session::Changes& changes = session.changes.edit();
  const std::size_t count = session.batch_size();
  WEIR_CHECK(count > 0 && count <= changes.admitted && session.logged());
  session.batch_size.edit() = 0;
  changes.admitted -= count;
  const std::uint64_t answered_before = changes.answered;
  Outcomes outcomes;
  for (std::size_t index = 0; index < count; ++index) {
    const Change& change = *changes.pending[index];
    const std::uint64_t request = ++changes.answered;
    changes.record_growth -= change.record_growth;
    changes.admitted_bytes -= change.bytes_to_log();
    if (change.error.code != Code::ok)
      outcomes.refusals.push_back({request, request, change.error.code, change.error.message});
    context_.telemetry.timings[metric::change].record(context_.clock.now - change.arrived);
    if (change.replaces != kNoVersion) retire(session, change.replaces);
    if (change.adds != kNoVersion) filters_.set_phase(change.adds, Phase::steady);
    recycle(std::move(changes.pending[index]));
  }
  if (must_prove_refusals_heard(session)) changes.unheard_refusal_bytes = 0;
  for (const Refusal& refusal : outcomes.refusals) changes.unheard_refusal_bytes += refusal_bytes(refusal.message);
  if (!outcomes.refusals.empty()) checkpoints_.note_refusal(session);
  outcomes.answer(network_.output(session.connection->id), session.channel, answered_before, changes.answered);
  changes.pending.erase(changes.pending.begin(), changes.pending.begin() + count);
  refund_saved_removals(session);
  release_spare_room(changes);
  writer_.release(session);
  wake(session);
}

/// A session may stop after any of its admitted changes, and keeps the subscriptions that it has then. So it is charged
/// for the most that it has at any of those points.
void ChangePipeline::refund_saved_removals(Session& session) {
  Session::Changes& changes = session.changes.edit();
  if (changes.unsaved_removals == 0) return;
  std::uint32_t still_unsaved = 0;
  for (const ChangeRef& change : first_pending(session, changes.admitted)) {
    if (change->error.code != Code::ok) continue;
    if (change->op == wire::Op::unsubscribe) ++still_unsaved;
    if (change->op == wire::Op::subscribe && still_unsaved > 0) --still_unsaved;
  }
  for (; changes.unsaved_removals > still_unsaved; --changes.unsaved_removals) quotas_.refund_subscription(session);
}

// ---- Scheduling ----

void ChangePipeline::wake(Session& session) {
  queue_to_admit(session);
  if (session.changes().admitted > 0 || session.changes().wants_to_close || session.progress().has_gap)
    to_open_.push_back(&session);
}

SessionRef ChangePipeline::mark_queues() {
  SessionRef marker = new Session;
  marker->state = State::gone;
  to_admit_.push_back(marker);
  to_open_.push_back(marker);
  to_acknowledge_.push_back(marker);
  return marker;
}

}  // namespace weir
