#include "client/host_lookup.h"

#include <atomic>

#include "client/forks.h"
#include "client/threads.h"
#include "runtime/dns/resolver.h"

namespace weir::client {
namespace {

void start_detached(std::function<void()> run) {
  start_library_thread([run = std::move(run)](const std::stop_token&) { run(); }).detach();
}

/// It is never destroyed, since clients' threads may outlast main(). A forked child gets a new one, because the
/// parent's look-ups never end there.
dns::Resolver& resolver_of_process() {
  struct Shared {
    const unsigned depth = fork_depth();
    dns::Resolver resolver{{.refresh = 1s, .start_thread = start_detached}};
  };
  static std::atomic<Shared*> current = new Shared;
  Shared* shared = current;
  if (shared->depth == fork_depth()) return shared->resolver;
  auto fresh = std::make_unique<Shared>();
  return (current.compare_exchange_strong(shared, fresh.get()) ? fresh.release() : shared)->resolver;
}

}  // namespace

struct HostLookup::Outcome {
  std::string address;  ///< It does not change once `is_done` is set.
  std::atomic<bool> is_done = false;
};

HostLookup::HostLookup(const std::string& host) : host_(host), outcome_(std::make_shared<Outcome>()) {
  const auto finish = [outcome = outcome_](const std::string& address) {
    outcome->address = address;
    outcome->is_done = true;
  };
  if (const std::string address = resolver_of_process().known(host); !address.empty() || host.empty())
    finish(address);
  else
    resolver_of_process().resolve(host, finish);
}

bool HostLookup::is_done() const { return outcome_->is_done; }

std::string HostLookup::address() const { return outcome_->address; }

void HostLookup::pass_over() const { resolver_of_process().pass_over(host_, outcome_->address); }

}  // namespace weir::client
