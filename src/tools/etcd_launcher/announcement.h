#pragma once

#include <mutex>
#include <utility>

#include "runtime/http/server.h"
#include "tools/etcd_launcher/comparison.h"

namespace weir::launcher {

/// An HTTP server that answers every request with status 503 and a text, until it is destroyed. It keeps the
/// bodies of the requests, in which running members send their notices.
class Announcement {
 public:
  Announcement(os::Descriptor socket, const tls::Context& tls, std::string_view text)
      : text_(text), server_([this](http::Server::Request request, http::Server::Respond respond) {
          keep(std::move(request.body));
          respond({503, current_text()});
        }) {
    static constexpr std::size_t kMaxPending = 128;
    std::vector<accept::Listener> listeners;
    listeners.push_back(server_.listener(std::move(socket), tls));
    acceptor_.emplace(std::move(listeners), accept::Acceptor::Options{.capacity = [] { return kMaxPending; }},
                      metrics_);
  }

  void say(std::string text) {
    const std::scoped_lock lock(mutex_);
    text_ = std::move(text);
  }

  std::vector<std::string> take_received() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(received_, {});
  }

 private:
  void keep(std::string body) {
    static constexpr std::size_t kMostKept = 256, kLongest = 4096;
    const std::scoped_lock lock(mutex_);
    if (body.starts_with(kSaysComparing) && body.size() <= kLongest && received_.size() < kMostKept)
      received_.push_back(std::move(body));
  }

  std::string current_text() {
    const std::scoped_lock lock(mutex_);
    return text_;
  }

  std::mutex mutex_;
  std::string text_;
  std::vector<std::string> received_;
  http::Server server_;
  accept::Metrics metrics_;
  std::optional<accept::Acceptor> acceptor_;
};

}  // namespace weir::launcher
