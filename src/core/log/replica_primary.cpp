// A replica while it leads: appending, committing, and keeping a backup.

#include "base/check.h"
#include "core/log/replica.h"

namespace weir {

using namespace replication;

void Replica::start_epoch() {
  WEIR_CHECK(trusted_ && !follower_ && local_log().is_complete());
  WEIR_CHECK(placement_.epoch > epoch_of(local_log().head()));  // So no offset is ever used twice.
  const bool was_leading = std::exchange(leading_, true);
  handing_over_ = backup_was_complete_ = false;
  partnered_at_ = context_.clock.now;
  if (!was_leading) committed_ = local_log().saved();
  // An inherited tail may hold acknowledged entries. It is known to be committed once an entry of our own is.
  append({});
  epoch_start_ = local_log().head();
  const std::string_view what = was_leading ? "backup_replaced" : placement_.epoch == 1 ? "log_founded" : "took_over";
  notice(what, "the backup is " + context_.cluster.name_of(placement_.backup));
  if (!was_leading) on_leading_(true);
}

void Replica::stop_leading() {
  if (!std::exchange(leading_, false)) return;
  notice(trusted_ ? "handed_over" : "deposed");
  handing_over_ = false;
  unsaved_.clear();
  unsaved_bytes_ = acknowledged_early_ = 0;
  on_leading_(false);
}

void Replica::append(Bytes body, std::function<void()> saved) {
  WEIR_CHECK(can_append());
  const Offset previous = local_log().head(), offset = offset_at(placement_.epoch, count_of(previous) + 1);
  WEIR_CHECK(epoch_of(offset) == placement_.epoch && count_of(offset) != 0);  // Neither part has overflowed.
  copy_.append(offset, body);
  if (context_.cluster.membership.is_stream(id())) copy_.host().journal.hurry();
  for (Replicator* follower : {backup_.get(), learner_.get()})
    if (follower) follower->send(previous, offset, body);
  unsaved_.push_back({offset, body.size() + sizeof(Unsaved), std::move(saved)});
  unsaved_bytes_ += unsaved_.back().bytes;
}

bool Replica::is_stranded() const {
  // With a learner in step only the directory is missing, and that is often just an election.
  const Settings& settings = context_.settings;
  const Duration patience = learner_ && learner_->is_in_step() ? 4 * settings.silence : 2 * settings.heartbeat;
  return !backup_ && context_.clock.now - partnered_at_ > patience;
}

bool Replica::is_disk_nearly_full() const {
  return copy_.host().journal.is_nearly_full() || (backup_ && backup_->progress().disk_nearly_full);
}

Shortage Replica::shortage() const {
  Shortage shortage = worse_of(copy_.shortage(), backup_ ? backup_->progress().shortage : Shortage{});
  // The log is moving off the full disk, which will make room at no session's cost.
  if (learner_ && is_disk_nearly_full()) shortage.trim_now = 0;
  return shortage;
}

void Replica::lead() {
  keep_backup();
  if (proposal_ && learner_ && backup_) keep_proposed_learner();
  commit();
  if (learner_) learner_->probe(round_);
  if (!backup_) return;
  backup_->probe(round_);
  const bool only_backup_is_missing = backup_->progress().head < durable_enough({});
  if (only_backup_is_missing && context_.cluster.membership.is_stream(id())) peers_.expedite(backup_->link());
  if (!proposal_) leave_slow_disk();
  if (handing_over_) return hand_over();
  if (context_.clock.housekeeping && !learner_ && !evacuation_ && !proposal_ && backup_->progress().complete)
    rebalance();
}

void Replica::keep_backup() {
  if (backup_ && backup_->is_gone()) {
    if (peers_.is_alive(backup_->link())) next_invite_ = context_.clock.now + context_.settings.heartbeat / 4;
    backup_.reset();
    evacuation_.reset();
    since_ = partnered_at_ = context_.clock.now;
  }
  if (backup_) {
    backup_was_complete_ |= backup_->progress().complete;
    return;
  }
  handing_over_ = false;
  if (const Link link = peers_.reach(placement_.backup)) {
    // The same process, back on a new link, needs no new epoch, and so no directory.
    if ((learner_ && learner_->link().peer == link.peer) || !context_.clock.due(next_invite_)) return;
    // A new process is only one learner among others, so its slow disk must not displace the one chosen in its place.
    if (learner_ && partner_restarted_ && peers_.disk_of(link.peer).is_slow()) return;
    // Meanwhile it may have recruited our learner, and set it back. What that one told us before no longer holds.
    proposal_&& learner_ ? learner_->part(placement_) : dismiss_learner();
    const ReplicationId proposal_token = proposal_ && proposal_->names(link.peer) ? proposal_->replication_id : 0;
    backup_ = std::make_unique<Replicator>(copy_, link, placement_, false, proposal_token);
  } else if (!learner_ && !proposal_ && !peers_.is_being_recalled(placement_.backup)) {
    placements_.refresh(id());  // Perhaps it is we who were given up.
    enlist_stand_in();
  }
}

/// Nothing commits without a learner that has been proposed, and the directory may be away for long. The same process
/// is paired with again: had it acted on the proposal, it would know better than to accept. A new one might not.
void Replica::keep_proposed_learner() {
  if (!learner_->is_gone() || !backup_->is_in_step()) return;
  const Link link = peers_.reach(learner_->link().peer);
  if (!link || peers_.incarnation_of(link.peer) != proposed_process_ || !context_.clock.due(next_invite_)) return;
  next_invite_ = context_.clock.now + context_.settings.heartbeat / 4;
  learner_ = std::make_unique<Replicator>(copy_, link, placement_, false, proposal_->replication_id);
  notice("learner_invited_again", context_.cluster.name_of(link.peer));
}

/// An event that was delivered and then lost with both holders would be published again, out of order for a subscriber
/// that has since restarted and widened its filter. One disk is enough to prevent that, so the quicker decides.
Offset Replica::durable_enough(const Progress& partners) const {
  const Settings& settings = context_.settings;
  if (settings.acknowledge_before_flush || settings.flushes_before_delivery == 0) return local_log().head();
  if (settings.flushes_before_delivery == 2) return std::min(copy_.flushed(), partners.flushed);
  return std::max(copy_.flushed(), partners.complete ? partners.flushed : 0);
}

void Replica::commit() {
  const PlantedBugs& planted = context_.settings.planted;
  Progress all = backup_ ? backup_->progress() : Progress{};
  if (learner_counts_) {
    const Progress theirs = learner_->is_gone() ? Progress{} : learner_->progress();
    all.head = std::min(all.head, theirs.head);
    all.flushed = std::min(all.flushed, theirs.flushed);
    all.round = std::min(all.round, theirs.round);
    all.complete &= theirs.complete;
  }
  if (planted.acknowledge_with_one_copy) all.head = all.flushed = local_log().head();
  if (planted.answer_fence_without_backup) confirmed_ = round_;

  // Only an entry of this epoch commits by being held twice. It takes the earlier ones with it.
  if (const Offset held = std::min(all.head, durable_enough(all)); held >= epoch_start_) {
    committed_ = std::max(committed_, held);
    confirmed_ = std::max(confirmed_, all.round);
  }
  const Offset flushed = std::min({all.flushed, copy_.flushed(), committed_});
  if (flushed >= epoch_start_) local_log().note_saved(flushed);

  WEIR_CHECK(local_log().saved() <= committed_ && committed_ <= local_log().head());
  WEIR_CHECK(confirmed_ <= round_);
  acknowledge();
}

/// An entry counts as unsaved until it is on both disks, even if it was acknowledged sooner, and nothing is
/// acknowledged early while there is too much of that. This is what holds writers back, and so bounds memory, while a
/// disk hangs.
void Replica::acknowledge() {
  const bool is_early = context_.settings.acknowledge_before_flush && !is_congested();
  const Offset acknowledged = is_early ? committed_ : local_log().saved();
  while (acknowledged_early_ < unsaved_.size() && unsaved_[acknowledged_early_].offset <= acknowledged) {
    const std::function<void()> saved = std::exchange(unsaved_[acknowledged_early_++].saved, {});
    if (saved) saved();
  }
  for (; acknowledged_early_ > 0 && unsaved_.front().offset <= local_log().saved(); --acknowledged_early_) {
    unsaved_bytes_ -= unsaved_.front().bytes;
    unsaved_.pop_front();
  }
}

}  // namespace weir
