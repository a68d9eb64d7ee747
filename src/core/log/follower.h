#pragma once

#include "core/log/copy.h"
#include "core/log/messages.h"

namespace weir {

/// The follower's end of a pairing: takes what the source sends, and reports how far it has got.
class Follower {
 public:
  Follower(Copy& copy, Link link, const replication::Invite& invite, bool is_party);
  Follower(const Follower&) = delete;
  ~Follower() { copy_.abandon_incoming_snapshot(); }

  Link link() const { return link_; }
  replication::ReplicationId replication_id() const { return replication_id_; }
  replication::ReplicationId proposal_token() const { return proposal_token_; }
  bool is(Link link, replication::ReplicationId replication_id) const {
    return link == link_ && replication_id == replication_id_;
  }
  bool is_gone() const { return parted_ || !copy_.host().peers.is_alive(link_); }
  /// Whether that message makes sense at this point. Ask before passing it on.
  bool expects(const replication::Begin& begin) const;
  /// Whether we hold everything that the source had when we began, but for history that is safe on disks elsewhere.
  bool is_in_step() const;
  /// Whether the source has been told that our copy is complete and on disk.
  bool is_settled() const { return told_.complete; }

  void on(const replication::SnapshotPart& part);
  void on(const replication::Begin& begin);
  void on(const replication::Append& append);
  void on(const replication::Probe& probe);
  void on(const replication::Unpair&) { parted_ = true; }

  /// The next report of progress passes it on.
  void set_intent(replication::Intent intent) { intent_ = intent; }
  void work();

 private:
  void acknowledge_snapshot();

  Copy& copy_;
  const Link link_;
  const replication::ReplicationId replication_id_, proposal_token_;
  std::string partial_;  ///< Of the snapshot: what does not yet make whole parts.
  std::uint64_t slices_read_ = 0, slices_acknowledged_ = 0;
  std::optional<replication::Begin> goal_;
  std::optional<Journal::Mark> in_step_at_;
  std::uint64_t round_ = 0;
  bool parted_ = false;
  replication::Intent intent_ = replication::Intent::none;
  replication::Progress told_{};
};

}  // namespace weir
