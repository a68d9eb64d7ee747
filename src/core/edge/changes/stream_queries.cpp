#include "core/edge/changes/stream_queries.h"

#include <fmt/format.h>

#include "core/edge/sessions/metrics.h"
#include "core/edge/sessions/settings.h"

namespace weir {
namespace {
/// About what a row of a snapshot takes to find, check and write, beside its bytes.
constexpr Duration kTimeOfARow = 1us;

constexpr std::ptrdiff_t kMostTasksOfATenant = 32;
constexpr std::int64_t kWorkOfRowsInATurn = 500'000, kWorkOfARow = 200;
/// Rows are checked on the broker's loop, and a check cannot be interrupted.
constexpr Work kMostWorkOfARow = 1'000'000;
/// Beyond this, a request asks for every value.
constexpr std::size_t kMostBytesOfTerms = 2 << 20;
/// A client that leaves its rows unread for this long gives up its place, if another wants that.
constexpr Duration kPatienceWithAReader = 5s;
/// It allows for a failover, and for making a link.
constexpr Duration kPatienceWithAStream = 2s;

const Error kStartIsGone{
    Code::data_lost,
    "the start of the replay is no longer kept (see the setting `keep`), is on a full disk, or is in the future"};
const Error kIdIsGone{Code::data_lost, "no event with that ID is kept; see the setting `keep`"};

/// Every client reads text such as 09:30 as an ID, since a publisher may be named 09. Unless that event is found, it is
/// far more likely to be a time that was written wrongly.
Error reason_for_missing_start(const RequestedOptions& options, const Error& loss) {
  const std::string& name = options.from_publisher;
  const bool looks_like_a_time = !name.empty() && name.find_first_not_of("0123456789Tt-+:./_") == name.npos &&
                                 name.find_last_of("0123456789") == name.size() - 1 && options.from_number < 100;
  return looks_like_a_time ? Error{Code::invalid_request, std::string(wire::kMalformedStart)} : loss;
}

bool wants_a_snapshot(const Change& change) { return change.wants_snapshot && change.needs_compiling(); }

}  // namespace

StreamQueries::StreamQueries(FlowTable& flows, Network& network, SessionRegistry& sessions, Dispatcher& dispatcher,
                             Checkpoints& checkpoints, Wake wake)
    : flows_(flows),
      network_(network),
      sessions_(sessions),
      dispatcher_(dispatcher),
      checkpoints_(checkpoints),
      wake_(std::move(wake)) {}

bool StreamQueries::has_place_for(const Account* account) const {
  return std::ranges::count_if(tasks_, [&](const Task& task) { return task.session->account == account; }) <
         kMostTasksOfATenant;
}

bool StreamQueries::has_room_for_a_change(const Session& session) {
  constexpr std::uint64_t kLeastForAReplay = 1 << 20;
  const SessionChanges& changes = session.changes();
  return session.group->reserve_allowance().allows_more_than(changes.admitted_bytes) ||
         (starts_replay(session, changes.answered) && changes.admitted < session.options.replayed_changes &&
          changes.admitted_bytes < kLeastForAReplay);
}

std::size_t StreamQueries::openable(Session& session, std::size_t most, flow::FenceNumber passed) {
  const auto& pending = session.changes().pending;
  std::size_t without_queries = 0;
  if (starts_replay(session, session.changes().answered)) {
    // If the rest can never be admitted, begin() refuses the replay.
    if (most < session.options.replayed_changes && has_room_for_a_change(session)) return 0;
    most = std::min<std::size_t>(most, session.options.replayed_changes);
    const Change& last = *pending[most - 1];
    if (last.fence > passed) return 0;
  } else {
    while (without_queries < most && !wants_a_snapshot(*pending[without_queries])) ++without_queries;
    if (without_queries == most) return most;
  }
  if (has_place_for(session.account)) return most;
  if (all_waiting_.insert(&session).second) waiting_[tenant_of(session.account)].push_back(&session);
  return without_queries;
}

bool StreamQueries::begin(Session& session, const OffsetVector& at, std::vector<Filter>& snapshot_filters) {
  const SessionChanges& changes = session.changes();
  const bool is_replay = starts_replay(session, changes.answered);
  std::vector<Snapshot> snapshots;
  for (std::size_t index = 0; index < session.batch_size(); ++index) {
    const Change& change = *changes.pending[index];
    // The start is spent once the batch is logged, so that filter could never be given the past.
    if (is_replay && change.refusal) {
      refuse_replay_for(session, change);
      return true;
    }
    if (change.wants_leaves) dispatcher_.writer().divert(session);
    if (wants_a_snapshot(change))
      snapshots.push_back({changes.answered + 1 + index, std::move(snapshot_filters.at(snapshots.size()))});
  }
  snapshot_filters.erase(snapshot_filters.begin(), snapshot_filters.begin() + snapshots.size());
  if (!is_replay && snapshots.empty()) return false;
  if (is_replay && (session.batch_size() < session.options.replayed_changes || !snapshots.empty())) {
    refuse_replay(session, {Code::invalid_request, snapshots.empty() ? "the filters of a replay are too large"
                                                                     : "a replay cannot begin with a snapshot"});
    return true;
  }
  dispatcher_.writer().divert(session);
  Task& task = tasks_.emplace_back(Task{&session, at, std::move(snapshots)});
  const Filter everything = Filter::everything();
  for (const Snapshot& snapshot : task.snapshots) {
    const Bytes terms = snapshot.filter.encoded_terms();
    encode(task.terms, task.terms.size() + terms.size() <= kMostBytesOfTerms ? terms : everything.encoded_terms());
  }
  if (is_replay) {
    const RequestedOptions& options = session.options;
    const bool has_id = !options.from_publisher.empty();
    task.stage = has_id ? Stage::seeking_id : Stage::seeking_start;
    task.exact_start = {has_id ? 0 : options.from_time, options.from_publisher, options.from_number, *at};
    task.start = *at;
    task.clocks.resize(at->size());
  }
  task.began_at = task.had_room_at = flows_.context.clock.now;
  ask_every_stream(task);
  return true;
}

/// A session that has never had a change is deleted, so that nobody resumes it as if the replay had begun.
void StreamQueries::refuse_replay(Session& session, const Error& why) {
  SessionGroup& group = *session.group;
  const SessionTable::Session& record = session.record();
  const bool is_unused = record.selectors.empty() && record.outcomes.taken == 0 && !session.logged();
  sessions_.end(session, why);
  if (!is_unused) return;
  // A process that finds its replay gone is told `data_lost` unless the log says otherwise.
  if (why.code != Code::data_lost) group.write(SessionTable::ReplayRefused{record.instance, why.code});
  sessions_.erase(group, &record, record.name, record.binding);
}

/// The changes are answered only once the session is gone, since no record says that they were.
void StreamQueries::refuse_replay_for(Session& session, const Change& refused) {
  const Error why{refused.refusal->code,
                  fmt::format("the replay has not begun, because subscription {} was refused: {}", refused.id,
                              refused.refusal->message)};
  std::vector<Error> answers;
  for (const ChangePtr& change : first_pending(session, session.batch_size()))
    answers.push_back(change->refusal ? *change->refusal : why);
  session.group->when_saved([this, session = SessionRef(&session), answers = std::move(answers)] {
    if (session->state == Session::State::gone) return;
    for (std::uint64_t number = 0; const Error& answer : answers) {
      ++number;
      wire::write(network_.output(session->connection->id),
                  wire::Refused{session->channel, number, number, answer.code, answer.message});
    }
  });
  refuse_replay(session, why);
}

/// An event that exists is in the past. If its time is yet to come by that stream's clock, the two clocks differ.
wire::EventTime StreamQueries::start_by_clock_of(const Task& task, flow::Stream stream) {
  const wire::EventTime time = task.exact_start.time;
  if (!task.stream_of_id || (time - task.clocks[stream].most) * 1ns <= flow::FindStart::kMostAhead) return time;
  return time - (task.clocks[*task.stream_of_id].most - task.clocks[stream].least);
}

void StreamQueries::ask_every_stream(Task& task) {
  const ExactStart& exact = task.exact_start;
  const SessionGroup& group = *task.session->group;
  const auto request_to = [&](flow::Stream stream) -> Query::Request {
    const Offset at = (*task.at)[stream];
    if (task.stage == Stage::seeking_id) return flow::FindStart{0, stream, at, 0, exact.publisher, exact.number};
    if (task.stage == Stage::seeking_start) return flow::FindStart{0, stream, at, start_by_clock_of(task, stream)};
    if (task.stage == Stage::holding_start)
      return flow::HoldStart{
          0, stream, task.start[stream], group.id(), group.log().saved(), group.session_table().history().latest_id()};
    return flow::ReadValues{0, stream, at, task.terms.view()};
  };
  task.queries.clear();
  task.queries.resize(task.at->size());
  for (flow::Stream stream = 0; stream < task.at->size(); ++stream) {
    // No low watermark has been beyond the offsets at which the batch opened.
    if (task.stage == Stage::holding_start && task.start[stream] == (*task.at)[stream]) continue;
    if (task.stage == Stage::seeking_start && stream == task.stream_of_id) continue;
    task.queries[stream] = std::make_unique<Query>(flows_, request_to(stream));
    task.queries[stream]->front();
  }
}

/// No event tells us when a client has read, so it is polled.
bool StreamQueries::client_has_room(Task& task) {
  Context& context = flows_.context;
  const std::size_t most_unread =
      std::min(4 * context.settings[setting::chunk_bytes], context.settings[setting::client_backlog_bytes] / 4);
  const ClientConnection& connection = *task.session->connection;
  const bool has_room = task.snapshots.empty() ||
                        (network_.backlog(connection.id) <= most_unread && !connection.backlog().is_client_full);
  changes_of(*task.session).awaits_reader = !has_room;
  if (has_room) {
    task.had_room_at = context.clock.now;
    return true;
  }
  context.clock.wake_at(context.clock.now + 1ms + std::min<Duration>(context.clock.now - task.had_room_at, 20ms));
  return false;
}

bool StreamQueries::advance(Task& task, std::int64_t& budget) {
  Session& session = *task.session;
  if (!session.is_active()) return false;
  for (flow::Stream stream = 0; stream < task.queries.size(); ++stream) {
    std::unique_ptr<Query>& query = task.queries[stream];
    // A stream keeps the values only once it has been asked, so asking must not wait for the client to read.
    if (query && session.changes().awaits_reader) query->front();
    while (query && budget > 0 && client_has_room(task)) {
      Query::Page* page = query->front();
      // Once it is sent again, the change waits behind its fence, where it holds no other stream's events back.
      const bool is_out_of_reach = !page && !query->is_attached() && !task.snapshots.empty() &&
                                   flows_.context.clock.now - task.began_at > kPatienceWithAStream;
      const bool is_too_old = page && page->answer.is_too_old;
      if (query->has_failed() || is_out_of_reach || is_too_old) {
        if (task.snapshots.empty())
          refuse_replay(session,
                        task.stream_of_id ? kStartIsGone : reason_for_missing_start(session.options, kStartIsGone));
        else if (is_too_old && put_off_renewals(task))
          return begin_next_stage(task);
        else
          restart(task, is_too_old);
        return false;
      }
      if (!page) break;
      if (task.stage == Stage::seeking_id) take_sought_event(task, stream, *page);
      take_rows(task, *page, budget);
      if (!page->rows.empty()) break;
      take_answer(task, stream, page->answer);
      query->pop();
      if (query->is_done()) query.reset();
    }
  }
  if (flows_.context.clock.now - task.had_room_at > kPatienceWithAReader &&
      waiting_.contains(tenant_of(session.account))) {
    sessions_.redirect(session);
    return false;
  }
  if (std::ranges::any_of(task.queries, [](const auto& query) { return query != nullptr; })) return true;
  return begin_next_stage(task);
}

/// A conflating session that is catching up may have had no checkpoint yet. Without one it would do all that again, and
/// be too late again.
void StreamQueries::restart(const Task& task, bool is_too_old) {
  Session& session = *task.session;
  flows_.context.telemetry.notice("snapshot_restarted", session.name);
  if (!is_too_old || session.options.conflate == 0s) return sessions_.redirect(session);
  checkpoints_.add(session, CheckpointItem::Kind::restart, task.at);
  checkpoints_.insist(*session.connection);
}

/// The application has not asked for these, and its own changes, which may let it catch up, must not wait behind them.
bool StreamQueries::put_off_renewals(Task& task) {
  const SessionChanges& changes = task.session->changes();
  const auto change_of = [&](const Snapshot& snapshot) -> Change& {
    return *changes.pending[snapshot.change - changes.answered - 1];
  };
  for (const Snapshot& snapshot : task.snapshots)
    if (!change_of(snapshot).is_renewal) return false;
  for (Snapshot& snapshot : task.snapshots) {
    change_of(snapshot).wants_snapshot = false;
    snapshot.is_incomplete = false;  // The last code that the client is sent counts.
    mark_incomplete(task, snapshot, {Code::unavailable, "the session must first catch up"});
  }
  return true;
}

/// An event that is hidden from the tenant must seem not to exist.
void StreamQueries::take_sought_event(Task& task, flow::Stream stream, Query::Page& page) {
  const Session& session = *task.session;
  const auto& earlier = session.earlier_entitlements;
  const wire::EventTime clock = std::max<wire::EventTime>(page.answer.clock, 0);
  task.clocks[stream] = {clock - (flows_.context.clock.now - task.began_at) / 1ns, clock};
  for (Reader in(page.rows.view()); !in.empty();) {
    const EventView event(in.sized_bytes());
    if (session.account && !session.account->entitlement.accepts(event)) continue;
    if (earlier && !earlier->accept(stream, page.answer.early_through, event)) continue;
    task.exact_start.time = std::max(task.exact_start.time, page.answer.time);
    task.stream_of_id = stream;
  }
  page.rows.clear();
}

void StreamQueries::take_answer(Task& task, flow::Stream stream, const flow::QueryAnswer& answer) {
  const bool is_of_the_id = task.stage == Stage::seeking_id && stream == task.stream_of_id;
  if (task.stage != Stage::seeking_start && !is_of_the_id) return;
  task.start[stream] = std::min(task.start[stream], answer.start);
  const bool has_comparable_times = is_of_the_id || start_by_clock_of(task, stream) == task.exact_start.time;
  task.exact_start.early_through[stream] = has_comparable_times ? answer.early_through : 0;
}

void StreamQueries::take_rows(Task& task, Query::Page& page, std::int64_t& budget) {
  const Session& session = *task.session;
  // This group may have logged its break for a restore before the stream has heard of that.
  if (page.answer.may_lack_values ||
      flows_.context.restores.timeline_for(session.group->session_table().history()) != 0)
    for (Snapshot& snapshot : task.snapshots)
      mark_incomplete(
          task, snapshot,
          {Code::data_lost, "a stream has lost entries, so keys that were not published since may be missing or old"});
  Reader in(page.rows.view());
  while (!in.empty() && budget > 0) {
    const std::uint64_t index = in.varint();
    const wire::Publication row = wire::Publication::read(in.sized_bytes());
    if (index >= task.snapshots.size() || row.publisher.empty()) {
      for (Snapshot& snapshot : task.snapshots)
        mark_incomplete(task, snapshot, {Code::protocol_error, "a stream sent a malformed value"});
      continue;
    }
    Snapshot& snapshot = task.snapshots[index];
    const Footprint footprint = snapshot.filter.footprint();
    const Work work =
        footprint.work_to_check(footprint.scans_strings() ? snapshot.filter.longest_string_searched(row.event) : 0);
    budget -= kWorkOfARow + std::min(work, kMostWorkOfARow) + row.event.size() / 4;
    if (work > kMostWorkOfARow) {
      // Whether it was too costly must not tell the tenant anything of a value that it is not entitled to.
      if (!session.account || session.account->entitlement.accepts(row.event))
        mark_incomplete(task, snapshot, {Code::quota_exceeded, "the filter takes too much work for a snapshot"});
      continue;
    }
    if (!snapshot.filter.accepts(row.event)) continue;
    wire::write(network_.output(session.connection->id),
                wire::SnapshotRow{session.channel, snapshot.change, row.publisher, row.number, row.event});
    ++flows_.context.telemetry.counters[metric::snapshot_rows];
    if (!session.account) continue;
    session.account->delivered.bytes += row.size();
    session.account->time.spend_on_events(kTimeOfARow + row.size() * 1ns, flows_.context.clock.now);
  }
  page.rows.consume(page.rows.size() - in.rest().size());
}

void StreamQueries::mark_incomplete(const Task& task, Snapshot& snapshot, const Error& why) {
  if (std::exchange(snapshot.is_incomplete, true)) return;
  wire::write(network_.output(task.session->connection->id),
              wire::SnapshotIncomplete{task.session->channel, snapshot.change, why.code, why.message});
}

bool StreamQueries::begin_next_stage(Task& task) {
  Session& session = *task.session;
  SessionChanges& changes = changes_of(session);
  if (task.stage == Stage::reading_values || task.stage == Stage::holding_start) {
    checkpoints_.add(session, CheckpointItem::Kind::change_batch,
                     task.snapshots.empty() ? changes.first_batch_at : task.at);
    checkpoints_.insist(*session.connection);
    return false;
  }
  if (task.stage == Stage::seeking_id && task.exact_start.time == 0) {
    refuse_replay(session, reason_for_missing_start(session.options, kIdIsGone));
    return false;
  }
  if (task.stage == Stage::seeking_start) {
    changes.exact_start = std::make_shared<const ExactStart>(task.exact_start);
    changes.first_batch_at = offset_vector_at(task.start);
    session.group->lower_low_watermark(task.start);
  }
  task.stage = task.stage == Stage::seeking_id ? Stage::seeking_start : Stage::holding_start;
  ask_every_stream(task);
  return true;
}

void StreamQueries::work() {
  TurnClock& clock = flows_.context.clock;
  std::int64_t budget = kWorkOfRowsInATurn;
  for (std::size_t left = tasks_.size(); left > 0 && budget > 0; --left) {
    if (advance(tasks_.front(), budget))
      tasks_.splice(tasks_.end(), tasks_, tasks_.begin());
    else
      tasks_.pop_front();
  }
  if (budget <= 0) clock.wake_at(clock.now);
  // One is woken in each turn, since it takes its place only in the next.
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    std::deque<SessionRef>& sessions = next->second;
    if (has_place_for(sessions.front()->account)) {
      all_waiting_.erase(sessions.front().get());
      if (sessions.front()->is_active()) wake_(*sessions.front());
      sessions.pop_front();
      clock.wake_at(clock.now);
    }
    next = sessions.empty() ? waiting_.erase(next) : std::next(next);
  }
}

}  // namespace weir
