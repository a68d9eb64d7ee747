#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <queue>

#include "ports/network.h"

namespace weir::net {

/// The connections that have input, in the order in which to read them. It shares the time for reading equally among
/// groups, however many connections each has: the group that has had the least time goes next, and a group's
/// connections take turns. A group saves up no credit while it is idle. TcpNetwork owns it. It has no clock.
class ReadQueue {
 public:
  struct Item {
    ConnectionId connection;
    InputGroup group;
  };

  bool empty() const { return size_ == 0; }
  std::size_t size() const { return size_; }

  void push(Item item) {
    if (item.group >= groups_.size()) groups_.resize(item.group + 1);
    Group& group = groups_[item.group];
    if (group.is_empty()) {
      group.used = std::max(group.used, least_used_);
      waiting_.emplace(group.used, item.group);
    }
    group.connections.push_back(item.connection);
    ++size_;
  }

  /// The queue must not be empty.
  Item pop() {
    while (waiting_.top().first != groups_[waiting_.top().second].used) {
      const InputGroup charged = waiting_.top().second;
      waiting_.pop();
      waiting_.emplace(groups_[charged].used, charged);
    }
    const auto [used, id] = waiting_.top();
    least_used_ = used;
    const ConnectionId connection = groups_[id].pop();
    --size_;
    if (groups_[id].is_empty()) waiting_.pop();
    return {connection, id};
  }

  /// A read that seems much longer than any should be has met a pause of the whole process. If the group paid for that,
  /// it would go unread until busy groups had used as much.
  void charge(InputGroup id, Duration time) {
    constexpr Duration kLongestRead = 50ms;
    groups_[id].used += std::min(time, kLongestRead);
  }

 private:
  struct Group {
    bool is_empty() const { return connections.empty(); }
    ConnectionId pop() {
      const ConnectionId first = connections[popped++];
      if (2 * popped >= std::ssize(connections))
        connections.erase(connections.begin(), connections.begin() + std::exchange(popped, 0));
      return first;
    }

    boost::container::small_vector<ConnectionId, 2> connections;
    std::ptrdiff_t popped = 0;
    Duration used{};
  };
  using Place = std::pair<Duration, InputGroup>;

  std::vector<Group> groups_;
  /// The groups that have connections, by the time used. One that has been charged since moves when it reaches the top.
  std::priority_queue<Place, std::vector<Place>, std::greater<>> waiting_;
  Duration least_used_{};
  std::size_t size_ = 0;
};

}  // namespace weir::net
