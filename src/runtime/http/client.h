#pragma once

#include <functional>
#include <memory>

#include "base/time.h"
#include "runtime/os/socket.h"
#include "runtime/tls/context.h"

namespace weir::http {

/// Makes HTTP requests on a thread of its own, reusing connections. Callbacks run on that thread, never from inside a
/// call, and only run() and stop() may be called from another.
class Client {
 public:
  struct Request {
    os::Address server;
    std::string target;
    std::string body;                     ///< POST if there is one, otherwise GET.
    Duration timeout = Duration::zero();  ///< For the whole exchange. Zero: no limit.
    /// For a response without end: is given each line of the body as it arrives.
    std::function<void(std::string_view line)> on_line;
    bool is_get = false;  ///< GET even though there is a body.
  };
  /// The status is 0 if no whole response came.
  using Done = std::function<void(int status, std::string_view body)>;
  /// Abandons a request if it is still going. Nothing more is heard of it.
  using Cancel = std::function<void()>;

  /// Connections are made from `source`, if given.
  explicit Client(std::optional<os::Endpoint> source = std::nullopt, tls::Context tls = {});
  ~Client();

  void run(std::function<void()> task);
  void after(Duration delay, std::function<void()> task);
  Cancel send(Request request, Done done);

  /// Waits for the thread to end. Call it before destroying what the callbacks use.
  void stop();

 private:
  struct Parts;
  class Exchange;
  std::unique_ptr<Parts> parts_;
};

}  // namespace weir::http
