#include "tests/sim/run/run_state.h"

#include "tests/sim/run/plan.h"

namespace weir::sim {

std::size_t Run::sites_left() {
  std::set<std::uint32_t> sites;
  for (const Machine* machine : cluster.machines()) sites.insert(machine->member().site);
  return sites.size();
}

void Run::begin(std::string_view round) {
  world.count(fmt::format("round.{}", round));
  world.note("nemesis", "ROUND {}", round);
}

bool Run::await(std::string_view promise, const std::function<std::string()>& obstacle) {
  if (stuck) return false;
  const Duration deadline = world.now() + kPatience;
  for (Duration step = heartbeat_timeout / 4;; step += step / 8) {
    std::string why = obstacle();
    if (why.empty()) return true;
    if (world.now() > deadline) {
      stuck = {std::string(promise), std::move(why)};
      return false;
    }
    world.run_for(step);
  }
}

bool Run::recover() {
  const Duration excuses_from = world.now() + kPatience;
  return await("recovery", [&, sent_by = cluster.history().latest] {
    workload.revive();
    ClusterReport report = cluster.report();
    give_up_dead_brokers(report);
    // Clients stay shed for a pause after memory has come back, and until then an alarm about them is true.
    std::string why =
        report.totals["tenants_shed"] ? "a broker is still shedding its clients" : report.why_not_replicated();
    if (why.empty()) why = cluster.why_witnesses_are_unsettled();
    if (why.empty()) why = workload.why_not_bound();
    // A publisher cannot finish closing until its events have been answered.
    const bool may_be_closing = world.now() > excuses_from && events_must_wait(sent_by);
    const bool are_present = may_be_closing ? workload.all_present_or_closing() : workload.all_present();
    return why.empty() && !are_present ? "a client has not found its broker" : why;
  });
}

void Run::expect_progress(std::string_view when) {
  world.run_for(world.random("run.time_for_progress").between(heartbeat_timeout, 3 * heartbeat_timeout));
  const Duration excuses_from = world.now() + kPatience;
  await("progress", [&, sent_by = cluster.history().latest] {
    // Such events are insisted on at the end of the run, when there is room.
    const bool are_events_excused = world.now() > excuses_from && events_must_wait(sent_by);
    const Violations late = are_events_excused ? check_changes_answered(cluster.history(), sent_by)
                                               : check_answered(cluster.history(), sent_by);
    // Such events are owed an answer only once there is room, which an absent subscriber may be holding.
    if (!late.empty() && events_may_await_room()) workload.revive();
    return late.empty() ? "" : fmt::format("{}, {}", when, late[0].detail);
  });
}

bool Run::await_copies_apart() {
  const Duration excuses_from = world.now() + kPatience;
  bool has_several_hosts = false, lacks_room = false;
  const auto obstacle = [&] {
    const ClusterReport report = cluster.report();
    give_up_dead_brokers(report);
    has_several_hosts = report.has_several_hosts();
    const std::string why = report.why_not_replicated();
    if (!why.empty() || !has_several_hosts) return why;
    lacks_room = world.now() > excuses_from && filters_keep_copies_together(report);
    return lacks_room ? "" : report.why_not_apart();
  };
  return await("copies_apart", obstacle) && has_several_hosts && !lacks_room;
}

void Run::await_use_of_etcd() {
  await("recovery", [this] {
    give_up_dead_brokers(cluster.report());
    for (Machine* machine : cluster.machines())
      if (const std::string reply = cluster.ask(*machine, R"({"op":"membership"})");
          reply.find("members") == reply.npos)
        return fmt::format("{} cannot use etcd: {}", machine->name(), reply);
    return std::string();
  });
}

bool Run::set_state(Machine& machine, std::string_view state) {
  return await("drain", [&] {
    const std::string reply = cluster.ask(
        any_machine(), fmt::format(R"({{"op":"drain","broker":"{}","state":"{}"}})", machine.name(), state));
    return reply.empty() || reply.find("error") != std::string::npos ? "drain was answered: " + reply : "";
  });
}

bool Run::filters_fill_a_broker(const ClusterReport& report) const {
  return report.most_session_bytes_on_a_full_broker() > room_of(cluster.plan()) / 2;
}

bool Run::waiting_publishers_were_told_to_await_room(LogicalTime sent_by) {
  const History& history = cluster.history();
  std::set<std::string> waiting;
  for (const Publication& event : history.events)
    if (event.answered == kNotYet && event.sent <= sent_by &&
        history.publishers.at(event.publisher)[event.incarnation].left == kNotYet)
      waiting.insert(event.publisher);
  ClusterReport report = cluster.report();
  return has_little_room(cluster.plan()) && report.totals["disk_nearly_full"] > 0 && !waiting.empty() &&
         waiting.size() <= report.totals["publishers_awaiting_room"];
}

void Run::give_up_dead_brokers(const ClusterReport& report) {
  const std::vector<std::string> dead = cluster.dead_for_good();
  const bool needs_the_dead = has_lost_one_of_two_hosts || report.has_unsealed_witness;
  const auto& waiting = report.rebuilding.empty() && needs_the_dead ? report.short_of_witnesses : report.rebuilding;
  if (waiting.empty() || dead.empty()) return;
  for (const auto& [broker, generation] : waiting) {
    const std::string order =
        fmt::format(R"({{"op":"rebuild","replace":{},"without":["{}"]}})", generation, fmt::join(dead, R"(",")"));
    if (cluster.ask(cluster.machine(broker), order).find("ask another") == std::string::npos) return;
  }
}

bool Run::filters_keep_copies_together(const ClusterReport& report) {
  const std::uint64_t room = room_of(cluster.plan());
  for (const auto& [log, copies] : report.logs) {
    const ClusterReport::Copy* primary = report.find(log, "primary");
    if (!primary || !report.host_of.contains(primary->partner)) continue;
    const std::string& host = report.host_of.at(primary->broker);
    if (host != report.host_of.at(primary->partner)) continue;
    if (primary->snapshot_bytes <= room / 2 && !filters_fill_a_broker(report)) return false;
    for (Machine* machine : cluster.machines())
      if (report.host_of.at(machine->name()) != host && machine->drive().used_bytes() + primary->snapshot_bytes < room)
        return false;
  }
  return true;
}

bool Run::events_may_await_room() {
  if (!has_little_room(cluster.plan())) return false;
  ClusterReport report = cluster.report();
  return report.totals["disk_nearly_full"] > 0 && report.totals["publishers_awaiting_room"] > 0;
}

bool Run::events_must_wait(LogicalTime sent_by) {
  if (!waiting_publishers_were_told_to_await_room(sent_by)) return false;
  // An event with a sequence number waits where any other would be refused, which counts as progress.
  const History& history = cluster.history();
  const auto needs_another_excuse = [&](const Publication& event) {
    return !event.content.sequence && event.answered == kNotYet && event.sent <= sent_by &&
           history.publishers.at(event.publisher)[event.incarnation].left == kNotYet;
  };
  if (std::ranges::none_of(history.events, needs_another_excuse)) return true;
  // A session that is away can neither return nor expire while etcd is down.
  if (cluster.etcd().is_down() && !workload.all_subscribers_present()) return true;
  return filters_fill_a_broker(cluster.report());
}

}  // namespace weir::sim
