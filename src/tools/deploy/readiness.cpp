#include "tools/deploy/readiness.h"

namespace weir::deploy {

Readiness::Readiness(const Inventory& inventory, const tls::Context& tls)
    : pause_(50ms + 1ms * inventory.brokers.size()),
      to_brokers_(std::nullopt, inventory.security == Inventory::Security::tls ? tls : tls::Context()),
      to_etcd_(std::nullopt, tls) {
  const auto await = [this](http::Client& http, const std::string& name, const http::Client::Request& question) {
    const std::lock_guard lock(mutex_);
    awaited_.insert(name);
    http.run([this, &http, name, question] { ask(http, name, question); });
  };
  for (const server::BrokerSpec& broker : inventory.brokers)
    await(to_brokers_, broker.name, {address_of(server::Service::http, broker.address), "/readyz", "", 5s});
  // A member answers clients only once it has joined a majority.
  for (std::size_t index = 0; index < inventory.etcd.size(); ++index)
    await(to_etcd_, inventory.name_of_etcd(index), {inventory.etcd[index].client, "/version", "", 5s});
}

std::set<std::string> Readiness::awaited() const {
  const std::lock_guard lock(mutex_);
  return awaited_;
}

void Readiness::ask(http::Client& http, const std::string& name, const http::Client::Request& question) {
  http.send(question, [=, this, &http](int status, std::string_view) {
    if (status != 200) return http.after(pause_, [=, this, &http] { ask(http, name, question); });
    const std::lock_guard lock(mutex_);
    awaited_.erase(name);
  });
}

}  // namespace weir::deploy
