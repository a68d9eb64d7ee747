#pragma once

#include "core/log/copy.h"
#include "core/log/messages.h"
#include "core/log/outgoing_snapshot.h"

namespace weir {

/// The source's end of a pairing: brings another broker into step with our copy, and keeps it there.
class Replicator {
 public:
  /// `proposal_token` is zero unless this pairing takes the place of one that has been proposed.
  Replicator(Copy& copy, Link link, const Placement& placement, bool forced,
             replication::ReplicationId proposal_token = 0);

  Link link() const { return link_; }
  replication::ReplicationId replication_id() const { return replication_id_; }
  replication::ReplicationId proposal_token() const { return proposal_token_; }
  bool is(Link link, replication::ReplicationId replication_id) const {
    return link == link_ && replication_id == replication_id_;
  }
  bool is_gone() const { return parted_ || !copy_.host().peers.is_alive(link_); }
  bool is_in_step() const { return progress_.replication_id == replication_id_; }
  /// All zeros until it is in step.
  const replication::Progress& progress() const { return progress_; }

  void on(const replication::Accept& accept);
  void on(const replication::Progress& progress) { progress_ = progress; }
  void on(const replication::SnapshotAck& ack);
  void on(const replication::Unpair&) { parted_ = true; }

  /// Call for every entry appended to our copy.
  void send(Offset previous, Offset offset, Bytes body);
  /// Call it in every turn.
  void work();
  void probe(std::uint64_t round);
  void part(const Placement& placement);

 private:
  void begin(bool from_snapshot);

  Copy& copy_;
  const Link link_;
  const replication::ReplicationId replication_id_, proposal_token_;
  std::optional<OutgoingSnapshot> snapshot_;  ///< Between Accept and Begin.
  bool begun_ = false, parted_ = false;
  replication::Progress progress_{};
  std::uint64_t round_told_ = 0;
  Offset trimmed_told_ = 0;
};

}  // namespace weir
