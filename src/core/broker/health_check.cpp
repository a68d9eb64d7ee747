#include "core/broker/health_check.h"

#include <fmt/format.h>

#include "core/cluster/settings.h"

namespace weir {
namespace {

/// A key that is never written, so that reading it costs etcd as little as a read can.
const std::string kProbeKey = "health-check";

/// About this many brokers test the members of etcd, and at least one in each site.
constexpr std::uint32_t kInspectors = 3;
/// A failure is tested again this often, so that a report that does not wait for a check is not out of date.
constexpr Duration kRecheck = 2s;
/// A broker needs two links: one to a log's other holder, and one to a broker that could replace that holder.
constexpr std::size_t kLinksNeeded = 2;
constexpr Duration kTimeToLink = 5 * kLongestRoundTrip;

/// However often status is polled, all the brokers together read etcd at most a thousand times a second.
Duration least_between_checks(const Membership& membership) {
  return std::max<Duration>(10ms, 1ms * membership.members.size());
}

/// Collects the names of things by what holds them up, so that one cause makes one sentence.
using NamesByCause = std::map<std::string, std::vector<std::string>>;

std::string list_of(const std::vector<std::string>& names) {
  constexpr std::size_t kMostShown = 8;
  if (names.size() <= kMostShown) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(names.begin(), names.begin() + kMostShown, ", "),
                     names.size() - kMostShown);
}

}  // namespace

HealthCheck::HealthCheck(LogServices& services, Logs& logs, Edge& edge, const Relays& relays, Directory& directory,
                         MembershipWatcher& membership_watcher, InspectDirectory inspect, CheckGateway check_gateway)
    : services_(services),
      context_(services.context),
      logs_(logs),
      edge_(edge),
      relays_(relays),
      directory_(directory),
      membership_watcher_(membership_watcher),
      inspect_(std::move(inspect)),
      check_gateway_(std::move(check_gateway)) {}

HealthCheck::Number HealthCheck::request() {
  is_idle_ = false;
  requested_ = begun_ + 1;
  return requested_;
}

void HealthCheck::await(Number check, Duration timeout, std::function<void()> done) {
  is_idle_ = false;
  waiters_.push_back({check, context_.clock.now + timeout, std::move(done)});
}

void HealthCheck::work() {
  if (context_.clock.housekeeping && is_idle_ && context_.clock.now >= next_check_ + kRecheck) {
    const auto is_troubled = [](const DirectoryMember& member) { return !member.trouble.empty(); };
    if (!unreachable_.empty() || std::ranges::any_of(members_, is_troubled)) request();
  }
  if (is_idle_) return;
  if (requested_ > begun_ && context_.clock.due(next_check_)) {
    begun_ = requested_;
    next_check_ = context_.clock.now + least_between_checks(context_.cluster.membership);
  }
  probe_logs();
  probe_disk();
  probe_fence();
  probe_changes();
  probe_replays();
  probe_etcd();
  probe_etcd_members();
  probe_links();
  probe_gateway();
  answer_waiters();
  is_idle_ = waiters_.empty() && has_finished(requested_);
}

bool HealthCheck::has_finished(Number check) const {
  const auto is_done = [check](const HealthProbe* probe) { return probe->has_finished(check); };
  return std::ranges::all_of(
             std::array{&disk_, &fence_, &changes_, &replays_, &etcd_, &etcd_members_, &links_, &gateway_}, is_done) &&
         std::ranges::all_of(led_logs_, [&](const auto& log) { return is_done(&log.second.probe); });
}

void HealthCheck::answer_waiters() {
  for (std::size_t index = 0; index < waiters_.size();) {
    if (!has_finished(waiters_[index].check) && !context_.clock.due(waiters_[index].deadline)) {
      ++index;
      continue;
    }
    const Waiter waiter = std::move(waiters_[index]);
    waiters_.erase(waiters_.begin() + index);
    waiter.done();
  }
}

// ---- The probes. Each first sees whether its attempt has succeeded, and then whether another is needed. ----

bool HealthCheck::begin(HealthProbe& probe) {
  if (!probe.begin(begun_, context_.clock.now)) return false;
  // The roles have already done their work in this turn, so they need another to act on the probe.
  context_.clock.wake_at(context_.clock.now);
  return true;
}

void HealthCheck::probe_disk() {
  if (disk_.is_running() && services_.journal.flushed() >= disk_mark_) disk_.finish();
  if (begin(disk_)) disk_mark_ = services_.journal.write_test_record();
}

void HealthCheck::probe_logs() {
  std::erase_if(led_logs_, [this](const auto& log) {
    const auto replica = logs_.replicas().find(log.first);
    return replica == logs_.replicas().end() || !replica->second->is_leading();
  });
  for (const auto& [id, replica] : logs_.replicas()) {
    if (!replica->is_leading()) continue;
    auto& [probe, goal] = led_logs_[id];
    if (goal && goal->epoch != replica->placement().epoch) goal.reset();
    if (probe.is_running() && goal && replica->has_reached(*goal)) probe.finish();
    if (begin(probe)) goal.reset();
    if (!probe.is_running() || goal || !replica->can_append()) continue;
    // An entry in a stream would put every absent session behind, and be kept for it, so a stream gets none. Its two
    // disks are tested by their own brokers' checks.
    if (!context_.cluster.membership.is_stream(id)) replica->append({});
    goal = replica->set_goal();
    context_.clock.wake_at(context_.clock.now);
  }
}

void HealthCheck::probe_fence() {
  if (fence_.is_running() && edge_.upstream().passed() >= fence_number_) fence_.finish();
  if (begin(fence_)) fence_number_ = edge_.request_fence();
}

void HealthCheck::probe_changes() {
  if (changes_.is_running() && marker_->use_count() == 1) changes_.finish();
  if (begin(changes_)) marker_ = edge_.mark_queues_of_changes();
}

void HealthCheck::probe_replays() {
  if (replays_.is_running() && edge_.catch_up().replays_waiting_since(replays_.began_at()).empty()) replays_.finish();
  begin(replays_);
}

void HealthCheck::probe_etcd() {
  if (begin(etcd_)) next_etcd_read_ = context_.clock.now;
  if (!etcd_.is_running() || is_reading_etcd_ || !context_.clock.due(next_etcd_read_)) return;
  is_reading_etcd_ = true;
  const auto on_answer = [this](bool reached) {
    is_reading_etcd_ = false;
    next_etcd_read_ = context_.clock.now + std::max(context_.settings[setting::heartbeat],
                                                    least_between_checks(context_.cluster.membership));
    if (reached) etcd_.finish();
  };
  // The membership can be large, so only a few read it. That is enough to show if the asker's is out of date.
  if (inspects_etcd()) {
    membership_watcher_.refresh(on_answer);
  } else {
    directory_.get(kProbeKey, [on_answer](const Directory::Answer& answer) { on_answer(answer.reached); });
  }
}

/// Only the first brokers of each site test the members of etcd. If one of them is down, the cluster is unhealthy
/// anyway.
bool HealthCheck::inspects_etcd() const {
  const Membership& membership = context_.cluster.membership;
  const auto is_ahead = [&](const Member& member) {
    return !member.retired && member.site == membership[context_.cluster.self].site;
  };
  const std::size_t ahead =
      std::count_if(membership.members.begin(), membership.members.begin() + raw(context_.cluster.self), is_ahead);
  return ahead < std::max(1u, kInspectors / membership.shape.sites);
}

void HealthCheck::probe_etcd_members() {
  if (!begin(etcd_members_)) return;
  if (!inspect_ || !inspects_etcd()) {
    members_.clear();
    etcd_members_.finish();
    return;
  }
  inspect_([this](std::vector<DirectoryMember> members) {
    members_ = std::move(members);
    etcd_members_.finish();
  });
}

void HealthCheck::probe_links() {
  begin(links_);
  if (!links_.is_running()) return;
  const Membership& membership = context_.cluster.membership;
  std::vector<BrokerId> candidates = context_.cluster.layout.neighbours(context_.cluster.self);
  // A draining broker takes a log if no other can.
  for (std::uint32_t id = 0; id < membership.members.size(); ++id) {
    const BrokerId broker{id};
    if (broker != context_.cluster.self && membership[broker].draining && !membership[broker].retired)
      candidates.push_back(broker);
  }

  std::size_t linked = 0, dialling = 0;
  std::vector<BrokerId> down;
  for (const BrokerId candidate : candidates) {
    if (linked + dialling == kLinksNeeded) break;
    if (services_.peers.reach(candidate)) {
      ++linked;
    } else if (services_.peers.detector().is_down(candidate)) {
      down.push_back(candidate);
    } else {
      ++dialling;
    }
  }
  // A cluster that has no third broker is small on purpose, and `weir status` only warns of that.
  const bool has_enough = linked == kLinksNeeded || candidates.size() < kLinksNeeded;
  // A broker that is marked as down may be back, or only far away, so the handshakes are given time.
  if (!has_enough && (dialling > 0 || !context_.clock.due(links_.began_at() + kTimeToLink))) return;
  unreachable_ = has_enough ? std::vector<BrokerId>{} : down;
  links_.finish();
  context_.clock.wake_at(context_.clock.now);  // A later check may be waiting.
}

void HealthCheck::probe_gateway() {
  if (!gateway_.begin(begun_, context_.clock.now)) return;
  if (!check_gateway_) return gateway_.finish();
  check_gateway_([this](std::set<std::string> awaited) {
    awaited_by_gateway_ = std::move(awaited);
    if (awaited_by_gateway_.empty()) gateway_.finish();
  });
}

// ---- Saying what is late ----

void HealthCheck::add_findings(Number check, Findings& findings) const {
  const Instant now = context_.clock.now;
  const auto causes_named = [&findings] { return findings.problems.size() + findings.risks.size(); };
  const std::size_t named_before = causes_named();
  if (disk_.is_late(check, now)) findings.problems.push_back("its disk does not finish a write");
  add_late_logs(check, findings);
  if (fence_.is_late(check, now)) add_late_streams(findings);
  if (changes_.is_late(check, now)) findings.problems.push_back("changes of filter are waiting in its queues");
  if (replays_.is_late(check, now)) add_late_replays(findings);
  if (etcd_.is_late(check, now))
    findings.problems.push_back("it gets no answer from this cluster's etcd, so failover and new names wait");
  add_etcd_members(check, findings);
  if (gateway_.is_late(check, now)) {
    if (awaited_by_gateway_.empty()) findings.problems.push_back("its STOMP gateway does not answer");
    for (const std::string& address : awaited_by_gateway_)
      findings.problems.push_back("its STOMP clients are waiting for the broker at " + address);
  }

  std::vector<std::string> names;
  for (const BrokerId broker : unreachable_) names.push_back(context_.cluster.name_of(broker));
  if (!names.empty()) {
    findings.risks.push_back(fmt::format("it has no third broker to fail over to: it cannot reach {}", list_of(names)));
  } else if (links_.is_late(check, now)) {
    findings.risks.push_back("it has no third broker to fail over to: its calls have not been answered yet");
  }
  // An unfinished check must never look like one that has passed, even if no cause could be named.
  if (!has_finished(check) && causes_named() == named_before)
    findings.problems.push_back("it was given too little time to check its progress");
}

void HealthCheck::add_late_logs(Number check, Findings& findings) const {
  NamesByCause late;
  for (const auto& [id, log] : led_logs_) {
    const auto replica = logs_.replicas().find(id);
    if (replica == logs_.replicas().end() || !log.probe.is_late(check, context_.clock.now)) continue;
    const std::string cause = log.goal ? replica->second->obstacle_to(*log.goal) : "a handover to the backup";
    late[cause].push_back(context_.cluster.membership.name_of(id));
  }
  for (const auto& [cause, names] : late)
    findings.problems.push_back(fmt::format("writes to {} are waiting for {}", list_of(names), cause));
}

void HealthCheck::add_late_streams(Findings& findings) const {
  const auto source_of = [this](const Upstream& upstream, flow::Stream stream) -> std::string {
    const bool is_direct = upstream.uplinks().tier() == 0;
    const std::string kind = is_direct ? "primary" : "relay";
    if (const Link link = upstream.uplinks().source_of(stream))
      return fmt::format("nothing new arrives from the {} {}", kind, context_.cluster.name_of(link.peer));
    const std::string primary = context_.cluster.name_of(services_.placements.of(LogId{stream}).primary);
    if (!is_direct || primary.empty()) return "it has no link to a " + kind;
    return "it has no link to the primary " + primary;
  };

  NamesByCause at_edge, at_relay;
  for (flow::Stream stream = 0; stream < context_.cluster.membership.shape.streams; ++stream) {
    const std::string name = context_.cluster.membership.name_of(LogId{stream});
    if (edge_.upstream().awaits(stream, fence_number_)) at_edge[source_of(edge_.upstream(), stream)].push_back(name);
    for (const auto& [tier, relay] : relays_) {
      const Upstream& upstream = relay.upstream();
      if (upstream.wants(stream) && !upstream.uplinks().source_of(stream))
        at_relay[source_of(upstream, stream)].push_back(name);
    }
  }
  for (const auto& [cause, names] : at_relay)
    findings.problems.push_back(fmt::format("it cannot relay {}: {}", list_of(names), cause));
  for (const auto& [cause, names] : at_edge)
    findings.problems.push_back(fmt::format("deliveries and changes are waiting for {}: {}", list_of(names), cause));
}

void HealthCheck::add_late_replays(Findings& findings) const {
  NamesByCause late;
  for (const Replay* replay : edge_.catch_up().replays_waiting_since(replays_.began_at())) {
    const LogId stream{replay->stream()};
    const std::string cause = replay->is_attached()
                                  ? "nothing arrives from " + context_.cluster.name_of(replay->link().peer)
                                  : "it has no link to a relay or to the primary " +
                                        context_.cluster.name_of(services_.placements.of(stream).primary);
    std::vector<std::string>& names = late[cause];
    const std::string name = context_.cluster.membership.name_of(stream);
    if (std::ranges::count(names, name) == 0) names.push_back(name);
  }
  for (const auto& [cause, names] : late)
    findings.problems.push_back(
        fmt::format("sessions that are catching up are waiting for {}: {}", list_of(names), cause));
}

void HealthCheck::add_etcd_members(Number check, Findings& findings) const {
  const std::size_t risks_before = findings.risks.size();
  for (const auto& [address, trouble, warning] : members_) {
    if (!trouble.empty()) findings.risks.push_back(fmt::format("the etcd member at {} {}", address, trouble));
    if (!warning.empty()) findings.warnings.push_back(fmt::format("the etcd member at {} {}", address, warning));
  }
  if (findings.risks.size() == risks_before && etcd_members_.is_late(check, context_.clock.now))
    findings.risks.push_back("not every etcd member has answered it yet");
  if (!members_.empty() && members_.size() < 3)
    findings.warnings.push_back("it knows fewer than three etcd members, so failover would wait if one were lost");
  const std::string_view host = host_that_etcd_needs(members_);
  if (host.empty()) return;
  // A cluster of fewer than three hosts is small on purpose, and could do no better.
  std::set<std::string_view> hosts;
  for (const Member& member : context_.cluster.membership.members)
    if (!member.retired) hosts.insert(member.machine.empty() ? member.name : member.machine);
  std::vector<std::string>& list = hosts.size() < 3 ? findings.warnings : findings.risks;
  list.push_back(fmt::format("etcd has no majority without the host {}", host));
}

}  // namespace weir
