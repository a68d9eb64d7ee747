#pragma once

#include <functional>
#include <memory>
#include <string>

#include "os/descriptor.h"
#include "tls/context.h"

namespace weir::http {

/// Answers HTTP requests on a thread of its own. Connections are limited in number, size and time.
class Server {
 public:
  struct Request {
    std::string method, path, query, body;
    std::string credential;  ///< A bearer token, or the password of basic authentication.
  };
  struct Response {
    int status = 200;
    std::string body;
    std::string content_type = "text/plain; charset=utf-8";
  };
  /// May be called from any thread and at any time. After a few seconds without it the caller is told 503.
  using Respond = std::function<void(Response)>;
  using Handler = std::function<void(Request, Respond)>;

  Server(os::Descriptor listener, tls::Context tls, Handler handler);
  ~Server();

 private:
  struct Parts;
  class Visit;
  std::unique_ptr<Parts> parts_;
};

}  // namespace weir::http
