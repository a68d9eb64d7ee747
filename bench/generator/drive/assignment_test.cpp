#include "bench/generator/drive/assignment.h"

#include <gtest/gtest.h>

#include <map>

#include "bench/generator/workload/recipe.h"

namespace weir::bench {
namespace {

TEST(Assignment, ShardsShareOutAllClientsEvenlyAndWithinTheirSites) {
  const Workload workload = *make_workload({.scale = 0.3, .scenario = "slow"});
  std::vector<BrokerAddress> brokers;
  for (int b = 0; b < 15; ++b) brokers.push_back({.client = std::to_string(b), .site = b % 3});
  const std::vector<int> sites{0, 1, 2, 0, 2};
  for (const bool connection_each : {false, true}) {
    std::vector<int> times_assigned(workload.subscribers.size());
    std::map<std::string, int> sessions, busy_sessions;
    std::size_t publishers = 0, connections = 0;
    for (int shard = 0; shard < std::ssize(sites); ++shard) {
      const Assignment assignment = assign_clients(workload, brokers, connection_each, sites, shard);
      publishers += assignment.publishers.size();
      connections += assignment.subscribers.size();
      for (const ConnectionPlan& connection : assignment.subscribers)
        for (const std::uint32_t s : connection.clients) {
          ASSERT_EQ(workload.subscribers[s].site, sites[shard]);
          ASSERT_EQ(std::stoi(connection.servers[0]) % 3, sites[shard]);
          ASSERT_TRUE(connection.clients.size() == 1 || !workload.subscribers[s].slow);
          ++times_assigned[s];
          ++sessions[connection.servers[0]];
          busy_sessions[connection.servers[0]] += s % 5 == 0;
        }
    }
    EXPECT_EQ(times_assigned, std::vector<int>(9'000, 1));
    EXPECT_EQ(publishers, 48);
    EXPECT_EQ(connections, connection_each ? 9'000 : 120 + 90);
    for (const BrokerAddress& broker : brokers) {
      EXPECT_EQ(sessions[broker.client], 600);
      EXPECT_EQ(busy_sessions[broker.client], 120);
    }
  }
}

}  // namespace
}  // namespace weir::bench
