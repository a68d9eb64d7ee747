#include "broker/admin.h"

#include <boost/json.hpp>

#include "broker/firm_admin.h"
#include "broker/report.h"

namespace weir {
namespace {

namespace json = boost::json;
using Reply = std::function<void(std::string)>;

std::string outcome(const Error& error) {
  if (error.code == Code::ok) return "{}";
  return json::serialize(
      json::object{{"error", json::object{{"code", name_of(error.code)}, {"message", error.message}}}});
}

std::string text(const json::object& request, std::string_view field) {
  const json::value* value = request.if_contains(field);
  return value && value->is_string() ? std::string(value->get_string()) : "";
}

std::string describe(const Roster& roster) {
  json::array members;
  for (const Member& member : roster.members) {
    members.push_back({{"name", member.name},
                       {"site", member.site},
                       {"client", member.client_address},
                       {"http", member.http_address},
                       {"draining", member.draining},
                       {"retired", member.retired}});
  }
  return json::serialize(json::object{{"logs", roster.log_count()}, {"members", std::move(members)}});
}

void drain(const json::object& request, Membership& membership, Reply reply) {
  const std::string state = text(request, "state");
  if (state != "draining" && state != "active" && state != "retired")
    return reply(outcome({Code::invalid_request, "state must be draining, active or retired"}));
  const auto change = [state](Member& member) {
    member.draining = state != "active";
    member.retired = state == "retired";
  };
  membership.amend(text(request, "broker"), change, [reply](const Error& error) { reply(outcome(error)); });
}

Error recover(const json::object& request, Roles& roles) {
  const Roster& roster = roles.host.context.roster;
  const json::value* empty = request.if_contains("empty");
  for (std::uint32_t log = 0; log < roster.log_count(); ++log)
    if (roster.name_of(LogId{log}) == text(request, "log"))
      return roles.logs.replica(LogId{log})->force(empty && *empty == true);
  return {Code::invalid_request, "there is no log named " + text(request, "log")};
}

void firms(const json::object& request, Roles& roles, Reply reply) {
  if (!roles.door.firms()) return reply(outcome({Code::invalid_request, "a cluster without security has no firms"}));
  administer_firms(request, *roles.door.firms(), roles.host.context.accounts, [reply](Result<json::object> answer) {
    reply(answer ? json::serialize(*answer) : outcome(answer.error()));
  });
}

}  // namespace

void answer_operator(std::string_view question, Membership& membership, Roles* roles, Reply reply) {
  json::error_code malformed;
  const json::value parsed = json::parse(question, malformed);
  if (!parsed.is_object()) return reply(outcome({Code::invalid_request, "expected a JSON object"}));
  const json::object& request = parsed.get_object();
  const std::string op = text(request, "op");

  if (!roles && op == "report") return reply(R"({"ready":false,"logs":[],"links":[],"counters":{},"gauges":{}})");
  if (!roles) return reply(outcome({Code::unavailable, "this broker has not reached etcd yet"}));
  if (op == "report") return reply(json::serialize(report_of(*roles)));
  if (op == "firm") return firms(request, *roles, std::move(reply));
  if (op == "drain") return drain(request, membership, std::move(reply));
  if (op == "recover") return reply(outcome(recover(request, *roles)));
  if (op != "roster") return reply(outcome({Code::invalid_request, "unknown op: " + op}));
  membership.refresh([roles, reply = std::move(reply)](bool reached) {
    reply(reached ? describe(roles->host.context.roster) : outcome({Code::unavailable, "etcd did not answer"}));
  });
}

}  // namespace weir
