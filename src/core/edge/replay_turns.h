#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <span>

#include "base/time.h"
#include "core/tenant/account.h"

namespace weir {

/// Decides which firms' waiting sessions start a replay together. CatchUp owns it.
///
/// A replay costs about as much for many sessions as for one, so as a rule only two run at once, and whoever is waiting
/// shares the next. Two things keep one firm from holding up another. A firm that is in no replay gets one of its own
/// after a short wait, and replays take equal shares of each turn. And a replay starts where its earliest session is,
/// so firms share one only if they are about as far behind.
///
/// A firm that searches long strings is dropped from a shared replay as soon as it has had its share of the turn. It
/// must then replay alone, or two such firms would set out together, and both be dropped, for ever.
class ReplayTurns {
 public:
  using Firms = boost::unordered_flat_set<const Account*>;

  static constexpr std::size_t kUsualReplays = 2;
  /// Long enough that the replays of an ordinary failover end by themselves.
  static constexpr Duration kLongestWait = 250ms;

  /// A session that is ready to start.
  struct Request {
    const Account* firm;
    std::uint64_t distance;  ///< How far behind it is, in any unit.
    bool needs_own_replay = false;
  };
  struct Running {
    std::size_t replays = 0;
    Firms firms;
  };

  /// `requests` are in order of arrival. Returns no firm if nothing is to start now.
  Firms choose(std::span<const Request> requests, const Running& running, Instant now) {
    const bool is_full = running.replays >= kUsualReplays;
    boost::unordered_flat_map<const Account*, std::uint64_t> distances;
    Firms alone;
    const Request* first = nullptr;
    for (const Request& request : requests) {
      if (is_full && running.firms.contains(request.firm)) continue;
      if (!first) first = &request;
      std::uint64_t& distance = distances[request.firm];
      distance = std::max(distance, request.distance);
      if (request.needs_own_replay) alone.insert(request.firm);
    }
    waiting_since_ = first && is_full ? std::min(waiting_since_, now) : kNever;
    if (!first || (is_full && now - waiting_since_ < kLongestWait)) return {};
    waiting_since_ = kNever;
    if (alone.contains(first->firm)) return {first->firm};
    const std::uint64_t wanted = distances.at(first->firm);
    Firms chosen;
    for (const auto& [firm, distance] : distances)
      if (distance <= 2 * wanted && wanted <= 2 * distance && !alone.contains(firm)) chosen.insert(firm);
    return chosen;
  }

 private:
  Instant waiting_since_ = kNever;  ///< Since when some firm that is in no replay has found them all taken.
};

}  // namespace weir
