#pragma once

#include <functional>
#include <map>
#include "core/cluster/link_table.h"

namespace weir {

/// Which process stands for each broker, this one included. Peers owns it.
///
/// A broker's id stands for one process at a time. Once a later tenure of a name is known, from the membership or from
/// a greeting, the links to any earlier holder are closed, and it gets no more. Within a tenure, processes are put in
/// order by their ProcessStart, and the same holds for any but the latest that has greeted this broker.
class PeerIdentities {
 public:
  /// The latest process of a peer that has greeted this broker.
  struct Process {
    std::uint32_t tenure = 0;
    ProcessStart start;
    std::uint64_t incarnation = 0;
  };

  PeerIdentities(Context& context, LinkTable& links)
      : context_(context), links_(links), incarnation_(context.random()) {}

  std::uint64_t incarnation() const { return incarnation_; }
  ProcessStart start() const { return start_; }
  /// Says that etcd has reached that revision. It raises this process's ProcessStart, if the process is new.
  void raise_start(std::uint64_t revision);
  /// Says that the last such revision came from an etcd that had lost nothing.
  void settle_start() { is_start_settled_ = true; }
  void on_rival(BrokerId told_by, ProcessStart rivals_start);

  std::uint32_t latest_tenure(BrokerId broker) const;
  void note_tenure(BrokerId peer, std::uint32_t tenure);
  void forget_greeted_tenures() { greeted_tenures_.clear(); }
  /// Forgets any process of another tenure.
  Process& latest_process(BrokerId peer, std::uint32_t tenure);

  /// That peer knows of a later holder of this broker's name.
  std::function<void(BrokerId told_by)> on_replaced = [](BrokerId) {};
  /// That peer knows of a later process of this broker, in the same tenure.
  std::function<void(BrokerId told_by)> on_displaced = [](BrokerId) {};

 private:
  bool has_long_known_us(const PathState& state) const;

  Context& context_;
  LinkTable& links_;
  const std::uint64_t incarnation_;
  std::map<BrokerId, std::uint32_t> greeted_tenures_;  ///< Those that were ahead of the membership when they came.
  std::map<BrokerId, Process> latest_processes_;
  ProcessStart start_{.rank = 1};
  bool is_start_settled_ = false;
  bool is_start_understated_ = false;  ///< etcd answered too late to raise it, so a predecessor's may be higher.
};

}  // namespace weir
