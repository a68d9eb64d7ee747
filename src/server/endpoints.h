#pragma once

#include <boost/json/object.hpp>

#include "admin/console/console.h"
#include "core/tenant/tenant.h"
#include "gateway/service/gateway.h"
#include "runtime/loop/event_loop.h"

namespace weir::server {

/// The HTTP endpoints for operators and monitoring. The broker process owns it. Requests are handled within a turn, so
/// a reply also shows that the event loop is alive.
class Endpoints {
 public:
  /// Broker::ask.
  using Ask = std::function<void(std::string_view json, std::function<void(std::string json)> reply)>;

  /// Broker::authenticate.
  using Authenticate = std::function<void(std::string credential, std::function<void(Result<Rights>)> done)>;

  Endpoints(Ask ask, Authenticate authenticate, ClientOptions own_broker)
      : ask_(std::move(ask)), authenticate_(std::move(authenticate)), console_(std::move(own_broker)) {}

  /// This must be called on the loop's thread. Every path but /healthz and /readyz needs the right to monitor.
  void answer(std::shared_ptr<const http::Server::Request> request, http::Server::Respond respond);

 private:
  void route(const http::Server::Request& request, http::Server::Respond respond);
  void answer_readiness(http::Server::Respond respond);

  Ask ask_;
  Authenticate authenticate_;
  console::Console console_;
  bool is_ready_ = false;
  Instant readiness_known_until_;
};

/// Adds the metrics of the process, its event loop, its acceptor and its gateway to a broker's report.
void add_runtime_metrics(const loop::EventLoop& loop, const accept::Metrics& acceptor, const gateway::Metrics& stomp,
                         boost::json::object& report);

}  // namespace weir::server
