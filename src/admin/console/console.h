#pragma once

#include <memory>

#include "runtime/http/server.h"
#include "weir/client_options.h"

namespace weir::console {

/// The web console: the files of console/, and what they ask for under /api/. It is an ordinary client of the cluster,
/// with no rights but its visitor's, on threads of its own that exist only once somebody has looked.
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
