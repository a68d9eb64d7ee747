#include "tests/sim/nodes/publisher_deletion.h"

#include <boost/json.hpp>

namespace weir::sim {
namespace {

namespace json = boost::json;

void give_order(Cluster& cluster, BrokerProcess& broker, const std::string& name, const json::object& state) {
  History& history = cluster.history();
  Request& deletion = history.deletions[name].emplace_back(Request{.sent = history.now()});
  cluster.world().note(name, "@{} is to be deleted", deletion.sent);
  const json::object order{
      {"op", "delete_publisher"}, {"name", name}, {"revision", state.at("revision")}, {"moment", state.at("moment")}};
  broker.ask_verbatim(json::serialize(order), [&cluster, &deletion, name](const std::string& reply) {
    deletion.answered = cluster.history().now();
    deletion.code = reply == "{}" ? Code::ok : Code::conflict;
    cluster.world().note(name, "@{} has its deletion answered with {}", deletion.answered, reply);
    if (deletion.acknowledged()) cluster.world().count("workload.publishers_deleted");
  });
}

}  // namespace

void delete_publisher(Cluster& cluster, const std::string& name) {
  for (Machine* machine : cluster.machines()) {
    if (!machine->up()) continue;
    BrokerProcess& broker = machine->process();
    broker.ask_verbatim(json::serialize(json::object{{"op", "publisher"}, {"name", name}}),
                        [&cluster, &broker, name](const std::string& reply) {
                          const json::object state = json::parse(reply).as_object();
                          if (state.contains("publisher")) give_order(cluster, broker, name, state);
                        });
  }
}

}  // namespace weir::sim
