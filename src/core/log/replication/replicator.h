#pragma once

#include "core/log/replication/messages.h"
#include "core/log/replication/outgoing_snapshot.h"
#include "core/log/storage/replica_storage.h"

namespace weir {

/// The source's end of a pairing. It invites another broker, brings that broker's copy into sync with ours, and then
/// sends it every new entry. A Replica owns one for its backup and one for its learner. A pairing that has ended is
/// never resumed.
class Replicator {
 public:
  enum class Purpose {
    holder,
    forced_holder,  ///< An operator has declared our copy to be the log.
    third_copy,
  };

  /// `proposal_token` is zero unless this pairing takes the place of one that has been proposed.
  Replicator(ReplicaStorage& storage, Link link, const Placement& placement, Purpose purpose,
             replication::ReplicationId proposal_token = 0);

  Link link() const { return link_; }
  replication::ReplicationId replication_id() const { return replication_id_; }
  replication::ReplicationId proposal_token() const { return proposal_token_; }
  /// The epoch of the placement that the invitation named.
  Epoch invited_under() const { return invited_under_; }
  bool is(Link link, replication::ReplicationId replication_id) const {
    return link == link_ && replication_id == replication_id_;
  }
  /// Whether either side has ended the pairing, or the link has died.
  bool is_gone() const { return unpaired_ || !storage_.services().peers.is_alive(link_); }
  bool is_in_sync() const { return progress_.replication_id == replication_id_; }
  /// All zeros until it is in sync.
  const replication::Progress& progress() const { return progress_; }
  Duration followers_time_of_day() const {
    return progress_.time_of_day * 1ns + (storage_.services().context.clock.now - progress_at_);
  }
  std::uint64_t slices_acknowledged() const { return slices_acknowledged_; }
  /// Whether the follower has acknowledged more of a snapshot since then.
  bool has_advanced_since(Instant then) const { return slices_acknowledged_ > 0 && advanced_at_ >= then; }
  /// Whether we append faster than the link carries, and have as much queued on it as a log may have unsaved.
  bool is_falling_behind() const;

  void on(const replication::Accept& accept);
  void on(const replication::Progress& progress) {
    progress_ = progress;
    progress_at_ = storage_.services().context.clock.now;
  }
  void on(const replication::SnapshotAck& ack);
  void on(const replication::Unpair&) { unpaired_ = true; }

  /// Call for every entry appended to our copy.
  void send(Offset previous, Offset offset, Bytes body);
  /// Call it in every turn.
  void work();
  /// Sends a Probe if `round` is new, or from time to time if the log has been saved or trimmed further.
  void probe(std::uint64_t round);
  /// Has the follower trim that far, although we have not. It must be saved.
  void ask_to_trim(Offset offset) { asked_to_trim_ = std::max(asked_to_trim_, offset); }
  /// Ends the pairing, and tells the follower so.
  void unpair(const Placement& placement);

 private:
  /// Nothing beyond `from` is said to be saved or trimmed, since the follower does not have it yet.
  void begin(bool from_snapshot, Offset from = std::numeric_limits<Offset>::max());
  bool can_send_entries_after(const replication::Accept& accept) const;
  bool is_link_backed_up() const;
  bool gives_way() const;

  ReplicaStorage& storage_;
  const Link link_;
  const replication::ReplicationId replication_id_, proposal_token_;
  const Epoch invited_under_;
  std::uint64_t generation_sent_;
  std::optional<SnapshotOrder::Place> place_;  ///< From the invitation until the follower has flushed its copy.
  const Instant invited_at_;
  std::optional<OutgoingSnapshot> snapshot_;  ///< Between Accept and Begin.
  bool begun_ = false, unpaired_ = false;
  replication::Progress progress_{};
  std::uint64_t round_sent_ = 0, slices_acknowledged_ = 0;
  std::uint64_t queued_bytes_ =
      0;  ///< Of the entries that were sent since the link was last found not to be backed up.
  Offset trimmed_sent_ = 0, saved_sent_ = 0, asked_to_trim_ = 0;
  Instant advanced_at_, progress_at_;
};

}  // namespace weir
