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

  Endpoints(const EventLoop& loop, Ask ask) : loop_(loop), ask_(std::move(ask)) {}

  /// Call it on the loop's thread.
  void answer(const http::Server::Request& request, http::Server::Respond respond);

 private:
  std::string with_shell_figures(std::string_view report) const;

  const EventLoop& loop_;
  Ask ask_;
};

}  // namespace weir::server
