#include "admin/console/console.h"

#include <boost/json/parse.hpp>

#include "admin/console/monitor.h"
#include "admin/console/trials.h"
#include "admin/console/worker.h"

namespace weir::console {
namespace {

constexpr std::pair<std::string_view, std::string_view> kFiles[] = {
#include "console_files.inc"
};

std::string type_of(std::string_view path) {
  if (path.ends_with(".svg")) return "image/svg+xml";
  const std::string kind = path.ends_with(".js") ? "javascript" : path.ends_with(".css") ? "css" : "html";
  return "text/" + kind + "; charset=utf-8";
}

Call call_of(const http::Server::Request& request, ClientOptions cluster) {
  // Without security nobody has checked the credential, and the client library would take "@FILE" for a file to read.
  if (!cluster.ca.empty()) cluster.credential = request.credential;
  boost::json::error_code ignored;
  return {request.path, std::move(cluster), boost::json::parse(request.body, ignored)};
}

}  // namespace

/// Each service has its own thread, so that a wait for a frozen broker does not hold up the events of a trial session.
struct Console::Parts {
  ClientOptions cluster;
  Worker<Monitor> monitor;
  Worker<Trials> trials;
};

Console::Console(ClientOptions cluster) : parts_(new Parts{std::move(cluster)}) {}
Console::~Console() = default;

bool Console::answer(const http::Server::Request& request, const http::Server::Respond& respond) {
  const std::string_view path = request.path == "/" ? std::string_view("/index.html") : request.path;
  if (request.method == "POST") {
    if (path == "/api/overview" || path == "/api/explain") {
      parts_->monitor.post(call_of(request, parts_->cluster), respond);
      return true;
    }
    if (path.starts_with("/api/trial/")) {
      parts_->trials.post(call_of(request, parts_->cluster), respond);
      return true;
    }
  } else if (request.method == "GET" || request.method == "HEAD") {
    for (const auto& [name, content] : kFiles) {
      if (name != path) continue;
      respond({200, std::string(content), type_of(path)});
      return true;
    }
  }
  return false;
}

}  // namespace weir::console
