#pragma once

#include <functional>
#include <memory>
#include <string>
#include <thread>

#include "base/time.h"

namespace weir::dns {

/// Finds the numeric addresses of hosts without blocking the caller. A name that has been resolved once is answered
/// from a cache and refreshed in the background, so a DNS outage cannot delay a failover. Any thread may call it.
///
/// An address is text, and is empty if none is known. A host's IPv4 addresses come before its others.
class Resolver {
 public:
  using Done = std::function<void(const std::string& address)>;
  struct Options {
    /// A name that has an address is looked up again no more often than this.
    Duration refresh = 5s;
    /// Nobody waits for the thread, because getaddrinfo() cannot be interrupted. It may throw std::system_error.
    std::function<void(std::function<void()>)> start_thread = [](auto run) { std::thread(std::move(run)).detach(); };
  };

  Resolver();
  explicit Resolver(Options options);
  /// No `done` is running or will run afterwards.
  ~Resolver();

  /// The host's address, if it is numeric or has been resolved before.
  std::string known(const std::string& host);
  /// Asks the name server, and gives `done` the earlier address if that fails. It calls `done` on any thread with a
  /// lock held, so `done` must return quickly and must not call the resolver.
  void resolve(const std::string& host, Done done);
  /// Nobody answered at that address of the host, so its next one is given from now on. Many connections may fail at
  /// one address, and only the first moves the name on.
  void pass_over(const std::string& host, const std::string& address);

 private:
  struct State;

  const Options options_;
  const std::shared_ptr<State> state_;
};

}  // namespace weir::dns
