#include "core/edge/sessions/session_registry.h"

#include <fmt/format.h>

#include "base/check.h"

namespace weir {

using State = Session::State;

Error end_reason(Code code) {
  switch (code) {
    case Code::session_expired:
      return {code,
              "the session was away or behind for longer than its time limit, or than the disks had room for, "
              "and may have missed events; delete it to start afresh"};
    case Code::data_lost:
      return {code, "both copies of a log that the session needs were lost; delete it to start afresh"};
    case Code::entitlement_changed:
      return {code, "the tenant's entitlement has changed since the session was made; delete it to start afresh"};
    case Code::fenced:
      return {code, "another process has opened this session"};
    case Code::session_deleted:
      return {code, "the session was deleted"};
    case Code::no_such_session:
      return {code, "there is no session of that name"};
    case Code::session_exists:
      return {code, "a session of that name exists already; resume it, or delete it first"};
    default:
      return {code, std::string(name_of(code))};
  }
}

namespace {

constexpr std::string_view kHowToAccept =
    "open it with accept_gap (weir sub --accept-gap [FILTER...], or accept-gap:true in STOMP). Filters that are given "
    "with that replace the stored ones from the gap on";

Error gap_reason(const Offsets& sent) {
  std::string streams;
  for (std::size_t stream = 0; stream < sent.size(); ++stream)
    if (sent[stream] == kStoppedAtGap)
      streams += (streams.empty() ? ", all from the publishers of stream-" : ", stream-") + std::to_string(stream);
  return {Code::data_lost,
          fmt::format("both copies of some events that the session may have been owed were lost{}; after a restore it "
                      "may lack others too, and changes to its filters. To go on, {}",
                      streams, kHowToAccept)};
}

Error doubt_reason() {
  return {Code::data_lost,
          fmt::format("saved entries have been lost, so the session may lack some events, and some changes to its "
                      "filters. To go on, {}",
                      kHowToAccept)};
}

Error filters_needed_reason(std::string_view cause) {
  return {
      Code::data_lost,
      fmt::format("saved entries have been lost, so the session may lack some events. Its stored filters cannot be "
                  "kept, because {}. To go on, open it with accept_gap and give all its filters with that (weir sub "
                  "--accept-gap FILTER..., gap_filters in the libraries, or accept-gap:true in STOMP)",
                  cause)};
}

}  // namespace

bool needs_filters(const SessionTable& table, const SessionTable::Session& record) {
  return record.needs_filters || table.history().voids_filters_since(record.sure_since);
}

Error stop_reason(const SessionTable& table, const SessionTable::Session& record, bool lacks_changes,
                  const Offsets& sent) {
  if (record.needs_filters) return filters_needed_reason("an acknowledged change to them was lost, or left half done");
  if (needs_filters(table, record))
    return filters_needed_reason("its log was recovered from an older copy with --empty");
  return lacks_changes || table.is_in_doubt(record) ? doubt_reason() : gap_reason(sent);
}

SessionRegistry::SessionRegistry(Tenancy& tenants, Telemetry& telemetry, Network& network, OnStopping on_stopping,
                                 OnErased on_erased)
    : tenants_(tenants),
      telemetry_(telemetry),
      network_(network),
      on_stopping_(std::move(on_stopping)),
      on_erased_(std::move(on_erased)) {}

void SessionRegistry::add_group(std::unique_ptr<GroupLog> log,
                                SessionGroup::OnChangeBatchesSaved on_change_batches_saved) {
  const LogId id = log->id();
  WEIR_CHECK(!groups_.contains(id));
  groups_.try_emplace(id, std::move(log), std::move(on_change_batches_saved));
}

void SessionRegistry::remove_group(LogId group) {
  redirect_all(groups_.at(group));
  WEIR_CHECK(groups_.at(group).attached_count() == 0);
  groups_.erase(group);
  ++turnover_;
}

void SessionRegistry::redirect_from_stuck_groups() {
  for (const auto& [id, group] : groups_)
    if (group.log().is_stuck_without_backup()) redirect_all(group);
}

void SessionRegistry::redirect_all(const SessionGroup& group) {
  for (auto& [id, connection] : connections_) {
    // Go backwards, because redirect() erases from the list.
    for (std::size_t index = connection.sessions().size(); index-- > 0;) {
      Session& session = *connection.sessions().nth(index)->second;
      if (session.group != &group) continue;
      session.group->load_causes().forget(session.number());
      redirect(session);
    }
  }
}

void SessionRegistry::flush_groups() {
  for (auto& [id, group] : groups_) group.flush();
}

ClientConnection* SessionRegistry::find(ConnectionId connection) {
  const auto found = by_connection_.find(raw(connection));
  return found == by_connection_.end() ? nullptr : found->second;
}

const ClientConnection* SessionRegistry::find(ConnectionId connection) const {
  const auto found = by_connection_.find(raw(connection));
  return found == by_connection_.end() ? nullptr : found->second;
}

void SessionRegistry::disconnect(ClientConnection& connection) {
  while (!connection.sessions().empty()) remove(*connection.sessions().rbegin()->second);
  const ConnectionId id = connection.id;
  slots_.erase(connection.slot);
  by_connection_.erase(raw(id));
  connections_.erase(id);
}

Session& SessionRegistry::add(SessionGroup& group, ChannelKey channel_key, std::string_view name) {
  WEIR_CHECK(!find(channel_key));
  const ConnectionId id = channel_key.connection;
  if (!find(id)) by_connection_[raw(id)] = &connections_.try_emplace(id, id, slots_.insert(id)).first->second;
  ClientConnection& connection = *find(id);
  const SessionRef session = new Session;
  session->channel = channel_key.channel;
  session->connection = &connection;
  session->connection_slot = connection.slot;
  session->group = &group;
  session->group_suspect = &suspect_of(group.id());
  session->account = tenants_.accounts.owner_of(name);
  session->name = name;
  connection.sessions.edit()[channel_key.channel] = session;
  by_channel_[channel_key] = session.get();
  ++turnover_;
  return *session;
}

bool SessionRegistry::is_temporary(std::string_view name) const {
  return wire::is_temporary(name, tenants_.is_secure());
}

void SessionRegistry::stop(Session& session) {
  on_stopping_(session);
  session.set_state(State::ending);
  ++turnover_;
}

/// The client has to wait for the log, because a deposed primary could be judging by a stale session table.
void SessionRegistry::end(Session& session, Error why, bool refuses_requests) {
  WEIR_CHECK(session.state != State::gone && why.code != Code::ok);
  stop(session);
  session.group->detach(session);
  session.group->when_saved([this, session = SessionRef(&session), why = std::move(why), refuses_requests] {
    if (session->state == State::gone) return;
    wire::write(network_.output(session->connection->id),
                wire::Ended{session->channel, why.code, why.message, refuses_requests});
    remove(*session);
  });
}

void SessionRegistry::remove(Session& session) {
  const ChannelKey channel_key{session.connection->id, session.channel};
  WEIR_CHECK(find(channel_key) == &session);
  const SessionRef keep_alive = &session;
  stop(session);
  session.group->detach(session);
  session.set_state(State::gone);
  by_channel_.erase(channel_key);
  session.connection->sessions.edit().erase(session.channel);
}

void SessionRegistry::redirect(Session& session, wire::Claim claim, bool is_lost) {
  stop(session);  // No delivery may follow the redirect.
  wire::write(network_.output(session.connection->id),
              wire::Redirect{session.channel, session.group->id(), {}, claim, is_lost});
  remove(session);
}

void SessionRegistry::end_permanently(SessionGroup& group, const SessionTable::Session& record, Code code) {
  WEIR_CHECK(record.ended == Code::ok);
  telemetry_.notice(name_of(code), record.name);
  ++turnover_;
  if (code == Code::session_expired && is_temporary(record.name))
    erase(group, &record, record.name, record.binding);
  else
    group.write(SessionTable::Ended{record.number, code});
  if (Session* session = group.attached(record.number)) end(*session, end_reason(code));
}

void SessionRegistry::stop_at_gap(Session& session, const OffsetVector& beyond) {
  SessionGroup& group = *session.group;
  // Nobody resumes a temporary session, and an older record may not say where its gap ends.
  if (is_temporary(session.name) || has_gap(beyond)) return end_permanently(group, session.record(), Code::data_lost);
  group.write_offsets(session, beyond);
  const Offsets& sent = *session.progress().sent;
  const SessionTable::Session& record = session.record();
  if (record.is_accepting() && std::ranges::count(sent, kStoppedAtGap) == 0) {
    group.write(SessionTable::Accepting{record.number, record.accepted_break, record.gap_filters,
                                        /*has_reached_gap=*/true});
    return redirect(session);
  }
  telemetry_.notice(name_of(Code::data_lost), session.name);
  group.write(group.session_table().note_of_a_stop(session.number()));
  Offsets read_since = record.read_since ? *record.read_since : *beyond;
  for (std::size_t stream = 0; stream < sent.size(); ++stream)
    if (sent[stream] == kStoppedAtGap) read_since[stream] = (*beyond)[stream];
  group.write(SessionTable::ReadSince::at(session.number(), std::move(read_since)));
  end(session, stop_reason(group.session_table(), record, /*lacks_changes=*/false, sent));
}

void SessionRegistry::give_up(SessionGroup& group, const SessionTable::Session& record) {
  ++turnover_;
  group.note_given_up(record.instance);
  if (Session* session = group.attached(record.number)) end(*session, end_reason(Code::data_lost));
  group.load_causes().forget(record.number);
  group.write(SessionTable::Erased{record.number});
}

void SessionRegistry::erase(SessionGroup& group, const SessionTable::Session* record, std::string name,
                            std::uint64_t binding_revision) {
  if (record) {
    group.load_causes().forget(record->number);
    group.write(SessionTable::Erased{record->number});
  }
  group.when_saved([this, name = std::move(name), binding_revision] { on_erased_(name, binding_revision); });
}

bool SessionRegistry::is_a_deleted_tenants(const SessionTable::Session& record) const {
  const Account* account = tenants_.accounts.owner_of(record.name);
  return account && account->tenant.is_newer_than(record.binding) &&
         account->tenant.has_narrowed_since(record.entitlement);
}

void SessionRegistry::discard(SessionGroup& group, const SessionTable::Session& record) {
  if (Session* holder = group.attached(record.number)) end(*holder, end_reason(Code::session_deleted));
  erase(group, &record, record.name, record.binding);
}

void SessionRegistry::release_if_unused(LogId log, const std::string& name, std::uint64_t binding_revision) {
  const auto found = groups_.find(log);
  if (found == groups_.end() || found->second.session_table().find(name)) return;
  // A disk that refuses new sessions could not afford an entry for each refusal.
  if (found->second.log().is_disk_nearly_full() || found->second.reserve_allowance().has_had_its_new_sessions()) {
    std::uint64_t& latest = put_off_[{log, name}];
    latest = std::max(latest, binding_revision);
  } else if (release_once_saved(found->second, name, binding_revision)) {
    found->second.flush();
  }
}

void SessionRegistry::release_what_was_put_off() {
  constexpr std::size_t kMostPutOff = 1024;
  const bool may_wait = put_off_.size() < kMostPutOff;
  std::erase_if(put_off_, [&](const auto& release) {
    const auto& [log, name] = release.first;
    const auto found = groups_.find(log);
    if (found == groups_.end() || found->second.session_table().find(name)) return true;
    // Refused clients try again for as long as the disk is exhausted, and even one entry in each round would fill it.
    if (may_wait && found->second.log().is_disk_exhausted()) return false;
    release_once_saved(found->second, name, release.second);
    return true;
  });
}

bool SessionRegistry::release_once_saved(SessionGroup& group, const std::string& name, std::uint64_t binding_revision) {
  if (!group.is_accepting() || group.session_table().find(name)) return false;
  // The log must first show that we are not a deposed primary, whose successor might have such a session.
  group.when_saved([this, &group, name, binding_revision] {
    if (!group.session_table().find(name)) on_erased_(name, binding_revision);
  });
  return true;
}

}  // namespace weir
