#include "server/endpoints.h"

#include <boost/json.hpp>

namespace weir::server {
namespace {

namespace json = boost::json;
using Response = http::Server::Response;

constexpr std::string_view kReport = R"({"op":"report"})";

json::object object_in(std::string_view text) {
  json::error_code failure;
  json::value value = json::parse(text, failure);
  return value.is_object() ? std::move(value.get_object()) : json::object();
}

}  // namespace

void Endpoints::answer(const http::Server::Request& request, http::Server::Respond respond) {
  if (request.path == "/healthz" || request.path == "/readyz") return route(request, std::move(respond));
  authenticate_(request.credential, [this, request, respond](Result<Rights> rights) {
    if (!rights) return respond({rights.error().code == Code::unavailable ? 503 : 401, rights.error().message + '\n'});
    rights->administer ? route(request, respond) : respond({403, "that takes the right to administer\n"});
  });
}

void Endpoints::route(const http::Server::Request& request, http::Server::Respond respond) {
  if (request.method != "GET" && request.method != "HEAD") return respond({405, "only GET is allowed\n"});
  if (request.path == "/healthz") return respond({200, "ok\n"});
  if (request.path == "/readyz") {
    return ask_(kReport, [respond](std::string report) {
      respond(object_in(report)["ready"] == true ? Response{200, "ready\n"} : Response{503, "not ready\n"});
    });
  }
  if (request.path == "/status") {
    return ask_(kReport, [this, respond](std::string report) {
      respond({200, with_shell_figures(report), "application/json"});
    });
  }
  respond({404, "try /healthz, /readyz or /status\n"});
}

std::string Endpoints::with_shell_figures(std::string_view report) const {
  const Durations& turns = loop_.turns();
  const TcpNetwork::Counters& counters = loop_.network().counters();
  json::object status = object_in(report);
  status["shell"] = json::object{{"turns", turns.count},
                                 {"busy_us", turns.total / 1us},
                                 {"turn_p50_us", turns.bound(0.5) / 1us},
                                 {"turn_p99_us", turns.bound(0.99) / 1us},
                                 {"turn_max_us", turns.longest / 1us},
                                 {"connections", loop_.network().connections()},
                                 {"reads", counters.reads},
                                 {"writes", counters.writes},
                                 {"bytes_read", counters.bytes_read},
                                 {"bytes_written", counters.bytes_written},
                                 {"accepted", counters.accepted},
                                 {"turned_away", counters.turned_away},
                                 {"accept_failures", counters.accept_failures},
                                 {"tls_failures", counters.tls_failures},
                                 {"dropped_for_garbage", counters.dropped_for_garbage},
                                 {"dropped_for_silence", counters.dropped_for_silence}};
  return json::serialize(status) + '\n';
}

}  // namespace weir::server
