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
struct Seat {
  std::vector<std::string> servers;  ///< Its own broker first.
  std::vector<std::uint32_t> clients;
};

/// One shard's part of a workload.
struct Placement {
  std::vector<Seat> publishers, subscribers;
};

inline constexpr int kAnySite = -1;

/// Deals each site's connections round that site's brokers, and round the shards in that site. A site that has no
/// broker, or no shard, uses them all. Every shard works out the same deal and keeps its own hand.
Placement place(const Workload& workload, std::span<const BrokerAddress> brokers, bool connection_each,
                std::span<const int> shard_sites, int shard);

/// The `turn`th of an even deal to `hands`. Each lap starts one further on, lest a pattern in the workload, such as
/// every fifth subscriber being busy, keep falling to the same hand.
inline std::size_t deal(std::size_t turn, std::size_t hands) { return (turn + turn / hands) % hands; }

}  // namespace weir::bench
