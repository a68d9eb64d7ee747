#include "core/log/primary.h"

#include <algorithm>

#include "base/check.h"
#include "core/cluster/settings.h"

namespace weir {

using namespace replica_state;
using namespace replication;

Primary::Primary(ReplicaStorage& storage, ReplicaState& state, Backfill& backfill, HolderSelector& selector,
                 PlacementChange& change)
    : state_(state),
      backfill_(backfill),
      selector_(selector),
      change_(change),
      placement_(state.placement),
      storage_(storage),
      local_log_(storage.local_log()),
      context_(storage.services().context),
      peers_(storage.services().peers),
      placements_(storage.services().placements) {}

void Primary::start_epoch(std::unique_ptr<Replicator> backup, bool backup_was_complete) {
  WEIR_CHECK(local_log_.is_complete());
  WEIR_CHECK(placement_.epoch > epoch_of(local_log_.head()));  // So no offset is ever used twice.
  const bool was_leading = state_.is_leading(), is_founded = state_.is<Founding>();
  Leading& state = was_leading ? state_.leading() : state_.enter<Leading>(Cause::new_placement, storage_);
  state.backup = std::move(backup);
  state.backup_changed_at = context_.clock.now;
  state.backup_was_complete = backup_was_complete;
  state.backup_restarted = false;
  state.declined_since = kNever;
  state.handover.reset();
  led_at_ = context_.clock.now;
  lease_.renew();
  // The entries that we inherited may have been acknowledged, but we know them to be committed only once an entry of
  // this epoch is. So we append one. If the log has started from disks, that entry says so, and nobody hears of
  // the start before it is saved.
  LogStart start = placement_.start;
  start.previous = local_log_.head();
  start.first = offset_at(placement_.epoch, count_of(start.previous) + 1);
  const StateMachine& machine = storage_.state_machine();
  append(start.id > machine.history().latest_id() ? machine.entry_for_start(start) : "");
  state.commits.begin_epoch(local_log_.head());
  const std::string_view what = was_leading ? "backup_replaced" : is_founded ? "log_founded" : "took_over";
  state_.notice(what, "the backup is " + context_.cluster.name_of(placement_.backup));
}

void Primary::append(Bytes body, std::function<void()> saved) {
  WEIR_CHECK(state_.is_leading() && !state_.leading().handover);
  const Offset previous = local_log_.head(), offset = offset_at(placement_.epoch, count_of(previous) + 1);
  WEIR_CHECK(epoch_of(offset) == placement_.epoch && count_of(offset) != 0);  // Neither part has overflowed.
  storage_.append(offset, body);
  for (Replicator* paired : {state_.backup(), change_.learners_replicator()})
    if (paired) paired->send(previous, offset, body);
  state_.leading().commits.on_appended(offset, body.size(), std::move(saved));
}

void Primary::lead() {
  keep_backup();
  if (local_log_.unreadable()) backfill_.work({placement_.backup, placement_.former});
  if (change_.proposal() && change_.has_learner() && state_.backup()) change_.keep_proposed_learner();
  if (!is_checking_after_a_pause() && lease_.check(placement_)) commit();
  if (change_.has_learner()) change_.learners_replicator()->probe(state_.round);
  if (!state_.backup()) return;
  state_.backup()->probe(state_.round);
  release_spare_copies();
}

/// Both holders may have been frozen, and given up by an operator meanwhile. They still agree with each other, so only
/// the directory can tell them. If it does not answer we go on, since commits must not depend on it.
bool Primary::is_checking_after_a_pause() {
  constexpr Duration kLongPause = 3s;  // `weir recover` waits longer than this for a broker to answer.
  const Instant now = context_.clock.now;
  if (now - std::exchange(led_at_, now) > kLongPause + context_.settings[setting::heartbeat]) woke_at_ = now;
  if (woke_at_ == kNever) return false;
  const Duration patience = kLongPause * std::min(context_.cluster.membership.backoff_factor(), 4u);
  if (placements_.read_at(storage_.id()) >= woke_at_ || context_.clock.due(woke_at_ + patience)) {
    woke_at_ = kNever;
    return false;
  }
  placements_.refresh(storage_.id());
  return true;
}

bool Primary::has_complete_backup() const {
  return state_.backup() && !state_.backup()->is_gone() && state_.backup()->progress().complete;
}

bool Primary::has_two_complete_copies() const {
  return has_complete_backup() && !change_.does_learner_count() && !change_.proposal() && !state_.leading().handover &&
         !storage_.is_repairing();
}

void Primary::keep_backup() {
  if (state_.backup() && state_.backup()->is_gone()) {
    const bool has_declined = peers_.is_alive(state_.backup()->link());
    if (has_declined) change_.invite_nobody_until(context_.clock.now + context_.settings[setting::heartbeat] / 4);
    state_.leading().declined_since =
        has_declined ? std::min(state_.leading().declined_since, context_.clock.now) : kNever;
    state_.leading().backup.reset();
    state_.leading().evacuation.reset();
    state_.changed_at = context_.clock.now;
    state_.leading().backup_changed_at = context_.clock.now;
  }
  if (state_.backup()) {
    state_.leading().backup_was_complete |= state_.backup()->progress().complete;
    if (state_.backup()->progress().head != 0 || state_.backup()->slices_acknowledged() > 0)
      state_.leading().declined_since = kNever;
    return;
  }
  state_.leading().handover.reset();
  if (const Link link = peers_.reach(placement_.backup)) {
    // Invite the backup again. If it is the same process on a new link, that needs no new epoch, and so no directory.
    if ((change_.has_learner() && change_.learner() == link.peer) || !context_.clock.due(change_.next_invite())) return;
    // A restarted backup is only a learner, so if it is slow or has stalled it must not displace the learner that we
    // chose instead.
    if (change_.has_learner() && state_.leading().backup_restarted &&
        (peers_.gossip().disk_of(link.peer).is_slow() || selector_.was_passed_over(link.peer, state_.changed_at)))
      return;
    if (is_replacing_declining_backup(link)) return;
    // While we were apart, the backup may have invited our learner and replaced that learner's copy. So the progress
    // that the learner reported no longer counts.
    if (change_.proposal() && change_.has_learner())
      change_.learners_replicator()->unpair(placement_);
    else
      change_.drop_learner();
    const ReplicationId proposal_token =
        change_.proposal() && change_.proposal()->names(link.peer) ? change_.proposal()->replication_id : 0;
    state_.leading().backup =
        std::make_unique<Replicator>(storage_, link, placement_, Replicator::Purpose::holder, proposal_token);
  } else if (!change_.has_learner() && !change_.proposal() &&
             !peers_.detector().is_being_redialled(placement_.backup)) {
    placements_.refresh(storage_.id());  // The backup may have taken over from us.
    change_.add_replacement_as_learner();
  }
}

/// A backup that keeps declining is treated as one that is out of reach, but only for a while, and only as long as the
/// directory answers. Otherwise no replacement could be named, and the backup is the log's only hope.
bool Primary::is_replacing_declining_backup(Link backup) {
  const Instant now = context_.clock.now, since = state_.leading().declined_since;
  const Duration timeout = context_.settings[setting::heartbeat_timeout];
  if (since == kNever || now - since < 2 * timeout + 4 * peers_.round_trip(backup)) return false;
  const Duration age = now - placements_.read_at(storage_.id());
  if (age > timeout) placements_.refresh(storage_.id());
  if (age > 2 * timeout + 2 * kLongestRoundTrip) return false;
  if (change_.has_learner() || change_.proposal())
    return change_.has_learner() && selector_.was_passed_over(backup.peer, now);
  if (!selector_.was_passed_over(backup.peer, now)) selector_.pass_over(backup.peer);
  const Link next = selector_.choose_replacement(since);
  if (!next || next.peer == backup.peer) return false;
  state_.notice("backup_passed_over", context_.cluster.name_of(backup.peer));
  change_.add_learner(next);
  return true;
}

void Primary::commit() {
  Progress all = state_.backup() ? state_.backup()->progress() : Progress{};
  if (change_.does_learner_count()) {
    const Progress theirs =
        change_.learners_replicator()->is_gone() ? Progress{} : change_.learners_replicator()->progress();
    all.head = std::min(all.head, theirs.head);
    all.flushed = std::min(all.flushed, theirs.flushed);
    all.round = std::min(all.round, theirs.round);
    all.complete &= theirs.complete;
  }
  state_.leading().commits.advance(all, state_.round);
}

// ---- Letting other brokers discard their copies ----
//
// Our backup may have left us without our knowledge, brought such a broker into sync, and proposed it as its own
// backup. That copy is then the only other one that counts. A backup that still follows us has proposed nothing, so it
// must answer a probe that we sent after the report came.

void Primary::note_spare_copy(Link from, std::uint64_t question) {
  Leading::SpareCopy& spare = state_.leading().spare_copies[from.peer];
  // Reports are repeated, and may come faster than the backup can answer.
  if (spare.link != from || spare.question != question) spare = {from, question, state_.confirm()};
}

void Primary::release_spare_copies() {
  std::erase_if(state_.leading().spare_copies, [this](const auto& entry) {
    const Leading::SpareCopy& spare = entry.second;
    if (state_.backup()->progress().round < spare.round) return false;
    if (has_two_complete_copies()) peers_.send(spare.link, DiscardCopy{storage_.id(), placement_, spare.question});
    return true;
  });
}

}  // namespace weir
