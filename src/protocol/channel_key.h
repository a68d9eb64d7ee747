#pragma once

#include <algorithm>
#include <compare>
#include <string>

#include "base/keyed_hash.h"
#include "ports/network.h"
#include "protocol/client/answers.h"

namespace weir {

/// Identifies one open publisher or session at a broker: a client's connection, and a channel on it.
struct ChannelKey {
  ConnectionId connection{};
  wire::Channel channel = 0;

  friend auto operator<=>(const ChannelKey&, const ChannelKey&) = default;
  std::size_t hash() const { return keyed_hash(raw(connection), channel); }
};

/// A channel's requests from `first` to `last` were all refused for this reason.
struct Refusal {
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4};
  std::uint64_t first = 0, last = 0;
  Code code = Code::ok;
  std::string message;
};

/// How far a channel's requests have been processed, and which were refused. A log's state machine keeps one for each
/// publisher or session. Otherwise a refusal whose answer was lost would look like a success after a failover.
struct Outcomes {
  static constexpr int kFieldNumbers[] = {1, 2};
  std::uint64_t taken = 0;        ///< The last request that has been processed.
  std::vector<Refusal> refusals;  ///< In order. A client can make this long, so it is never scanned whole.

  /// The first refusal that covers a request after this one.
  auto first_after(std::uint64_t request) const {
    return std::ranges::upper_bound(refusals, request, {}, &Refusal::last);
  }

  /// Refusals that the client has heard of are dropped only once they are half of all, because dropping them moves the
  /// rest. `answered` is the last request whose outcome the client has.
  auto first_to_keep(std::uint64_t answered) const {
    const auto needed = first_after(answered);
    return needed - refusals.cbegin() >= refusals.cend() - needed ? needed : refusals.cbegin();
  }

  /// Records that requests up to `through` have been processed.
  void take(std::uint64_t through, std::uint64_t answered) {
    taken = through;
    refusals.erase(refusals.cbegin(), first_to_keep(answered));
  }

  /// Writes the answers to requests (after, through].
  void answer(Buffer& out, wire::Channel channel, std::uint64_t after, std::uint64_t through) const {
    for (auto next = first_after(after); next != refusals.end() && next->first <= through; ++next) {
      const Refusal& refusal = *next;
      const std::uint64_t first = std::max(refusal.first, after + 1);
      after = std::min(refusal.last, through);
      wire::write(out, wire::Refused{channel, first, after, refusal.code, refusal.message});
    }
    if (through > after) wire::write(out, wire::Answered{channel, through});
  }
};

}  // namespace weir
