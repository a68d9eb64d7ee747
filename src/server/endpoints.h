#pragma once

#include "http/server.h"
#include "server/event_loop.h"

namespace weir::server {

/// What operators and their monitors ask over HTTP. Everything is answered from within a turn, so an answer also shows
/// that the event loop is alive.
class Endpoints {
 public:
  /// Broker::ask.
  using Ask = std::function<void(std::string_view json, std::function<void(std::string json)> reply)>;

  /// Broker::authenticate.
  using Authenticate = std::function<void(std::string credential, std::function<void(Result<Rights>)> verdict)>;

  Endpoints(const EventLoop& loop, Ask ask, Authenticate authenticate)
      : loop_(loop), ask_(std::move(ask)), authenticate_(std::move(authenticate)) {}

  /// Call it on the loop's thread. All but /healthz and /readyz takes the right to administer.
  void answer(const http::Server::Request& request, http::Server::Respond respond);

 private:
  void route(const http::Server::Request& request, http::Server::Respond respond);
  std::string with_shell_figures(std::string_view report) const;

  const EventLoop& loop_;
  Ask ask_;
  Authenticate authenticate_;
};

}  // namespace weir::server
