#include "server/endpoints.h"

#include <boost/json.hpp>
#include <cmath>

#include "admin/status/metrics.h"
#include "core/broker/report.h"
#include "runtime/loop/metrics.h"
#include "runtime/net/metrics.h"
#include "runtime/os/process.h"

namespace weir::server {
namespace {

namespace json = boost::json;
using Response = http::Server::Response;

constexpr std::string_view kReport = R"({"op":"report"})";
/// Also begins a health check, but does not wait for it. If it stalls, later reports say so.
constexpr std::string_view kCheckedReport = R"({"op":"report","check_ms":0})";
constexpr std::string_view kReportWithTenants = R"({"op":"report","check_ms":0,"tenants":true})";
constexpr Duration kReadinessCacheTime = 200ms;

json::object object_in(std::string_view text) {
  json::error_code failure;
  json::value value = json::parse(text, failure);
  return value.is_object() ? std::move(value.get_object()) : json::object();
}

}  // namespace

void Endpoints::answer(std::shared_ptr<const http::Server::Request> request, http::Server::Respond respond) {
  if (request->path == "/healthz" || request->path == "/readyz") return route(*request, std::move(respond));
  authenticate_(request->credential, [this, request, respond](Result<Rights> rights) {
    // A browser answers 401 with a prompt, and never shows the console's script why its credential was refused.
    const int denied = request->path.starts_with("/api/") && !request->credential.empty() ? 403 : 401;
    if (!rights)
      return respond({rights.error().code == Code::unavailable ? 503 : denied, rights.error().message + '\n'});
    if (!rights->may_monitor()) return respond({403, "that takes the right to administer or to monitor\n"});
    request->on_authenticated();
    route(*request, respond);
  });
}

/// The answer is cached briefly, because the endpoint needs no credential and a report costs the event loop some time.
void Endpoints::answer_readiness(http::Server::Respond respond) {
  const auto answer = [this, respond] { respond(is_ready_ ? Response{200, "ready\n"} : Response{503, "not ready\n"}); };
  const Instant now = Instant::clock::now();
  if (now < readiness_known_until_) return answer();
  readiness_known_until_ = now + kReadinessCacheTime;
  ask_(kReport, [this, answer](std::string report) {
    is_ready_ = object_in(report)["ready"] == true;
    answer();
  });
}

void Endpoints::route(const http::Server::Request& request, http::Server::Respond respond) {
  if (console_.answer(request, respond)) return;
  if (request.method != "GET" && request.method != "HEAD") return respond({405, "only GET is allowed\n"});
  if (request.path == "/healthz") return respond({200, "ok\n"});
  if (request.path == "/readyz") return answer_readiness(std::move(respond));
  if (request.path == "/status") {
    return ask_(kCheckedReport, [respond](std::string report) { respond({200, report + '\n', "application/json"}); });
  }
  if (request.path == "/metrics") {
    return ask_(kReportWithTenants, [respond](std::string report) {
      respond({200, admin::metrics_of(object_in(report)), "text/plain; version=0.0.4; charset=utf-8"});
    });
  }
  respond({404, "try /, /healthz, /readyz, /metrics or /status\n"});
}

void add_runtime_metrics(const loop::EventLoop& loop, const accept::Metrics& acceptor, const gateway::Metrics& stomp,
                         json::object& report) {
  const DurationHistogram& turns = loop.times().turns;
  const net::TcpNetwork::Counters& counters = loop.network().counters();
  report["version"] = WEIR_VERSION;
  report["runtime"] =
      json::object{{"processor_us", os::processor_time().count()},
                   {"resident_bytes", os::resident_bytes()},
                   {"allocated_bytes", os::allocated_bytes()},
                   {"loop_page_faults", os::page_faults_of_this_thread()},
                   {"turns", turns.count},
                   {"slowdown_percent", std::lround(100 * loop.slowdown())},
                   {"busy_us", std::llround(turns.total / 1us)},
                   {"input_us", loop.times().on_input / 1us},
                   {"output_us", loop.times().on_output / 1us},
                   {"lock_wait_us", loop.times().on_lock / 1us},
                   {"turn_p50_us", turns.quantile(0.5) / 1us},
                   {"turn_p99_us", turns.quantile(0.99) / 1us},
                   {"turn_max_us", turns.longest / 1us},
                   {"connections", loop.network().connections()},
                   {"reads", counters.reads},
                   {"writes", counters.writes},
                   {"bytes_read", counters.bytes_read},
                   {"bytes_written", counters.bytes_written},
                   {"sent_at_once", counters.sent_at_once},
                   {"sent_when_full", counters.sent_when_full},
                   {"sent_at_deadline", counters.sent_at_deadline},
                   {"writes_paced", counters.paced},
                   {"io_busy_us", counters.busy / 1us},
                   {"accepted", counters.accepted},
                   {"refused", counters.refused},
                   {"accept_failures", acceptor.accept_failures.load()},
                   {"pending_connections", acceptor.pending.load()},
                   {"pending_connections_evicted", acceptor.evicted.load()},
                   {"tls_failures", counters.tls_failures + acceptor.tls_failures},
                   {"dropped_for_bad_input", counters.dropped_for_bad_input + acceptor.dropped_for_bad_input},
                   {"dropped_for_timeout", acceptor.dropped_for_timeout.load()}};
  if (json::value* timings = report.if_contains("timings")) {
    timings->as_object()[metric::turn.key] = histogram_of(loop.times().turns_by_time);
    for (const metric::Timing* timing : {&metric::peer_socket, &metric::peer_input, &metric::peer_output,
                                         &metric::client_socket, &metric::client_input, &metric::client_output})
      timings->as_object()[timing->key] = histogram_of(loop.network().timings()[*timing]);
  }
  report["stomp"] = json::object{{"connections", stomp.connections.load()},
                                 {"accepted", stomp.accepted.load()},
                                 {"refused", stomp.refused.load()},
                                 {"events_taken", stomp.events_taken.load()},
                                 {"messages_sent", stomp.messages_sent.load()},
                                 {"errors_sent", stomp.errors_sent.load()},
                                 {"held_bytes", stomp.held_bytes.load()},
                                 {"dropped_for_memory", stomp.dropped_for_memory.load()}};
}

}  // namespace weir::server
