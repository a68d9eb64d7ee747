#pragma once

#include <cstdint>

namespace weir {

/// How busy a broker is. Its heartbeats say so, for placing new sessions and publishers.
struct BrokerLoad {
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4};
  bool takes_sessions = false;  ///< It leads a session group of its own, and is not draining.
  std::uint64_t sessions = 0;   ///< In the groups that it leads, with those that are about to be created.
  std::uint64_t deliveries_per_second = 0;
  std::uint64_t events_per_second = 0;  ///< Published to the streams that it leads.
};

}  // namespace weir
