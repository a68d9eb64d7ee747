#pragma once

#include <mutex>
#include <set>

#include "runtime/http/client.h"
#include "tools/deploy/inventory.h"

namespace weir::deploy {

/// Asks each broker and etcd member whether it is ready, in the background, until it says yes.
class Readiness {
 public:
  Readiness(const Inventory& inventory, tls::Context tls);
  ~Readiness() { http_.stop(); }

  /// The names of those that have not said yes so far.
  std::set<std::string> awaited() const;

 private:
  void ask(const std::string& name, const http::Client::Request& question);

  const Duration pause_;
  mutable std::mutex mutex_;
  std::set<std::string> awaited_;
  http::Client http_;
};

}  // namespace weir::deploy
