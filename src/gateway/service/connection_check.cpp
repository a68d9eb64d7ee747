#include "gateway/service/connection_check.h"

namespace weir::gateway {
namespace {

/// Checks begin this far apart for each client, so that however often status is polled, they take little of the thread.
constexpr Duration kSpacingPerClient = 100us;
constexpr Duration kShortestRecheck = 2ms, kLongestRecheck = 100ms;

}  // namespace

Instant ConnectionCheck::work(Instant now) {
  if (!on_progress_) return kNever;
  if (now < due_) return due_;
  if (began_at_ == kNever) begin(now);

  std::set<std::string> awaited;
  std::erase_if(unproven_, [&awaited](client::Driver* client) {
    std::string address = client->awaited_broker();
    if (address.empty()) return true;
    awaited.insert(std::move(address));
    return false;
  });
  if (awaited.empty()) {
    began_at_ = kNever;
    due_ = next_check_;
    std::exchange(on_progress_, nullptr)({});
    return kNever;
  }
  on_progress_(std::move(awaited));
  due_ = now + std::clamp((now - began_at_) / 2, kShortestRecheck, kLongestRecheck);
  return due_;
}

void ConnectionCheck::begin(Instant now) {
  began_at_ = now;
  next_check_ = now + kSpacingPerClient * std::ssize(clients_);
  unproven_ = clients_;
  for (client::Driver* client : clients_) client->core().begin_round_trip_check();
}

}  // namespace weir::gateway
