#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/accept/acceptor.h"

namespace weir::http {

/// Answers HTTP requests on a thread of its own. Connections are limited in number, size and time. When there are
/// too many, the oldest of the source that has the most is closed. Those that have authenticated are counted apart, so
/// strangers cannot close them.
class Server {
 public:
  struct Request {
    std::string method, path, query, body;
    std::string credential;  ///< A bearer token, or the password of basic authentication.
    /// For the handler to call, from any thread, once it has accepted the credential.
    std::function<void()> on_authenticated;
  };
  struct Response {
    int status = 200;
    std::string body;
    std::string content_type = "text/plain; charset=utf-8";
  };
  /// May be called from any thread and at any time. After a few seconds without it the caller is told 503.
  using Respond = std::function<void(Response)>;
  using Handler = std::function<void(Request, Respond)>;

  explicit Server(Handler handler);
  ~Server();

  /// For an Acceptor, which passes each connection to this server once the head of its first request has come.
  accept::Listener listener(os::Descriptor socket, tls::Context tls);

 private:
  struct State;
  class Connection;
  std::unique_ptr<State> state_;
};

}  // namespace weir::http
