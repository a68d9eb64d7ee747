#pragma once

#include <map>

#include "core/log/placement/salvage.h"
#include "core/log/replication/messages.h"
#include "core/log/storage/replica_storage.h"
#include "weir/error.h"

namespace weir {

/// Asks every other broker, retired or not, about its copy of a log, before an operator's order to recover that log is
/// obeyed. `weir recover` compares the copies too, but an order may come from another program, or a holder may have
/// returned since. A Replica owns one for each order that is waiting.
class CopyInquiry {
 public:
  explicit CopyInquiry(ReplicaStorage& storage);

  /// Call it in every turn. Returns true once every broker has answered, is down, or has had long enough.
  bool work(const Placement& placement);
  void on(Link from, const replication::PlacementUpdate& update);
  /// Says that the broker can never fetch all that it lacks, so that judge() does not wait for it.
  void note_fetching_in_vain(BrokerId broker);
  /// Returns an error if going on from our own copy, or from nothing if `empty` is set, would give up a better one.
  Error judge(const replication::CopyState& ours, bool empty) const;
  /// Whether every broker has answered, the log can go on from no copy in the usual way, and none has more than ours.
  /// Entries that `salvage` knows to have been abandoned do not count.
  bool shows_nothing_beyond(const replication::CopyState& ours, const Placement& placement,
                            const Salvage& salvage) const;
  /// Whether the copies alone show that the log never went on without ours: every broker has answered, and another has
  /// a whole copy of the same epoch.
  bool confirms(const replication::CopyState& ours) const;
  const std::map<BrokerId, replication::CopyState>& copies_elsewhere() const { return answers_; }

 private:
  Context& context_;
  Peers& peers_;
  const LogId log_;
  const std::uint64_t question_;
  const Instant deadline_;
  std::map<BrokerId, Link> asked_;
  std::map<BrokerId, replication::CopyState> answers_;
};

}  // namespace weir
