#include "tests/sim/nodes/cluster_report.h"

#include <fmt/format.h>

#include <boost/json.hpp>

namespace weir::sim {

namespace json = boost::json;

void ClusterReport::add(const std::string& broker, std::string_view json_report) {
  json::monotonic_resource memory(4 *
                                  json_report.size());  // Tests poll for reports, and allocating is their main cost.
  const json::value parsed = json::parse(json_report, &memory);
  const json::object& said = parsed.as_object();
  if (!said.at("ready").as_bool()) unready.push_back(broker);
  if (said.contains("draining") && said.at("draining").as_bool()) draining.insert(broker);
  if (const json::value* revision = said.if_contains("membership_revision"))
    membership_revisions.insert(revision->to_number<std::uint64_t>());
  if (const json::value* warned = said.if_contains("warnings"))
    for (const json::value& warning : warned->as_array()) warnings.push_back(json::value_to<std::string>(warning));
  for (const json::value& log : said.at("logs").as_array()) {
    const auto text = [&](std::string_view key) { return json::value_to<std::string>(log.at(key)); };
    const auto number = [&](std::string_view key) { return log.at(key).to_number<std::uint64_t>(); };
    logs[text("log")].push_back({broker, text("role"), text("partner"), number("epoch"), log.at("complete").as_bool(),
                                 log.at("in_sync").as_bool(), number("entries_kept"), number("snapshot_bytes"),
                                 number("head"), number("trimmed")});
    if (!text("learner").empty()) learners.insert(text("learner"));
  }
  for (const char* kind : {"counters", "gauges"})
    for (const auto& [name, value] : said.at(kind).as_object()) totals[name] += value.to_number<std::uint64_t>();
  const json::object& gauges = said.at("gauges").as_object();
  if (const json::value* flag = gauges.if_contains("disk_nearly_full"); flag && *flag == 1) full.insert(broker);
  if (const json::value* bytes = gauges.if_contains("directory_copy_bytes"))
    largest_directory_copy = std::max(largest_directory_copy, bytes->to_number<std::uint64_t>());
  if (const json::value* flag = gauges.if_contains("etcd_rebuilding"); flag && *flag == 1)
    rebuilding[broker] = gauges.at("etcd_generation").to_number<std::uint64_t>();
  if (json_report.find("weir rebuild-etcd --without") != json_report.npos)
    short_of_witnesses[broker] = gauges.at("etcd_generation").to_number<std::uint64_t>();
  has_unsealed_witness |= json_report.find("vouch for nothing") != json_report.npos;
}

const ClusterReport::Copy* ClusterReport::find(const std::string& log, std::string_view role) const {
  const Copy* newest = nullptr;
  if (const auto copies = logs.find(log); copies != logs.end())
    for (const Copy& copy : copies->second)
      if (copy.role == role && (!newest || copy.epoch > newest->epoch)) newest = &copy;
  return newest;
}

std::size_t ClusterReport::roles_of(std::string_view broker) const {
  std::size_t count = 0;
  for (const auto& [log, copies] : logs) count += std::ranges::count(copies, broker, &Copy::broker);
  return count;
}

bool ClusterReport::has_no_room_for(const std::string& log) const {
  const Copy* primary = find(log, "primary");
  if (!primary) return false;
  bool has_another_host = false, has_room_beside_primary = false;
  for (const auto& [broker, host] : host_of) {
    if (broker == primary->broker || broker == primary->partner) continue;
    const bool is_elsewhere = host != host_of.at(primary->broker), has_room = !full.contains(broker);
    if (is_elsewhere && has_room) return false;
    has_another_host |= is_elsewhere;
    has_room_beside_primary |= has_room;
  }
  return has_another_host || !has_room_beside_primary;
}

std::uint64_t ClusterReport::most_session_bytes_on_a_full_broker() const {
  std::map<std::string, std::uint64_t> bytes;
  std::uint64_t most = 0;
  for (const auto& [log, copies] : logs)
    for (const Copy& copy : copies)
      if (log.starts_with("sessions-") && full.contains(copy.broker))
        most = std::max(most, bytes[copy.broker] += copy.snapshot_bytes);
  return most;
}

std::string ClusterReport::why_not_drained(const std::string& broker) const {
  if (roles_of(broker) > 0) return broker + " still holds logs";
  if (membership_revisions.size() > 1) return "some broker has an old membership";
  if (learners.contains(broker)) return "a log is on its way to " + broker;
  return why_not_replicated();
}

std::string ClusterReport::why_not_replicated() const {
  if (!unready.empty()) return unready.front() + " is not ready";
  if (!rebuilding.empty()) return rebuilding.begin()->first + " is waiting for etcd to be rebuilt";
  if (logs.size() != expected_logs) return fmt::format("{} of {} logs are held", logs.size(), expected_logs);
  for (const auto& [log, copies] : logs) {
    const Copy *primary = find(log, "primary"), *backup = find(log, "backup");
    if (primary && backup && primary->epoch == backup->epoch && primary->partner == backup->broker &&
        primary->complete && backup->complete && primary->in_sync)
      continue;
    std::string why = log + " is held by";
    for (const Copy& copy : copies)
      why += fmt::format(" {} ({} with {}, epoch {}{}{})", copy.broker, copy.role, copy.partner, copy.epoch,
                         copy.complete ? "" : ", incomplete", copy.in_sync ? "" : ", unsettled");
    return why;
  }
  return {};
}

bool ClusterReport::has_several_hosts() const {
  std::set<std::string> hosts;
  for (const auto& [broker, host] : host_of)
    if (!draining.contains(broker)) hosts.insert(host);
  return hosts.size() > 1;
}

std::string ClusterReport::why_not_apart() const {
  for (const auto& [log, copies] : logs) {
    const Copy* primary = find(log, "primary");
    if (!primary || !host_of.contains(primary->partner)) continue;
    if (const std::string& host = host_of.at(primary->broker); host == host_of.at(primary->partner))
      return fmt::format("{} is held by {} and {}, which are both on {}", log, primary->broker, primary->partner, host);
  }
  return {};
}

}  // namespace weir::sim
