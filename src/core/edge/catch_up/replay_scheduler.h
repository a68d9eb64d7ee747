#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <span>

#include "base/time.h"
#include "core/tenant/account.h"

namespace weir {

/// Decides which tenants' waiting sessions start a replay together. CatchUp owns it.
///
/// A replay costs about as much for many sessions as for one, so as a rule only two run at once, and whoever is waiting
/// shares the next. Two things keep one tenant from holding up another. A tenant that is in no replay gets one of its
/// own after a short wait, and replays take equal shares of each turn. And a replay starts where its earliest session
/// is, so tenants share one only if they are about as far behind.
///
/// A tenant with costly filters, or one that searches long strings, is dropped from a shared replay as soon as it has
/// had its share. It must then replay alone, or two such tenants would start together, and both be dropped, for ever.
class ReplayScheduler {
 public:
  using Tenants = boost::unordered_flat_set<const Account*>;

  static constexpr std::size_t kUsualReplays = 2;
  /// This is long enough that the replays of an ordinary failover end by themselves.
  static constexpr Duration kLongestWait = 250ms;
  /// A tenant that is in a replay already waits for this long. The usual ones may never end, as when their members keep
  /// changing their filters. One more makes them merge.
  static constexpr Duration kLongestWaitForAnother = 3s;

  /// A session that is ready to start.
  struct Request {
    const Account* tenant;
    std::uint64_t distance;  ///< How far behind it is, in any unit.
    bool needs_own_replay = false;
  };
  struct Running {
    std::size_t replays = 0;
    Tenants tenants;
  };

  /// `requests` are in order of arrival. Returns no tenant if nothing is to start now.
  Tenants choose(std::span<const Request> requests, const Running& running, Instant now) {
    const bool is_full = running.replays >= kUsualReplays;
    boost::unordered_flat_map<const Account*, std::uint64_t> distances;
    Tenants alone;
    const Request* first = nullptr;
    const bool is_just_full = running.replays == kUsualReplays && !requests.empty();
    any_waiting_since_ = is_just_full ? std::min(any_waiting_since_, now) : kNever;
    const bool is_overdue = is_just_full && now - any_waiting_since_ >= kLongestWaitForAnother;
    for (const Request& request : requests) {
      if (is_full && !is_overdue && running.tenants.contains(request.tenant)) continue;
      if (!first) first = &request;
      std::uint64_t& distance = distances[request.tenant];
      distance = std::max(distance, request.distance);
      if (request.needs_own_replay) alone.insert(request.tenant);
    }
    waiting_since_ = first && is_full ? std::min(waiting_since_, now) : kNever;
    if (!first || (is_full && !is_overdue && now - waiting_since_ < kLongestWait)) return {};
    waiting_since_ = kNever;
    if (is_overdue) any_waiting_since_ = kNever;
    if (alone.contains(first->tenant)) return {first->tenant};
    const std::uint64_t wanted = distances.at(first->tenant);
    Tenants chosen;
    for (const auto& [tenant, distance] : distances)
      if (distance <= 2 * wanted && wanted <= 2 * distance && !alone.contains(tenant)) chosen.insert(tenant);
    return chosen;
  }

 private:
  Instant waiting_since_ = kNever;      ///< Since when a tenant that is in no replay has been unable to start one.
  Instant any_waiting_since_ = kNever;  ///< The same for any tenant.
};

}  // namespace weir
