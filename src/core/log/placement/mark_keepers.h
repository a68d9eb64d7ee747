#pragma once

#include "core/log/placement/holder_selector.h"
#include "core/log/replication/messages.h"

namespace weir {

/// Deals with the brokers that keep a log's saved mark on their disks, in case etcd is down or loses it. They are those
/// next in line to hold the log, to which it has links anyway. A Replica owns this.
class MarkKeepers {
 public:
  MarkKeepers(const ReplicaStorage& storage, const Placement& placement, HolderSelector& selector)
      : context_(storage.services().context),
        peers_(storage.services().peers),
        log_(storage.id()),
        placement_(placement),
        selector_(selector) {}

  /// For the primary.
  void give(Offset saved);

  /// Returns whether they have answered since the other holder's process of that incarnation began, or have had long
  /// enough. If not, it asks them.
  bool refresh(std::uint64_t partners_incarnation);
  void on(Link from, const replication::KeptMark& reply);
  /// The highest mark of the log's present history that any has reported.
  Offset mark() const { return highest_.start == placement_.start.id ? highest_.offset : 0; }
  /// The same of any history. It may be of a later start or epoch than the placement, if etcd has lost that.
  LogPosition latest() const { return latest_; }

 private:
  Context& context_;
  Peers& peers_;
  const LogId log_;
  const Placement& placement_;
  HolderSelector& selector_;

  LogPosition highest_, latest_;
  std::pair<Epoch, std::uint64_t> asked_under_;
  std::uint64_t question_ = 0;
  Instant deadline_;
  std::map<BrokerId, Link> unanswered_;  ///< With the link on which each was asked.
};

}  // namespace weir
