#include "admin/survey.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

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

}  // namespace

Reply ask(const ClientOptions& cluster, const json::value& question, Timeout timeout) {
  Loop loop;
  return interpret(Client(loop, cluster).ask(json::serialize(question), timeout));
}

Health survey(const ClientOptions& cluster, Timeout timeout) {
  Observer observer(cluster, timeout);
  const Error error = observer.refresh_roster();
  return error.code == Code::ok ? observer.look() : Health::from_roster(error);
}

void Observer::ask_for_roster() {
  if (std::exchange(awaits_roster_, true)) return;
  if (!any_) {
    ClientOptions options = cluster_;
    for (const BrokerHealth& broker : roster_.brokers) options.servers.push_back(broker.client);
    any_.emplace(loop_, std::move(options));
  }
  // It gets twice as long, because the broker must in turn ask etcd, which may be far away.
  any_->ask(R"({"op":"roster"})", 2 * timeout_, [this](Result<std::string> reply) { new_roster_ = interpret(reply); });
}

Error Observer::take_roster() {
  awaits_roster_ = false;
  const Reply reply = *std::exchange(new_roster_, std::nullopt);
  Health fresh = Health::from_roster(reply);
  if (fresh.brokers.size() != roster_.brokers.size()) any_.reset();
  if (!reply) return reply.error();
  if (fresh.brokers.empty()) return {Code::protocol_error, "it names no brokers or no logs"};
  roster_ = std::move(fresh);
  return {};
}

Error Observer::refresh_roster() {
  ask_for_roster();
  while (!new_roster_) loop_.poll(timeout_);
  return take_roster();
}

Health Observer::look() {
  if (new_roster_) take_roster();
  if (std::exchange(has_looked_, true)) ask_for_roster();
  Health health = roster_;
  ask_all(json::object{{"op", "report"}},
          [&](std::size_t place, const Reply& reply) { health.brokers[place].take_report(reply); });
  health.judge();
  return health;
}

Client& Observer::client_for(const BrokerHealth& broker) {
  ClientOptions options = cluster_;
  options.servers = {broker.client};
  return clients_.try_emplace(broker.client, loop_, std::move(options)).first->second;
}

Reply Observer::ask(const BrokerHealth& broker, const json::value& question) {
  return interpret(client_for(broker).ask(json::serialize(question), timeout_));
}

void Observer::ask_all(const json::value& question, const std::function<void(std::size_t, const Reply&)>& heard) {
  const std::string written = json::serialize(question);
  const bool keeps_connections = roster_.brokers.size() <= kMaxConnections;
  std::size_t unanswered = 0;
  for (std::size_t place = 0; place < roster_.brokers.size(); ++place) {
    const BrokerHealth& broker = roster_.brokers[place];
    if (broker.retired) continue;
    while (unanswered == kMaxConnections) loop_.poll(timeout_);
    ++unanswered;
    client_for(broker).ask(written, timeout_, [&, place](Result<std::string> reply) {
      heard(place, interpret(reply));
      --unanswered;
      if (!keeps_connections) clients_.erase(broker.client);
    });
  }
  while (unanswered > 0) loop_.poll(timeout_);
}

}  // namespace weir::admin
