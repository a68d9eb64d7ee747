#include "core/broker/clients/log_chooser.h"

namespace weir {

/// Tenants start at different logs, or all those with a single connection would have the same one.
LogChooser::RoundRobin& LogChooser::round_robin_of(const Account* account) {
  const std::uint32_t start = account ? std::hash<std::string>()(account->name) % 1024 : 0;
  return round_robins_.try_emplace(account, RoundRobin{start, start}).first->second;
}

/// The site's streams take turns, but one whose primary is clearly busier than another's misses its turn.
LogId LogChooser::choose_stream(const Account* account) {
  std::uint32_t& turn = round_robin_of(account).streams;
  const std::uint32_t streams = cluster_.membership.shape.streams;  // No rotation is longer.
  const auto primary_at = [&](std::uint32_t nth) {
    return placements_.of(cluster_.layout.stream_for(cluster_.self, nth)).primary;
  };
  const auto is_busier_than_another = [&](std::uint32_t nth) {
    for (std::uint32_t other = 0; other < streams; ++other)
      if (balancer_.has_busier_streams(primary_at(nth), primary_at(other))) return true;
    return false;
  };
  while (is_busier_than_another(turn)) ++turn;  // The least busy never is.
  return cluster_.layout.stream_for(cluster_.self, turn++);
}

/// Groups that we lead in another broker's place will move back to it with their sessions, so our own are preferred.
LogId LogChooser::choose_group(const Account* account, const std::vector<LogId>& led) {
  std::vector<LogId> own;
  std::ranges::copy_if(led, std::back_inserter(own),
                       [this](LogId group) { return cluster_.layout.home_of(group) == cluster_.self; });
  const std::vector<LogId>& choices = own.empty() ? led : own;
  return choices.empty() ? kNoLog : choices[round_robin_of(account).groups++ % choices.size()];
}

}  // namespace weir
