#include "core/log/follower.h"

#include "base/check.h"

namespace weir {

using namespace replication;

Follower::Follower(Copy& copy, Link link, const Invite& invite, bool is_party)
    : copy_(copy), link_(link), replication_id_(invite.replication_id), proposal_token_(invite.proposal_token) {
  copy_.host().peers.send(link_, Accept{copy_.id(), replication_id_, copy_.local_log().head(), is_party});
}

void Follower::on(const SnapshotPart& part) {
  if (goal_ || part.slices == 0) return copy_.host().peers.disconnect(link_, "it sent a snapshot out of turn");
  partial_ += part.bytes;
  if (!part.is_whole) return;
  copy_.receive_snapshot(std::exchange(partial_, {}));
  slices_read_ = part.slices;
}

/// What has been read stays in memory until it is flushed, so the source must go no faster than our disk.
void Follower::acknowledge_snapshot() {
  const Host& host = copy_.host();
  if (slices_acknowledged_ == slices_read_ || host.journal.unflushed_bytes() > host.context.settings.unsaved_bytes)
    return;
  slices_acknowledged_ = slices_read_;
  host.peers.send(link_, SnapshotAck{copy_.id(), replication_id_, slices_read_});
}

bool Follower::expects(const Begin& begin) const {
  if (goal_ || begin.trimmed > begin.saved || begin.saved > begin.head || !is_plausible(begin.head)) return false;
  return begin.from_snapshot || (slices_read_ == 0 && begin.saved <= copy_.local_log().head());
}

void Follower::on(const Begin& begin) {
  goal_ = begin;
  copy_.local_log().trim(begin.trimmed);
  copy_.local_log().note_saved(begin.saved);
  if (begin.from_snapshot) copy_.install_snapshot(begin.head);
}

void Follower::on(const Append& append) {
  if (!goal_ || append.previous != copy_.local_log().head() || append.offset <= append.previous ||
      append.saved > append.offset || !is_plausible(append.offset))
    return copy_.host().peers.disconnect(link_, "it sent an entry out of turn");
  copy_.local_log().note_saved(append.saved);
  copy_.append(append.offset, append.body);
}

void Follower::on(const Probe& probe) {
  if (!goal_ || probe.trimmed > probe.saved || probe.saved > copy_.local_log().head())
    return copy_.host().peers.disconnect(link_, "it sent a probe out of turn");
  round_ = probe.round;
  copy_.local_log().trim(probe.trimmed);
  copy_.local_log().note_saved(probe.saved);
}

bool Follower::is_in_step() const {
  const LocalLog& local_log = copy_.local_log();
  return in_step_at_ ||
         (goal_ && local_log.head() >= goal_->head && (local_log.start() <= goal_->saved || local_log.is_complete()));
}

void Follower::work() {
  if (!goal_) acknowledge_snapshot();
  if (!is_in_step()) return;
  const Host& host = copy_.host();
  if (host.context.cluster.membership.is_stream(copy_.id())) host.peers.expedite(link_);
  if (!in_step_at_) in_step_at_ = host.journal.written();

  // Older entries are written after the head, so the head's being on disk says nothing about them.
  const bool has_tail_on_disk = *in_step_at_ <= host.journal.flushed();
  const Progress progress{copy_.id(),
                          replication_id_,
                          copy_.local_log().head(),
                          has_tail_on_disk ? copy_.flushed() : 0,
                          round_,
                          has_tail_on_disk && copy_.is_complete_on_disk(),
                          host.journal.is_nearly_full(),
                          copy_.shortage(),
                          intent_};
  if (progress == told_) return;
  // The source commits and acknowledges on our word, so we never claim more than we hold, or take anything back.
  WEIR_CHECK(progress.flushed <= progress.head);
  WEIR_CHECK(progress.head >= told_.head && progress.flushed >= told_.flushed);
  WEIR_CHECK(progress.complete || !told_.complete);
  WEIR_CHECK(!progress.complete || copy_.local_log().is_complete());
  // Nothing in a session group waits for an entry to be merely committed, so that news can ride with the flush's.
  Progress but_for_head = progress;
  but_for_head.head = told_.head;
  const bool is_urgent =
      host.context.cluster.membership.is_stream(copy_.id()) || host.context.settings.acknowledge_before_flush;
  if (is_urgent || but_for_head != told_) host.peers.send(link_, told_ = progress);
}

}  // namespace weir
