#pragma once

#include <functional>
#include <memory>

#include "base/time.h"
#include "runtime/os/socket.h"
#include "runtime/tls/context.h"

namespace weir::http {

/// An HTTP client with its own thread, which reuses connections. Callbacks run on that thread, and never from inside a
/// call. Other threads, including the owner's, may call only run() and stop().
class Client {
 public:
  struct Request {
    os::Address server;
    std::string target;
    std::string body;                     ///< POST if there is one, otherwise GET.
    Duration timeout = Duration::zero();  ///< For the whole exchange. Zero: no limit.
    /// For a streaming response. It receives each line of the body as it arrives.
    std::function<void(std::string_view line)> on_line;
    bool is_get = false;  ///< GET even though there is a body.
  };
  /// The status is 0 if no whole response came.
  using Done = std::function<void(int status, std::string_view body)>;
  /// Cancels a request if it is still in progress. Its callbacks are not called afterwards.
  using Cancel = std::function<void()>;

  /// Connections are made from `source`, if given. With `may_be_plain`, one whose handshake fails is made again without
  /// TLS. That suits only a client that has TLS because servers may demand it, and keeps nothing secret.
  explicit Client(std::optional<os::Endpoint> source = std::nullopt, tls::Context tls = {}, bool may_be_plain = false);
  ~Client();

  void run(std::function<void()> task);
  void after(Duration delay, std::function<void()> task);
  Cancel send(Request request, Done done);

  /// How long the server's certificate had left at its latest response. A connection that is reused outlasts that.
  std::optional<std::chrono::seconds> validity_left_at(const os::Address& server) const;

  /// Waits for the thread to end. Call it before destroying what the callbacks use.
  void stop();

 private:
  struct State;
  class Exchange;
  std::unique_ptr<State> state_;
};

}  // namespace weir::http
