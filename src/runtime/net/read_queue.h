#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <set>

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
    Group& group = groups_[item.group];
    if (group.connections.empty()) {
      group.used = std::max(group.used, least_used_);
      waiting_.emplace(group.used, item.group);
    }
    group.connections.push_back(item.connection);
    ++size_;
  }

  /// The queue must not be empty.
  Item pop() {
    const auto [used, id] = *waiting_.begin();
    least_used_ = used;
    std::deque<ConnectionId>& connections = groups_[id].connections;
    const ConnectionId connection = connections.front();
    connections.pop_front();
    --size_;
    if (connections.empty()) waiting_.erase(waiting_.begin());
    return {connection, id};
  }

  /// A read that seems much longer than any should be has met a pause of the whole process. If the group paid for that,
  /// it would go unread until busy groups had used as much.
  void charge(InputGroup id, Duration time) {
    constexpr Duration kLongestRead = 50ms;
    Group& group = groups_[id];
    auto place = waiting_.extract({group.used, id});
    group.used += std::min(time, kLongestRead);
    if (!place) return;
    place.value().first = group.used;
    waiting_.insert(std::move(place));
  }

 private:
  struct Group {
    std::deque<ConnectionId> connections;
    Duration used{};
  };

  std::map<InputGroup, Group> groups_;
  std::set<std::pair<Duration, InputGroup>> waiting_;  ///< The groups that have connections, by the time used.
  Duration least_used_{};
  std::size_t size_ = 0;
};

}  // namespace weir::net
