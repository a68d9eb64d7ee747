#pragma once

#include <mutex>
#include <set>

#include "http/client.h"
#include "server/config.h"

namespace weir::deploy {

/// Asks each broker's /readyz, in the background, until it says yes.
class Readiness {
 public:
  Readiness(const std::vector<server::Place>& brokers, tls::Context tls);
  ~Readiness() { http_.stop(); }

  /// The names of those that have not said yes so far.
  std::set<std::string> awaited() const;

 private:
  void ask(const server::Place& broker);

  const Duration pause_;
  mutable std::mutex mutex_;
  std::set<std::string> awaited_;
  http::Client http_;
};

}  // namespace weir::deploy
