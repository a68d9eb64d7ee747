// The edge: sessions coming and going.
//
//   opening --saved--> joining --fence--> behind --> catching up --> live --> ending --saved--> gone

#include "core/edge/edge.h"

#include "base/check.h"

namespace weir {

Error Edge::reason_for(Code code) {
  switch (code) {
    case Code::session_expired:
      return {code,
              "the session was away or behind for longer than its time limit, or than the disks had room for, "
              "and has missed events; delete it to start afresh"};
    case Code::data_lost:
      return {code, "both copies of a log that the session needs were lost; delete it to start afresh"};
    case Code::entitlement_changed:
      return {code, "the tenant's entitlement has changed since the session was made; delete it to start afresh"};
    case Code::fenced:
      return {code, "another process has opened this session"};
    case Code::session_deleted:
      return {code, "the session was deleted"};
    default:
      return {code, std::string(name_of(code))};
  }
}

/// For a process that comes back to a session of which no record is left.
Error Edge::reason_for_absence(bool log_was_lost, bool was_temporary) {
  if (log_was_lost) return reason_for(Code::data_lost);
  if (!was_temporary) return reason_for(Code::session_deleted);
  return {Code::session_expired, "the temporary session expired, or was deleted, while its process was out of touch"};
}

/// The session's record is left as it is, so that it can still be resumed, with nothing lost, by a broker that does
/// accept the filter.
Error Edge::reason_for_bad_filter(wire::SubscriptionId id, const Error& error) {
  return {Code::invalid_filter,
          "the session cannot go on, because this broker does not accept the stored filter of subscription " +
              std::to_string(id) + " (" + error.message + "); delete the session to start afresh"};
}

void Edge::open(LogId log, ChannelKey channel_key, const wire::Open& open, NameBinding binding) {
  take_arrivals();
  if (find(channel_key)) return;
  usage_may_have_fallen_ = true;
  Group& group = groups_.at(log);
  WEIR_CHECK(group.is_accepting());
  Line& line = lines_[channel_key.connection];
  line.connection = channel_key.connection;
  Session& session = *(line.sessions[channel_key.channel] = new Session);
  channel_keys_[channel_key] = &session;
  session.channel = channel_key.channel;
  session.line = &line;
  session.group = &group;
  session.account = context_.tenants.accounts.owner_of(open.name);
  session.name = open.name;
  session.client_has = open.answered;
  session.is_ahead_of_sent = open.resuming;

  log_crash_reports();
  group.flush();  // So that the session table is up to date.
  const SessionTable::Session* record = group.session_table().find(open.name);
  if (open.erase) {
    if (Session* holder = record ? group.attached(record->number) : nullptr)
      end(*holder, reason_for(Code::session_deleted));
    if (record) group.note(SessionTable::Erased{record->number});
    group.then([this, name = std::string(open.name), revision = record ? record->binding : binding.revision] {
      on_erased_(name, revision);
    });
    end(session, reason_for(Code::session_deleted));
    return group.flush();
  }
  if (record && record->ended != Code::ok) return end(session, reason_for(record->ended));
  if (record && session.account && !check_entitlement(session, *record)) return;
  if (open.resuming && record && record->instance != open.instance) return end(session, reason_for(Code::fenced));
  if (open.resuming && !record)
    return end(session, reason_for_absence(group.replica().placement().era != 0, is_temporary(open.name)));

  const SessionTable::Number number = record ? record->number : group.session_table().unused_number();
  if (record && !check_quarantine(session, *record)) return;
  if (Session* holder = group.attached(number)) {
    displace(*holder, open);
    group.flush();  // It may have been in the middle of loading.
  }
  if (record) note_load_begun(session, number);
  const std::uint64_t entitlement = session.account ? session.account->tenant.entitlement_version : 0;
  group.note(SessionTable::Claimed{number, open.name, open.instance, binding.revision, entitlement});
  if (!record && binding.predates_loss) {
    group.note(SessionTable::Ended{number, Code::data_lost});
    end(session, reason_for(Code::data_lost));
    return group.flush();
  }
  group.then([this, session = SessionRef(&session)] { finish_opening(*session); });
  group.flush();
  session.number = number;
  group.attach(session);
}

void Edge::release_if_unused(LogId log, const std::string& name, std::uint64_t binding_revision) {
  const auto found = groups_.find(log);
  if (found == groups_.end() || !found->second.is_accepting()) return;
  Group& group = found->second;
  if (group.session_table().find(name)) return;
  // The log must first show that we are not a deposed primary, whose successor has such a session.
  group.then([this, &group, name, binding_revision] {
    if (!group.session_table().find(name)) on_erased_(name, binding_revision);
  });
  group.flush();
}

void Edge::displace(Session& holder, const wire::Open& open) {
  if (holder.record().instance != open.instance) {
    context_.telemetry.notice("session_fenced", open.name);
    return end(holder, reason_for(Code::fenced));
  }
  wire::write(network_.output(holder.line->connection), wire::Redirect{holder.channel, holder.group->id()});
  remove(holder);
}

void Edge::finish_opening(Session& session) {
  if (session.state != State::opening) return;
  WEIR_CHECK(session.record().ended == Code::ok && session.changes.empty() && session.versions.empty());
  const Outcomes& outcomes = session.record().outcomes;
  Buffer& out = network_.output(session.line->connection);
  wire::write(out, wire::Opened{session.channel, session.group->id(), outcomes.taken});
  outcomes.answer(out, session.channel, session.client_has, outcomes.taken);
  session.was_refused = !outcomes.refusals.empty();
  session.answered = outcomes.taken;
  // One without filters is owed nothing, and the logs may have been trimmed beyond its cursor. It starts as a new one.
  if (!session.record().selectors.empty()) session.sent = session.logged = session.record().cursor;
  session.state = State::joining;
  to_install_.push_back(&session);
  catch_up_.expect(session);
}

void Edge::join(int& budget) {
  for (; !to_install_.empty() && budget > 0; to_install_.pop_front()) {
    Session& session = *to_install_.front();
    if (session.state != State::joining) continue;
    if (pacer_.must_wait(session, context_.clock.now)) {
      postpone_loading(session);
      continue;
    }
    // Its record cannot change meanwhile, so it can be installed in slices, carrying on by count.
    const auto& selectors = session.record().selectors;
    WEIR_CHECK(session.admitted == 0 && session.versions.size() <= selectors.size());
    auto next = selectors.begin();
    for (std::size_t installed = session.versions.size(); installed > 0; --installed) ++next;
    for (; next != selectors.end(); ++next) {
      if (budget <= 0) return;
      if (pacer_.must_wait(session, context_.clock.now)) break;
      const LoadMarker::Step step(dispatcher_.load_marker(), &session);
      const auto filter = session.compile(next->selector);
      if (!filter) {
        context_.telemetry.notice("stored_filter_invalid", session.record().name);
        end(session, reason_for_bad_filter(next->id, filter.error()));
        break;
      }
      const Cost cost = filter->footprint().cost(next->selector.size());
      budget -= charge_for_loading(session, cost);
      const Version version = session.versions[next->id] = dispatcher_.announce(session, next->id, *filter, cost);
      dispatcher_.index(version, *filter, Dispatcher::Phase::steady);
    }
    if (session.state != State::joining) continue;
    if (next != selectors.end()) {
      postpone_loading(session);
      continue;
    }
    session.join_fence = upstream_.request_fence();
    // The log's figure may differ, since a session's share depends on which of its tenant's filters were here first.
    session.charged = session.record().cost;
    const bool is_of_another_model =
        session.charged.bytes < session.loaded.bytes || session.charged.work != session.loaded.work;
    // Its share in the log stood in for its keys, which now count themselves.
    if (session.account && !is_of_another_model)
      session.account->here.filter_bytes -= session.charged.bytes - session.loaded.bytes;
    note_cost(session, {session.loaded.bytes + session.summary_share, session.loaded.work});
    if (is_of_another_model) count_usage();
    to_join_.push_back(to_install_.front());
    wake(session);
  }
  const flow::FenceNumber passed = to_join_.empty() ? 0 : upstream_.passed();
  for (; !to_join_.empty() && to_join_.front()->join_fence <= passed; to_join_.pop_front()) {
    Session& session = *to_join_.front();
    if (session.state != State::joining) continue;
    WEIR_CHECK(session.join_fence != 0 && session.change_batch == 0);
    const bool is_owed = session.sent && !session.record().selectors.empty();
    session.joined = offset_vector();
    note_load_ended(session, /*is_finished=*/true);
    if (!join_batch_) join_batch_ = JoinBatch{context_.clock.now};
    is_owed ? catch_up_.fall_behind(session, session.sent) : on_caught_up(session);
  }
  if (join_batch_) gather_join_batch();
}

/// Sessions that arrive together are better replayed together, since a few cost as much as many. After an outage they
/// come through their fences over seconds, so those that were under way by the end of a moment are all waited for.
void Edge::gather_join_batch() {
  const Duration age = context_.clock.now - join_batch_->since;
  const auto& last_queue = to_install_.empty() ? to_join_ : to_install_;
  if (age < context_.settings.silence) join_batch_->last = last_queue.empty() ? nullptr : last_queue.back();
  const bool is_complete = !join_batch_->last || join_batch_->last->state != State::joining;
  if (is_complete || age > 4 * context_.settings.settle) join_batch_.reset();
}

void Edge::on_caught_up(Session& session) {
  WEIR_CHECK(session.state == State::joining || session.state == State::catching_up);
  WEIR_CHECK(!session.replayed && !session.is_holding && session.change_batch == 0);
  session.state = State::live;
  session.is_ahead_of_sent = session.needs_own_replay = false;
  session.joined = nullptr;
  session.barrier = {};
  wake(session);
}

void Edge::close(ChannelKey channel_key, const wire::Close& close) {
  take_arrivals();
  Session* session = find(channel_key);
  if (!session) return;
  if (!close.graceful) return remove(*session);
  session->wants_to_close = true;
  wake(*session);
}

void Edge::disconnect(ConnectionId connection) {
  const auto found = lines_.find(connection);
  if (found == lines_.end()) return;
  Line& line = found->second;
  while (!line.sessions.empty()) remove(*line.sessions.rbegin()->second);
  dispatcher_.forget(line);
  WEIR_CHECK(backlog_bytes_ >= line.backlog);
  backlog_bytes_ -= line.backlog;
  lines_.erase(found);
}

/// The client is told only once the log has shown that we are not a deposed primary, judging by a stale session table.
void Edge::end(Session& session, Error why) {
  WEIR_CHECK(session.state != State::gone && why.code != Code::ok);
  stop_delivering(session);
  session.group->detach(session);
  session.group->then([this, session = SessionRef(&session), why = std::move(why)] {
    if (session->state == State::gone) return;
    wire::write(network_.output(session->line->connection), wire::Ended{session->channel, why.code, why.message});
    remove(*session);
  });
}

void Edge::end_for_good(Group& group, const SessionTable::Session& record, Code code) {
  WEIR_CHECK(record.ended == Code::ok);
  context_.telemetry.notice(name_of(code), record.name);
  usage_may_have_fallen_ = true;
  if (code == Code::session_expired && is_temporary(record.name)) {
    group.note(SessionTable::Erased{record.number});
    group.then([this, name = record.name, binding = record.binding] { on_erased_(name, binding); });
  } else {
    group.note(SessionTable::Ended{record.number, code});
  }
  if (Session* session = group.attached(record.number)) end(*session, reason_for(code));
}

void Edge::expire(Group& group, const SessionTable::Session& record) {
  end_for_good(group, record, Code::session_expired);
}

void Edge::on_events_lost(Session& session) { end_for_good(*session.group, session.record(), Code::data_lost); }

void Edge::stop_delivering(Session& session) {
  if (session.account) session.account->here.filter_bytes += session.summary_share;  // In place of its keys.
  for (const auto& [id, version] : session.versions) dispatcher_.retire(version);
  for (const Change& change : session.changes)
    if (change.replaces != kNoVersion) dispatcher_.retire(change.replaces);
  dispatcher_.discard_held(session);
  note_load_ended(session, /*is_finished=*/false);
  usage_may_have_fallen_ = true;
  session.versions = {};
  session.changes.clear();
  session.admitted = session.change_batch = 0;
  session.replayed = nullptr;
  session.state = State::ending;
}

void Edge::remove(Session& session) {
  WEIR_CHECK(find(session.channel_key()) == &session);
  const SessionRef keep = &session;
  stop_delivering(session);
  session.group->detach(session);
  session.state = State::gone;
  channel_keys_.erase(session.channel_key());
  session.line->sessions.erase(session.channel);
}

void Edge::send_elsewhere(const Group& group) {
  for (auto& [connection, line] : lines_) {
    for (std::size_t index = line.sessions.size(); index-- > 0;) {
      Session& session = *line.sessions.nth(index)->second;
      if (session.group != &group) continue;
      wire::write(network_.output(connection), wire::Redirect{session.channel, group.id()});
      remove(session);
    }
  }
}

}  // namespace weir
