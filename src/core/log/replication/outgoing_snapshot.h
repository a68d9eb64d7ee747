#pragma once

#include "core/log/replication/messages.h"
#include "core/log/storage/replica_storage.h"

namespace weir {

/// Sends a copy's state to a follower, a little in each turn, while the log goes on. The Replicator owns it.
///
/// The state goes in slices of about `chunk_bytes`, and only a few may be unacknowledged. So however large it is, it
/// makes no long turn at either end, takes little memory, and does not crowd other traffic off the link.
class OutgoingSnapshot {
 public:
  static constexpr std::uint64_t kSlicesInATurn = 8, kMostUnacknowledged = 16;

  OutgoingSnapshot(ReplicaStorage& storage, Link link, replication::ReplicationId replication_id)
      : storage_(storage), link_(link), replication_id_(replication_id) {}

  /// Sends what it may. Returns true once the follower has been sent the state as of the copy's head.
  bool work();
  /// Call it for every entry that is appended to the copy until then.
  void add_entry(Offset offset, Bytes body);
  /// Sends the entries that are not yet saved. Call it once work() has returned true.
  void send_tail();
  void on(const replication::SnapshotAck& ack) { acknowledged_ = std::min(ack.slices, sent_); }

 private:
  void send(Bytes parts);

  ReplicaStorage& storage_;
  const Link link_;
  const replication::ReplicationId replication_id_;
  StateMachine::Cursor cursor_;
  std::uint64_t sent_ = 0, acknowledged_ = 0;  ///< Slices.
};

}  // namespace weir
