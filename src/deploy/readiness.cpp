#include "deploy/readiness.h"

namespace weir::deploy {

Readiness::Readiness(const std::vector<server::Place>& brokers, tls::Context tls)
    : pause_(50ms + 1ms * brokers.size()), http_(std::nullopt, std::move(tls)) {
  for (const server::Place& broker : brokers) awaited_.insert(broker.name);
  for (const server::Place& broker : brokers) http_.run([this, broker] { ask(broker); });
}

std::set<std::string> Readiness::awaited() const {
  const std::lock_guard lock(mutex_);
  return awaited_;
}

void Readiness::ask(const server::Place& broker) {
  http_.send({.server = address_of(server::Service::http, broker.address), .target = "/readyz", .patience = 5s},
             [this, broker](int status, std::string_view) {
               if (status != 200) return http_.after(pause_, [this, broker] { ask(broker); });
               const std::lock_guard lock(mutex_);
               awaited_.erase(broker.name);
             });
}

}  // namespace weir::deploy
