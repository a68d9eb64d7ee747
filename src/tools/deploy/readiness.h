#pragma once

#include <mutex>
#include <set>

#include "runtime/http/client.h"
#include "tools/deploy/inventory.h"

namespace weir::deploy {

/// Asks each broker and etcd member whether it is ready, in the background, until it says yes.
class Readiness {
 public:
  /// `tls` is for etcd, and in a secure cluster for the brokers too.
  Readiness(const Inventory& inventory, const tls::Context& tls);
  ~Readiness() {
    to_brokers_.stop();
    to_etcd_.stop();
  }

  /// The names of those that have not said yes so far.
  std::set<std::string> awaited() const;

 private:
  void ask(http::Client& http, const std::string& name, const http::Client::Request& question);

  const Duration pause_;
  mutable std::mutex mutex_;
  std::set<std::string> awaited_;
  http::Client to_brokers_, to_etcd_;
};

}  // namespace weir::deploy
