#pragma once

#include "core/log/messages.h"
#include "core/log/replica_storage.h"
#include "core/log/write_allowance.h"

namespace weir {

/// The follower's end of a pairing. It stores what the source sends, and reports its progress. A Replica has one while
/// it is Following. The source commits on the strength of those reports, so they never claim more than we hold, and
/// never go back.
class Follower {
 public:
  Follower(ReplicaStorage& storage, Link link, const replication::Invite& invite, bool is_same_process);
  Follower(const Follower&) = delete;
  ~Follower() { storage_.abandon_incoming_snapshot(); }

  Link link() const { return link_; }
  replication::ReplicationId replication_id() const { return replication_id_; }
  replication::ReplicationId proposal_token() const { return proposal_token_; }
  bool is(Link link, replication::ReplicationId replication_id) const {
    return link == link_ && replication_id == replication_id_;
  }
  bool is_gone() const { return unpaired_ || !storage_.services().peers.is_alive(link_); }
  /// Whether that message is valid at this point. Check this before calling on() with it.
  bool expects(const replication::Begin& begin) const;
  /// Whether we hold everything that the source had when we began, but for history that is safe on disks elsewhere.
  bool is_in_sync() const;
  /// Whether the source has been told that our copy is complete and on disk.
  bool is_settled() const { return reported_.complete; }

  void on(const replication::SnapshotPart& part);
  void on(const replication::Begin& begin);
  void on(const replication::Append& append);
  void on(const replication::Probe& probe);
  void on(const replication::Unpair&) { unpaired_ = true; }

  /// Sets the intent that the next Progress message carries.
  void set_intent(replication::Intent intent) { intent_ = intent; }
  void set_lacks_room(bool lacks_room) { lacks_room_ = lacks_room; }
  void work();

 private:
  void add_to_tail(const replication::SnapshotPart& part);
  void acknowledge_snapshot();

  ReplicaStorage& storage_;
  const Link link_;
  const replication::ReplicationId replication_id_, proposal_token_;
  std::string partial_;                            ///< Bytes of the snapshot that do not yet make up whole parts.
  std::vector<replication::Fetched::Entry> tail_;  ///< The unsaved entries that came with the snapshot.
  WriteAllowance allowance_{storage_.services().journal, storage_.services().context.settings};
  std::uint64_t slices_read_ = 0, slices_acknowledged_ = 0;
  std::optional<replication::Begin> begin_;
  std::optional<Journal::Mark> in_sync_at_;
  std::uint64_t round_ = 0;
  bool unpaired_ = false;
  replication::Intent intent_ = replication::Intent::none;
  bool lacks_room_ = false;
  replication::Progress reported_{};
};

}  // namespace weir
