#include "core/edge/opening/crash_guard.h"

#include <set>

#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"

namespace weir {
namespace {

/// Only so many of a session's unfinished loads are kept, the oldest being dropped.
constexpr std::size_t kMostUnfinishedLoads = 8;

constexpr int kTimeoutsForARestart = 10;

/// Stands for a loader whose death led to an earlier quarantine.
constexpr Incarnation kKnownToHaveDied{};

Error reason_after_report() {
  return {Code::quota_exceeded,
          "the session is in quarantine: a broker crashed or hung in one of its filters; it has lost nothing, so "
          "ask the operator to let it back in, or delete it"};
}

Error reason_after_losses(std::uint32_t brokers) {
  return {Code::quota_exceeded, "the session is in quarantine: " + std::to_string(brokers) +
                                    " brokers in a row were lost while loading its filters; it has lost nothing,"
                                    " so open it again later, or delete it"};
}

bool has_evidence(const SessionTable::Session& record) {
  return record.reported_by || !record.unfinished_loads.empty();
}

}  // namespace

CrashGuard::CrashGuard(Context& context, Peers& peers, SessionRegistry& sessions)
    : context_(context),
      peers_(peers),
      sessions_(sessions),
      quarantine_(context.settings[setting::quarantine], context.settings[setting::crash_quarantine]) {}

void CrashGuard::on_leading(const SessionGroup& group) {
  for (const auto& [number, record] : group.session_table().sessions())
    if (has_evidence(record)) under_review_[{group.id(), number}] = context_.clock.now;
  count_fatal_sessions();
}

void CrashGuard::count_fatal_sessions() {
  Accounts& accounts = context_.tenants.accounts;
  std::map<const Account*, std::vector<FatalSession>> fatal;
  const Duration length = context_.settings[setting::crash_quarantine];
  for (const auto& [key, since] : under_review_) {
    const auto group = sessions_.groups().find(key.first);
    if (group == sessions_.groups().end() || (length != kNoTimeLimit && context_.clock.now - since >= length)) continue;
    const SessionTable& table = group->second.session_table();
    if (table.sessions().contains(key.second) && table.at(key.second).reported_by)
      fatal[accounts.owner_of(table.at(key.second).name)].push_back({raw(key.first), key.second});
  }
  for (auto& [name, account] : accounts) {
    auto found = fatal.extract(&account);
    std::vector<FatalSession> own = found ? std::move(found.mapped()) : std::vector<FatalSession>{};
    FatalSessions count;
    for (const FatalSession& session : own) count += FatalSessions::one(session.group, session.number);
    accounts.has_unreported_usage |= std::exchange(account.fatal_sessions, count) != count;
    compare_with_record(account, std::move(own));
  }
}

/// The record keeps a quarantine while nobody reports its grounds. A single accident is not written there.
void CrashGuard::compare_with_record(Account& account, std::vector<FatalSession> fatal_here) const {
  account.fatal_sessions_to_record.reset();
  const std::vector<FatalSession>& recorded = account.tenant.fatal_sessions;
  if (recorded.empty() && !account.has_grounds_for_quarantine()) return;
  std::set<FatalSession> all(fatal_here.begin(), fatal_here.end());
  for (const FatalSession& session : recorded) {
    const auto led = sessions_.groups().find(LogId(session.group));
    const bool is_known_here = led != sessions_.groups().end() && led->second.is_accepting();
    if (!is_known_here && session.group < context_.cluster.membership.log_count()) all.insert(session);
  }
  if (!std::ranges::equal(all, recorded)) account.fatal_sessions_to_record.emplace(all.begin(), all.end());
}

CrashGuard::Losses CrashGuard::losses_of(const SessionTable::Session& record) {
  Losses losses;
  for (const Incarnation& loader : record.unfinished_loads) {
    const Fate fate = loader == kKnownToHaveDied ? Fate::died : peers_.fate_of(loader);
    if (fate == Fate::running || fate == Fate::stopped) continue;
    losses.possible.push_back(loader);
    if (fate == Fate::died || record.are_loads_blamed)
      losses.certain.push_back(loader);
    else
      losses.pending += fate == Fate::pending;
  }
  return losses;
}

bool CrashGuard::admit(Session& session, const SessionTable::Session& record) {
  // A session that is open here has been admitted already.
  if (session.group->attached(record.number)) return true;
  const Instant now = context_.clock.now;
  const Losses losses = losses_of(record);
  const std::uint32_t certain = losses.certain.size();
  // A silent broker may have been killed and be slow to start again, so it is given a while to answer.
  const auto review = under_review_.find({session.group->id(), record.number});
  const bool awaits_the_silent =
      review != under_review_.end() &&
      now - review->second < kTimeoutsForARestart * context_.settings[setting::heartbeat_timeout];
  const std::size_t at_most = awaits_the_silent ? losses.possible.size() : certain + losses.pending;
  const bool is_undecided = certain < Quarantine::kFailedLoads && at_most >= Quarantine::kFailedLoads;
  if (is_undecided || quarantine_.is_stall_unresolved(record.name, now)) {
    sessions_.redirect(session);  // The client will try again.
    return false;
  }
  const bool was_held = quarantine_.holds(record.name, now);
  if (quarantine_.admits(record.name, certain, now, record.reported_by.has_value())) {
    if (record.reported_by) session.group->write(SessionTable::CrashReported{record.number, false});
    return true;
  }
  if (!was_held) context_.telemetry.notice("session_quarantined", record.name);
  if (certain >= Quarantine::kFailedLoads && !record.are_loads_blamed)
    session.group->write(SessionTable::LoadAttempts{record.number, losses.certain, /*are_blamed=*/true});
  sessions_.end(session, record.reported_by ? reason_after_report() : reason_after_losses(certain));
  return false;
}

void CrashGuard::on_load_begun(Session& session, const SessionTable::Session& record) {
  if (record.cost.bytes < context_.settings[setting::heavy_session_bytes] && record.unfinished_loads.empty()) return;
  const Losses losses = losses_of(record);
  std::vector<Incarnation> loads = losses.possible;
  // Its quarantine has ended. It takes one more death to begin another, and not just any interruption of this load.
  if (losses.certain.size() >= Quarantine::kFailedLoads) loads.assign(Quarantine::kFailedLoads - 1, kKnownToHaveDied);
  if (loads.size() >= kMostUnfinishedLoads) loads.erase(loads.begin());
  session.earlier_loads.edit() = loads;
  loads.push_back(self());
  session.group->write(SessionTable::LoadAttempts{record.number, std::move(loads)});
}

void CrashGuard::on_load_ended(Session& session, bool is_finished) {
  std::optional<std::vector<Incarnation>> earlier = std::exchange(session.earlier_loads.edit(), std::nullopt);
  if (!earlier || !session.number()) return;
  if (is_finished) earlier->clear();
  session.group->write(SessionTable::LoadAttempts{session.number(), std::move(*earlier)});
}

bool CrashGuard::end_all_loads() {
  bool has_any = false;
  for (auto& [id, connection] : sessions_.connections()) {
    for (const auto& [channel, session] : connection.sessions()) {
      has_any |= session->earlier_loads().has_value();
      on_load_ended(*session, /*is_finished=*/false);
    }
  }
  if (has_any) sessions_.flush_groups();
  return has_any;
}

void CrashGuard::update_suspects() {
  const Membership& membership = context_.cluster.membership;
  for (const auto& [id, group] : sessions_.groups()) {
    const BrokerId backup = group.log().placement().backup;
    const Bytes address = membership.has(backup) ? Bytes(membership[backup].peer_address) : Bytes();
    GroupSuspect& published = sessions_.suspect_of(id);
    if (const Suspect* last = published; last && last->failover_target_address == address) continue;
    const auto [found, is_new] = suspects_.try_emplace(std::string(address));
    if (is_new) {
      found->second = {
          {.cluster = membership.identity, .from = context_.cluster.self, .incarnation = peers_.incarnation()},
          found->first};
    }
    published = &found->second;
  }
}

std::optional<Suspect> CrashGuard::describe(const Session& session) {
  const Suspect* const of_its_group = *session.group_suspect;
  if (!of_its_group) return std::nullopt;
  Suspect suspect = *of_its_group;
  suspect.report.session = session.name;
  return suspect;
}

void CrashGuard::on_crash_report(const CrashReport& report) {
  if (report.kind == CrashReport::Kind::stalled)
    return quarantine_.on_stall(std::string(report.session), context_.clock.now);
  const bool is_blamed = report.kind != CrashReport::Kind::recovered;
  context_.telemetry.notice(is_blamed ? "crash_reported" : "crash_report_withdrawn",
                            std::string(report.session) + " at " + context_.cluster.name_of(report.from));
  quarantine_.on_report(std::string(report.session), is_blamed, context_.clock.now, {report.from, report.incarnation});
  log_crash_reports();
}

void CrashGuard::log_crash_reports() {
  quarantine_.log_reports(context_.clock.now, [this](const std::string& name, bool is_blamed, Incarnation by) {
    for (auto& [id, group] : sessions_.groups()) {
      const SessionTable::Session* record = group.is_accepting() ? group.session_table().find(name) : nullptr;
      if (!record) continue;
      group.write(SessionTable::CrashReported{record->number, is_blamed, by});
      under_review_[{id, record->number}] = context_.clock.now;
      group.flush();
      count_fatal_sessions();
      record = group.session_table().find(name);
      // If the report is late, the session is open here already, and may not have run the fatal filter yet.
      Session* session = record && is_blamed ? group.attached(record->number) : nullptr;
      if (session) sessions_.end(*session, reason_after_report());
      return true;
    }
    return false;
  });
}

bool CrashGuard::review(SessionGroup& group, const SessionTable::Session& record, Instant under_review_since) {
  // What a broker sent before it hung has all arrived after `heartbeat_timeout`, or its link has failed.
  const Instant quiet_from = under_review_since + context_.settings[setting::heartbeat_timeout];
  if (record.reported_by && peers_.has_heard_from(*record.reported_by, quiet_from)) {
    context_.telemetry.notice("crash_report_withdrawn",
                              record.name + " at " + context_.cluster.name_of(record.reported_by->broker));
    group.write(SessionTable::CrashReported{record.number, false});
  }
  // If the session is open, the end of its load will correct the list.
  if (!group.attached(record.number))
    if (Losses losses = losses_of(record); losses.possible != record.unfinished_loads)
      group.write(SessionTable::LoadAttempts{record.number, std::move(losses.possible), record.are_loads_blamed});
  return has_evidence(record);
}

void CrashGuard::do_housekeeping() {
  log_crash_reports();
  std::erase_if(under_review_, [this](const auto& entry) {
    const auto [log, number] = entry.first;
    const auto found = sessions_.groups().find(log);
    if (found == sessions_.groups().end()) return true;
    SessionGroup& group = found->second;
    if (!group.is_accepting()) return false;
    group.flush();  // This brings the session table up to date.
    return !group.session_table().sessions().contains(number) ||
           !review(group, group.session_table().at(number), entry.second);
  });
  count_fatal_sessions();
  quarantine_.forget_if([this](const std::string& name) {
    return std::ranges::none_of(sessions_.groups(), [&](const auto& group) {
      const SessionTable::Session* record = group.second.session_table().find(name);
      return record && (record->reported_by || record->unfinished_loads.size() >= Quarantine::kFailedLoads);
    });
  });
}

}  // namespace weir
