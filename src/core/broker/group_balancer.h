#pragma once

#include "core/cluster/membership_watcher.h"
#include "core/edge/edge.h"

namespace weir {

/// Gives session groups to brokers that have joined this site since this broker became busy. The Roles own it.
///
/// It only records a group's new home in the membership. The group then moves as it does to a broker that has come
/// back. Every change of membership makes all brokers wait again, so a newcomer gets one group at a time.
class GroupBalancer {
 public:
  GroupBalancer(Context& context, Peers& peers, MembershipWatcher& membership_watcher, const Edge& edge)
      : context_(context), peers_(peers), membership_watcher_(membership_watcher), edge_(edge) {}

  void work();

 private:
  struct Move {
    LogId group;
    BrokerId to;
  };

  std::optional<Move> choose_move();
  void record(Move move);

  Context& context_;
  Peers& peers_;
  MembershipWatcher& membership_watcher_;
  const Edge& edge_;
  std::size_t first_newcomer_ = context_.cluster.membership.members.size();
  std::uint64_t revision_ = 0;  ///< Of the membership, since `wanted_since_`.
  Instant wanted_since_;
};

}  // namespace weir
