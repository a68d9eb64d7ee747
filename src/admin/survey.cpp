#include "admin/survey.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <map>

namespace weir::admin {
namespace {

namespace json = boost::json;

/// Well inside the usual limit of 1,024 open files.
constexpr std::size_t kMaxConnections = 512;

Error error_in(const json::value& error) {
  Error result{Code::unavailable, json::serialize(error)};
  const json::object* fields = error.if_object();
  if (!fields) return result;
  if (const json::value* message = fields->if_contains("message"); message && message->is_string()) {
    result.message = message->get_string();
  }
  const json::value* code = fields->if_contains("code");
  for (int number = 1; code && code->is_string() && name_of(Code(number)) != "unknown"; ++number) {
    if (code->get_string() == name_of(Code(number))) result.code = Code(number);
  }
  return result;
}

Result<json::value> interpret(const Result<std::string>& reply) {
  if (!reply) return reply.error();
  json::error_code status;
  json::value parsed = json::parse(*reply, status);
  if (status || !parsed.is_object()) return Error{Code::protocol_error, "the reply is not a JSON object"};
  if (const json::value* error = parsed.get_object().if_contains("error")) return error_in(*error);
  return parsed;
}

void gather_reports(std::vector<BrokerHealth>& brokers, ClientOptions options, Timeout timeout) {
  Loop loop;
  std::map<const BrokerHealth*, Client> asking;
  for (BrokerHealth& broker : brokers) {
    if (broker.retired) continue;
    while (asking.size() == kMaxConnections) loop.poll(timeout);
    options.servers = {broker.client};
    Client& client = asking.try_emplace(&broker, loop, options).first->second;
    client.ask(R"({"op":"report"})", timeout, [&](Result<std::string> reply) {
      broker.take_report(interpret(reply));
      asking.erase(&broker);
    });
  }
  while (!asking.empty()) loop.poll(timeout);
}

}  // namespace

Result<json::value> ask(const ClientOptions& cluster, const json::value& question, Timeout timeout) {
  Loop loop;
  return interpret(Client(loop, cluster).ask(json::serialize(question), timeout));
}

Health survey(const ClientOptions& cluster, Timeout timeout) {
  Health health = Health::from_roster(ask(cluster, json::object{{"op", "roster"}}, timeout));
  if (health.brokers.empty()) return health;
  gather_reports(health.brokers, cluster, timeout);
  health.judge();
  return health;
}

}  // namespace weir::admin
