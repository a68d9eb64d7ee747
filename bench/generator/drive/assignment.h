#pragma once

#include "bench/generator/workload/workload.h"

namespace weir::bench {

struct BrokerAddress {
  std::string name;
  std::string client;  ///< HOST:PORT
  int site = 0;
  int pid = 0;  ///< Zero unless it runs on this machine.
};

/// One connection, and the publisher or the subscribers that use it.
struct ConnectionPlan {
  std::vector<std::string> servers;  ///< Its own broker first.
  std::vector<std::uint32_t> clients;
};

/// One shard's part of a workload.
struct Assignment {
  std::vector<ConnectionPlan> publishers, subscribers;
};

inline constexpr int kAnySite = -1;

/// Assigns each site's connections round-robin to that site's brokers, and to the shards in that site. A site that has
/// no broker, or no shard, uses them all. Every shard computes the same assignment, and this returns the part for
/// `shard`.
Assignment assign_clients(const Workload& workload, std::span<const BrokerAddress> brokers, bool connection_each,
                          std::span<const int> shard_sites, int shard);

/// Returns which of `targets` gets item number `turn`. Each round starts one further on, so that a pattern in the
/// workload, such as every fifth subscriber being busy, does not keep falling on the same target.
inline std::size_t round_robin(std::size_t turn, std::size_t targets) { return (turn + turn / targets) % targets; }

}  // namespace weir::bench
