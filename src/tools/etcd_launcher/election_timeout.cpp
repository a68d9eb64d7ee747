#include "tools/etcd_launcher/election_timeout.h"

#include <algorithm>
#include <future>

#include "tools/etcd_launcher/waiting.h"

namespace weir::launcher {
namespace {

constexpr Duration kLongestCall = 1500ms;
constexpr int kRoundTripsInTimeout = 3;

/// Zero if its machine is silent. The kernel takes or refuses a call, however busy the member is.
Duration time_a_call(const Member& member) {
  const Instant began = now();
  os::are_listening({member.peer()}, kLongestCall);
  const Duration taken = now() - began;
  return taken < kLongestCall * 9 / 10 ? taken : Duration{};
}

}  // namespace

Duration given_election_timeout(const Config& config) {
  const auto name = std::ranges::find(config.options, "--election-timeout");
  if (config.options.end() - name > 1) return 1ms * std::strtoull(name[1].c_str(), nullptr, 10);
  return 1ms * config.number_in_option("--election-timeout=").value_or(1000);
}

Duration needed_election_timeout(const Config& config) {
  const Duration least = given_election_timeout(config);
  // One slow call may have lost a packet, or waited for a name server.
  const auto needed_for = [least](const Member& member) {
    const Duration first = kRoundTripsInTimeout * time_a_call(member);
    return first <= least ? least : std::min(first, kRoundTripsInTimeout * time_a_call(member));
  };
  std::vector<std::future<Duration>> needs;
  for (const Member& other : config.others) needs.push_back(std::async(std::launch::async, needed_for, other));
  Duration longest = least;
  for (std::future<Duration>& need : needs) longest = std::max(longest, need.get());
  return longest;
}

}  // namespace weir::launcher
