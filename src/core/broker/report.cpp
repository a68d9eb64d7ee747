#include "core/broker/report.h"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <cmath>

#include "core/broker/publisher_listing.h"
#include "core/cluster/findings.h"
#include "core/cluster/settings.h"
#include "core/log/settings.h"

namespace weir {
namespace {

namespace json = boost::json;

json::array logs_of(Roles& roles) {
  const Context& context = roles.services.context;
  json::array logs;
  for (const auto& [log, replica] : roles.logs.replicas()) {
    if (replica->is_finished()) continue;
    const Replica::Status status = replica->status();
    const LocalLog& local_log = replica->local_log();
    logs.push_back({{"log", context.cluster.membership.name_of(log)},
                    {"role", status.role},
                    {"epoch", replica->placement().epoch},
                    {"partner", context.cluster.name_of(status.partner)},
                    {"learner", context.cluster.name_of(replica->learner())},
                    {"complete", status.complete},
                    {"in_sync", status.settled},
                    {"state", status.state},
                    {"head", local_log.head()},
                    {"saved", replica->copy_state().saved},
                    {"recoverable", replica->flaw_in_copy().empty()},
                    {"fetching", replica->is_fetching_history()},
                    {"trimmed", local_log.trimmed()},
                    {"snapshot_bytes", local_log.snapshot_bytes()},
                    {"history_bytes", local_log.history_bytes()},
                    {"entries_kept", local_log.end() - local_log.after(local_log.trimmed())}});
    const auto led = roles.logs.streams().find(log);
    if (led == roles.logs.streams().end() || !context.tenants.is_secure()) continue;
    json::object& ownerless = logs.back().get_object()["ownerless_values"].emplace_object();
    for (const auto& [name, table] : led->second.stream_writer.publisher_table().last_values().tables())
      if (const std::uint64_t count = table.ownerless_values()) ownerless[name] = count;
  }
  return logs;
}

json::array links_of(Roles& roles) {
  const Context& context = roles.services.context;
  json::array links;
  const auto add = [&](Downstream& downstream, std::string_view role, auto lane_of) {
    for (const auto& child : downstream.children()) {
      if (!child) continue;
      links.push_back({{"peer", context.cluster.name_of(child->link.peer)},
                       {"role", role},
                       {"lane", lane_of(*child)},
                       {"flow", child->flow},
                       {"forwarded", child->forwarded},
                       {"withheld", child->offered - child->forwarded},
                       {"entries", child->entry_count()}});
    }
  };
  for (auto& [log, stream] : roles.logs.streams())
    add(stream.stream_sender.downstream(), "stream",
        [&, log = log](const Child& child) { return context.cluster.layout.lane_of(raw(log), child.link.peer); });
  for (auto& [tier, relay] : roles.relays)  // A flow that carries several lanes is listed under the first.
    add(relay.downstream(), "relay", [&, &relay = relay](const Child& child) {
      return context.cluster.layout.lane_of(relay.first_stream_of(child), context.cluster.self);
    });
  return links;
}

json::object counters_of(const Context& context) {
  json::object all;
  for (const metric::Counter* counter : metric::Counter::all())
    all[counter->key] = context.telemetry.counters[*counter];
  for (const auto& [what, kind] : context.telemetry.notices.kinds()) all[what] = kind.count;
  return all;
}

std::set<std::string> quarantined_at(Roles& roles) {
  std::set<std::string> names;
  for (const auto& [log, group] : roles.edge.groups())
    for (const auto& [number, record] : group.session_table().sessions())
      if (record.reported_by && record.ended == Code::ok) names.insert(record.name);
  for (const auto& [name, end] : roles.edge.quarantine().sessions())
    if (roles.services.context.clock.now < end) names.insert(name);
  return names;
}

/// The sites in which some broker that is not retired has just been heard from.
json::value sites_heard_by(Roles& roles) {
  const Context& context = roles.services.context;
  const Instant since = context.clock.now - context.settings[setting::heartbeat_timeout];
  const std::vector<Member>& members = context.cluster.membership.members;
  std::set<std::uint32_t> sites;
  for (std::uint32_t id = 0; id < members.size(); ++id)
    if (!members[id].retired && roles.services.peers.has_heard_from(BrokerId{id}, since))
      sites.insert(members[id].site);
  return json::value_from(sites);
}

json::object gauges_of(Roles& roles) {
  const PeerGossip& gossip = roles.services.peers.gossip();
  const LoadShedder& shedder = roles.services.context.tenants.shedder;
  std::size_t sessions = 0, publishers = 0, awaiting_room = 0, entries = roles.edge.upstream().summary().entries();
  std::size_t stored_subscriptions = 0;
  for (const auto& [log, group] : roles.edge.groups()) {
    sessions += group.session_table().sessions().size();
    for (const auto& [number, record] : group.session_table().sessions())
      stored_subscriptions += record.selectors.size();
  }
  for (const auto& [log, stream] : roles.logs.streams()) {
    publishers += stream.stream_writer.publishers();
    awaiting_room += stream.stream_writer.publishers_awaiting_room();
  }
  for (const auto& [tier, relay] : roles.relays) {
    relay.settle();
    entries += relay.upstream().summary().entries();
  }
  const Context& context = roles.services.context;
  const FeedFigures feeds = figures_of_feeds(context, roles.logs);
  Duration oldest_kept{};
  for (const auto& [log, stream] : roles.logs.streams())
    if (const Duration time = stream.query_server.time_of_oldest_event() * 1ns; time > 0s)
      oldest_kept = std::min(oldest_kept > 0s ? oldest_kept : Duration::max(),
                             std::max<Duration>(context.read_time_of_day() - time, 1ms));
  return {{"sessions", sessions},
          {"feed_idle_ms", feeds.longest_silence / 1ms},
          {"feeds_without_standby", feeds.without_standby},
          {"oldest_kept_ms", oldest_kept / 1ms},
          {"publishers", publishers},
          {"publishers_awaiting_room", awaiting_room},
          {"subscriptions", roles.edge.filters()},
          {"stored_subscriptions", stored_subscriptions},
          {"summary_entries", entries},
          {"edge_summary_entries", roles.edge.upstream().summary().entries()},
          {"relays", roles.relays.size()},
          {"client_connections", roles.front_end.connections()},
          {"proxied_clients", roles.front_end.proxy().connections()},
          {"lookups_waiting", roles.front_end.lookups_waiting()},
          {"behind_ms", roles.edge.behind() / 1ms},
          {"client_backlog_bytes", roles.edge.backlog_bytes()},
          {"catch_up_buffer_bytes", roles.edge.catch_up_buffer_bytes()},
          {"memory_used_bytes", shedder.reading().used},
          {"memory_limit_bytes", roles.services.context.settings[setting::memory_limit]},
          {"tenants_shed", shedder.shed().size()},
          {"sessions_quarantined", quarantined_at(roles).size()},
          {"etcd_generation", roles.directory.generation()},
          {"etcd_rebuilding", roles.directory.rebuild() ? 1 : 0},
          {"directory_copy_bytes", roles.directory.local_copy().snapshot_bytes()},
          {"peer_links", roles.services.peers.count()},
          {"proxied_links", roles.services.peers.links().proxied_links()},
          {"journal_segments", roles.services.journal.segment_count()},
          {"disk_slow", roles.services.journal.disk_health().is_slow() ? 1 : 0},
          {"disk_recovering", roles.services.journal.disk_health().state == DiskHealth::State::recovering ? 1 : 0},
          {"disk_latency_ms", roles.services.journal.disk_health().latency_ms},
          {"broker_slow", gossip.pace_of(roles.services.context.cluster.self).gives_up_streams() ? 1 : 0},
          {"clock_error_ms", std::chrono::abs(gossip.clock_error()) / 1ms},
          {"disk_unflushed_bytes", roles.services.journal.unflushed_bytes()},
          {"retention_used_percent", roles.services.journal.space().used_percent},
          {"sessions_at_risk", roles.edge.retention().sessions_at_risk()},
          {"disk_nearly_full", roles.services.journal.is_nearly_full() ? 1 : 0}};
}

json::array slowest_of(const Edge& edge) {
  constexpr std::size_t kShown = 5;
  std::vector<std::tuple<Duration, std::string_view, std::string_view>> lagging;
  for (const auto& [log, group] : edge.groups())
    for (const auto& [number, record] : group.session_table().sessions())
      if (const Duration lag = edge.retention().lag_of(Retention::needed_from(group, record)); lag > Duration{})
        lagging.emplace_back(lag, record.name, state_of(group.attached(number)));
  std::ranges::sort(lagging, std::greater<>{});
  json::array slowest;
  for (const auto& [lag, name, state] : lagging)
    if (slowest.size() < kShown) slowest.push_back({{"session", name}, {"lag_ms", lag / 1ms}, {"state", state}});
  return slowest;
}

json::object timings_of(const Timings& timings) {
  json::object all;
  for (const metric::Timing* timing : metric::Timing::all()) all[timing->key] = histogram_of(timings[*timing]);
  return all;
}

json::object notices_of(const Notices& notices) {
  json::object counts;
  for (const auto& [what, kind] : notices.kinds()) counts[what] = kind.count;
  return counts;
}

/// The last few of each kind are given however old they are, for an operator who comes late to an outage.
json::array recent_notices_of(const Context& context) {
  constexpr Duration kFresh = 60s;
  constexpr std::size_t kLastFew = 3;
  json::array recent;
  for (const auto& [what, kind] : context.telemetry.notices.kinds())
    for (std::size_t later = kind.latest.size(); const auto& [number, when, detail] : kind.latest)
      if (const Duration age = context.clock.now - when; --later < kLastFew || age < kFresh)
        recent.push_back({{"number", number}, {"age_ms", age / 1ms}, {"what", what}, {"detail", detail}});
  return recent;
}

void add_unconfirmed_tenants(Findings& findings, const Tenancy& tenants) {
  const auto is_kept_out = [&](const auto& entry) {
    return !entry.second.tenant.hashes.empty() && tenants.awaits_confirmation(entry.second);
  };
  if (std::ranges::any_of(tenants.accounts, is_kept_out))
    findings.problems.emplace_back(
        "tenants are kept out, since the cluster has been restored: repeat the revocations and changes of terms that "
        "came after the backup, and then run weir tenant confirm");
}

/// A tenant that is unloaded gets no deliveries, which is a problem even if it has only itself to blame.
void add_shedding(Findings& findings, Roles& roles) {
  const LoadShedder& shedder = roles.services.context.tenants.shedder;
  const LoadShedder::Reading reading = shedder.reading();
  if (reading.is_near_limit())
    findings.warnings.push_back("it uses " + std::to_string(reading.used >> 20) + " MiB of its memory_limit of " +
                                std::to_string(reading.limit >> 20) + " MiB");
  for (const auto& [tenant, shed] : shedder.shed()) {
    const std::string who = tenant.empty() ? "all clients" : "the tenant " + tenant;
    const std::string why = shed.cause == LoadShedder::Cause::memory ? " to keep within its memory_limit"
                                                                     : ", whose filters took too long for one event";
    if (shed.stage == LoadShedder::Stage::unloaded)
      findings.problems.push_back("it has disconnected the sessions of " + who + why);
    else
      findings.warnings.push_back("it refuses new filters and sessions from " + who + why);
  }
  for (const std::string& name : quarantined_at(roles))
    findings.problems.push_back("the session " + name + " is in quarantine, since it has brought a broker down");
}

/// The peers that this broker wants and cannot reach. It cannot tell whether they are dead, so `weir status` names a
/// broken link only if the peer has answered it too.
json::array unreachable_of(Roles& roles) {
  const Context& context = roles.services.context;
  const Peers& peers = roles.services.peers;
  const bool holds_a_log = std::ranges::any_of(
      roles.logs.replicas(), [&](const auto& held) { return held.second->placement().names(context.cluster.self); });
  json::array list;
  for (const auto& [peer, is_needed, via] : peers.detector().unreachable()) {
    std::string harm;
    const bool holds_up_work = is_needed && via == kNoBroker;
    if (holds_up_work)
      harm = "no other broker proxies for it, so what needs that broker waits";
    else if (holds_a_log && peers.links().linked_peers() < 2)
      harm = "it reaches too few other brokers to replace a log's partner";
    list.push_back({{"peer", context.cluster.name_of(peer)},
                    {"via", context.cluster.name_of(via)},
                    {"harm", harm},
                    {"only_a_risk", !holds_up_work}});
  }
  return list;
}

void add_refusing_streams(Roles& roles, Findings& findings) {
  const Context& context = roles.services.context;
  for (const auto& [log, replica] : roles.logs.replicas()) {
    if (!context.cluster.membership.is_stream(log) || !replica->is_leading() || !replica->is_disk_nearly_full())
      continue;
    const BrokerId full = roles.services.journal.is_nearly_full() ? context.cluster.self : replica->placement().backup;
    findings.problems.push_back(fmt::format("{} refuses publishes, because the disk of {} is nearly full",
                                            context.cluster.membership.name_of(log), context.cluster.name_of(full)));
  }
}

/// Copies that share a failure domain are a risk where that could be otherwise. Where it could not, the operator has
/// chosen so, and one broker gives a warning for all.
void note_shared_domains(Roles& roles, Findings& findings) {
  const Context& context = roles.services.context;
  const std::string& machine = context.cluster.membership[context.cluster.self].machine;
  if (!context.cluster.layout.can_keep_copies_apart()) {
    const auto first = std::ranges::find(context.cluster.membership.members, false, &Member::draining);
    if (first - context.cluster.membership.members.begin() == raw(context.cluster.self)) {
      findings.warnings.push_back("every broker in service is on the host " + machine +
                                  ", so copies cannot be kept apart, and losing that host would be unsafe");
    }
    return;
  }
  std::string logs;
  for (const auto& [log, replica] : roles.logs.replicas()) {
    const Placement& placement = replica->placement();
    if (placement.primary == context.cluster.self &&
        context.cluster.layout.may_fail_together(placement.primary, placement.backup))
      logs += (logs.empty() ? "" : ", ") + context.cluster.membership.name_of(log);
  }
  const std::string domain =
      context.cluster.layout.keeps_copies_in_two_sites()
          ? fmt::format("site {}",
                        context.cluster.membership.name_of_site(context.cluster.membership[context.cluster.self].site))
          : "the host " + machine;
  if (!logs.empty())
    findings.risks.push_back("losing " + domain + " would be unsafe, since it has both copies of " + logs);
}

/// See journal/etcd-going-back.md for why two hosts cannot do better.
void note_two_hosts(const ClusterView& cluster, Findings& findings) {
  const std::vector<Member>& members = cluster.membership.members;
  if (std::ranges::find(members, false, &Member::draining) - members.begin() != raw(cluster.self)) return;
  std::set<std::string> hosts;
  for (const Member& member : members)
    if (!member.retired) hosts.insert(member.machine.empty() ? member.name : member.machine);
  if (hosts.size() == 2)
    findings.warnings.emplace_back(
        "the brokers are on only two hosts: losing one loses no data, but may stop the other until an operator says "
        "that it is gone; it takes brokers on three hosts to fail over unaided");
}

/// The reason that a copy ought to move is reported separately. This tells the operator why it has not moved.
void note_logs_without_room(Roles& roles, Findings& findings) {
  for (const auto& [log, replica] : roles.logs.replicas())
    if (const auto bytes = replica->bytes_of_blocked_move())
      findings.warnings.push_back(
          fmt::format("a copy of {} ought to move, but no broker has room for it: it needs {} KiB",
                      roles.services.context.cluster.membership.name_of(log), *bytes / 1024 + 1));
}

void note_pace(Pace pace, Findings& findings) {
  if (!pace.gives_up_streams()) return;
  const std::string_view roles = pace.gives_up_sessions ? "streams and sessions" : "streams";
  const std::string_view lack = pace.gives_up_lanes() ? "too little processor time" : "slow flushes";
  if (pace.is_on_probation)
    findings.warnings.push_back(fmt::format("it had {} a short while ago, so it is given no {} for now", lack, roles));
  else
    findings.problems.push_back(
        fmt::format("it is far slower than the other brokers, since it has {}; it gives up its {}", lack, roles));
}

void note_clock(Duration error, Findings& findings) {
  if (std::chrono::abs(error) < 1s) return;
  findings.warnings.push_back(
      fmt::format("its clock is {:.1f} s {} the other brokers', so replays from a time may be refused",
                  std::chrono::abs(error) / 1.0s, error > 0s ? "ahead of" : "behind"));
}

Findings findings_of(Roles& roles) {
  Findings findings;
  note_pace(roles.services.peers.gossip().pace_of(roles.services.context.cluster.self), findings);
  note_clock(roles.services.peers.gossip().clock_error(), findings);
  note_shared_domains(roles, findings);
  note_two_hosts(roles.services.context.cluster, findings);
  note_logs_without_room(roles, findings);
  for (std::string& refusal : roles.services.peers.handshakes().incompatible_peers())
    findings.problems.push_back(std::move(refusal));
  if (roles.services.peers.handshakes().has_met_another_cluster())
    findings.warnings.emplace_back(
        "within the last hour it has met a broker of another cluster, which may have the data of an earlier one at "
        "these "
        "addresses: see 'A cluster was founded by mistake' in the runbooks");
  if (roles.services.journal.is_nearly_full()) findings.warnings.push_back("its disk is nearly full");
  if (roles.services.journal.is_exhausted())
    findings.warnings.push_back("it has no room even to log refusals, so its streams' publishers wait for an answer");
  // A disk counts as slow for some seconds after it has become quick again, and nothing waits for it then.
  const DiskHealth disk = roles.services.journal.disk_health();
  if (disk.is_slow() && disk.latency() >= roles.services.context.settings[setting::slow_disk])
    findings.problems.push_back("its disk hangs or is very slow: the latest read or flush waited " +
                                std::to_string(disk.latency_ms) + " ms");
  else if (!disk.is_healthy())
    findings.warnings.push_back("its disk was very slow a short while ago, so it is given no logs for now");
  if (std::string trouble = roles.directory.trouble(); !trouble.empty())
    findings.problems.push_back(std::move(trouble));
  if (std::string risk = roles.directory.risk(); !risk.empty()) findings.risks.push_back(std::move(risk));
  if (const std::uint64_t percent = roles.services.journal.index_percent(); percent >= 50)
    findings.warnings.push_back("the index of the events that it keeps has used " + std::to_string(percent) +
                                "% of its room in memory; more disk will not help, but raising log_index_bytes will");
  for (const auto& [target, count] : roles.front_end.proxy().by_target())
    findings.warnings.push_back(fmt::format("it proxies connections for clients that cannot reach {}: {} in all",
                                            roles.services.context.cluster.name_of(target), count));
  for (const auto& [log, stream] : roles.logs.streams())
    if (stream.stream_writer.lacks_room_for_keys())
      findings.problems.push_back(
          fmt::format("a publisher waits, since a disk that holds {} has no room for more last values; free some space",
                      roles.services.context.cluster.membership.name_of(log)));
  roles.listing_watcher.add_to(findings);
  roles.edge.retention().add_to(findings);
  add_shedding(findings, roles);
  add_unconfirmed_tenants(findings, roles.services.context.tenants);
  return findings;
}

}  // namespace

/// Leaves out the empty buckets at both ends.
json::object histogram_of(const DurationHistogram& durations) {
  const auto& buckets = durations.buckets;
  const auto first = std::ranges::find_if(buckets, std::identity{});
  const auto last = std::max(first, std::find_if(buckets.rbegin(), buckets.rend(), std::identity{}).base());
  return {{"first", first - buckets.begin()},
          {"counts", json::array(first, last)},
          {"sum_us", std::round(durations.total / 1us)}};
}

std::string_view state_of(const Session* session) {
  if (!session) return "away";
  switch (session->state) {
    using enum Session::State;
    case opening:
    case at_gap:
      return "opening";
    case joining:
      return "joining";
    case behind:
      return "behind";
    case catching_up:
      return "catching up";
    case live:
      return "live";
    case ending:
      return "ending";
    case gone:
      break;
  }
  return "gone";
}

json::object empty_report() {
  return {{"ready", false},
          {"logs", json::array()},
          {"links", json::array()},
          {"counters", json::object()},
          {"gauges", json::object()}};
}

json::object report_of(Roles& roles, HealthCheck::Number check) {
  const Context& context = roles.services.context;
  const Member& self = context.cluster.membership[context.cluster.self];
  const bool logs_are_settled = std::ranges::all_of(roles.logs.replicas(), [](const auto& held) {
    const Replica::Status status = held.second->status();
    return status.settled || status.has_complete_backup ||
           (status.role == "spare" && held.second->placement().has_holders());
  });
  const bool has_unreported_loss = std::ranges::any_of(roles.logs.replicas(), [&](const auto& held) {
    const auto& [log, replica] = held;
    return replica->is_leading() && context.restores.has_unreported_loss(log, replica->state_machine().history());
  });
  Findings findings = findings_of(roles);
  add_refusing_streams(roles, findings);
  roles.health_check.add_findings(check, findings);
  return {{"broker", self.name},
          {"site", self.site},
          {"site_name", context.cluster.membership.name_of_site(self.site)},
          {"ready", logs_are_settled && roles.edge.upstream().is_attached()},
          {"draining", self.draining},
          {"draining_witnesses", json::value_from(roles.directory.draining_witnesses())},
          {"incarnation", std::to_string(roles.services.peers.incarnation())},
          {"check_unfinished", !roles.health_check.has_finished(check)},
          {"membership_revision", context.cluster.membership_revision},
          {"timeline", std::to_string(context.restores.timeline())},
          {"has_unreported_loss", has_unreported_loss},
          {"uptime_ms", (context.clock.now - context.clock.started) / 1ms},
          {"room_for_history", roles.services.journal.room_for_history()},
          {"file_system", roles.services.journal.file_system()},
          {"host", self.machine},
          {"problems", json::value_from(findings.problems)},
          {"risks", json::value_from(findings.risks)},
          {"warnings", json::value_from(findings.warnings)},
          {"logs", logs_of(roles)},
          {"links", links_of(roles)},
          {"sites_heard", sites_heard_by(roles)},
          {"unreachable", unreachable_of(roles)},
          {"counters", counters_of(context)},
          {"gauges", gauges_of(roles)},
          {"timings", timings_of(context.telemetry.timings)},
          {"notices", notices_of(context.telemetry.notices)},
          {"recent_notices", recent_notices_of(context)},
          {"slowest", slowest_of(roles.edge)}};
}

}  // namespace weir
