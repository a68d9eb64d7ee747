#include "tests/sim/nodes/status.h"

#include <boost/json/parse.hpp>

namespace weir::sim {
namespace {

/// Asks every broker that is up, and returns the replies that came in time, by the broker's name.
std::map<std::string, std::string> ask_all(Cluster& cluster, const std::string& question, Duration limit) {
  const auto replies = std::make_shared<std::map<std::string, std::string>>();
  std::size_t asked = 0;
  for (Machine* machine : cluster.machines()) {
    if (!machine->up()) continue;
    ++asked;
    machine->process().ask(question, [=](std::string reply) { (*replies)[machine->name()] = std::move(reply); });
  }
  cluster.world().run_until([&] { return replies->size() == asked; }, limit);
  return *replies;
}

}  // namespace

admin::Health status_of(Cluster& cluster, Duration patience) {
  admin::Health health = admin::Health::from_membership(Error{Code::unavailable, "no broker answered"});
  for (const auto& [name, reply] : ask_all(cluster, R"({"op":"membership","cached":true})", 1ms)) {
    admin::Health told = admin::Health::from_membership(boost::json::parse(reply));
    if (told.membership_revision > health.membership_revision) health = std::move(told);
  }

  const auto reports =
      ask_all(cluster, fmt::format(R"({{"op":"report","check_ms":{}}})", patience / 1ms), 2 * patience);
  for (admin::BrokerHealth& broker : health.brokers) {
    broker.retired |= cluster.machine(broker.name).gone;
    if (const auto report = reports.find(broker.name); report != reports.end()) {
      broker.take_report(boost::json::parse(report->second));
    } else {
      broker.take_report(Error{Code::unavailable, "no reply in time"});
    }
  }
  if (!health.brokers.empty()) health.judge();
  for (const admin::Problem& problem : health.problems) cluster.world().note("status", "{}", problem.text);
  return health;
}

}  // namespace weir::sim
