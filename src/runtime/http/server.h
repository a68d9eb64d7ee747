#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/accept/acceptor.h"

namespace weir::http {

/// An HTTP server with its own thread, on which it calls the handler. It limits the number of connections, the size of
/// requests and the time that they take. When there are too many connections, it closes the oldest of the source that
/// has the most. Authenticated connections are counted separately, so unauthenticated ones cannot evict them.
class Server {
 public:
  struct Request {
    std::string method, path, query, body;
    std::string credential;  ///< A bearer token, or the password of basic authentication.
    /// For the handler to call, from any thread, once it has accepted the credential.
    std::function<void()> on_authenticated;
    std::string host, origin;                 ///< Those header fields.
    std::shared_ptr<const void> body_charge;  ///< Counts the body in body_bytes() for as long as the request is kept.
  };
  struct Response {
    int status = 200;
    std::string body;
    std::string content_type = "text/plain; charset=utf-8";
  };
  /// Any thread may call this, at any time. If it has not been called after a few seconds, the client gets a 503.
  using Respond = std::function<void(Response)>;
  using Handler = std::function<void(Request, Respond)>;

  explicit Server(Handler handler);
  ~Server();

  /// Makes a listener for an Acceptor, which hands a connection over once the head of its first request has arrived.
  accept::Listener listener(os::Descriptor socket, tls::Context tls);

  /// The memory of the bodies of requests, from when their first byte arrives. Any thread may call this.
  std::uint64_t body_bytes() const;

 private:
  struct State;
  class Connection;
  std::unique_ptr<State> state_;
};

}  // namespace weir::http
