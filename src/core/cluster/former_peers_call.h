#pragma once

#include <deque>

#include "core/cluster/holder_probe.h"

namespace weir {

/// The last act of a broker whose etcd holds another cluster than its disk. Its former peers may have lost their disks
/// and founded that one, not knowing of this broker. So it calls a few of them, and they tell the operator.
class FormerPeersCall {
 public:
  FormerPeersCall(Context& context, Network& network, const Membership& membership, std::string_view own_name)
      : context_(context), deadline_(context.clock.now + 3 * kLongestRoundTrip) {
    constexpr std::size_t kMostCalls = 5;
    for (std::uint32_t id = 0; id < membership.members.size() && calls_.size() < kMostCalls; ++id) {
      const Member& member = membership.members[id];
      if (member.name != own_name && !member.retired)
        calls_.emplace_back(context, &network).call(membership, BrokerId{id});
    }
  }

  bool is_over() const {
    return context_.clock.now >= deadline_ || std::ranges::none_of(calls_, &HolderProbe::is_calling);
  }
  std::deque<HolderProbe>& calls() { return calls_; }

 private:
  Context& context_;
  Instant deadline_;
  std::deque<HolderProbe> calls_;
};

}  // namespace weir
