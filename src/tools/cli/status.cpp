#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "admin/status/fields.h"
#include "admin/status/observer.h"
#include "admin/status/site_loss.h"
#include "tools/cli/client_flags.h"
#include "tools/cli/tables.h"

namespace weir::cli {
namespace {

struct StatusFlags : ClientFlags {
  double timeout_s = admin::kCheckTimeout / std::chrono::seconds(1);
};

std::string state_of(const admin::BrokerHealth& broker) {
  if (broker.retired) return "retired";
  if (!broker.up) return "DOWN";
  if (!broker.ready) return "NOT READY";
  return broker.draining ? "draining" : "up";
}

std::string versions_of(const admin::Health& health) {
  std::map<std::string, std::vector<std::string>> brokers_by_version;
  for (const auto& broker : health.brokers)
    if (broker.up) brokers_by_version[admin::text(broker.report, "version")].push_back(broker.name);
  if (brokers_by_version.size() == 1) return format_for_people("Version {}", brokers_by_version.begin()->first);
  std::vector<std::string> lines;
  lines.reserve(brokers_by_version.size());
  for (const auto& [version, brokers] : brokers_by_version)
    lines.push_back(format_for_people("Version {} on {}", version, fmt::join(brokers, ", ")));
  return fmt::to_string(fmt::join(lines, "\n"));
}

void print_for_people(const admin::Health& health) {
  std::size_t width = 6, site_width = 4, serving = 0;
  for (const auto& broker : health.brokers) {
    width = std::max(width, broker.name.size());
    site_width = std::max(site_width, broker.site_name.size());
    if (!broker.retired) ++serving;
  }
  const auto print_row = [&](const auto&... cells) {
    print("{2:<{0}}  {3:<{1}}  {4:<9}  {5:>7}  {6:>6}  {7}\n", width, site_width, cells...);
  };
  if (!health.brokers.empty()) print_row("broker", "site", "state", "primary", "backup", "address");
  for (const auto& broker : health.brokers) {
    print_row(broker.name, broker.site_name, state_of(broker), broker.count("primary"), broker.count("backup"),
              broker.client);
  }
  if (!health.brokers.empty()) print("\n{}\n\n", Lines{versions_of(health)});
  const admin::Overview overview = admin::Overview::between({}, health);
  for (const std::string& table :
       {stream_table(overview, overview.streams.size()), slow_session_table(overview, overview.slowest.size())})
    if (!table.empty()) print("{}\n", Lines{table});
  for (const std::string& warning : health.warnings) print("Warning: {}\n", warning);
  if (health.healthy()) {
    print("{}\n", admin::describe_copies(health));
    return print("Healthy: {} brokers are up and making progress, and all {} logs have two complete copies.\n", serving,
                 health.logs);
  }
  print("Not healthy:\n");
  for (const admin::Problem& problem : health.problems) print("  {}\n", Message{problem.text});
}

const Registration status("status", "Exit 0 if work is flowing and one more failure is safe", [](Command& command) {
  auto& flags = command.state<StatusFlags>();
  flags.declare(command);
  command.option("--timeout", flags.timeout_s, "Seconds that each broker has to answer, besides the round trip")
      .range(0.01, 3600);
  command.examples(R"(weir status
weir status --server 10.0.0.1:7400 --json | jq '.brokers[].report.counters'
until weir status > /dev/null; do sleep 1; done    # then the next broker may be restarted)");
  command.run([&] {
    const admin::Health health = admin::check_cluster(flags.options(), seconds(flags.timeout_s));
    if (flags.json)
      fmt::print("{}\n", boost::json::serialize(health.to_json()));
    else
      print_for_people(health);
    return health.healthy() ? 0 : 1;
  });
});

}  // namespace
}  // namespace weir::cli
