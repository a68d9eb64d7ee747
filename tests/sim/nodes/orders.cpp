#include "tests/sim/nodes/orders.h"

#include <boost/json.hpp>

namespace weir::sim {
namespace {

/// The question whose reply has the conditions of that order. There is none for a request that changes nothing.
std::optional<boost::json::object> question_before(boost::json::object order) {
  if (order["op"] == "drain") return boost::json::object{{"op", "membership"}};
  if (order["op"] == "recover") return boost::json::object{{"op", "placement"}, {"log", order["log"]}};
  if (order["op"] == "tenant" && order["action"] != "list" && order["action"] != "refresh")
    return boost::json::object{{"op", "tenant"}, {"action", "refresh"}, {"name", order["name"]}};
  return std::nullopt;
}

}  // namespace

void ask_as_operator(BrokerProcess& process, const std::string& request, std::function<void(std::string)> done) {
  const boost::json::object order = boost::json::parse(request).as_object();
  const std::optional<boost::json::object> question = question_before(order);
  if (!question || (order.contains("revision") && order.contains("moment")))
    return process.ask(request, std::move(done));
  process.ask(boost::json::serialize(*question), [&process, order, done](std::string reply) {
    const boost::json::object seen = boost::json::parse(reply).as_object();
    if (seen.contains("error")) return done(std::move(reply));
    boost::json::object whole = order;
    for (const char* condition : {"revision", "moment"}) whole.emplace(condition, seen.at(condition));
    process.ask(boost::json::serialize(whole), done);
  });
}

}  // namespace weir::sim
