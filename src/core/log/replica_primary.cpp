// A replica while it leads: appending, committing, keeping a backup, and moving the log.

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/log/replica.h"
#include "core/log/settings.h"

namespace weir {

using namespace replication;

void Replica::start_epoch(std::unique_ptr<Replicator> backup, bool backup_was_complete) {
  WEIR_CHECK(local_log().is_complete());
  WEIR_CHECK(placement_.epoch > epoch_of(local_log().head()));  // So no offset is ever used twice.
  const bool was_leading = is_leading(), is_founded = is<Founding>();
  Leading& state = was_leading ? leading() : enter<Leading>(Cause::new_placement, storage_);
  state.backup = std::move(backup);
  state.backup_changed_at = context_.clock.now;
  state.backup_was_complete = backup_was_complete;
  state.backup_restarted = false;
  state.declined_since = kNever;
  state.handover.reset();
  // The entries that we inherited may have been acknowledged, but we know them to be committed only once an entry of
  // this epoch is. So we append an empty one.
  append({});
  state.commits.begin_epoch(local_log().head());
  const std::string_view what = was_leading ? "backup_replaced" : is_founded ? "log_founded" : "took_over";
  notice(what, "the backup is " + context_.cluster.name_of(placement_.backup));
  if (!was_leading) on_leading_(true);
}

void Replica::append(Bytes body, std::function<void()> saved) {
  WEIR_CHECK(can_append());
  const Offset previous = local_log().head(), offset = offset_at(placement_.epoch, count_of(previous) + 1);
  WEIR_CHECK(epoch_of(offset) == placement_.epoch && count_of(offset) != 0);  // Neither part has overflowed.
  storage_.append(offset, body);
  for (Replicator* paired : {backup(), learners_replicator()})
    if (paired) paired->send(previous, offset, body);
  leading().commits.on_appended(offset, body.size(), std::move(saved));
}

bool Replica::is_stuck_without_backup() const {
  if (!is_leading()) return true;
  // Wait longer if a learner is in sync. Then only the directory's answer is missing, which is often due to a short
  // election in etcd.
  const Settings& settings = context_.settings;
  const Duration patience = learner_ && learner_->replicator->is_in_sync() ? 4 * settings[setting::heartbeat_timeout]
                                                                           : 2 * settings[setting::heartbeat];
  return !backup() && context_.clock.now - leading().backup_changed_at > patience;
}

std::uint64_t Replica::spare_bytes() const {
  const std::uint64_t ours = storage_.services().journal.spare_bytes();
  const Peers& peers = storage_.services().peers;
  return peers.gossip().has_told_its_room(placement().backup)
             ? std::min(ours, peers.gossip().spare_bytes(placement().backup))
             : ours;
}

bool Replica::could_overrun_reserve(std::uint64_t waiting_bytes) const {
  // Several logs share each disk, and what the backup has to spare is known only as of its last heartbeat.
  constexpr std::uint64_t kShareOfReserve = 8, kShareOfSpare = 64;
  if (!is_leading()) return false;
  const std::uint64_t bytes = leading().commits.unsaved_bytes() + waiting_bytes;
  return bytes > context_.settings[setting::disk_reserve_bytes] / kShareOfReserve &&
         bytes > spare_bytes() / kShareOfSpare;
}

bool Replica::is_disk_nearly_full() const {
  return storage_.services().journal.is_nearly_full() || (backup() && backup()->progress().disk_nearly_full);
}

bool Replica::is_disk_exhausted() const {
  return storage_.services().journal.is_exhausted() || (backup() && backup()->progress().disk_exhausted);
}

Shortage Replica::shortage() const {
  return worse_of(storage_.shortage(), backup() ? backup()->progress().shortage : Shortage{});
}

void Replica::lead() {
  keep_backup();
  if (local_log().unreadable()) backfill_.work({placement_.backup, placement_.former});
  if (proposal_ && learner_ && backup()) keep_proposed_learner();
  commit();
  if (learner_) learner_->replicator->probe(round_);
  if (!backup()) return;
  backup()->probe(round_);
  release_spare_copies();
  if (!proposal_) leave_slow_disk();
  if (leading().handover) return hand_over();
  if (!context_.clock.housekeeping || learner_ || leading().evacuation || proposal_) return;
  if (backup()->progress().complete)
    rebalance();
  else if (backup()->progress().lacks_room)
    replace_backup_without_room();
}

void Replica::keep_backup() {
  if (backup() && backup()->is_gone()) {
    const bool has_declined = peers_.is_alive(backup()->link());
    if (has_declined) next_invite_ = context_.clock.now + context_.settings[setting::heartbeat] / 4;
    leading().declined_since = has_declined ? std::min(leading().declined_since, context_.clock.now) : kNever;
    leading().backup.reset();
    leading().evacuation.reset();
    changed_at_ = context_.clock.now;
    leading().backup_changed_at = context_.clock.now;
  }
  if (backup()) {
    leading().backup_was_complete |= backup()->progress().complete;
    if (backup()->progress().head != 0 || backup()->slices_acknowledged() > 0) leading().declined_since = kNever;
    return;
  }
  leading().handover.reset();
  if (const Link link = peers_.reach(placement_.backup)) {
    // Invite the backup again. If it is the same process on a new link, that needs no new epoch, and so no directory.
    if ((learner_ && learner() == link.peer) || !context_.clock.due(next_invite_)) return;
    // A restarted backup is only a learner, so if it is slow or has stalled it must not displace the learner that we
    // chose instead.
    if (learner_ && leading().backup_restarted &&
        (peers_.gossip().disk_of(link.peer).is_slow() || selector_.was_passed_over(link.peer, changed_at_)))
      return;
    if (is_replacing_declining_backup(link)) return;
    // While we were apart, the backup may have invited our learner and replaced that learner's copy. So the progress
    // that the learner reported no longer counts.
    if (proposal_ && learner_)
      learner_->replicator->unpair(placement_);
    else
      drop_learner();
    const ReplicationId proposal_token =
        proposal_ && proposal_->placement.names(link.peer) ? proposal_->placement.replication_id : 0;
    leading().backup = std::make_unique<Replicator>(storage_, link, placement_, false, proposal_token);
  } else if (!learner_ && !proposal_ && !peers_.detector().is_being_redialled(placement_.backup)) {
    placements_.refresh(id());  // The backup may have taken over from us.
    add_replacement_as_learner();
  }
}

/// A backup that keeps declining is treated as one that is out of reach, but only for a while, and only as long as the
/// directory answers. Otherwise no replacement could be named, and the backup is the log's only hope.
bool Replica::is_replacing_declining_backup(Link backup) {
  const Instant now = context_.clock.now, since = leading().declined_since;
  const Duration timeout = context_.settings[setting::heartbeat_timeout];
  if (since == kNever || now - since < 2 * timeout + 4 * peers_.round_trip(backup)) return false;
  const Duration age = now - placements_.read_at(id());
  if (age > timeout) placements_.refresh(id());
  if (age > 2 * timeout + 2 * kLongestRoundTrip) return false;
  if (learner_ || proposal_) return learner_ && selector_.was_passed_over(backup.peer, now);
  if (!selector_.was_passed_over(backup.peer, now)) selector_.pass_over(backup.peer);
  const Link next = selector_.choose_replacement(since);
  if (!next || next.peer == backup.peer) return false;
  notice("backup_passed_over", context_.cluster.name_of(backup.peer));
  add_learner(next);
  return true;
}

/// Invites a proposed learner again if its pairing has ended, because nothing commits without it and the directory may
/// be unreachable for a long time. This is safe only with the same process, which would decline if it had acted on the
/// proposal. A restarted one would not remember.
void Replica::keep_proposed_learner() {
  if (!learner_->replicator->is_gone() || !backup()->is_in_sync()) return;
  const Link link = peers_.reach(learner());
  if (!link || peers_.incarnation_of(link.peer) != proposal_->partners_incarnation || !context_.clock.due(next_invite_))
    return;
  next_invite_ = context_.clock.now + context_.settings[setting::heartbeat] / 4;
  learner_->replicator =
      std::make_unique<Replicator>(storage_, link, placement_, false, proposal_->placement.replication_id);
  notice("learner_invited_again", context_.cluster.name_of(link.peer));
}

void Replica::commit() {
  Progress all = backup() ? backup()->progress() : Progress{};
  if (learner_ && learner_->counts) {
    const Progress theirs = learner_->replicator->is_gone() ? Progress{} : learner_->replicator->progress();
    all.head = std::min(all.head, theirs.head);
    all.flushed = std::min(all.flushed, theirs.flushed);
    all.round = std::min(all.round, theirs.round);
    all.complete &= theirs.complete;
  }
  leading().commits.advance(all, round_);
}

// ---- Letting other brokers discard their copies ----
//
// Our backup may have left us without our knowledge, brought such a broker into sync, and proposed it as its own
// backup. That copy is then the only other one that counts. A backup that still follows us has proposed nothing, so it
// must answer a probe that we sent after the report came.

void Replica::note_spare_copy(Link from, std::uint64_t question) {
  Leading::SpareCopy& spare = leading().spare_copies[from.peer];
  // Reports are repeated, and may come faster than the backup can answer.
  if (spare.link != from || spare.question != question) spare = {from, question, confirm()};
}

void Replica::release_spare_copies() {
  std::erase_if(leading().spare_copies, [this](const auto& entry) {
    const Leading::SpareCopy& spare = entry.second;
    if (backup()->progress().round < spare.round) return false;
    if (status().settled) peers_.send(spare.link, DiscardCopy{id(), placement_, spare.question});
    return true;
  });
}

// ---- Planned moves ----

/// Takes one step toward the best placement. There are two complete copies throughout.
void Replica::rebalance() {
  using Kind = MovePlanner::Step::Kind;
  if (context_.clock.now - changed_at_ < 2 * context_.settings[setting::heartbeat] || context_.clock.now < next_invite_)
    return;
  const MovePlanner::Step step = planner_.next_step(backup()->progress().intent);
  if (step.kind == Kind::stay) return;
  // One slow answer must not prolong the rest, so the round trip is measured again meanwhile.
  if (planner_.must_rest(changed_at_)) {
    if (context_.clock.now - placements_.read_at(id()) > 2 * context_.settings[setting::heartbeat_timeout])
      placements_.refresh(id());
    return;
  }
  if (step.kind == Kind::add_learner) return add_learner(step.learner);
  if (!planner_.is_backup_ready_to_lead() || !directory_is_answering()) return;
  leading().handover.emplace();
  if (step.kind == Kind::make_way) planner_.on_making_way();
}

/// The backup goes on saving new entries until the learner has a complete copy.
void Replica::replace_backup_without_room() {
  if (context_.clock.now < next_invite_) return;
  if (const BrokerId roomier = selector_.find_roomier(); roomier != kNoBroker) add_learner(roomier);
}

void Replica::hand_over() {
  if (!proposal_ && backup()->progress().complete && backup()->progress().head == local_log().head()) {
    propose(placement_.backup, *backup());
    leading().handover->resume_at = context_.clock.now + context_.settings[setting::heartbeat];
  }
  // Appends are paused only so that no entry is left unacknowledged by the handover, which is not worth waiting through
  // an outage of the directory. It is safe to resume: whether or not the proposal succeeds, the same two brokers hold
  // what commits.
  if (proposal_ && context_.clock.due(leading().handover->resume_at)) leading().handover.reset();
}

std::optional<std::uint64_t> Replica::bytes_of_blocked_move() {
  if (!backup() || learner_) return std::nullopt;
  return planner_.bytes_of_blocked_move();
}

// ---- Leaving a disk that hangs or crawls ----
//
// A slow backup is replaced as a dead one is, by a learner that need only hold the log's tail. A slow primary first
// hands the log over to its backup, which then replaces it in that way. Both are ordinary changes of placement, and
// neither needs anything from the slow disk. No holder is dropped until its successor has flushed an entry, so nothing
// moves if every disk stalls at once.

/// Call it only while we have a backup and no undecided proposal.
void Replica::leave_slow_disk() {
  if (leading().evacuation && !selector_.is_worth_leaving(leading().evacuation->from, leading().evacuation->to))
    drop_learner();
  // A planned handover would wait for ever for a backup whose disk has hung.
  if (leading().handover && !leading().evacuation && !planner_.is_fit_to_lead(placement_.backup))
    leading().handover.reset();
  if (leading().handover) return;
  if (!leading().evacuation && context_.clock.housekeeping) begin_evacuation();
  if (leading().evacuation && leading().evacuation->from == context_.cluster.self && may_evacuate_to(*backup()))
    leading().handover.emplace();
}

void Replica::begin_evacuation() {
  BrokerId from = context_.cluster.self, to = placement_.backup;
  if (backup()->progress().complete && selector_.is_worth_leaving(from, to)) {
    drop_learner();
  } else {
    from = placement_.backup;
    to = selector_.find_faster_than(from, /*except=*/placement_.backup);
    if (to == kNoBroker || context_.clock.now < next_invite_) return;
    // The log may have been on its way there already.
    if (learner_ && learner() != to) drop_learner();
    if (!learner_) add_learner(to);
  }
  append({});
  leading().evacuation = Leading::Evacuation{from, to, local_log().head(), context_.clock.now};
}

bool Replica::may_evacuate_to(const Replicator& successor) {
  // When a stall of all disks ends, one broker's heartbeat says so before another's does. So between two disks that
  // have both been slow, the difference must outlast a round of heartbeats.
  const bool is_confirmed = peers_.gossip().disk_of(leading().evacuation->to).is_healthy() ||
                            context_.clock.due(leading().evacuation->began + 3 * context_.settings[setting::heartbeat]);
  return directory_is_answering() && is_confirmed && successor.progress().flushed >= leading().evacuation->test_entry;
}

// ---- Showing a health check that the log makes progress ----

Replica::Goal Replica::set_goal() {
  WEIR_CHECK(is_leading());
  return {placement_.epoch, local_log().head(), confirm()};
}

bool Replica::has_reached(const Goal& goal) const {
  return can_append() && confirmed() >= goal.round && local_log().saved() >= goal.head;
}

std::string Replica::obstacle_to(const Goal& goal) const {
  if (is_leading() && leading().handover) return "a handover to the backup";
  if (storage_.flushed() < goal.head) return "its own disk";
  if (!backup()) return "a backup to replace " + context_.cluster.name_of(placement_.backup);
  for (const Replicator* follower : {backup(), learner_ && learner_->counts ? learners_replicator() : nullptr}) {
    if (!follower) continue;
    const std::string name = context_.cluster.name_of(follower->link().peer);
    if (follower->is_gone() || follower->progress().round < goal.round) return "an answer from the backup " + name;
    if (follower->progress().flushed < goal.head) return "the disk of the backup " + name;
  }
  return "a change of holders to be settled in etcd";
}

}  // namespace weir
