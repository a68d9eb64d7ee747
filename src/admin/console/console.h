#pragma once

#include <memory>

#include "runtime/http/server.h"
#include "weir/client_options.h"

namespace weir::console {

/// Serves the web console: the files of console/, and the requests that they make under /api/. The broker's HTTP
/// endpoints own it. It is an ordinary client of the cluster, with only its visitor's rights, and its threads start
/// with the first request.
class Console {
 public:
  /// `cluster` says how to reach this broker.
  explicit Console(ClientOptions cluster);
  ~Console();

  /// Returns false, and does nothing, if the path is not the console's. The visitor's credential must have been
  /// checked. It never waits. Call it from one thread.
  bool answer(const http::Server::Request& request, const http::Server::Respond& respond);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace weir::console
