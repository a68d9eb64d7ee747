#include "runtime/os/resolver.h"

#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "base/time.h"
#include "runtime/os/try_thread.h"

namespace weir::os {

struct Resolver::State {
  struct Name {
    std::optional<Endpoint> endpoint;
    Instant asked;
    std::vector<Done> waiting;  ///< Not empty while a look-up runs.
  };
  std::mutex mutex;
  std::map<std::string, Name> names;
};

Resolver::Resolver() : state_(std::make_shared<State>()) {}

Resolver::~Resolver() {
  const std::lock_guard lock(state_->mutex);
  state_->names.clear();
}

std::optional<Endpoint> Resolver::known(const Address& address) {
  if (auto endpoint = Endpoint::numeric(address)) return endpoint;
  std::unique_lock lock(state_->mutex);
  const State::Name& name = state_->names[address.text()];
  const auto endpoint = name.endpoint;
  const bool stale = endpoint && name.waiting.empty() && std::chrono::steady_clock::now() - name.asked > 5s;
  lock.unlock();
  if (stale) resolve(address, [](auto) {});
  return endpoint;
}

void Resolver::resolve(const Address& address, Done done) {
  const std::lock_guard lock(state_->mutex);
  State::Name& name = state_->names[address.text()];
  name.waiting.push_back(std::move(done));
  if (name.waiting.size() > 1) return;
  name.asked = std::chrono::steady_clock::now();
  const auto look_up = [state = state_, address] {
    const auto endpoint = Endpoint::resolve(address);
    const std::lock_guard lock(state->mutex);
    State::Name& name = state->names[address.text()];
    if (endpoint) name.endpoint = *endpoint;
    for (const Done& done : std::exchange(name.waiting, {})) done(name.endpoint);
  };
  // Detached, because getaddrinfo cannot be interrupted and nobody should wait for it.
  if (try_to_start_thread([&] { std::thread(look_up).detach(); })) return;
  for (const Done& waiting : std::exchange(name.waiting, {})) waiting(name.endpoint);
}

}  // namespace weir::os
