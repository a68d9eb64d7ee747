#include "server/resources.h"

#include <thread>

#include "runtime/os/files.h"

namespace weir::server {
namespace {

Result<Resources> try_to_acquire(const Config& config) {
  auto folder = os::lock_folder(config.data);
  if (!folder) return folder.error();
  Resources resources{std::move(*folder)};
  const std::string host = os::listen_host_for(config.listen_host, config.broker.address);
  for (const auto& [service, socket] : {std::pair(Service::client, &resources.client),
                                        {Service::peer, &resources.peer},
                                        {Service::http, &resources.http},
                                        {Service::stomp, &resources.stomp}}) {
    auto listener = os::listen_on(address_of(service, {host, config.broker.address.port}));
    if (!listener) return listener.error();
    *socket = std::move(*listener);
  }
  return resources;
}

}  // namespace

Result<Resources> acquire_resources(const Config& config) {
  const Instant give_up = Instant::clock::now() + 3s;
  for (;; std::this_thread::sleep_for(20ms)) {
    auto resources = try_to_acquire(config);
    if (resources || Instant::clock::now() > give_up) return resources;
  }
}

}  // namespace weir::server
