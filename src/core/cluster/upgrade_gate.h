#pragma once

#include <map>

#include "core/cluster/holder_probe.h"

namespace weir {

/// Holds back a broker whose folder an earlier release wrote, for as long as the only brokers of its cluster that run
/// are ones that it cannot link with. It writes nothing meanwhile, so the earlier release can still use the folder.
/// The Broker owns it, and does no other work until it has opened.
class UpgradeGate {
 public:
  /// `membership` is the one that the folder has.
  UpgradeGate(Context& context, Network& network, Membership membership, std::string own_name)
      : context_(context), network_(network), membership_(std::move(membership)), own_name_(std::move(own_name)) {}

  /// Call it in every turn, until it returns true. No call is then under way.
  bool try_to_open();
  HolderProbe* call_on(ConnectionId connection);

 private:
  void call_peers();

  Context& context_;
  Network& network_;
  const Membership membership_;
  const std::string own_name_;
  std::map<std::string, HolderProbe> calls_;  ///< By the broker's name.
  Instant next_calls_, deadline_, next_notice_;
};

}  // namespace weir
