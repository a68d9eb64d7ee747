#pragma once

#include "core/log/journal/write_allowance.h"
#include "core/log/replication/messages.h"
#include "core/log/storage/replica_storage.h"

namespace weir {

/// The follower's end of a pairing. It stores what the source sends, and reports its progress. A Replica has one while
/// it is Following. The source commits on the strength of those reports, so they never claim more than we hold, and
/// never go back.
class Follower {
 public:
  Follower(ReplicaStorage& storage, Link link, const replication::Invite& invite, bool is_same_process,
           bool has_third_copy);
  Follower(const Follower&) = delete;
  ~Follower() { storage_.abandon_incoming_snapshot(); }

  Link link() const { return link_; }
  replication::ReplicationId replication_id() const { return replication_id_; }
  replication::ReplicationId proposal_token() const { return proposal_token_; }
  std::uint64_t next_generation() const { return next_generation_; }
  bool is(Link link, replication::ReplicationId replication_id) const {
    return link == link_ && replication_id == replication_id_;
  }
  /// Such a follower reports no progress, and is never proposed.
  bool is_third_copy() const { return is_third_copy_; }
  bool is_gone() const { return unpaired_ || !storage_.services().peers.is_alive(link_); }
  /// Whether that message is valid at this point. Check this before calling on() with it.
  bool expects(const replication::Begin& begin) const;
  /// Whether we hold everything that the source had when we began, but for history that is safe on disks elsewhere.
  bool is_in_sync() const;
  /// Whether the source has been told that our copy is complete and on disk.
  bool is_settled() const { return reported_.complete; }

  /// Whether the message is sure to bring no name that a rebuild of etcd could miss. Once this broker has listed its
  /// names, the rebuild may end without it, and the source may lose its own before they are listed. So new names are
  /// taken only from a source that has seen that rebuild end. The pairing must end if this is false.
  bool may_take(const replication::Append& append) const;
  bool may_take(const replication::SnapshotPart&) const { return !may_have_unlisted_names(); }
  bool may_take(const replication::Begin& begin) const { return !begin.from_snapshot || !may_have_unlisted_names(); }
  bool may_take(const replication::Probe&) const { return true; }

  void on(const replication::SnapshotPart& part);
  void on(const replication::Begin& begin);
  void on(const replication::Append& append);
  void on(const replication::Probe& probe);
  void on(const replication::Unpair&) { unpaired_ = true; }

  /// Sets the intent that the next Progress message carries.
  void set_intent(replication::Intent intent) { intent_ = intent; }
  replication::Intent intent() const { return intent_; }
  void set_lacks_room(bool lacks_room) { lacks_room_ = lacks_room; }
  void work();

 private:
  bool may_have_unlisted_names() const;
  void add_to_tail(const replication::SnapshotPart& part);
  void acknowledge_snapshot();

  ReplicaStorage& storage_;
  const Link link_;
  const replication::ReplicationId replication_id_, proposal_token_;
  const bool is_third_copy_, is_source_sealed_;
  std::uint64_t next_generation_;                  ///< What the source last said.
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
