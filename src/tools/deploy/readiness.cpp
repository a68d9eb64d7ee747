#include "tools/deploy/readiness.h"

namespace weir::deploy {

Readiness::Readiness(const Inventory& inventory, tls::Context tls)
    : pause_(50ms + 1ms * inventory.brokers.size()), http_(std::nullopt, std::move(tls)) {
  std::map<std::string, http::Client::Request> questions;
  for (const server::BrokerSpec& broker : inventory.brokers)
    questions[broker.name] = {address_of(server::Service::http, broker.address), "/readyz", "", 5s};
  // A member answers clients only once it has joined a majority.
  for (std::size_t index = 0; index < inventory.etcd.size(); ++index)
    questions[inventory.name_of_etcd(index)] = {inventory.etcd[index].client, "/version", "", 5s};
  for (const auto& [name, question] : questions) awaited_.insert(name);
  for (const auto& asked : questions) http_.run([this, asked] { ask(asked.first, asked.second); });
}

std::set<std::string> Readiness::awaited() const {
  const std::lock_guard lock(mutex_);
  return awaited_;
}

void Readiness::ask(const std::string& name, const http::Client::Request& question) {
  http_.send(question, [=, this](int status, std::string_view) {
    if (status != 200) return http_.after(pause_, [=, this] { ask(name, question); });
    const std::lock_guard lock(mutex_);
    awaited_.erase(name);
  });
}

}  // namespace weir::deploy
