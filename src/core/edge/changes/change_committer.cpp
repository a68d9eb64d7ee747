#include "core/edge/changes/change_committer.h"

#include <boost/container/static_vector.hpp>

#include "base/check.h"
#include "base/pipelined.h"
#include "core/cluster/settings.h"
#include "core/edge/changes/gap_filters.h"
#include "core/edge/sessions/metrics.h"

namespace weir {
namespace {

using Phase = FilterTable::Phase;
using Reminder = SessionChanges::Reminder;
using State = Session::State;

/// Opening so many changes takes about a millisecond.
constexpr int kMostOpenedAtOnce = 4096;
/// A session that is behind must then be summarised again for its replay.
constexpr int kWeightOfAChangeBehind = 7;
constexpr std::size_t kMostChangesInABatch = 256;
/// Each change of a later batch is compared with all that are open already.
constexpr std::size_t kMostChangesOverlapped = 32;
/// A batch is logged in one entry, which has to fit in a frame.
constexpr std::size_t kMostBytesInABatch = 1 << 20;
/// A record keeps each refusal until the client has heard it. A batch adds about this many bytes of them at most, and
/// once the record has as many, the next batch waits for a checkpoint that proves that they were heard.
constexpr std::size_t kMostRefusalBytes = 16 << 10;

std::size_t refusal_bytes(const std::string& message) { return sizeof(Refusal) + message.size(); }

bool must_prove_refusals_heard(const Session& session) {
  return session.changes().unheard_refusal_bytes >= kMostRefusalBytes;
}

/// The open batch that begins with that pending change.
std::span<const ChangePtr> batch_from(const Session& session, std::size_t first) {
  WEIR_CHECK(first < session.batch_size() && session.batch_size() <= session.changes().admitted);
  const ChangePtr* const begin = session.changes().pending.data() + first;
  std::size_t count = 1;
  while (!begin[count - 1]->ends_batch) ++count;
  return {begin, count};
}

bool may_open_another(const Session& session) {
  if (session.is_diverted() || session.changes().may_need_queries) return false;
  return session.state == State::live && !session.is_holding() && session.logged() &&
         session.batch_size() <= kMostChangesOverlapped && session.changes().unheard_refusal_bytes == 0;
}

/// The count of unheard refusals must not change while a batch is open, so none opens behind a refusal.
bool may_overlap(std::span<const ChangePtr> open, const Change& next) {
  return std::ranges::none_of(open, [&](const ChangePtr& change) { return change->id == next.id || change->refusal; });
}

bool admit_to_log(SessionGroup& group, std::span<const ChangePtr> batch) {
  std::size_t bytes = 0;
  Cost growth;
  for (const ChangePtr& change : batch) {
    bytes += change->bytes_to_log();
    if (!change->is_fit_for_a_full_disk) growth += change->cost_growth;
  }
  return group.reserve_allowance().admit_to_log(bytes, /*needs_more_room=*/static_cast<std::int64_t>(growth.bytes) > 0);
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

/// No stream need have a gap at a restore. A group that is newer than the restore has no break either.
void log_start_of_replay(const Session& session, const Restores& restores) {
  const ExactStart& start = *session.changes().exact_start;
  const LogHistory& history = session.group->session_table().history();
  const std::uint64_t time = std::max<wire::EventTime>(start.time, 0);
  const bool spans_it = time < restores.timeline_for(history), has_break = time < history.id_of_latest_break();
  session.group->write(SessionTable::ReplayStarted::of(session.number(), start, spans_it));
  if (spans_it && !has_break) session.group->write(session.group->session_table().note_of_a_stop(session.number()));
}

}  // namespace

ChangeCommitter::ChangeCommitter(Context& context, Network& network, Upstream& upstream, SessionRegistry& sessions,
                                 Dispatcher& dispatcher, LiveOffsets& offsets, Checkpoints& checkpoints,
                                 CatchUp& catch_up, QuotaKeeper& quotas, ChangePool& pool, ChangeAdmitter& admitter)
    : context_(context),
      network_(network),
      upstream_(upstream),
      sessions_(sessions),
      filters_(dispatcher.filters()),
      writer_(dispatcher.writer()),
      offsets_(offsets),
      checkpoints_(checkpoints),
      catch_up_(catch_up),
      quotas_(quotas),
      pool_(pool),
      admitter_(admitter),
      queries_(upstream.flows(), network, sessions, dispatcher, checkpoints,
               std::bind_front(&ChangeCommitter::queue, this)) {}

void ChangeCommitter::start(Session& session, std::uint64_t client_has) {
  SessionChanges& changes = changes_of(session);
  WEIR_CHECK(changes.pending.empty() && changes.versions.empty());
  const Outcomes& outcomes = session.record().outcomes;
  outcomes.answer(network_.output(session.connection->id), session.channel, client_has, outcomes.taken);
  if (!outcomes.refusals.empty()) checkpoints_.note_refusal(session);
  for (const Refusal& refusal : outcomes.refusals)
    if (refusal.last > client_has) changes.unheard_refusal_bytes += refusal_bytes(refusal.message);
  changes.answered = outcomes.taken;
  changes.client_has = std::min(client_has, outcomes.taken);
  changes.exact_start = session.record().exact_start;
  if (session.record().is_accepting() && session.record().has_reached_gap) {
    changes.gap_filters = session.record().gap_filters;
    return at_gaps_.push_back(&session);
  }
  changes.may_need_queries = StreamQueries::starts_replay(session, changes.answered);
  // One that starts a replay is live until then, and is opened again afterwards.
  changes.is_owed_caught_up = session.options.wants_caught_up && !changes.may_need_queries;
  if (session.options.conflate > 0s) {
    Diversion& diversion = writer_.divert(session);
    diversion.resume_interval(context_.clock.now + session.options.conflate_left);
    if (session.logged()) diversion.begin_waiting(session.logged(), session.record().sent_through);
    // The client drops what its bookmark covers too. But no checkpoint could pass such an update while it is queued.
    if (session.logged() && !session.record().bookmark.empty())
      diversion.skip_what_was_handled(session.record().bookmark);
  }
  if (!session.options.takes_leaves) return;
  for (const auto& [id, snapshot] : session.record().wanting_leaves) {
    writer_.divert(session).set_leaves(id, true);
    if (snapshot == SessionTable::Snapshot::outdated && !session.record().is_accepting())
      changes.reminders[id] = Reminder::owed;
  }
  tell_of_outdated_snapshots(session);
}

void ChangeCommitter::tell_of_outdated_snapshots(Session& session) {
  changes_of(session).is_owed_reminder = false;
  const SessionTable::Session& record = session.record();
  for (auto& [id, reminder] : changes_of(session).reminders) {
    if (reminder != Reminder::owed || !record.has_outdated_snapshot(id)) continue;
    reminder = Reminder::sent;
    const Selectors::Iterator stored(record.selectors.run_from(id, 1).records);
    wire::write(network_.output(session.connection->id), wire::SnapshotOutdated{session.channel, id, stored->selector});
  }
}

/// No event tells us when a replay passes a session's barrier, so the sessions that are behind are polled. So are those
/// at a gap, which need not wait for a fence that is held up.
void ChangeCommitter::do_housekeeping() {
  redirect_those_slow_to_prove(sessions_, context_.clock.now);
  std::erase_if(at_gaps_, [](const SessionRef& session) { return !session->is_active(); });
  std::ranges::copy(at_gaps_, std::back_inserter(to_open_));
  if (!catch_up_.has_waiting() && !catch_up_.has_replay_groups()) return;
  for (const auto& [id, connection] : sessions_.connections())
    for (const auto& [channel, session] : connection.sessions())
      if (catch_up_.needs_barrier_check(*session)) to_open_.push_back(session);
}

void ChangeCommitter::mark_queues(const SessionRef& marker) {
  to_open_.push_back(marker);
  to_acknowledge_.push_back(marker);
}

// ---- Step 3: open a batch ----

void ChangeCommitter::open_batches() {
  queries_.work();
  has_just_opened_ = false;
  if (admitter_.admitted().empty() && to_open_.empty()) return;
  passed_ = offsets_.passed();
  opened_ = 0;
  has_just_opened_ = take_fenced();
  advance_queued();
  if (!has_just_opened_) return;
  // A client's packet and what it brings cost about as much as ten writes.
  const int clients = std::min(opened_, sessions_.connections().size());
  next_opening_ =
      context_.clock.now + context_.clock.wait(std::min(waits::opening, 10 * clients * waits::per_connection));
}

bool ChangeCommitter::take_fenced() {
  auto& admitted = admitter_.admitted();
  const auto has_fenced = [&] { return !admitted.empty() && admitted.front().fence <= passed_; };
  if (!has_fenced() || !context_.clock.due(next_opening_)) return false;
  for (; has_fenced(); admitted.pop_front()) to_open_.push_back(std::move(admitted.front().session));
  return !to_open_.empty();
}

void ChangeCommitter::advance_queued() {
  constexpr std::size_t kSessionsTogether = 256;
  for (int budget = kMostOpenedAtOnce; !to_open_.empty() && budget > 0;) {
    std::size_t done = 0;
    boost::container::static_vector<Session*, kSessionsTogether> next;
    for (std::size_t at = 0; at < std::min(to_open_.size(), kSessionsTogether); ++at)
      next.push_back(to_open_[at].get());
    for_each_pipelined(
        next,
        [](const Session* session) {
          session->prefetch();
          prefetch(&session->progress().sent);
        },
        [](const Session* session) {
          session->prefetch_pending();
          prefetch_references(session->progress().sent);
        },
        [](const Session* session) { session->prefetch_changes(session->batch_size()); },
        [this](const Session* session) {
          if (!session->is_active()) return;
          Checkpoints::prefetch_for_adding(*session->connection);
          const std::size_t end =
              std::min<std::size_t>(session->changes().admitted, session->batch_size() + Session::kChangesPrefetched);
          for (const ChangePtr& change : first_pending(*session, end).subspan(session->batch_size())) {
            filters_.prefetch_phase(change->adds);
            filters_.prefetch_phase(change->replaces);
          }
        },
        [&](Session* session) {
          if (budget <= 0) return;
          advance(*session, budget);
          ++done;
        });
    to_open_.erase(to_open_.begin(), to_open_.begin() + done);
  }
}

/// A session that must wait for an open batch, or is within a batch of events, is queued again when that ends.
void ChangeCommitter::advance(Session& session, int& budget) {
  if (!session.is_active() || session.state == State::opening) return;
  if (session.changes().is_owed_reminder && session.state == State::live) tell_of_outdated_snapshots(session);
  if (session.changes().is_owed_caught_up) tell_if_caught_up(session);
  if (session.batch_size() && !may_open_another(session)) return;
  if (session.state != State::live && session.progress().is_within_batch) return;
  if (has_met_a_gap(session)) {
    if (session.is_behind()) end_after_gap(session);
    return;
  }
  if (session.state == State::live && session.changes().admitted > 0)
    open_batch(session, passed_, offsets_.current(), budget);
  if (session.is_behind()) open_batch_behind(session, budget);
  if (session.state == State::at_gap && session.changes().admitted > 0) open_batch_at_gap(session, budget);
  close_if_finished(session);
}

void ChangeCommitter::tell_if_caught_up(Session& session) {
  if (session.state != State::live || session.is_holding() || has_met_a_gap(session)) return;
  changes_of(session).is_owed_caught_up = false;
  if (session.is_diverted()) writer_.flush(session);
  wire::write(network_.output(session.connection->id), wire::CaughtUp{session.channel});
}

/// A client that reads more slowly than its events arrive will never be live, yet it must be able to narrow its
/// filters. Once its replay has passed its barrier, the batch opens at the offsets that the replay has reached. The
/// replay goes on meanwhile, as live events would.
void ChangeCommitter::open_batch_behind(Session& session, int& budget) {
  const SessionChanges& changes = session.changes();
  const OffsetVector at = catch_up_.check_barrier(session, changes.admitted ? changes.pending.front()->fence : 0);
  if (!at || !changes.admitted) return;
  catch_up_.prepare_for_change(session);
  context_.telemetry.notice("change_applied_in_catch_up", session.record().name);
  open_batch(session, session.progress().barrier.fence, at, budget);
}

/// No event is sent until the session has been opened again, which takes a fence of its own. So none is needed here.
void ChangeCommitter::open_batch_at_gap(Session& session, int& budget) {
  const std::span<const ChangePtr> batch = gap_filters::next_batch(session);
  if (batch.empty()) return;
  if (Error refusal = gap_filters::check(session, batch); refusal.code != Code::ok)
    return sessions_.end(session, std::move(refusal), /*refuses_requests=*/true);
  for (const ChangePtr& change : batch) enter_batch(session, *change);
  batch.back()->ends_batch = true;
  budget -= batch.size();
  checkpoints_.add(session, CheckpointItem::Kind::change_batch, session.logged());
}

void ChangeCommitter::enter_batch(Session& session, Change& change) {
  SessionChanges& changes = changes_of(session);
  const std::uint64_t number = changes.answered + ++batch_size_of(session);
  // The log does not say what an `ensure` became, so the client must have heard that before it is logged.
  if (change.has_found_id) {
    wire::write(network_.output(session.connection->id), wire::Existed{session.channel, number});
    checkpoints_.insist(*session.connection);
  }
  if (change.adds != kNoVersion) filters_.set_phase(change.adds, Phase::entering);
  if (change.replaces == kNoVersion) return;
  // A batch is acknowledged all at once, so a version that is both added and replaced within it is never in force.
  if (filters_.phase(change.replaces) == Phase::entering) {
    (*std::ranges::find(changes.pending, change.replaces, &Change::adds))->adds = kNoVersion;
    retire(session, change.replaces);
    change.replaces = kNoVersion;
  } else {
    filters_.set_phase(change.replaces, Phase::leaving);
  }
}

void ChangeCommitter::open_batch(Session& session, flow::FenceNumber passed, const OffsetVector& at, int& budget) {
  SessionChanges& changes = changes_of(session);
  const std::uint16_t& batch_size = batch_size_of(session);
  const std::size_t open_before = batch_size;
  WEIR_CHECK(open_before <= changes.admitted && changes.admitted <= changes.pending.size());
  WEIR_CHECK(session.state == State::live || session.is_behind());
  std::size_t most = std::min<std::size_t>(changes.admitted, kMostChangesInABatch);
  if (changes.may_need_queries) most = queries_.openable(session, most, passed);
  std::size_t bytes = 0, refused_bytes = 0;
  const bool is_replay = changes.may_need_queries && StreamQueries::starts_replay(session, changes.answered);
  const std::size_t most_bytes = is_replay ? wire::kMaxReplayedBytes : kMostBytesInABatch;
  while (batch_size < most && bytes < most_bytes && refused_bytes < kMostRefusalBytes) {
    Change& change = *changes.pending[batch_size];
    if (change.fence > passed) break;
    if (!may_overlap(first_pending(session, open_before), change)) break;
    enter_batch(session, change);
    bytes += change.bytes_to_log();
    if (change.refusal) refused_bytes += refusal_bytes(change.refusal->message);
  }
  const std::size_t count = batch_size - open_before;
  if (count == 0) return;
  changes.pending[batch_size - 1]->ends_batch = true;
  context_.telemetry.timings[metric::change_opened].record(context_.clock.now - changes.pending[open_before]->arrived,
                                                           count);
  ++opened_;
  budget -= count * (session.state == State::live ? 1 : kWeightOfAChangeBehind);
  if (!session.logged()) changes.first_batch_at = at;
  catch_up_.note_sent(session, at);
  if (session.is_diverted()) session.diversion()->end_waiting();
  if (changes.may_need_queries && queries_.begin(session, at, changes.snapshot_filters)) return;
  checkpoints_.add(session, CheckpointItem::Kind::change_batch, at);
  if (must_prove_refusals_heard(session)) checkpoints_.insist(*session.connection);
}

void ChangeCommitter::retire(Session& session, FilterVersion version) {
  quotas_.refund_version(session, version);
  filters_.retire(version);
}

void ChangeCommitter::close_if_finished(Session& session) {
  if (!session.is_active() || !session.changes().wants_to_close || session.batch_size()) return;
  // The next process is owed such a snapshot anyway.
  const auto is_renewal = [&](const ChangePtr& change) {
    return change->wants_snapshot && session.record().has_outdated_snapshot(change->id);
  };
  if (!std::ranges::all_of(session.changes().pending, is_renewal)) return;
  if (session.is_diverted() && session.diversion()->is_looking_exactly() &&
      !session.diversion()->may_be_ahead_of_queue())
    catch_up_.go_back(session);
  // No offsets yet describe all that the client has been sent.
  if (session.progress().is_ahead_of_sent || session.is_looking_ahead()) return;
  OffsetVector last = offsets_.reached(session);
  if (session.is_diverted() && session.diversion()->may_be_ahead_of_queue()) {
    // Only `last` covers all that the client has, so the queue must be sent too, once that is safe.
    if (session.diversion()->may_be_outdated_at(*last)) return;
    writer_.flush(session, last);
  } else if (session.is_diverted()) {
    // Updates that are still waiting are left to the next process.
    writer_.flush_ready(session, offsets_);
    last = session.diversion()->take_confirmable(last);
    session.diversion()->discard_queue();
  }
  sessions_.stop(session);
  checkpoints_.add(session, CheckpointItem::Kind::close, last);
}

/// A session that has met a gap makes no more changes and cannot close, since either answer would say that nothing was
/// missing. The fence brings every event that was acknowledged by now, and the session ends once it has those.
void ChangeCommitter::end_after_gap(Session& session) {
  SessionChanges& changes = changes_of(session);
  if (!changes.last_fence) changes.last_fence = upstream_.request_fence();
  OffsetVector last = catch_up_.check_barrier(session, changes.last_fence);
  if (!last) {
    last = catch_up_.check_streams_in_reach(session, changes.last_fence);
    if (!last || gap_filters::is_short_of_gap(session, *last)) return;
  }
  sessions_.stop(session);
  checkpoints_.add(session, CheckpointItem::Kind::gap, last);
}

// ---- Step 5: log the batch ----

void ChangeCommitter::log_batch(Session& session, const OffsetVector& offsets) {
  SessionChanges& changes = changes_of(session);
  const std::span<const ChangePtr> batch = batch_from(session, changes.logged);
  SessionGroup& group = *session.group;
  // The client sends the changes again, and they wait to be admitted. An open batch would keep events from being
  // trimmed.
  if (!admit_to_log(group, batch)) return sessions_.redirect(session);
  const SessionTable::Number number = session.number();
  group.write_offsets(session, offsets);
  context_.telemetry.timings[metric::change_confirmed].record(context_.clock.now - batch.front()->arrived,
                                                              batch.size());
  std::uint64_t request = changes.answered + changes.logged;
  if (changes.may_need_queries && StreamQueries::starts_replay(session, request))
    log_start_of_replay(session, context_.restores);
  changes.logged += batch.size();
  Cost cost = changes.replaces_stored_filters() ? Cost{} : session.logged_cost();
  const bool is_sent_again = changes.gap_filters > 0 && gap_filters::begin_logging(session, batch);
  for (const ChangePtr& logged : batch) {
    const Change& change = *logged;
    ++request;
    cost += change.cost_growth;
    if (change.refusal)
      group.write(SessionTable::Refused{number, {request, request, change.refusal->code, change.refusal->message}});
    else if (change.op == wire::Op::unsubscribe)
      group.write(SessionTable::FilterRemoved{number, change.id});
    else
      group.write(SessionTable::FilterPut{number, change.id, change.selector, change.wants_leaves});
    if (!change.wants_leaves || change.refusal) continue;
    using enum SessionTable::Snapshot;
    // The application does not know that it is owed this one, so it stays owed until it has been handled.
    const bool is_renewal = change.wants_snapshot && session.record().has_outdated_snapshot(change.id);
    const SessionTable::Snapshot snapshot = change.wants_snapshot ? current : none;
    group.write(SessionTable::LeavesWanted{number, change.id, is_renewal ? outdated : snapshot});
  }
  if (changes.may_need_queries &&
      std::ranges::any_of(batch, [](const ChangePtr& change) { return change->wants_snapshot && !change->refusal; }))
    group.write(SessionTable::SnapshotTaken{number, group.session_table().history().id_of_latest_break()});
  group.write_cost(session, cost);
  const std::uint64_t heard = must_prove_refusals_heard(session) ? changes.answered : changes.client_has;
  const bool keeps_bookmark = session.has_written_bookmark || changes.gap_filters > 0;
  if (!is_sent_again) group.write(SessionTable::RequestsTaken{number, request, heard, keeps_bookmark});
  if (request == changes.gap_filters) {
    group.write(SessionTable::Accepting{number, session.record().accepted_break});
    group.flush();
    return sessions_.redirect(session);  // It gets its answers, and then its events, when it is opened again.
  }
  group.report_when_saved(session);
  group.limit_entry(context_.settings[setting::chunk_bytes]);
}

// ---- Step 6: acknowledge ----

void ChangeCommitter::on_batches_saved(std::vector<SessionRef> sessions) {
  std::ranges::move(sessions, std::back_inserter(to_acknowledge_));
}

void ChangeCommitter::acknowledge() {
  const auto first_of_batch = [](const SessionRef& session) {
    return first_pending(*session, std::min<std::size_t>(session->batch_size(), Session::kChangesPrefetched));
  };
  for_each_pipelined(
      to_acknowledge_, [](const SessionRef& session) { session->prefetch(); },
      [](const SessionRef& session) { session->prefetch_pending(); },
      [](const SessionRef& session) { session->prefetch_changes(); },
      [&](const SessionRef& session) {
        for (const ChangePtr& change : first_of_batch(session)) {
          filters_.prefetch_phase(change->adds);
          filters_.prefetch_phase(change->replaces);
          filters_.prefetch(change->replaces);
        }
      },
      [&](const SessionRef& session) {
        for (const ChangePtr& change : first_of_batch(session)) filters_.prefetch_for_retiring(change->replaces);
      },
      [this](const SessionRef& session) { acknowledge(*session); });
  to_acknowledge_.clear();
}

void ChangeCommitter::acknowledge(Session& session) {
  if (!session.is_active()) return;
  SessionChanges& changes = changes_of(session);
  const std::size_t count = batch_from(session, 0).size();
  WEIR_CHECK(count <= changes.logged && session.logged());
  batch_size_of(session) -= count;
  changes.logged -= count;
  changes.admitted -= count;
  const std::uint64_t answered_before = changes.answered;
  Outcomes outcomes;
  for (std::size_t index = 0; index < count; ++index) {
    const Change& change = *changes.pending[index];
    const std::uint64_t request = ++changes.answered;
    changes.record_growth -= change.record_growth;
    changes.admitted_bytes -= change.bytes_to_log();
    if (change.refusal) outcomes.refusals.push_back({request, request, change.refusal->code, change.refusal->message});
    context_.telemetry.timings[metric::change].record(context_.clock.now - change.arrived);
    if (change.replaces != kNoVersion) retire(session, change.replaces);
    if (change.adds != kNoVersion) filters_.set_phase(change.adds, Phase::steady);
    if (session.is_diverted() && !change.refusal) session.diversion()->set_leaves(change.id, change.wants_leaves);
    if (change.wants_leaves && !change.refusal && session.record().has_outdated_snapshot(change.id)) {
      if (change.wants_snapshot) {
        changes.reminders.erase(change.id);
        checkpoints_.ask_if_renewal_was_handled(session, change.id);  // Its checkpoint is written after the answer.
      } else {
        changes.reminders[change.id] = Reminder::owed;
        changes.is_owed_reminder = true;
      }
    }
    pool_.recycle(std::move(changes.pending[index]));
  }
  if (must_prove_refusals_heard(session)) changes.unheard_refusal_bytes = 0;
  for (const Refusal& refusal : outcomes.refusals) changes.unheard_refusal_bytes += refusal_bytes(refusal.message);
  if (!outcomes.refusals.empty()) checkpoints_.note_refusal(session);
  wire::write(network_.output(session.connection->id), wire::Receipt{session.channel, session.group->log().receipt()});
  outcomes.answer(network_.output(session.connection->id), session.channel, answered_before, changes.answered);
  changes.pending.erase(changes.pending.begin(), changes.pending.begin() + count);
  refund_saved_removals(session);
  // A tenant is charged for the changes that it has, so the room of those that it had is given back.
  constexpr std::size_t kFewChanges = 16;
  if (changes.pending.capacity() > kFewChanges + 4 * changes.pending.size()) changes.pending.shrink_to_fit();
  // Its events from the present were held, and must not come before those from the past.
  if (changes.may_need_queries && StreamQueries::starts_replay(session, answered_before))
    return sessions_.redirect(session);
  if (session.batch_size() == 0) writer_.release(session);
  admitter_.queue(session);
  queue(session);
}

/// A session may stop after any of its admitted changes, and keeps the subscriptions that it has then. So it is charged
/// for the most that it has at any of those points.
void ChangeCommitter::refund_saved_removals(Session& session) {
  SessionChanges& changes = changes_of(session);
  if (changes.unsaved_removals == 0) return;
  std::uint32_t still_unsaved = 0;
  for (const ChangePtr& change : first_pending(session, changes.admitted)) {
    if (change->refusal) continue;
    if (change->op == wire::Op::unsubscribe) ++still_unsaved;
    if (change->op == wire::Op::subscribe && still_unsaved > 0) --still_unsaved;
  }
  for (; changes.unsaved_removals > still_unsaved; --changes.unsaved_removals) quotas_.refund_subscription(session);
}

}  // namespace weir
