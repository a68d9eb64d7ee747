#pragma once

#include <cstdint>
#include <string>

#include "core/cluster/layout.h"

namespace weir {

/// Which broker this is, which others there are, and where each role belongs. The Broker owns it, and only the
/// MembershipWatcher changes it. `layout` is always the one that follows from `membership`.
struct ClusterView {
  BrokerId self = kNoBroker;
  Membership membership;
  Layout layout;
  std::uint64_t membership_revision = 0;
  std::string membership_bytes;  ///< As the directory holds it, with any fields that only a newer broker knows.

  std::string name_of(BrokerId broker) const { return membership.has(broker) ? membership[broker].name : ""; }
};

}  // namespace weir
