#include "runtime/net/read_queue.h"

#include <gtest/gtest.h>

namespace weir::net {
namespace {

TEST(ReadQueue, GroupsGetEqualTimeWhateverTheirConnectionsAndSaveNoneWhileIdle) {
  ReadQueue queue;
  std::map<InputGroup, Duration> used;
  const auto run = [&](int reads) {
    used.clear();
    for (; reads > 0; --reads) {
      const ReadQueue::Item item = queue.pop();
      const Duration time = item.group == 1 ? 10ms : 1ms;
      used[item.group] += time;
      queue.charge(item.group, time);
      queue.push(item);
    }
  };
  for (std::uint64_t id = 1; id <= 900; ++id) queue.push({ConnectionId{id}, 1});
  run(1000);
  queue.push({ConnectionId{901}, 2});
  run(1100);
  EXPECT_NEAR(used[1] / 1ms, 1000, 20);
  EXPECT_NEAR(used[2] / 1ms, 1000, 20);
}

TEST(ReadQueue, AGroupDoesNotPayForAPauseOfTheProcessThatFellInItsRead) {
  ReadQueue queue;
  queue.push({ConnectionId{1}, 1});
  queue.push({ConnectionId{2}, 2});
  const ReadQueue::Item unlucky = queue.pop();
  queue.charge(unlucky.group, 10s);
  queue.push(unlucky);
  int reads_ahead = 0;
  for (ReadQueue::Item item = queue.pop(); item.group != unlucky.group; item = queue.pop()) {
    ++reads_ahead;
    queue.charge(item.group, 2ms);
    queue.push(item);
  }
  EXPECT_LE(reads_ahead, 25);
}

}  // namespace
}  // namespace weir::net
